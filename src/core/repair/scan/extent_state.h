// One extent as an inventory found it, which is the input to a repair plan. The facts are gathered
// record by record, so that deciding what to do with the slots needs no loop over the records.
#pragma once

#include "core/paxos/mark.h"
#include "core/repair/scan/block_table.h"
#include "core/repair/scan/freeing.h"
#include "core/repair/scan/inventory.h"
#include "core/repair/scan/slot_zones.h"

namespace shardkeep::repair {

struct LiveRecord : ListedRecord {
  bool critical = false;
  int wanted = 0;  // The n of its class.
  int margin = 0;
  SlotMask held;  // By either node of the slot.
  int racks = 0;  // How many of those slots are no guests.

  int missing() const { return wanted - racks; }
};

// The nodes that are to be taken out of an extent's slots. A holder without an incoming one leaves
// its slot vacant.
struct Leaving {
  SlotMask holders;
  SlotMask incoming;
  SlotMask parked;

  SlotMask slots() const { return holders | incoming | parked; }
};

struct ExtentState {
  // `mark` was chosen before the inventory began, and `blocks` is at that mark or a later one.
  ExtentState(const Health& health, const ExtentInventory& contents, const wire::Mark& mark,
              const BlockTable& blocks);
  // Must be called once for each record of the inventory.
  void add(const ListedRecord& record);

  const wire::Extent& extent;
  const ExtentInventory& contents;
  const BlockTable& blocks;
  const ExtentId id;
  const bool is_open;
  const wire::Mark& mark;
  const SlotZones zones;
  const SlotMask guests;

  SlotMask answers;  // The node that has the slot, or is taking it over, has answered.
  // Beyond the limit of their zone, so that they are the last to get a fragment. It is empty if no
  // choice of slots could keep a block safe.
  SlotMask crowding;
  SlotMask silent;   // A node of the slot did not answer, or is parked and was not asked.
  SlotMask staying;  // The holder has answered, and is not leaving or beyond its zone's limit.
  SlotMask vacant;
  SlotMask moving;
  SlotMask drained;    // Of those that are not moving.
  SlotMask returning;  // Silent, and one of those nodes has not been given up.
  Leaving unheard;     // The nodes that make a slot silent.
  // Silent, or on a node that has lost its memory or its votes since it was named, or that has only
  // just taken the slot over.
  SlotMask disturbed;
  bool has_empty_holder = false;  // It has answered that it does not have its slot.
  // How many more slots may fail before a block, a header or the vote is lost.
  int margin = kMaxSlots;
  uint32_t logged = 0;  // The number of the mark's records that were listed.
  // A live record has fewer fragments than its n, and that may be because it was superseded or its
  // extent dropped while the holders were being listed.
  bool may_have_met_a_release = false;
  bool has_lost_an_old_version = false;  // One that a forkable session keeps beside its blocks.
  bool silent_may_have_a_lost_block = false;
  SlotMask remains;  // Has a fragment of a lost block that silent members may bring back.
  bool has_a_forged_record = false;
  bool has_a_thin_header = false;  // Only corruption or a modified client can explain it.
  int most_wanted = 0;             // The highest n of a block that can be read.
  // The slots in which a node lacks a header of the log, or lacks a needed fragment that the slot's
  // other node has.
  ListedRecord::Slots holders_lack;
  ListedRecord::Slots incoming_lack;
  // The slot's nodes that answer lack a header, or a readable block, that has too few copies.
  SlotMask could_add;
  SlotMask needs_its_silent_nodes;  // For the sake of such a record.
  SlotMask indispensable;           // Drained, and some record needs what it has.
  // Moving, and some block may outlast a crowded zone only with the old holder's fragment.
  SlotMask held_back;
  SlotMask saves_from_a_zone;  // Those of them without which a block would no longer outlast one.

  bool includes(RecordId record) const { return contents.runs.includes(mark, record); }
  // Whether a gap hides the link that would say if the record is in the log. It may be the latest
  // of its block, so it moves with its slot, although it is not rebuilt.
  bool is_undecided(RecordId record) const {
    return record.number < length_of(mark) && !contents.runs.covers(mark, record.number);
  }
  int width() const { return extent.slots_size(); }
  // The failure of one rack can take a guest along with another slot, so guests do not count.
  int racks_of(SlotMask slots) const { return static_cast<int>((slots & ~guests).count()); }
  int racks() const { return width() - static_cast<int>(guests.count()); }
  // How many racks may fail before fewer than `needed` of the slots are left.
  int margin_of(SlotMask slots, int needed) const;
  int k() const { return static_cast<int>(extent.code().k()); }
  int headers_wanted() const;
  bool is_whole_inventory() const { return contents.from == 0; }
  // Whether the record can have been on k slots, as R2 demands. A tenant that puts each header on
  // one slot only would otherwise have repair store many times its quota.
  bool was_spread(const ListedRecord& record) const;
  // Whether it has too few copies even if as many were corrupt as the cluster tolerates. Failures
  // wear that evidence away, so they excuse nothing in an extent that is noted as forged.
  bool is_forged(const ListedRecord& record) const;
  // The slots whose new nodes must get the header: all, unless it is forged or undecided, and
  // only moves along.
  SlotMask owed_header(const ListedRecord& record) const;
  // Whether something is lost of which silent nodes may still have enough to bring it back.
  bool needs_silent_nodes() const;
  // Empty unless the record, which is in the log, is the latest for its block, or F2 keeps it.
  std::optional<LiveRecord> if_live(const ListedRecord& record) const;

  // The inputs of `still_needed` for the record, and its answer for both header and fragments.
  Need header_need(const ListedRecord& record) const;
  Need fragment_need(const ListedRecord& record) const;
  SlotMask needed_of(const ListedRecord& record, const Leaving& leaving) const;
  // The same for the records of the log that nobody has listed, once all others have been added.
  SlotMask needed_for_gaps(const Leaving& leaving) const;

 private:
  bool has_gap() const { return contents.from + logged < length_of(mark); }
  Copies copies_of(SlotMask on_holders, SlotMask on_incoming, const Leaving& leaving) const;
  SlotMask headers_needed_of(const ListedRecord& record, const Leaving& leaving) const;
  void add_lost(const LiveRecord& record);
};

bool is_leaving(const Health& health, NodeId node);

// Those of `held` that have `wanted` lower slots which are staying.
SlotMask surplus_of(SlotMask held, int wanted, SlotMask staying);

}  // namespace shardkeep::repair
