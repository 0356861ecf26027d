// Asks every holder of some extents what it has. Unlike a reader's header lister, it waits for all
// of them, and keeps their answers apart. It also serves as the steward's own probe of nodes that
// seem down.
#pragma once

#include <google/protobuf/arena.h>

#include <boost/container/deque.hpp>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "core/flow/slots.h"
#include "core/paxos/runs.h"
#include "core/repair/context/repair_context.h"
#include "core/repair/scan/kept_listings.h"

namespace shardkeep::repair {

// One record, and the slots that listed it. It owns nothing, so an inventory is cheap to destroy.
struct ListedRecord {
  struct Slots {
    SlotMask header;
    SlotMask fragment;
  };

  RecordId id;
  // The header lacks the block's name, because a string in it would have to be freed individually.
  const wire::RecordHeader* header = nullptr;
  std::string_view name;
  Slots holders;
  Slots incoming;
  SlotMask unreadable;  // One of the slot's nodes has the fragment, but its disk fails to read it.

  void copy_header_to(wire::RecordHeader& whole) const;
  SlotMask headers() const { return holders.header | incoming.header; }
  SlotMask fragments() const { return holders.fragment | incoming.fragment; }
};

// One node's answer for one slot.
struct NodeInventory {
  enum class Answer : uint8_t { kSilent, kEmpty, kListed };

  NodeId node{};
  int slot = 0;
  bool is_incoming = false;
  Answer answer = Answer::kSilent;
  Incarnation incarnation{};
  uint64_t integrity = 0;  // Of its first page.

  bool is_listed() const { return answer == Answer::kListed; }
  bool is_silent() const { return answer == Answer::kSilent; }
  bool has_header(const ListedRecord& record) const { return side(record).header[slot]; }
  bool has_fragment(const ListedRecord& record) const { return side(record).fragment[slot]; }

 private:
  const ListedRecord::Slots& side(const ListedRecord& record) const {
    return is_incoming ? record.incoming : record.holders;
  }
};

// The old holder and the new one, even if the slot is `reversed`.
struct SlotInventory {
  NodeInventory holder;
  std::optional<NodeInventory> incoming;
};

class ExtentInventory {
 public:
  ExtentInventory(const wire::Extent& extent, uint32_t from);

  const wire::Extent& extent;
  const uint32_t from;  // Earlier records were not asked about.
  std::vector<SlotInventory> slots;
  Runs runs;  // Learned from the links in the listed headers.

  // All records that any node has, in the log or not, are indexed in the order of their ids. A node
  // that fell silent in the middle of its listing is counted as holding none of them.
  size_t size() const { return records_.size(); }
  ListedRecord at(size_t index) const;
  std::optional<ListedRecord> find(RecordId id) const;

  void add(const NodeInventory& contents, wire::Listing& page, google::protobuf::Arena& headers);
  void conclude(NodeInventory& contents, NodeInventory::Answer answer);

 private:
  using Blocks = boost::container::deque_options_t<boost::container::block_size<64>>;

  boost::container::deque<ListedRecord, void, Blocks> records_;
  SlotMask listed_holders_;
  SlotMask listed_incoming_;
};

struct Inventory {
  std::vector<ExtentInventory> extents;  // In the manifest's order.
  std::unique_ptr<google::protobuf::Arena> headers;
  bool has_kept_listings = false;  // Their slots have not been stamped.

  // The number of records of each extent, as `in_steps` takes them.
  std::vector<size_t> sizes() const;
};

// The first record to ask about, in each extent that is to be asked about at all.
using InventoryScope = std::map<ExtentId, uint32_t>;

// What the slots do besides listing. It is for trims and clearances (rebuild/).
struct ListingOptions {
  uint64_t stamp = 0;   // They remember it, unless it is 0.
  bool verify = false;  // They report a fragment only if it matches its checksum.
  bool adopt =
      true;  // Incoming nodes first adopt their slots, unless this pass has had them do so.
  KeptListings* kept =
      nullptr;  // It answers in the nodes' place if it can, and gets what they say.
};

// Nodes in `silent` are not asked, and
// those that do not answer are added to it, so that a series of inventories waits for each only
// once. The manifest must outlive the inventory.
[[nodiscard]] Pending take_inventory(RepairContext& ctx, const wire::Manifest& manifest,
                                     const InventoryScope& scope, ListingOptions options,
                                     std::set<NodeId>& silent, std::function<void(Inventory)> done);

wire::Slot unreversed(wire::Slot slot);

}  // namespace shardkeep::repair
