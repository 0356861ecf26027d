// The workload's calls on snapshots. Any client uses any snapshot that some answer has shown, also
// long after it has gone. Forks are among the creations.
#include <algorithm>

#include "sim/campaign/workload.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

// A client with a read-only token counts on being denied, but simulated nodes check no token.
bool may_change_snapshots(Client& client) {
  return client.process().is_running() && client.context().may_write;
}

}  // namespace

void Workload::act_on_snapshots(Session& session, Client& client, Action action) {
  Oracle& oracle = session.oracle;
  if (action == Action::kSnapshot) return take_snapshot(session);
  if (!client.process().is_running()) return;
  if (action == Action::kListSnapshots)
    return oracle.list_snapshots(client, draw_timeout(), [](const auto&) {});
  KnownSnapshot* known = pick_snapshot(session, action == Action::kRewind);
  if (known == nullptr) return;
  if (action == Action::kReadSnapshot) return read_snapshot(session, *known, client);
  if (action == Action::kDropSnapshot) {
    if (may_change_snapshots(client)) oracle.drop(client, *known, draw_timeout(), nullptr);
    return;
  }
  const TrackedHandlePtr owner = pick_handle(session, true);
  if (owner && owner->client->process().is_running() &&
      oracle.model().unsettled() < kMaxUnsettledForWrites) {
    oracle.rewind(owner, *known, chance(random_, 0.3), draw_timeout(), nullptr);
  }
}

void Workload::take_snapshot(Session& session) {
  const TrackedHandlePtr tracked = pick_handle(session, false);
  if (!tracked || !may_change_snapshots(*tracked->client)) return;
  const bool trims = chance(random_, tracked->owns ? 0.3 : 0.03);
  session.oracle.snapshot(tracked, trims ? between(random_, 1, 4) : 0, draw_timeout(), nullptr);
}

void Workload::read_snapshot(Session& session, KnownSnapshot& known, Client& client) {
  const auto read = [this, &known](const TrackedHandlePtr& tracked) {
    read_through(*known.reader, tracked,
                 one_of(random_, {Action::kRead, Action::kStream, Action::kRestore}));
  };
  if (config_.has_crowds_of_readers && chance(random_, 0.4)) return stream_on_every_client(known);
  const TrackedHandlePtr& kept = session.snapshot_handles[&known];
  if (kept && !kept->handle.expired() && chance(random_, 0.7)) {
    if (kept->client->process().is_running()) read(kept);
    return;
  }
  known.reader->open_snapshot(client, draw_timeout(), [=, &session, &known](const auto& opened) {
    if (opened) read(session.snapshot_handles[&known] = *opened);
  });
}

// So that they meet in the relays' caches, and wait there for each other's fetches.
void Workload::stream_on_every_client(KnownSnapshot& known) {
  for (Client& client : ctx_.cluster.clients()) {
    if (!client.process().is_running()) continue;
    known.reader->open_snapshot(client, draw_timeout(), [this, &known](const auto& opened) {
      if (opened) read_through(*known.reader, *opened, Action::kStream);
    });
  }
}

// Usually one that has not gone, and often the newest.
KnownSnapshot* Workload::pick_snapshot(Session& session, bool with_known_blocks) {
  const bool even_if_gone = chance(random_, 0.15);
  std::vector<KnownSnapshot*> able;
  for (KnownSnapshot& known : session.oracle.snapshots()) {
    if (known.value && (even_if_gone || !known.is_gone()) && (!with_known_blocks || known.blocks()))
      able.push_back(&known);
  }
  if (able.empty()) return nullptr;
  return chance(random_, 0.3) ? able.back() : one_of(random_, able);
}

}  // namespace shardkeep::sim
