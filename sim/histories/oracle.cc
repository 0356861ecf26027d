// Judges answers. No fault excuses one by itself: what counts is what the arenas of that block's
// own holders contain.
#include "core/placement/code.h"
#include "core/store/storage.h"
#include "sim/campaign/redundancy.h"
#include "sim/histories/history.h"
#include "wire/extent.h"

namespace shardkeep::sim::histories {
namespace {

// A silent node that may bring a lost block back keeps its rack, beside its successor's (R13).
void leave_out_kept_racks(Cluster& cluster, const wire::Extent& extent,
                          std::set<std::string>& racks) {
  for (const wire::Slot& slot : extent.slots()) {
    std::set<std::string> kept;
    std::set<std::string> used;
    for (const wire::Holder* named : named_in(slot)) {
      const Node* node = cluster.find_node(NodeId{named->node()});
      (node && node->is_up() ? used : kept).insert(named->rack());
    }
    if (used.empty()) continue;
    std::erase_if(racks, [&](auto& rack) { return kept.contains(rack) && !used.contains(rack); });
  }
}

}  // namespace

bool History::is_calm(Host& host, Duration since) {
  return health_[&host].faults == 0 && health_[&host].since <= since;
}

Holdings History::on_all_nodes(Session& session) {
  return {cluster_, *session.manifest, [](Node&) { return true; }};
}

Holdings History::on_calm_nodes(Session& session, Duration since) {
  return {cluster_, *session.manifest, [&](Node& node) { return is_calm(node.host(), since); }};
}

int History::margin_of(const Holdings& held, const Session& session, uint32_t index) {
  const auto& texts = session.blocks[index].texts;
  return index < session.shortest && texts.size() == 1 ? held.margin(index, *texts.begin()) : -1;
}

void History::excuse(Session& session) {
  if (!session.manifest) return;
  const Holdings held = on_all_nodes(session);
  session.end_excused = held.least_spare_votes < 0 || session.is_rolled_back;
  for (uint32_t i = 0; i < session.blocks.size(); ++i)
    session.blocks[i].excused = margin_of(held, session, i) < 0;
}

void History::excuse_the_departed() {
  const auto has_departed = [&](const Node& node) {
    return cluster_.member(node.name()).value_or(wire::Member()).departed();
  };
  const auto departed = std::ranges::count_if(cluster_.nodes(), has_departed);
  if (std::exchange(departed_, departed) >= departed) return;
  has_forgotten_ = true;
  for (Session& session : sessions_) {
    if (!session.manifest) continue;
    const Holdings held = on_all_nodes(session);
    session.end_excused |= held.least_spare_votes < 0;
    session.has_met_a_forget |= has_a_forgotten_slot(cluster_, *session.manifest);
    for (uint32_t i = 0; i < session.blocks.size(); ++i)
      session.blocks[i].excused |= margin_of(held, session, i) < 0;
  }
}

// A trim that was sent before a destructive fault was right, however long the network holds it.
void History::watch_for_late_trims() {
  const auto is_a_trim = [](const Packet& packet) {
    return packet.request && !packet.reply && packet.request->release().surplus_size() > 0;
  };
  cluster_.network().tap_packet_faults([=, this](const Packet& packet) {
    if (is_a_trim(packet)) trims_held_since_.emplace(packet.request->SerializeAsString(), now());
  });
  cluster_.network().tap([=, this](const Packet& packet) {
    if (!is_a_trim(packet)) return;
    const auto held = trims_held_since_.extract(packet.request->SerializeAsString());
    if (!held || held.mapped() >= last_destruction_) return;
    const ExtentId extent{packet.request->release().slot().extent()};
    for (Session& session : sessions_) {
      if (session.manifest && find_extent(*session.manifest, extent))
        excuse_what_a_trim_takes(session);
    }
  });
}

void History::excuse_what_a_trim_takes(Session& session) {
  cluster_.world().scheduler().post(0s, [this, &session, before = on_all_nodes(session)] {
    if (!session.manifest) return;
    const Holdings after = on_all_nodes(session);
    for (uint32_t i = 0; i < session.blocks.size(); ++i) {
      session.blocks[i].excused |=
          margin_of(before, session, i) == 0 && margin_of(after, session, i) < 0;
    }
  });
}

void History::check_that_nothing_is_destroyed() {
  for (Session& session : sessions_) {
    if (!session.manifest || session.end_excused) continue;
    const Holdings held = on_all_nodes(session);
    for (uint32_t i = 0; i < session.shortest; ++i) {
      if (session.blocks[i].excused || session.blocks[i].texts.size() > 1 ||
          margin_of(held, session, i) >= 0)
        continue;
      fail("destroyed", "block {} of {} outlived the last destructive fault, and is gone", i,
           session.name);
    }
  }
}

void History::judge_error(Session& session, const char* call, const Error& error, Duration began,
                          std::optional<uint32_t> index) {
  const bool is_lost = error.is_loss(), is_end = error.lost_blocks.empty();
  const bool is_final = error.code == ErrorCode::kLost;
  const std::string what = fmt::format("{} of {} says {}", call, session.name, error.message);
  if (session.is_rolled_back) {
    if (is_final || (error.code == ErrorCode::kNotFound && !session.may_be_deleted))
      fail("lost", "{}, before its recovery", what);
    return;
  }
  if (error.code == ErrorCode::kFenced || (is_final && is_end)) drop_handle(session);
  session.end_called_lost = is_lost && is_end;
  if (is_final) {
    if (is_end) session.end_called_lost_for_good = true;
    if (!is_end && index) session.blocks[*index].called_lost_at = began;
    if (is_end && !session.end_excused) fail("lost", "{}", what);
    if (!is_end && index && !session.blocks[*index].excused &&
        session.blocks[*index].texts.size() == 1)
      fail("lost", "{}", what);
  }
  if (error.code == ErrorCode::kFenced || error.code == ErrorCode::kNotFound) {
    if (session.options.ttl == 0s && !session.may_be_deleted && session.manifest->recoveries() == 0)
      fail("wrong", "{}", what);
    return;
  }
  const bool writes = !index && call != std::string("a resume");
  // An owner's write waits for silent voters until its deadline.
  if (is_a_hang(session, error, began, writes) &&
      !(writes && on_calm_nodes(session, began).least_spare_votes < 0))
    fail("verdict", "{}", what);
  // The rest is an error only if nodes that nothing has touched could have served the call.
  const Duration since = began - 5s;
  if (!is_calm(session.client->host(), since) || !is_calm(cluster_.etcd().host(0), since) ||
      !session.manifest)
    return;
  if (session.knows_only_its_seeds && !has_a_calm_seed(since)) return;
  // The calm nodes of a new extent could not serve a call that had all but timed out by then.
  if (session.rescued_at > std::max(began, now() - 5s)) return;
  const Holdings held = on_calm_nodes(session, since);
  if (held.least_spare_votes < 0 || (!held.gaps.empty() && !index)) return;
  if (index && margin_of(held, session, *index) < 0) return;
  if (index && is_lost && !is_final && needs_a_node_that_has_moved(session, *index, since)) return;
  // The reserve for truncations is only a few hundred bytes in such small arenas.
  if (writes && ((is_lost && !is_end) || (fills_up_ && (call == std::string("a write") ||
                                                        what.find("full") != std::string::npos))))
    return;
  if (writes && std::ssize(calm_racks(since)) < fewest_racks_to_go_on(cluster_.settings())) return;
  // With too few calm slots a write needs a roll, and that a majority of etcd.
  Etcd& etcd = cluster_.etcd();
  const wire::Extent& open = open_extent(*session.manifest);
  const bool needs_a_roll = std::cmp_less(held.least_spare_votes + majority_of(open),
                                          open.code().k() + open.code().tolerance());
  if (writes && !is_lost && needs_a_roll && !is_calm(etcd.host(1), since) &&
      !is_calm(etcd.host(2), since))
    return;
  fail(is_lost ? "lost" : "hang", "{}, after {} ms", what, (now() - began) / 1ms);
}

// Nobody can find a node that has changed its address while etcd was down, until it next tries to
// register. That may be one pause after etcd is back, and a pause lasts up to 12 s.
bool History::needs_a_node_that_has_moved(Session& session, uint32_t index, Duration since) {
  if (is_calm(cluster_.etcd().host(0), now() - 12s)) return false;
  const auto can_be_found = [&](Node& node) {
    const std::optional<wire::Member> member = cluster_.member(node.name());
    return is_calm(node.host(), since) && (!member || member->address() == node.host().address);
  };
  return margin_of(Holdings(cluster_, *session.manifest, can_be_found), session, index) < 0;
}

bool History::has_a_calm_seed(Duration since) {
  const auto seeds =
      cluster_.nodes().begin() + cluster_.shape().racks * cluster_.shape().nodes_per_rack;
  // A client's seeds are the first nodes' original addresses, which may have changed hands.
  const auto is_a_calm_seed = [&](Node& node) {
    return is_calm(node.host(), since) && node.is_up() &&
           std::any_of(cluster_.nodes().begin(), seeds,
                       [&](Node& first) { return first.name() == node.host().name; });
  };
  return std::ranges::any_of(cluster_.nodes(), is_a_calm_seed);
}

bool History::is_a_hang(Session& session, const Error& error, Duration began, bool needs_room) {
  const Duration since = began - 30s;
  if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kInDoubt) return false;
  if (session.is_rolled_back || last_change_ > since || partial_cuts_ > 0 ||
      !is_calm(session.client->host(), since))
    return false;
  for (int member = 0; member < cluster_.etcd().size(); ++member) {
    if (!is_calm(cluster_.etcd().host(member), since)) return false;
  }
  if (!has_a_calm_seed(since)) return false;
  const int racks = calm_racks(since).size();
  return needs_room ? !fills_up_ && racks >= fewest_racks(cluster_.settings()) : racks > 1;
}

