// Whether the critical window has a critical block's parity. A truncation changes the class of the
// blocks that it brings back at once, but only the steward adds their fragments (R2). So the owner
// asks it, for as long as somebody is waiting.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/session/context/context.h"
#include "core/session/records/log.h"
#include "core/session/write/change.h"
#include "core/session/write/outbox.h"
#include "core/session/write/owner.h"

namespace shardkeep {

class Protection {
 public:
  // A truncation need not wait once the steward has said that it can do no more for now.
  enum class Patience : uint8_t { kWhileTheStewardWorks, kUntilTheDeadline };

  Protection(Context& context, const Log& log, Owner& owner, Outbox& outbox)
      : context_(context), log_(log), owner_(owner), outbox_(outbox) {}

  // Call this when a truncation that brought blocks back is in the log.
  void on_blocks_returned();
  // An earlier owner may have truncated, and the log need not show that any more.
  void on_resumed();
  // Call this when any truncation is in the log.
  void on_truncated(uint32_t blocks);
  // Whether the steward has yet to say that those have their parity.
  bool is_owed() const { return owed_since_.has_value(); }

  // `done` goes through the outbox. `call` is the handle's number for the call that waits.
  void wait(uint64_t call, Duration timeout, Patience patience, Callback<Ok> done);
  void cancel(CallRange calls, const Error& error);

 private:
  struct Waiter {
    Patience patience{};
    Callback<Ok> done;
    Pending deadline;
  };

  struct Question {
    Time sent;
    Pending call;
  };

  bool may_have_returned_blocks(uint32_t blocks) const;
  void start_asking();
  void ask();
  void on_reply(NodeId node, const wire::Reply& reply);
  template <typename Which>
  void end(const Status& outcome, Which which);

  Context& context_;
  const Log& log_;
  Owner& owner_;
  Outbox& outbox_;
  std::optional<LogPlace> owed_since_;
  std::map<uint64_t, Waiter> waiters_;
  // The rest is used only while there are waiters.
  LogPlace as_of_;
  std::optional<NodeId> steward_;
  std::map<NodeId, Question> questions_;
  int rounds_ = 0;
  Pending next_round_;
  Pending confirmation_;
  std::string why_not_;
};

}  // namespace shardkeep
