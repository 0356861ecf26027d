// The convergence check's part for snapshots and for the blocks that sessions share.
#include <algorithm>

#include "sim/campaign/convergence_check.h"
#include "sim/campaign/redundancy.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr Duration kPromisedTimeToFree = 3min;

}  // namespace

std::vector<KnownSnapshot*> ConvergenceCheck::list_snapshots(Session& session) {
  std::vector<KnownSnapshot*> listed;
  if (session.oracle.snapshots().empty()) return listed;
  (void)retry("a list of snapshots", [&](const Oracle::Then& then) {
    session.oracle.list_snapshots(cluster_.client("auditor"), kCallTimeout,
                                  [&, then](const auto& answer) {
                                    if (answer) listed = *answer;
                                    then(answer ? Status(Ok{}) : answer.error());
                                  });
  });
  return listed;
}

TrackedHandlePtr ConvergenceCheck::open_snapshot(KnownSnapshot& known) {
  TrackedHandlePtr tracked;
  (void)retry("opening a snapshot", [&](const Oracle::Then& then) {
    known.reader->open_snapshot(cluster_.client("auditor"), kCallTimeout,
                                [&, then](const auto& opened) {
                                  if (opened) tracked = *opened;
                                  then(opened ? Status(Ok{}) : opened.error());
                                });
  });
  return tracked;
}

void ConvergenceCheck::drop(KnownSnapshot& known) {
  (void)retry("a drop", [&](Oracle::Then then) {
    known.parent.drop(cluster_.client("auditor"), known, kCallTimeout, std::move(then));
  });
}

void ConvergenceCheck::check_snapshots(Session& session) {
  for (KnownSnapshot* known : list_snapshots(session)) {
    if (const TrackedHandlePtr tracked = open_snapshot(*known)) check_snapshot(*known, tracked);
    if (known->has_come_back) drop(*known);
  }
}

// Repair must also see to the blocks that only a snapshot has.
void ConvergenceCheck::check_snapshot(KnownSnapshot& known, const TrackedHandlePtr& tracked) {
  const HandlePtr handle = tracked->handle.lock();
  await(kTimeToRepair, [&] {
    if (is_short_of_memory() || known.has_come_back || !is_listed(cluster_, *known.value))
      return std::string();
    return find_shared_shortfall(cluster_, handle->log(), goes_beyond_tolerance());
  });
  has_lost_blocks(*known.reader, tracked);
  if (!known.has_come_back) note_lost_headers(cluster_, handle->log(), ctx_.ledger);
  tracked->client->close(handle);
  cluster_.world().counters().add("audit.snapshots");
}

void ConvergenceCheck::try_snapshots(Session& session, const TrackedHandlePtr& owner) {
  if (!owner->handle.lock()->options().forkable) return;
  owner->client->context().may_write = true;  // It may have followed with a read-only token.
  const auto expect = [&](const Status& status, const std::string& what) {
    const bool may_be_full = status.is(ErrorCode::kFull) && is_full(*owner->handle.lock());
    if (status || may_be_full || status.is_loss() || status.is(ErrorCode::kFenced)) return;
    // The oracle has judged that.
    if (status.is(ErrorCode::kNotFound)) return;
    ctx_.verdict.violation(what + " fails on a healed cluster: " + status.error().message);
  };
  expect(retry("a snapshot",
               [&](auto then) { session.oracle.snapshot(owner, 0, kCallTimeout, then); }),
         "a snapshot");
  const std::vector<KnownSnapshot*> listed = list_snapshots(session);
  if (listed.empty() || !listed.front()->blocks()) return;
  expect(retry("a rewind",
               [&](auto then) {
                 session.oracle.rewind(owner, *listed.front(), false, kCallTimeout, then);
               }),
         "a rewind");
}

bool ConvergenceCheck::goes_beyond_tolerance() const {
  const size_t tolerance = ctx_.tolerance(true);
  return config_.racks_to_destroy > tolerance || config_.racks_to_restart > tolerance;
}

std::string ConvergenceCheck::shared_garbage() {
  // Behind a gap, or without the end of a log, nobody can know what is needed.
  if (goes_beyond_tolerance()) return "";
  std::set<uint64_t> needed;
  for (Session& session : workload_.sessions()) {
    if (!cluster_.session(session.oracle.name())) continue;
    session.oracle.add_needed_blocks(needed);
    for (const KnownSnapshot& known : session.oracle.snapshots()) {
      if (known.value && is_listed(cluster_, *known.value)) known.reader->add_needed_blocks(needed);
    }
  }
  return find_shared_garbage(cluster_, ctx_.acks, needed);
}

// Sessions and snapshots go one at a time, in any order. Each time, what nobody needs any more must
// be freed as promised, and all that is left must still be whole.
void ConvergenceCheck::take_families_apart() {
  if (config_.forkable_share == 0) return;
  for (Session& session : workload_.sessions()) list_snapshots(session);
  await(kTimeToFree, [&] {
    // A node that the faults have kept from hearing of a move learns of it by its sweep.
    const bool is_behind = !goes_beyond_tolerance() && has_a_stale_slot(cluster_);
    return is_behind ? "a node keeps a slot that has moved" : shared_garbage();
  });
  Random& random = cluster_.world().random();
  std::vector<Session*> left;
  for (Session& session : workload_.sessions()) {
    if (cluster_.session(session.oracle.name())) left.push_back(&session);
  }
  while (!left.empty() && !ctx_.verdict.failed()) {
    Session* session = one_of(random, left);
    const std::vector<KnownSnapshot*> listed = list_snapshots(*session);
    if (!listed.empty() && chance(random, 0.4)) {
      for (KnownSnapshot* known : some_of(random, listed, 3)) drop(*known);
    } else {
      remove(*session);
      std::erase(left, session);
    }
    await(kPromisedTimeToFree, [&] { return shared_garbage(); });
    for (Session* other : left) read_all(*other);
  }
}

void ConvergenceCheck::read_all(Session& session) {
  if (const Result<TrackedHandlePtr> observer = get_handle(session, false)) {
    has_lost_blocks(session.oracle, *observer);
    (*observer)->client->close((*observer)->handle.lock());
  }
  check_snapshots(session);
}

}  // namespace shardkeep::sim
