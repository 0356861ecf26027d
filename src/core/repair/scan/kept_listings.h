// The listings of a small session, which a steward keeps from one pass of a repair to the next. A
// pass then asks only the nodes whose slots the last step has changed.
//
// To go by a kept listing is as safe as to have been slow since taking it. Nothing is freed on its
// strength alone, because trims and clearances take their own (R13).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "base/ids.h"
#include "wire/log.pb.h"
#include "wire/slot.pb.h"

namespace shardkeep::repair {

class KeptListings {
 public:
  // What must stay the same for the listings to hold.
  struct Basis {
    uint64_t changes = 0;  // As in SessionCondition.
    uint32_t recoveries = 0;
    // The log's last record. A roll does not change it, since it adds none.
    ExtentId extent{};
    uint32_t length = 0;
    uint64_t ballot = 0;

    bool operator==(const Basis&) const = default;
  };
  static Basis basis_of(uint64_t changes, const wire::Manifest& manifest, const wire::Mark& open);

  // `bytes_in_node` counts those of all sessions, and must outlive this.
  KeptListings(const Basis& basis, size_t& bytes_in_node)
      : basis_(basis), bytes_in_node_(bytes_in_node) {}
  KeptListings(const KeptListings&) = delete;
  KeptListings& operator=(const KeptListings&) = delete;
  ~KeptListings() { bytes_in_node_ -= bytes_; }

  const Basis& basis() const { return basis_; }

  // The listing must be complete. It is left out if the session or the node has too many bytes.
  void keep(const wire::Extent& extent, int slot, NodeId node, const wire::Listing& listing);
  // Nothing if the manifest has changed the slot since, because its nodes may have freed it.
  std::optional<wire::Listing> find(const wire::Extent& extent, int slot, NodeId node) const;
  void forget(ExtentId extent, int slot);

  // Nodes that the member list has as down, and that have not answered.
  std::set<NodeId> silent;

 private:
  // Both are serialized.
  struct Entry {
    std::string slot;
    std::string listing;

    size_t bytes() const { return sizeof(Entry) + slot.size() + listing.size(); }
  };
  using Entries = std::map<std::tuple<ExtentId, int, NodeId>, Entry>;

  Entries::iterator erase(Entries::iterator entry);

  const Basis basis_;
  size_t& bytes_in_node_;
  size_t bytes_ = 0;
  Entries entries_;
};

}  // namespace shardkeep::repair