std::set<std::string> History::calm_racks(Duration since) {
  std::set<std::string> racks;
  for (Node& node : cluster_.nodes()) {
    if (is_calm(node.host(), since) && is_calm(drains_[node.name()], since) &&
        is_calm(drains_[node.rack()], since))
      racks.insert(node.rack());
  }
  return racks;
}

bool History::is_calm(const Health& of, Duration since) {
  return of.faults == 0 && of.since <= since;
}

void History::check_salvage(Session& session) {
  const Future<ScriptedSession> opened =
      ScriptedSession::open(cluster_.client("salvager"), session.name, {.salvage = true});
  if (!opened.ok()) return;
  ScriptedSession salvaged = *opened;
  std::vector<Future<std::string>> reads;
  for (uint32_t i = 0; i < salvaged.handle().log().table().size(); ++i)
    reads.push_back(salvaged.read(i));
  for (const auto& read : reads) read.ok();
  const auto matches = [&](const std::vector<Block>& state) {
    for (size_t i = 0; i < std::min(state.size(), reads.size()); ++i) {
      if (reads[i].ok() && !state[i].texts.contains(*reads[i])) return false;
    }
    return state.size() == reads.size();
  };
  say("{} salvage: {} blocks", session.name, reads.size());
  if (!reads.empty() && std::ranges::none_of(session.states, matches))
    fail("salvage", "{} never was what a salvage finds", session.name);
  salvaged.close();
}

