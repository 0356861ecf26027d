// What a steward knows of a session's open extent between passes.
//
// The mark was chosen: a scan has found it so, or it follows from such a mark by receipts.
// All else here is about that mark or its extent, and starts anew when a scan finds another.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/runtime.h"
#include "wire/slot.pb.h"

namespace shardkeep::repair {

class KnownMark {
 public:
  ExtentId extent() const { return extent_; }
  const wire::Mark& mark() const { return mark_; }
  bool is(ExtentId extent, const wire::Mark& other) const;
  void set(ExtentId extent, const wire::Mark& chosen, Time now);
  // Takes over the mark if receipts cover all that it adds. Otherwise it changes nothing.
  bool follow(const wire::Accept& accept, Time now);

  // When the mark was first seen to have this ballot and this length, or was last touched.
  Time used_at() const { return used_at_; }
  void on_touch(Time now) { used_at_ = now; }

  // Since when the same records have been outside the log, and the manifest has had a successor.
  std::optional<Time> orphans_since() const { return orphans_since_; }
  std::optional<Time> reserved_since() const { return reserved_since_; }
  void note_orphans(uint32_t end, Time now);
  // Whether a look after kOrphanGrace has found no new ones. A large commit may take longer (R21).
  bool are_orphans_abandoned() const { return orphans_since_ && are_orphans_old_; }
  void note_successor(bool is_reserved, Time now);

  // A repair does not look again at an extent that it has found empty and sound, until there is
  // news of it. `news` is the count from before that look.
  uint64_t news() const { return news_; }
  void on_news() { ++news_; }
  void note_empty(bool is_empty, uint64_t news) { news_when_empty_ = is_empty ? news : 0; }
  bool is_still_empty(ExtentId open) const { return open == extent_ && news_when_empty_ == news_; }

 private:
  ExtentId extent_{};
  wire::Mark mark_;
  Time used_at_{};
  std::optional<Time> orphans_since_;
  uint32_t orphans_end_ = 0;
  bool are_orphans_old_ = false;
  std::optional<Time> reserved_since_;
  uint64_t news_ = 1;
  uint64_t news_when_empty_ = 0;
};

}  // namespace shardkeep::repair
