// Notices that nodes refuse all of this process's requests, because its tenant takes too much of
// their heap. No retry can help then, so calls are ended before their deadlines.
#pragma once

#include "base/runtime.h"
#include "base/subscribers.h"
#include "shardkeep/result.h"
#include "wire/message.pb.h"

namespace shardkeep {

class HeapRefusals {
 public:
  explicit HeapRefusals(Clock& clock) : clock_(clock) {}

  // For the replies to all but pings, which are small enough to pass when nothing else does.
  void note(const wire::Reply& reply);
  [[nodiscard]] Pending subscribe(std::function<void(const Error&)> give_up) {
    return subscribers_.add(std::move(give_up));
  }

 private:
  Clock& clock_;
  int in_a_row_ = 0;
  Time first_;
  Time last_;
  Subscribers<const Error&> subscribers_;
  Pending telling_;
};

}  // namespace shardkeep
