// A node takes the slots that it was given while it was down (R3). From then on they are like any
// other, and until then they seem silent. So nobody else need treat them differently.
#pragma once

#include <deque>
#include <map>

#include "core/holder/holder.h"
#include "core/holder/manifest_cache.h"
#include "core/server/stamper.h"

namespace shardkeep {

class AbsentSlots {
 public:
  // `stamper` is null without a disk. `has_votes_of` says whether the node has every vote that it
  // has revealed in an incarnation.
  AbsentSlots(Runtime runtime, const Storage& store, Holder& holder, Manifests& manifests,
              const ManifestCache& cache, Stamper* stamper, NodeId self,
              std::function<bool(Incarnation)> has_votes_of);

  // For a request that has an `absent_slot_of`. Returns the reply, or else has rewritten the
  // request so that the holder can serve it.
  std::optional<wire::Reply> admit(wire::Request& request);
  // For a holding that etcd no longer names.
  bool may_free(HoldingKey key);

 private:
  using Name = std::pair<std::string, HoldingKey>;  // With the session that the caller claims.
  struct Question {
    enum class State : uint8_t { kIdle, kAsking, kDenied };
    State state = State::kIdle;
    std::optional<Stamper::Ticket> renewal;
  };

  Question& question_about(const Name& name);
  void ask_etcd();
  Question::State take(HoldingKey key, const ManifestRead& proof);

  Runtime runtime_;
  const Storage& store_;
  Holder& holder_;
  Manifests& manifests_;
  const ManifestCache& cache_;
  Stamper* stamper_;
  const NodeId self_;
  std::function<bool(Incarnation)> has_votes_of_;
  std::map<Name, Question> questions_;
  std::deque<Name> oldest_first_;
  std::deque<Name> unasked_;
  Pending proof_;
};

}  // namespace shardkeep
