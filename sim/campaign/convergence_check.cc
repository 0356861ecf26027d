#include "sim/campaign/convergence_check.h"

#include <algorithm>

#include "sim/campaign/limits.h"
#include "sim/campaign/redundancy.h"
#include "sim/campaign/rest_check.h"
#include "sim/cluster/script.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr Duration kCallTimeout = 20s;
constexpr int kTries = 3;
constexpr Duration kTimeToEndCalls = 10min;  // A stream has a deadline for each block.
constexpr Duration kTimeToRepair = 30min;
constexpr Duration kTimeToReport = 1min;
constexpr Duration kTimeToRoll = 1min;
constexpr Duration kTimeToFree = 30min;
// Far beyond any sound run. It ends those that spin without letting time pass.
constexpr uint64_t kMaxEvents = 20'000'000;

}  // namespace

Audit::Audit(Court& court, const Mix& mix, Workload& workload)
    : court_(court), cluster_(court.cluster), mix_(mix), workload_(workload) {}

bool Audit::run_until(const std::function<bool()>& done, Duration limit) {
  World& world = cluster_.world();
  const auto is_over = [&] {
    if (world.scheduler().events_run() > kMaxEvents) court_.verdict.violation("the run spins");
    return court_.verdict.failed() || done();
  };
  return world.run_until(is_over, limit) && !court_.verdict.failed();
}

void Audit::after_round() {
  await(kTimeToEndCalls,
        [&] { return workload_.is_quiet() ? "" : "a call outlives its deadline"; });
  await(1min, [&] { return cluster_.is_ready() ? "" : "a node does not get ready"; });
  cluster_.client("auditor").restart();
  for (Session& session : workload_.sessions()) look_after(session);
  RestCheck rest(cluster_);
  await(kTimeToRepair, [&] { return rest.problem(); });
  if (!is_short_of_memory()) court_.damage.forgive();
}

void Audit::look_after(Session& session) {
  // A read-only handle changes nothing, so that repair must manage without any client's help.
  Result<TenurePtr> observer = get_handle(session, false);
  if (observer.is(ErrorCode::kLost) && observer.error().may_return) {
    // Every node that will return has done so. Ask again when their silence is no excuse.
    run_until([] { return false; }, kCallTimeout);
    observer = get_handle(session, false);
  }
  if (observer.is(ErrorCode::kLost)) return salvage(session);
  if (!observer) return;
  await(kTimeToRepair, [&] { return shortfall(session, *observer); });
  for (const TenurePtr& tenure : session.tenures) {
    if (tenure->owns && !tenure->handle.expired()) try_owner(session, tenure);
  }
  if (has_lost_blocks(session, *observer)) remove(session, false);
}

bool Audit::refresh(Session& session, const TenurePtr& observer) {
  const auto call = [&](Referee::Then then) {
    session.referee.refresh(observer, kCallTimeout, std::move(then));
  };
  return insist("a refresh", call).ok();
}

std::string Audit::shortfall(Session& session, const TenurePtr& observer) {
  if (!refresh(session, observer) || is_short_of_memory()) return "";
  const std::optional<wire::Manifest> manifest = cluster_.manifest(session.referee.name());
  return manifest ? find_shortfall(cluster_, *manifest, observer->handle.lock()->log()) : "";
}

std::string Audit::garbage(Session& session, const TenurePtr& observer) {
  return refresh(session, observer) ? find_garbage(cluster_, observer->handle.lock()->log()) : "";
}

void Audit::try_owner(Session& session, const TenurePtr& owner) {
  const auto write = [&](Edit::Kind kind) {
    return insist("an append", [&](Referee::Then then) {
      Edit edit{.kind = kind, .size = 50, .critical = true};
      if (mix_.longest_names) edit.name = longest_name(fmt::format("audit-{}", ++names_given_));
      session.referee.write(owner, edit, kCallTimeout, std::move(then));
    });
  };
  Status appended = write(Edit::Kind::kAppend);
  if (appended.is(ErrorCode::kInvalid) &&
      owner->handle.lock()->log().table().size() == mix_.shape.limits.session_blocks) {
    cluster_.world().counters().add("limits.session_blocks");
    appended = write(Edit::Kind::kOverwrite);
  }
  if (appended && mix_.longest_names) cluster_.world().counters().add("limits.name_bytes");
  if (appended || appended.is(ErrorCode::kFenced) || appended.is(ErrorCode::kLost)) return;
  if (appended.is(ErrorCode::kFull) && is_short_of_memory()) return;
  const size_t manifest_limit = court_.cluster.shape().limits.manifest_bytes;
  if (appended.is(ErrorCode::kFull) &&
      owner->handle.lock()->log().manifest_bytes() >= manifest_limit)
    return;
  court_.verdict.violation("an append fails on a healed cluster: " + appended.error().message);
}

