// Fragments that have been released, and that a reader has asked this node to hold for a while
// (R13). They have left the store, so no listing or restart knows of them. Only their bytes stay in
// the arena, and only for as long as nothing else needs the memory or their tenant's quota.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/runtime.h"
#include "core/store/storage.h"
#include "wire/message.pb.h"

namespace shardkeep {

class HeldFragments {
 public:
  HeldFragments(Runtime runtime, Storage& store);

  void note(const wire::Hold& hold);
  // Call it just before the store drops the fragment of a superseded record.
  void keep_if_held(HoldingKey key, RecordId id);
  // Those of a release that it would keep, if they were in memory.
  std::vector<RecordId> would_keep(const wire::Release& release) const;
  std::optional<Bytes> find(HoldingKey key, RecordId id) const;
  // Whether a reader may need this slot, and the node can spare its space in the store.
  bool needs(const HoldingView& holding) const;

  // Lets go of as much as it must, now that this many more bytes are about to be stored.
  void make_room_for(size_t bytes);
  // Returns whether there was anything.
  bool let_go_of_all();

 private:
  using Place = std::pair<uint64_t, uint32_t>;  // As in wire::RecordPlace.
  using Name = std::pair<HoldingKey, RecordId>;
  using SessionKey = std::pair<std::string, uint64_t>;  // Its name and its id.
  struct Range {
    Place from;
    Place end;
    Time until;
  };
  struct Fragment {
    Bytes bytes;
    Place place;
  };
  struct Session {
    bool holds_any(Place from, Place end) const;

    std::map<uint64_t, Range> readers;
    std::map<Name, Fragment> fragments;
    uint64_t bytes = 0;
    bool has_shrunk = false;         // Some range has, since the last sweep.
    bool has_met_its_quota = false;  // Its dropped extents are then held no longer.
  };

  const Session* session_of(const HoldingView& holding) const;
  bool is_wanted(const HoldingView& holding, RecordId id) const;
  bool can_spare(uint64_t held_bytes, uint64_t wanted_bytes, uint64_t of_bytes) const;
  void let_go_of_unheld(Session& session);
  void let_go_of(Session& session);
  void make_room_in_quota(const std::string& prefix);
  void sweep();

  Runtime runtime_;
  Storage& store_;
  const uint64_t capacity_bytes_;  // For slots, which may be on a disk.
  const uint64_t memory_bytes_;    // For fragments.
  std::map<SessionKey, Session> sessions_;
  uint64_t bytes_ = 0;
  Pending sweep_;
  std::shared_ptr<UnlistedBytes::Reclaimer> reclaimer_;
};

}  // namespace shardkeep
