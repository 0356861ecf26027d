// Finds the end of a log for a reader that may not write (R24). The reader names only the session,
// so whatever this writes back comes from the slots.
#pragma once

#include <list>

#include "core/session/context/context.h"
#include "core/session/records/log.h"

namespace shardkeep {

class ObserverService {
 public:
  explicit ObserverService(Context& client) : client_(client) {}

  void handle(const wire::Observe& request, Responder respond);

 private:
  struct Job {
    Pending step;
    Pending deadline;
  };

  void observe(Job& job, const wire::Manifest& known, Freshness freshness,
               const Callback<LogEnd>& done);

  Context& client_;
  std::list<Job> jobs_;
};

}  // namespace shardkeep