// A roll that has failed is tried again with the next write.
std::string Audit::overfull_extent(Session& session, const TenurePtr& owner) {
  const char* limit = limit_reached_by_extent(owner->handle.lock()->log(), mix_.shape.limits);
  if (limit == nullptr || is_short_of_memory()) return "";
  try_owner(session, owner);
  return fmt::format("an extent stays open beyond {}", limit);
}

bool Audit::has_lost_blocks(Session& session, const TenurePtr& handle) {
  const auto read_all = [&](bool skip_lost) {
    return insist("a stream", [&](Referee::Then then) {
      session.referee.stream(handle, Blocks::kAll, skip_lost, kCallTimeout, std::move(then));
    });
  };
  if (!read_all(false).is(ErrorCode::kLost)) return false;
  (void)read_all(true);  // For the referee to see the rest.
  return true;
}

// Acknowledged writes may be missing, but whatever is there was written.
void Audit::salvage(Session& session) {
  cluster_.world().counters().add("audit.salvages");
  await(kTimeToReport, [&] {
    const std::string& name = session.referee.name();
    return !cluster_.manifest(name) || is_reported(cluster_, name) ? "" : "nobody reports a loss";
  });
  Client& client = cluster_.client("auditor");
  Handle* handle = nullptr;
  const Status opened = insist("a salvage", [&](const Referee::Then& then) {
    client.open(session.referee.name(), {.salvage = true}, kCallTimeout,
                [&, then](Result<HandlePtr> result) {
                  if (result) handle = result->get();
                  then(result ? Status(Ok{}) : result.error());
                });
  });
  for (uint32_t index = 0; opened && index < handle->log().table().size(); ++index) {
    (void)insist("a salvaged read", [&](const Referee::Then& then) {
      handle->read(index, {}, kCallTimeout, [&, then](const Result<Block>& block) {
        if (block && !session.referee.was_ever_written(block->data)) {
          court_.verdict.violation("a salvaged block has bytes that nobody wrote");
        }
        then(block ? Status(Ok{}) : block.error());
      });
    });
  }
  const bool recovers = opened && !is_short_of_memory();
  if (recovers) recover(session, handle->log().table().size());
  remove(session, !recovers);
}

// The referee's model ends here, so these calls bypass it.
void Audit::recover(Session& session, uint32_t salvaged_blocks) {
  for (const TenurePtr& tenure : session.tenures) {
    if (!tenure->handle.expired()) tenure->client->close(tenure->handle.lock());
  }
  Client& client = cluster_.client("auditor");
  const std::string& name = session.referee.name();
  Later<Recovery> recovery(cluster_.world());
  client.recover(name, {.force = true}, kScriptTimeout, recovery.callback());
  if (!recovery.ok()) return court_.verdict.violation("a recovery ends " + recovery.outcome());
  if ((*recovery).was_lost) cluster_.world().counters().add("audit.recoveries");

  const Later<Player> resumed = Player::resume(client, name);
  if (!resumed.ok()) return court_.verdict.violation("a recovered session is " + resumed.outcome());
  Player owner = *resumed;
  // A session that has all the blocks that it may have gives up its last one first.
  const bool is_full = salvaged_blocks == mix_.shape.limits.session_blocks;
  if (is_full && (owner.handle().log().table().size() != salvaged_blocks ||
                  !owner.truncate(--salvaged_blocks).ok())) {
    return court_.verdict.violation("a recovered session is not as long as the salvaged one");
  }
  const Later<uint32_t> index = owner.append("recovered");
  const bool is_at_its_limit =
      index.outcome() == "full" &&
      owner.handle().log().manifest_bytes() >= cluster_.shape().limits.manifest_bytes;
  if (is_at_its_limit) return owner.handle().close();
  if (!index.ok() || *index != salvaged_blocks || !owner.read(*index).ok()) {
    court_.verdict.violation("a recovered session does not go on where the salvaged one ended: " +
                             (index.ok() ? "" : index.wait().error().message));
  }
  owner.handle().close();
}

void Audit::remove(Session& session, bool force) {
  // A forced removal fences nobody, so its user must have stopped them.
  for (const TenurePtr& tenure : session.tenures) {
    if (force && !tenure->handle.expired()) tenure->client->close(tenure->handle.lock());
  }
  const Status removed = insist("a removal", [&](Referee::Then then) {
    session.referee.remove(cluster_.client("auditor"), force, kCallTimeout, std::move(then));
  });
  if (removed.is(ErrorCode::kLost) && !force) remove(session, true);
}

