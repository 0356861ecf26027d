// One extent as a census found it: the facts from which an agenda is drawn up.
#pragma once

#include "repair/agenda.h"

namespace shardkeep::repair {

struct LiveRecord {
  RecordId id;
  const wire::RecordHeader* header = nullptr;
  bool critical = false;
  int wanted = 0;  // Its class's n.
  int margin = 0;
  SlotMask held;  // By either node of the slot.
};

struct ExtentState {
  ExtentState(const Findings& findings, const wire::Extent& extent, const ExtentStock& stock);

  const wire::Extent& extent;
  const ExtentStock& stock;
  const ExtentId id;
  const bool is_open;
  const wire::Mark& mark;

  std::vector<const wire::RecordHeader*> logged;  // The headers of the mark's records.
  std::vector<LiveRecord> live;
  SlotMask silent;  // A node of the slot did not answer.
  // How many more slots may fail before a block, a header or the vote is lost.
  int margin = kMaxSlots;

  int width() const { return extent.slots_size(); }
  int k() const { return static_cast<int>(extent.code().k()); }
  bool is_whole_census() const { return stock.from == 0; }
  int header_copies(RecordId record) const;
  // Whether something is lost that silent nodes may still have enough of.
  bool needs_the_silent() const;
};

bool is_live(const Log& log, const wire::Extent& extent, const wire::RecordHeader& header);

}  // namespace shardkeep::repair
