// The logs of the sessions that this process has lately owned and closed. A process that resumes a
// session for every turn starts from its last log, and lists only the records written since.
//
// A chosen mark is a prefix of every later one (R5), so an old log is incomplete but never wrong.
// It is caught up in the same way as the log of a read-only handle that has been idle.
#pragma once

#include <list>
#include <memory>

#include "core/session/records/log.h"

namespace shardkeep {

class LogCache {
 public:
  explicit LogCache(size_t max_records) : max_records_(max_records) {}

  // The log's mark must have been chosen. The oldest logs make room for it.
  void keep(std::shared_ptr<const Log> log);
  // Removes the session's log from the cache. Returns it only if the manifest has the same extents.
  std::shared_ptr<const Log> take(const wire::Manifest& manifest);

 private:
  struct Entry {
    std::shared_ptr<const Log> log;
    size_t records = 0;
  };

  const size_t max_records_;
  size_t records_ = 0;
  std::list<Entry> entries_;  // The oldest first.
};

// Extents have random ids, so this also shows that no `recover` has cut the log between the two.
bool has_same_extents(const wire::Manifest& a, const wire::Manifest& b);

}  // namespace shardkeep