// None of this goes into the ledger of damage, so it excuses no loss.
void Audit::reboot_in_turn() {
  World& world = cluster_.world();
  world.counters().add("audit.reboots_in_turn");
  for (Node& node : cluster_.nodes()) {
    if (!node.is_up() || court_.verdict.failed()) continue;
    world.trace().say("FAULT {} is rebooted", node.name());
    node.crash();
    node.lose_witness();
    if (chance(world.random(), 0.7)) node.wipe();
    node.start();
    if (!run_until([&] { return node.is_caught_up(); }, kTimeToRepair)) {
      return court_.verdict.violation("a rebooted node does not get ready");
    }
  }
}

void Audit::at_end(Mortals& mortals) {
  if (mix_.reboots_in_turn && !is_short_of_memory()) reboot_in_turn();
  for (Session& session : workload_.sessions()) {
    // Before the resume, which would clear up after a dead writer.
    if (const Result<TenurePtr> observer = get_handle(session, false)) {
      await(kTimeToFree, [&] { return garbage(session, *observer); });
    }
    const Result<TenurePtr> owner = get_handle(session, true);
    if (owner.is(ErrorCode::kLost)) salvage(session);
    if (!owner) continue;
    try_owner(session, *owner);
    await(kTimeToRoll, [&] { return overfull_extent(session, *owner); });
    has_lost_blocks(session, *owner);
  }
  await(kTimeToFree, [&] {
    if (std::string overdue = mortals.overdue(); !overdue.empty()) return overdue;
    // A creation that was in doubt may still come true.
    for (Session& session : workload_.sessions()) {
      if (cluster_.manifest(session.referee.name())) remove(session, false);
    }
    return remains();
  });
}

std::string Audit::remains() {
  for (Node& node : cluster_.nodes()) {
    if (!node.is_up()) continue;
    const wire::MemoryUse use = node.server().report().memory();
    if (use.holdings() + use.headers() + use.fragments() + use.fragment_bytes() == 0) continue;
    return fmt::format("all is removed, and {} has {}", node.name(), use.ShortDebugString());
  }
  for (Client& client : cluster_.clients()) {
    if (client.context().pipeline_bytes != 0) return client.host().name + " leaks pipeline bytes";
  }
  return "";
}

Status Audit::insist(const std::string& what, const std::function<void(Referee::Then)>& call) {
  std::string last_error = "no answer";
  for (int i = 0; i < kTries && !court_.verdict.failed(); ++i) {
    const auto answer = std::make_shared<std::optional<Status>>();
    call([answer](const Status& status) { *answer = status; });
    if (!run_until([&] { return answer->has_value(); }, kTimeToEndCalls)) break;
    const Status& status = **answer;
    if (!status.is(ErrorCode::kUnavailable) && !status.is(ErrorCode::kInDoubt)) return status;
    last_error = status.error().message;
  }
  court_.verdict.violation(fmt::format("{} hangs on a healed cluster: {}", what, last_error));
  return Error{ErrorCode::kUnavailable, last_error};
}

Result<TenurePtr> Audit::get_handle(Session& session, bool as_owner) {
  TenurePtr tenure;
  const Status status = insist(as_owner ? "a resume" : "an open", [&](const Referee::Then& then) {
    const auto keep = [&, then](Result<TenurePtr> result) {
      if (result) tenure = *result;
      then(result ? Status(Ok{}) : result.error());
    };
    Client& client = cluster_.client("auditor");
    as_owner ? session.referee.resume(client, kCallTimeout, keep)
             : session.referee.open(client, kCallTimeout, keep);
  });
  if (status) return tenure;
  if (!status.is(ErrorCode::kNotFound) && !status.is(ErrorCode::kLost)) {
    court_.verdict.violation("a healed cluster gives no handle: " + status.error().message);
  }
  return status.error();
}

void Audit::await(Duration limit, const std::function<std::string()>& problem) {
  const Duration start = cluster_.world().now();
  while (!court_.verdict.failed()) {
    const std::string what = problem();
    if (what.empty()) return;
    const Duration waited = cluster_.world().now() - start;
    if (waited > limit) return court_.verdict.violation("long after the faults, " + what);
    run_until([] { return false; }, 200ms + waited / 8);
  }
}

bool Audit::is_short_of_memory() {
  return std::ranges::any_of(cluster_.nodes(), [&](Node& node) {
    return node.is_up() &&
           node.server().report().memory().free_bytes() < mix_.shape.arena_bytes / 2;
  });
}

}  // namespace shardkeep::sim
