#include "sim/campaign/eviction_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "wire/fork.h"

namespace shardkeep::sim {

EvictionWatch::EvictionWatch(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster), verdict_(verdict) {
  cluster.tap_sessions([this](const wire::Manifest& manifest) { on_manifest(manifest); });
  cluster.etcd().tap([this](const KvTxn& txn) { on_commit(txn); });
  cluster.network().tap([this](const Packet& packet) {
    if (packet.request != nullptr) packet.reply == nullptr ? on_request(packet) : on_reply(packet);
  });
}

void EvictionWatch::on_eviction(const std::string& name, std::function<void()> begun) {
  listeners_[name] = std::move(begun);
}

void EvictionWatch::note_use(SessionId id, Duration began) {
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return;
  Session& session = found->second;
  session.used_at = std::max(session.used_at.value_or(began), began);
  check(session);
}

// The accepting writes each manifest anew, which enters those that etcd still has.
void EvictionWatch::begin_a_rollback() {
  is_rolling_back_ = true;
  live_.clear();
  lost_votes_.clear();
  for (auto& [id, session] : sessions_) session.evicted_at.reset();
}

void EvictionWatch::on_manifest(const wire::Manifest& manifest) {
  const bool has_its_name =
      !is_retired(manifest) && (manifest.stage() == wire::Manifest::NO_DRAFT ||
                                manifest.stage() == wire::Manifest::PUBLISHED);
  const bool may_go = manifest.evictable() || manifest.ttl_ms() > 0;
  if (!may_go || !has_its_name || !listeners_.contains(manifest.name())) return;
  const SessionId id{manifest.id()};
  uint64_t least_ms = manifest.ttl_ms() > 0 ? manifest.ttl_ms() : UINT64_MAX;
  if (manifest.evictable())
    least_ms =
        std::min<uint64_t>(least_ms, cluster_.shape().server.founding.repair().min_idle_ms());
  // A recovery ends votes as a deletion does, but the session lives on.
  if (std::exchange(sessions_[id].recoveries, manifest.recoveries()) < manifest.recoveries() &&
      !is_rolling_back_ && !ends_the_session(open_extent(manifest).mark())) {
    sessions_[id].is_being_removed = false;
  }
  sessions_[id].least_idle = std::chrono::milliseconds(least_ms);
  sessions_[id].name = manifest.name();
  sessions_[id].open = open_extent(manifest);
  live_[manifest.name()] = id;
  session_of_[ExtentId{open_extent(manifest).id()}] = id;
}

void EvictionWatch::on_request(const Packet& packet) {
  const wire::Request& request = *packet.request;
  const auto sent_it = [&](const Node& node) { return &node.host() == packet.from; };
  // A client's deletion may end votes. A node that did so would still be evicting.
  if (const auto ended = session_of_.find(ExtentId{request.end().slot().extent()});
      ended != session_of_.end() && !is_rolling_back_) {
    sessions_.at(ended->second).is_being_removed |= std::ranges::none_of(cluster_.nodes(), sent_it);
  }
  if (!ends_the_session(request.accept().mark())) return;
  const auto found = session_of_.find(ExtentId{request.accept().slot().extent()});
  if (found == session_of_.end()) return;
  Session& session = sessions_.at(found->second);
  // A client may also be completing an eviction, which costs only the check of that one's time.
  session.is_being_removed |= std::ranges::none_of(cluster_.nodes(), sent_it);
  if (session.is_being_removed || std::exchange(session.is_being_evicted, true)) return;
  listeners_.at(session.name)();
}

void EvictionWatch::on_reply(const Packet& packet) {
  const wire::Reply::Status status = packet.reply->status();
  if (status != wire::Reply::NO_SLOT && status != wire::Reply::WRONG_INCARNATION) return;
  const wire::SlotRef& slot = packet.request->peek().slot();
  const ExtentId extent{slot.extent()};
  if (session_of_.contains(extent)) lost_votes_[extent].insert(slot.slot());
}

bool EvictionWatch::has_lost_its_quorum(const Session& session) {
  std::set<uint32_t> slots = lost_votes_[ExtentId{session.open.id()}];
  for (int slot = 0; slot < session.open.slots_size(); ++slot) {
    const Node* node = cluster_.find_node(NodeId{session.open.slots(slot).holder().node()});
    if (!node || cluster_.member(node->name()).value_or(wire::Member()).departed())
      slots.insert(slot);
  }
  const auto lost = std::ssize(slots);
  return session.open.slots_size() - lost < majority_of(session.open);
}

void EvictionWatch::on_commit(const KvTxn& txn) {
  std::erase_if(live_, [&](const auto& entry) {
    const auto deletes_it = [&](const KvWrite& write) {
      return !write.value && write.key.ends_with("/sessions/" + entry.first);
    };
    if (std::ranges::none_of(txn.writes, deletes_it)) return false;
    Session& session = sessions_.at(entry.second);
    if (!session.is_being_removed) session.evicted_at = cluster_.world().now();
    if (!session.is_being_removed && !session.is_being_evicted && has_lost_its_quorum(session)) {
      listeners_.at(session.name)();
    }
    check(session);
    return true;
  });
}

void EvictionWatch::check(const Session& session) {
  if (!session.used_at || !session.evicted_at) return;
  const Duration idle = *session.evicted_at - *session.used_at;
  const Duration least = session.least_idle;
  if (idle + idle / 1000 * max_skew_ppm_ / 1000 >= least) return;
  verdict_.violation(fmt::format("{} was evicted {} ms after it was used, and the least is {} ms",
                                 session.name, idle / 1ms, least / 1ms));
}

}  // namespace shardkeep::sim
