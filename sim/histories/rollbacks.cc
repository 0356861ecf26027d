// A rollback of etcd in a history, and the operator who sees it through.
#include "core/store/storage.h"
#include "sim/campaign/finality.h"
#include "sim/etcd/exchange.h"
#include "sim/histories/history.h"

namespace shardkeep::sim::histories {
namespace {

// Only then may the operator give up what no member has.
bool has_registered(Cluster& cluster, const Node& node) {
  const std::optional<wire::Member> member = cluster.member(node.name());
  return member && (!member->departed() || is_given_up(cluster, node));
}

// A node that fails between a session's retracing and its recovery is named in that one's error.
bool is_named(const epoch::Acceptance& acceptance, const std::string& node) {
  return acceptance.silent_members.contains(node) ||
         std::ranges::any_of(acceptance.left, [&](const auto& entry) {
           const std::string& why = entry.second;
           return why.find(node + " ") != why.npos || why.find(node + "`") != why.npos;
         });
}

}  // namespace

void History::roll_back_etcd() {
  say("FAULT etcd is lost");
  check_that_nothing_is_destroyed();
  const Revision revision = std::exchange(backup_, 0);
  working_ = injecting_ = false;
  ++era_;
  std::vector<Node*> down;
  for (Node& node : cluster_.nodes()) {
    if (!node.is_up() && chance(random_, 0.7)) down.push_back(&node);
  }
  for (Session& session : sessions_) session.client->restart();
  cluster_.client("restorer").restart();
  rolling_back_ = true;
  while (!active_.empty()) active_.extract(active_.begin()).mapped().first();
  if (chance(random_, 0.5)) {
    for (Node& node : cluster_.nodes()) node.crash();
  }
  GatePtr no_etcd = cluster_.network().hold(
      [](const Packet& packet) { return dynamic_cast<const EtcdExchange*>(&packet) != nullptr; });
  cluster_.world().run_for(1min);
  while (!active_.empty()) active_.extract(active_.begin()).mapped().first();
  no_etcd->break_off();
  no_etcd.reset();
  cluster_.etcd().roll_back_to(revision);
  cluster_.etcd().renew_id();
  say("FAULT etcd is rolled back");
  rolling_back_ = false;
  last_change_ = rolled_back_at_ = now();
  for (Node& node : cluster_.nodes()) {
    ++health_[&node.host()].faults;
    calm_once_it_has_entered(node, cluster_.epoch());
    if (node.is_up() || health_[&node.host()].is_dead) continue;
    take_down(node, kCrash,
              std::ranges::count(down, &node) ? spread(random_, 1s, longest_fault_)
                                              : spread(random_, 1ms, 1s));
  }
  working_ = injecting_ = true;
  for (Session& session : sessions_) find_in_the_snapshot(session);
  cluster_.world().scheduler().post(spread(random_, 1s, 30s),
                                    [this, era = era_, old = cluster_.epoch(), at = backup_at_] {
                                      accept_rollback(era, old, at);
                                    });
}

void History::calm_once_it_has_entered(Node& node, uint64_t epoch_of_the_snapshot) {
  if (cluster_.epoch() == epoch_of_the_snapshot || !node.is_up() || !node.server().ready() ||
      node.server().store().anchor().epoch() != cluster_.epoch()) {
    return cluster_.world().scheduler().post(
        1s, [=, this, &node] { calm_once_it_has_entered(node, epoch_of_the_snapshot); });
  }
  --health_[&node.host()].faults;
  last_change_ = health_[&node.host()].since = now();
}

// A node that stayed outside would never count as calm, and so excuse every call that needs it.
void History::check_that_all_have_entered() {
  if (era_ == 0) return;
  for (Node& node : cluster_.nodes()) {
    const auto has_entered = [&] {
      return !node.is_up() ||
             (node.server().ready() && node.server().store().anchor().epoch() == cluster_.epoch());
    };
    if (!cluster_.world().run_until(has_entered, 5min))
      return fail("hang", "{} never serves again after the rollback", node.name());
  }
}

void History::find_in_the_snapshot(Session& session) {
  const auto before = std::exchange(session.manifest, cluster_.manifest(session.name));
  const bool is_same = before && session.manifest && before->id() == session.manifest->id();
  const bool has_not_rolled =
      is_same && open_extent(*before).id() == open_extent(*session.manifest).id();
  session.is_whole_unless_listed = is_same && !session.recovered;
  session.is_intact =
      session.is_whole_unless_listed && !session.end_excused && last_destruction_ < backup_at_;
  session.must_be_whole = session.is_intact || (session.is_whole_unless_listed && has_not_rolled &&
                                                !session.end_excused);
  if (is_same) {
    // A snapshot from amid an earlier rollback keeps what that one had found missing.
    session.is_intact &= !(awaits_recovery(*session.manifest) && session.manifest->was_cut_short());
    if (!session.is_rolled_back) session.undone = *before;
    session.open_in_the_snapshot = open_extent(*session.manifest).position();
  } else {
    session.has_met_a_forget = has_forgotten_;  // What became of that life's slots is not known.
    reset(session);
    session.may_be_deleted = session.manifest.has_value();
  }
  if (session.manifest) say("{} is now {}", session.name, describe(*session.manifest));
  session.is_rolled_back = session.manifest.has_value();
  session.used_at = {};
  session.end_called_lost_for_good = false;
  for (Block& block : session.blocks) block.called_lost_at.reset();
  excuse(session);
  session.calls_left = std::max(session.calls_left, 30);
  work(session);
}

void History::accept_rollback(int era, uint64_t epoch_of_the_snapshot, Duration taken_at) {
  if (era != era_) return;
  epoch::AcceptOptions options{
      .cluster = cluster_.id(), .patience = 10s, .without_newer_nodes = true};
  for (Node& node : cluster_.nodes()) {
    options.seeds.push_back(node.host().address);
    options.without_newer_nodes &= health_[&node.host()].is_dead || has_registered(cluster_, node);
  }
  options.without_newer_nodes &= cluster_.epoch() != epoch_of_the_snapshot;
  cluster_.client("restorer").accept_rollback(options, [=, this](const auto& accepted) {
    say("accept-restore: {}", outcome(accepted));
    for (const auto& [name, why] : accepted ? accepted->left : epoch::Acceptance().left)
      say("{} is left: {}", name, why);
    for (const std::string& name : accepted ? accepted->held_back : std::set<std::string>()) {
      say("{} is held back, and the operator recovers it", name);
      cluster_.client("restorer").recover(name, {}, kScriptTimeout, [](const auto&) {});
    }
    if (accepted && accepted->left.empty() && accepted->held_back.empty() &&
        accepted->epoch != epoch_of_the_snapshot) {
      for (const Session& session : sessions_) {
        if (session.is_rolled_back) fail("wrong", "{} is left out of the procedure", session.name);
      }
      return;
    }
    for (Node& node : cluster_.nodes()) {
      if (accepted && is_named(*accepted, node.name()) && health_[&node.host()].is_dead) {
        forget(node);
      }
    }
    cluster_.world().scheduler().post(
        5s, [=, this] { accept_rollback(era, epoch_of_the_snapshot, taken_at); });
  });
}

// It goes by the undone manifest, so that no mistake of the retracing can excuse a block.
uint32_t History::blocks_in_no_arena(const Session& session) {
  const Holdings held(cluster_, session.undone, [](Node&) { return true; });
  uint32_t blocks = 0;
  for (uint32_t i = 0; i < session.blocks.size(); ++i)
    blocks += margin_of(held, session, i) < 0 ? 1 : 0;
  return blocks;
}

// A recovery must bring back the session's last state if it had everything to find, or if the
// command does not list the session.
void History::on_rolled_back_manifest(Session& session, const wire::Manifest& manifest) {
  say("{} is now {}", session.name, describe(manifest));
  const bool was_retraced =
      epoch_of(*std::exchange(session.manifest, manifest)) == cluster_.epoch();
  if (epoch_of(manifest) != cluster_.epoch()) fail("wrong", "{} changes unretraced", session.name);
  if (manifest.recoveries_were_exact()) fail("wrong", "{} claims to be exact", session.name);
  consider_a_backup();
  if (awaits_recovery(manifest)) return;
  const bool is_undisturbed = last_destruction_ < rolled_back_at_;
  if (session.has_met_a_forget &&
      !has_its_marks(cluster_, session.undone, session.open_in_the_snapshot))
    session.is_intact = session.must_be_whole = false;
  if (session.is_intact && is_undisturbed && manifest.was_cut_short())
    fail("wrong", "{} is listed as cut short, although it is all there", session.name);
  if (session.is_intact && last_destruction_ < Duration{} && !session.has_met_a_forget &&
      manifest.blocks_not_found() > 0)
    fail("wrong", "{} is said to lack blocks, although nothing was destroyed", session.name);
  if (session.must_be_whole && is_undisturbed) {
    if (manifest.blocks_not_found() > blocks_in_no_arena(session))
      fail("wrong", "{} is said to lack blocks that the nodes have", session.name);
    if (!was_retraced) fail("lost", "{} is given up, although it is all there", session.name);
  } else if (!session.is_whole_unless_listed || !is_undisturbed || manifest.was_cut_short()) {
    reset(session), session.recovered = true;
  }
  session.is_rolled_back = false;
  last_change_ = session.rescued_at = now();
  excuse(session);
}

void History::consider_a_backup() {
  if (!rolls_back_ || !chance(random_, 0.1)) return;
  say("BACKUP");
  backup_ = cluster_.etcd().keys().revision();
  backup_at_ = now();
}

}  // namespace shardkeep::sim::histories
