// A node's knowledge of when the others may last have presumed it dead (R8). A session may have
// been recovered or deleted by force meanwhile, and nobody could tell this node. It votes all the
// same, because etcd may be down, but its votes say that it was away.
#pragma once

#include <map>
#include <optional>

#include "core/holder/manifest_cache.h"
#include "wire/message.pb.h"

namespace shardkeep {

class Absence {
 public:
  Absence(Clock& clock, const Storage& store, const ManifestCache& cache,
          const Manifests& manifests, const Membership& membership);

  // Call this about once a second. A longer gap counts as a pause of the process.
  void tick();
  // Adds `away_ms_ago` to a vote, unless a later read of the session's manifest has confirmed it.
  void disclose(const wire::Request& request, wire::Reply& reply);

 private:
  void note_a_pause();
  void count_suspects();
  bool is_cut_off_with_others() const;
  bool is_confirmed(HoldingKey key, const wire::StoredHolding& state, Time as_of) const;

  Clock& clock_;
  const Storage& store_;
  const ManifestCache& cache_;
  const Manifests& manifests_;
  const Membership& membership_;
  Time away_at_ = clock_.now();  // A node that starts has been away.
  Time running_at_ = away_at_;
  std::map<HoldingKey, Time> warned_at_;  // By a recovery. It counts as an absence of that slot.
  std::optional<Time> misses_most_since_;
  size_t suspects_ = 0;
  int suspected_racks_ = 0;
  uint64_t counted_at_ = 0;  // The member list's sequence.
};

}  // namespace shardkeep