void History::check_at_the_end(Session& session) {
  const auto await = [&](auto start) {
    bool done = false;
    start([&] { done = true; });
    if (!cluster_.world().run_until([&] { return done; }, 2min)) std::abort();
  };
  if (session.is_rolled_back &&
      std::ssize(calm_racks(now())) >= fewest_racks(cluster_.settings()) && !fills_up_ &&
      !cluster_.world().run_until([&] { return !session.is_rolled_back; }, 5min)) {
    fail("hang", "{} is never recovered after the rollback", session.name);
  }
  if (!session.manifest || !violation_.empty()) return;
  // First through the old handles, which may have been idle through all the faults.
  for (uint32_t i = 0; i < session.shortest; ++i) {
    if (!session.handle.expired()) await([&](auto then) { read(session, i, then); });
    if (!session.reader.expired() && session.life_of_reader == session.life)
      await([&](auto then) { read(session, i, then, true); });
  }
  if (!session.manifest) return;
  await([&](auto then) { resume(session, then); });
  for (uint32_t i = 0; i < session.blocks.size() && !session.handle.expired(); ++i)
    await([&](auto then) { read(session, i, then); });
  if (session.handle.expired() || fills_up_) return;
  const auto shortfall = [&]() -> std::string {
    if (session.handle.expired()) return "";
    const bool has_lost = std::ranges::any_of(session.blocks, &Block::excused);
    for (const wire::Extent& extent : session.manifest->extents()) {
      std::set<std::string> racks = calm_racks(now());
      if (has_lost) leave_out_kept_racks(cluster_, extent, racks);
      if (extent.slots_size() - guests_of(extent).count() > racks.size()) return "";
    }
    const Future<ScriptedSession> fresh =
        ScriptedSession::open(cluster_.client("checker"), session.name);
    return fresh.ok() && session.manifest
               ? find_shortfall(cluster_, *session.manifest, (*fresh).handle().log())
               : "";
  };
  for (int i = 0; i < 10 && !shortfall().empty(); ++i) wait(3min);
  if (const std::string text = shortfall(); !text.empty())
    fail("unrepaired", "{}: {} ({})", session.name, text, troubles());
}

std::string History::troubles() {
  std::string text = cluster_.settings().repair().ShortDebugString();
  for (Node& node : cluster_.nodes()) {
    const wire::NodeReport report = node.is_up() ? node.server().report() : wire::NodeReport();
    for (const auto& trouble : report.repair().troubles())
      text += "; " + trouble.ShortDebugString();
  }
  return text;
}

}  // namespace shardkeep::sim::histories
