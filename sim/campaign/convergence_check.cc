#include "sim/campaign/convergence_check.h"

#include <algorithm>

#include "core/paxos/snapshots.h"
#include "core/store/storage.h"
#include "sim/campaign/limits.h"
#include "sim/campaign/redundancy.h"
#include "sim/campaign/rest_check.h"
#include "sim/cluster/script.h"

namespace shardkeep::sim {
namespace {

constexpr int kTries = 3;
constexpr Duration kTimeToEndCalls = 10min;  // A stream has a deadline for each block.
constexpr Duration kTimeToReport = 1min;
constexpr Duration kTimeToScrub = 2min;
constexpr Duration kTimeToRoll = 1min;
// Far beyond any sound run. It ends those that spin without letting time pass.
constexpr uint64_t kMaxEvents = 20'000'000;

}  // namespace

ConvergenceCheck::ConvergenceCheck(OracleContext& ctx, const SeedConfig& config, Workload& workload)
    : ctx_(ctx), cluster_(ctx.cluster), config_(config), workload_(workload) {}

bool ConvergenceCheck::run_until(const std::function<bool()>& done, Duration limit) {
  World& world = cluster_.world();
  const auto is_over = [&] {
    if (world.scheduler().events_run() > kMaxEvents) ctx_.verdict.violation("the run spins");
    return ctx_.verdict.failed() || done();
  };
  return world.run_until(is_over, limit) && !ctx_.verdict.failed();
}

void ConvergenceCheck::after_round() {
  await(kTimeToEndCalls,
        [&] { return workload_.is_quiet() ? "" : "a call outlives its deadline"; });
  await(1min, [&] { return cluster_.is_ready() ? "" : "a node does not get ready"; });
  cluster_.client("auditor").restart();
  for (Session& session : workload_.sessions()) check_session(session);
  RestCheck rest(cluster_);
  await(kTimeToRepair, [&] { return rest.problem(); });
  await(kTimeToScrub, [&] { return find_unnoticed_damage(cluster_); });
  forgive();
}

// Lets the round's faults excuse nothing from now on, if the arenas show that they have been made
// good. The earlier look at each session is not enough: it may have been waived for want of memory,
// and damage may have been found since.
void ConvergenceCheck::forgive() {
  if (is_short_of_memory()) return;
  for (Session& session : workload_.sessions()) {
    // An owner may have been ended between its calls. It says so now, while the cause still counts.
    for (const TrackedHandlePtr& tracked : session.handles) {
      if (tracked->owns && !tracked->handle.expired()) refresh(session, tracked);
    }
    const Result<TrackedHandlePtr> observer = get_handle(session, false);
    if (observer) note_lost_headers(cluster_, (*observer)->handle.lock()->log(), ctx_.ledger);
    if (observer) await(kTimeToRepair, [&] { return shortfall(session, *observer); });
    check_snapshots(session);
    if (observer.is_loss() || is_short_of_memory()) return;
    ctx_.ledger.note_repaired(session.oracle.name());
  }
  ctx_.ledger.reset_after_repair();
}

void ConvergenceCheck::check_session(Session& session) {
  check_snapshots(session);
  // A read-only handle changes nothing, so that repair must manage without any client's help.
  Result<TrackedHandlePtr> observer = get_handle(session, false);
  if (observer.is(ErrorCode::kLostForNow)) {
    // Every node that will return has done so. Ask again once their earlier silence has expired.
    run_until([] { return false; }, kCallTimeout);
    observer = get_handle(session, false);
  }
  if (observer.is_loss()) observer = await_report(session, false, observer.error());
  if (observer.is_loss()) return salvage(session);
  if (!observer) return;
  await(kTimeToRepair, [&] { return shortfall(session, *observer); });
  for (const TrackedHandlePtr& tracked : session.handles) {
    if (tracked->owns && !tracked->handle.expired()) try_owner(session, tracked);
  }
  // A session lives on with its lost blocks, and meets the next round's faults.
  if (has_lost_blocks(session.oracle, *observer)) cluster_.world().counters().add("audit.lives_on");
}

bool ConvergenceCheck::refresh(Session& session, const TrackedHandlePtr& observer) {
  const auto call = [&](Oracle::Then then) {
    session.oracle.refresh(observer, kCallTimeout, std::move(then));
  };
  return retry("a refresh", call).ok();
}

std::string ConvergenceCheck::shortfall(Session& session, const TrackedHandlePtr& observer) {
  if (!refresh(session, observer) || is_short_of_memory()) return "";
  const std::optional<wire::Manifest> manifest = cluster_.session(session.oracle.name());
  if (!manifest) return "";
  const Log& log = observer->handle.lock()->log();
  std::set<uint64_t> of_snapshots;  // Also of those that are dropped, and stay for their forks.
  for (const KnownSnapshot& known : session.oracle.snapshots()) {
    if (goes_beyond_tolerance() && known.value && find_snapshot(*manifest, known.value->id))
      known.reader->add_needed_blocks(of_snapshots);
  }
  const std::string own =
      find_shortfall(cluster_, *manifest, log,
                     extents_that_have_lost(cluster_, *manifest, ctx_.acks, of_snapshots));
  return own.empty() && config_.forkable_share > 0
             ? find_shared_shortfall(cluster_, log, goes_beyond_tolerance())
             : own;
}

std::string ConvergenceCheck::garbage(Session& session, const TrackedHandlePtr& observer) {
  return refresh(session, observer) ? find_garbage(cluster_, observer->handle.lock()->log()) : "";
}

void ConvergenceCheck::try_owner(Session& session, const TrackedHandlePtr& owner) {
  const auto write = [&](Edit::Kind kind) {
    return retry("an append", [&](Oracle::Then then) {
      Edit edit{.kind = kind, .size = 50, .critical = true};
      // A block behind a gap has no name to keep. Any other block must keep its own.
      if (config_.longest_names || (kind == Edit::Kind::kOverwrite &&
                                    !owner->handle.lock()->log().certain_version(edit.index))) {
        edit.name = fmt::format("audit-{}", ++names_given_);
      }
      if (config_.longest_names) edit.name = longest_name(edit.name);
      session.oracle.write(owner, edit, kCallTimeout, std::move(then));
    });
  };
  Status appended = write(Edit::Kind::kAppend);
  if (appended.is(ErrorCode::kInvalid) &&
      owner->handle.lock()->log().table().size() == config_.shape.limits.session_blocks) {
    cluster_.world().counters().add("limits.session_blocks");
    appended = write(Edit::Kind::kOverwrite);
  }
  if (appended && config_.longest_names) cluster_.world().counters().add("limits.name_bytes");
  if (appended || appended.is(ErrorCode::kFenced) || appended.is_loss()) return;
  if (appended.is(ErrorCode::kFull) && is_full(*owner->handle.lock())) return;
  ctx_.verdict.violation("an append fails on a healed cluster: " + appended.error().message);
}

bool ConvergenceCheck::is_full(const Handle& handle) {
  return is_short_of_memory() ||
         handle.log().manifest_bytes() >= cluster_.shape().limits.manifest_bytes;
}

// A roll that has failed is tried again with the next write.
std::string ConvergenceCheck::overfull_extent(Session& session, const TrackedHandlePtr& owner) {
  const char* limit = limit_reached_by_extent(owner->handle.lock()->log(), config_.shape.limits);
  if (limit == nullptr || is_short_of_memory()) return "";
  try_owner(session, owner);
  return fmt::format("an extent stays open beyond {}", limit);
}

bool ConvergenceCheck::has_lost_blocks(Oracle& oracle, const TrackedHandlePtr& handle) {
  const Status read = retry("a stream", [&](Oracle::Then then) {
    oracle.stream(handle, Blocks::kAll, false, kCallTimeout, std::move(then));
  });
  if (!read.is_loss()) return false;
  (void)retry("a stream", [&](Oracle::Then then) {
    oracle.find_lost_blocks(handle, kCallTimeout, std::move(then));
  });
  return true;
}

// Some node must report a session whose end is lost, unless a late seal brings it back. Nobody asks
// for the session meanwhile, because that could be what makes a node notice.
Result<TrackedHandlePtr> ConvergenceCheck::await_report(Session& session, bool as_owner,
                                                        Error loss) {
  const std::string& name = session.oracle.name();
  if (holds_within(kTimeToReport,
                   [&] { return !cluster_.session(name) || is_reported(cluster_, name); })) {
    return loss;
  }
  Result<TrackedHandlePtr> handle = get_handle(session, as_owner);
  if (!handle) ctx_.verdict.violation("long after the faults, nobody reports a loss");
  return handle;
}

// Acknowledged writes may be missing, but whatever is there was written.
void ConvergenceCheck::salvage(Session& session) {
  cluster_.world().counters().add("audit.salvages");
  Client& client = cluster_.client("auditor");
  Handle* handle = nullptr;
  wire::Manifest at_first;
  const Status opened = retry("a salvage", [&](const Oracle::Then& then) {
    client.open(session.oracle.name(), {.salvage = true}, kCallTimeout,
                [&, then](Result<HandlePtr> result) {
                  if (result) handle = result->get();
                  if (result) at_first = handle->log().manifest();
                  then(result ? Status(Ok{}) : result.error());
                });
  });
  for (uint32_t index = 0; opened && index < handle->log().table().size(); ++index) {
    (void)retry("a salvaged read", [&](const Oracle::Then& then) {
      handle->read(index, {}, kCallTimeout, [&, then](const Result<Block>& block) {
        if (block && !session.oracle.was_ever_written(block->data)) {
          ctx_.verdict.violation("a salvaged block has bytes that nobody wrote");
        }
        then(block ? Status(Ok{}) : block.error());
      });
    });
  }
  const bool recovers = opened && !is_short_of_memory();
  if (recovers) recover(session, handle->log(), at_first);
  if (recovers) check_snapshots(session);  // No recovery cuts into them (F6).
  remove(session);
}

// The oracle's model ends here, so these calls bypass it.
void ConvergenceCheck::recover(Session& session, const Log& salvaged,
                               const wire::Manifest& before) {
  uint32_t salvaged_blocks = salvaged.table().size();
  // Its end may be known only from a snapshot (F6), which may be removed before the recovery.
  const wire::Moment end = moment_of(salvaged.end().position, salvaged.mark());
  const auto has_lost_its_witness = [&](const wire::Manifest& now) {
    return std::ranges::any_of(before.forkable().snapshots(), [&](const wire::Snapshot& one) {
      return !precedes(one.at(), end) && !find_snapshot(now, one.id());
    });
  };
  for (const TrackedHandlePtr& tracked : session.handles) {
    if (!tracked->handle.expired()) tracked->client->close(tracked->handle.lock());
  }
  Client& client = cluster_.client("auditor");
  const std::string& name = session.oracle.name();
  const auto try_to_recover = [&] {
    const Future<Recovery> outcome(cluster_.world());
    client.recover(name, {}, kScriptTimeout, outcome.callback());
    return outcome;
  };
  Future<Recovery> recovery = try_to_recover();
  if (recovery.wait().is(ErrorCode::kLostForNow) && forget_the_dead()) recovery = try_to_recover();
  // It finishes a deletion that was in doubt. The oracle's open objects if there was none.
  const auto is_gone = [](const auto& result) { return result.is(ErrorCode::kNotFound); };
  if (is_gone(recovery.wait()) && is_gone(get_handle(session, false))) return;
  if (!recovery.ok()) return ctx_.verdict.violation("a recovery ends " + recovery.outcome());
  if ((*recovery).was_lost) cluster_.world().counters().add("audit.recoveries");

  const Future<ScriptedSession> resumed = ScriptedSession::resume(client, name);
  if (!resumed.ok()) return ctx_.verdict.violation("a recovered session is " + resumed.outcome());
  ScriptedSession owner = *resumed;
  if ((*recovery).writes_may_be_missing && has_lost_its_witness(owner.handle().log().manifest()))
    salvaged_blocks = owner.handle().log().table().size();
  if (owner.handle().log().table().size() != salvaged_blocks) {
    return ctx_.verdict.violation("a recovered session is not as long as the salvaged one");
  }
  // A session that has all the blocks that it may have gives up its last one first.
  const bool is_full = salvaged_blocks == config_.shape.limits.session_blocks;
  if (is_full && !owner.truncate(--salvaged_blocks).ok()) {
    return ctx_.verdict.violation("a recovered session cannot be truncated");
  }
  const Future<uint32_t> index = owner.append("recovered");
  const bool is_at_its_limit =
      index.outcome() == "full" &&
      owner.handle().log().manifest_bytes() >= cluster_.shape().limits.manifest_bytes;
  if (is_at_its_limit) return owner.handle().close();
  if (!index.ok() || *index != salvaged_blocks || !owner.read(*index).ok()) {
    ctx_.verdict.violation("a recovered session does not go on where the salvaged one ended: " +
                           (index.ok() ? "" : index.wait().error().message));
  }
  owner.handle().close();
}

// As an operator does when a recovery or a deletion names them. Returns whether there were any.
bool ConvergenceCheck::forget_the_dead() {
  std::vector<Node*> dead;
  for (Node& node : cluster_.nodes()) {
    const std::optional<wire::Member> member = cluster_.member(node.name());
    if (!node.is_up() && member && !member->departed()) dead.push_back(&node);
  }
  if (dead.empty()) return false;
  cluster_.world().counters().add("audit.forgets");
  if (forget(cluster_, dead)) return true;
  ctx_.verdict.violation("nodes that are off cannot be forgotten");
  return false;
}

void ConvergenceCheck::remove(Session& session) {
  const Status removed = retry("a removal", [&](Oracle::Then then) {
    session.oracle.remove(cluster_.client("auditor"), kCallTimeout, std::move(then));
  });
  if (removed.is(ErrorCode::kLostForNow) && forget_the_dead()) return remove(session);
  // The oracle objects if one of them still works.
  for (size_t left = session.handles.size(); left > 0; --left) {
    const TrackedHandlePtr& tracked = session.handles[left - 1];
    if (removed && !tracked->handle.expired()) refresh(session, tracked);
  }
}

void ConvergenceCheck::at_end(Mortals& mortals) {
  for (Session& session : workload_.sessions()) {
    // Before the resume, which would clear up after a dead writer.
    if (const Result<TrackedHandlePtr> observer = get_handle(session, false)) {
      await(kTimeToFree, [&] { return garbage(session, *observer); });
    }
    Result<TrackedHandlePtr> owner = get_handle(session, true);
    if (owner.is_loss()) owner = await_report(session, true, owner.error());
    if (owner.is_loss()) salvage(session);
    if (!owner) continue;
    session.handles.push_back(*owner);
    try_owner(session, *owner);
    await(kTimeToRoll, [&] { return overfull_extent(session, *owner); });
    has_lost_blocks(session.oracle, *owner);
    try_snapshots(session, *owner);
  }
  take_families_apart();
  await(kTimeToFree, [&] {
    if (mortals.take_need_to_forget()) forget_the_dead();
    if (std::string overdue = mortals.overdue(); !overdue.empty()) return overdue;
    // A creation that was in doubt may still take effect.
    for (Session& session : workload_.sessions()) {
      if (!cluster_.session(session.oracle.name())) continue;
      remove(session);
    }
    return remains();
  });
}

std::string ConvergenceCheck::remains() {
  for (Node& node : cluster_.nodes()) {
    if (!node.is_up()) continue;
    const wire::MemoryUse use = node.server().report().memory();
    if (use.holdings() + use.headers() + use.fragments() + use.fragment_bytes() == 0) continue;
    return fmt::format("all is removed, and {} has {}", node.name(), use.ShortDebugString());
  }
  for (const std::string_view part : {"/sessions/", "/forks/"}) {
    for (const std::string& key : cluster_.keys_with(part))
      return "all is removed, and etcd has " + key;
  }
  for (Client& client : cluster_.clients()) {
    if (client.context().pipeline_bytes != 0) return client.host().name + " leaks pipeline bytes";
  }
  return "";
}

Status ConvergenceCheck::retry(const std::string& what,
                               const std::function<void(Oracle::Then)>& call) {
  std::string last_error = "no answer";
  for (int i = 0; i < kTries && !ctx_.verdict.failed(); ++i) {
    const auto answer = std::make_shared<std::optional<Status>>();
    call([answer](const Status& status) { *answer = status; });
    if (!run_until([&] { return answer->has_value(); }, kTimeToEndCalls)) break;
    const Status& status = **answer;
    if (!status.is(ErrorCode::kUnavailable) && !status.is(ErrorCode::kInDoubt)) return status;
    last_error = status.error().message;
  }
  ctx_.verdict.violation(fmt::format("{} hangs on a healed cluster: {}", what, last_error));
  return Error{ErrorCode::kUnavailable, last_error};
}

Result<TrackedHandlePtr> ConvergenceCheck::get_handle(Session& session, bool as_owner) {
  TrackedHandlePtr tracked;
  const Status status = retry(as_owner ? "a resume" : "an open", [&](const Oracle::Then& then) {
    const auto keep = [&, then](Result<TrackedHandlePtr> result) {
      if (result) tracked = *result;
      then(result ? Status(Ok{}) : result.error());
    };
    Client& client = cluster_.client("auditor");
    as_owner ? session.oracle.resume(client, kCallTimeout, keep)
             : session.oracle.open(client, false, kCallTimeout, keep);
  });
  if (status) return tracked;
  if (!status.is(ErrorCode::kNotFound) && !status.is_loss()) {
    ctx_.verdict.violation("a healed cluster gives no handle: " + status.error().message);
  }
  return status.error();
}

bool ConvergenceCheck::holds_within(Duration limit, const std::function<bool()>& test) {
  const Duration start = cluster_.world().now();
  while (!ctx_.verdict.failed()) {
    if (test()) return true;
    const Duration waited = cluster_.world().now() - start;
    if (waited > limit) break;
    run_until([] { return false; }, 200ms + waited / 8);
  }
  return false;
}

void ConvergenceCheck::await(Duration limit, const std::function<std::string()>& problem) {
  std::string what;
  if (holds_within(limit, [&] { return (what = problem()).empty(); })) return;
  ctx_.verdict.violation("long after the faults, " + what);
}

// With k = 1 a fragment is as large as its block, and it needs contiguous memory.
bool ConvergenceCheck::is_short_of_memory() {
  const Shape& shape = config_.shape;
  const size_t room_bytes = shape.disk_bytes > 0 ? shape.disk_bytes : shape.arena_bytes;
  return std::ranges::any_of(cluster_.nodes(), [&](Node& node) {
    if (!node.is_up()) return false;
    const Storage& store = node.server().store();
    const bool fits_any_block = store.largest_free_bytes() > config_.max_block_bytes + kKiB;
    return store.free_bytes() < room_bytes / (fits_any_block ? 4 : 2);
  });
}

}  // namespace shardkeep::sim
