// Slots that were away may have missed a forced recovery or deletion (R8). If a majority consists
// of such slots alone, the client therefore looks at the manifest before it believes them. It does
// not insist on an answer, because sessions must go on while etcd is down.
#pragma once

#include <map>
#include <optional>

#include "core/paxos/rounds.h"
#include "core/session/context/catalog_client.h"

namespace shardkeep {

class Recheck {
 public:
  using StartRound = std::function<Pending(TallyHandler)>;

  Recheck(Runtime& runtime, CatalogClient& catalog) : runtime_(runtime), catalog_(catalog) {}

  // Runs a round on the view's open extent. Its majority becomes kTooFew if the manifest shows that
  // the extent was left behind. The view must outlive the operation.
  [[nodiscard]] Pending run(const wire::SessionView& view, const StartRound& start,
                            TallyHandler done);

 private:
  class CheckedRound;

  bool has_checked(uint64_t extent, Time away_at) const;
  void note_checked(uint64_t extent, Time began);
  // Notes a question to etcd, and returns how long it may be waited for.
  Duration begin_asking(const wire::Manifest& manifest);
  void watch_for_pauses();
  void stop_asking();

  Runtime& runtime_;
  CatalogClient& catalog_;
  std::map<uint64_t, Time> checked_at_;  // By the open extent's id.
  // All sessions share the wait, so that an outage of etcd delays a process once. The probe notices
  // the end of that outage, and does so even if the rounds have been cancelled.
  std::optional<Time> unanswered_since_;
  Time probed_at_;
  Time running_at_;
  Pending watch_;
  Pending probe_;
  Pending expiry_;
};

}  // namespace shardkeep
