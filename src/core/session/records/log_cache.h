// The logs of the sessions that this process has lately owned and closed. A process that resumes a
// session for every turn starts from its last log, and lists only the records written since. One
// that takes over a long session which it is reading starts from the log of its read-only handle.
//
// A chosen mark is a prefix of every later one (R5), so an old log is incomplete but never wrong.
// It is caught up in the same way as the log of a read-only handle that has been idle.
#pragma once

#include <list>
#include <map>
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

  // While the result lives, the log may be copied. Its mark must always be one that was chosen.
  [[nodiscard]] Pending lend(const Log& log);
  // A lent log of that session that has no gap and no recovery between it and the manifest, or
  // null.
  const Log* find_lent(const wire::Manifest& manifest) const;

  // For the log of a fork or a snapshot that has learned no header yet. It takes the inherited ones
  // from an earlier log with the same base, or else leaves those that it learns for the next. So a
  // process lists a base once, however many of its forks it opens.
  void share_base(Log& log, const wire::SessionView& view);

 private:
  struct Base {
    std::shared_ptr<Log> log;
    size_t records = 0;
  };
  struct Entry {
    std::shared_ptr<const Log> log;
    size_t records = 0;
  };

  const size_t max_records_;
  size_t records_ = 0;
  std::multimap<uint64_t, const Log*> lent_;  // By session id.
  std::list<Entry> entries_;                  // The oldest first.
  std::map<uint64_t, std::list<Base>::iterator> base_by_snapshot_;
  std::list<Base> bases_;  // The one that was used longest ago first.
  size_t records_of_bases_ = 0;
};

// Extents have random ids, so this also shows that no `recover` has cut the log between the two.
bool has_same_extents(const wire::Manifest& a, const wire::Manifest& b);

}  // namespace shardkeep
