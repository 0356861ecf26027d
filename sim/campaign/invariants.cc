// The guarantees, as invariants on answers.
#include <algorithm>

#include "base/hash.h"
#include "coding/checksum.h"
#include "sim/campaign/contents.h"
#include "sim/campaign/finality.h"
#include "sim/campaign/limits.h"
#include "sim/campaign/oracle_call.h"
#include "sim/cluster/arena_snapshot.h"

namespace shardkeep::sim {
namespace {

// Shorter blocks may have the same bytes by chance.
constexpr size_t kMinDistinctBytes = 8;
constexpr Duration kAmpleTime = 8s;

bool is_lost_end(const Error& error) { return error.is_loss() && error.lost_blocks.empty(); }

bool is_its_session(const TrackedHandle& tracked, const State& state) {
  return tracked.creators == std::set{state.created_by};
}

// Whether the handle is the owner, and the name of some step is taken or its block does not exist.
bool gives_reason(const State& state, const Edit& change, ErrorCode refusal) {
  if (state.owner != change.handle) return false;
  std::vector<std::string> names;
  for (const BlockState& block : state.blocks) names.push_back(block.name);
  for (const Edit& step : change.steps()) {
    const bool is_reason = refusal == ErrorCode::kNotFound
                               ? step.index >= names.size() && step.kind != Edit::Kind::kAppend &&
                                     step.kind != Edit::Kind::kTruncate
                               : !step.name.empty() && std::ranges::count(names, step.name) > 0;
    if (is_reason) return true;
    if (step.kind == Edit::Kind::kAppend) names.push_back(step.name);
    if (step.kind == Edit::Kind::kTruncate)
      names.resize(std::min<size_t>(names.size(), step.index));
  }
  return false;
}

}  // namespace

int OracleContext::tolerance(bool critical) const {
  const auto promised = static_cast<int>(cluster.shape().server.founding.tolerance());
  return critical ? promised : std::max(1, promised - 1);
}

Model::Test Oracle::looks_like(const Handle& handle) {
  return [&log = handle.log(), forkable = handle.options().forkable](const State& state) {
    if (state.forkable != forkable) return false;
    if (!state.exists() || state.blocks.size() != log.table().size()) return false;
    for (uint32_t index = 0; index < state.blocks.size(); ++index) {
      if (log.certain_version(index) == nullptr) continue;
      const BlockInfo info = log.table().info(index);
      const BlockState& block = state.blocks[index];
      if (info.size != block.size || info.name != block.name) return false;
      if (info.critical != block.critical) return false;
    }
    return true;
  };
}

std::string Oracle::describe(const Handle& handle) {
  std::string text = "the blocks";
  for (uint32_t index = 0; index < handle.log().table().size(); ++index) {
    const BlockInfo info = handle.log().table().info(index);
    text += fmt::format(" {}({}B)", info.critical ? "!" : "", info.size);
  }
  return text;
}

// An owner may see only states from the time when it was the owner.
bool Oracle::sees(const Call& call, const Model::Test& test) {
  TrackedHandle& tracked = *call.tracked;
  require(call.number < tracked.fenced_before, call, "the handle had been fenced for good");
  tracked.has_lost_its_end = false;
  return model_.saw(call.number, [&](const State& state) {
    return (!tracked.owns || state.owner == tracked.number) && test(state);
  });
}

void Oracle::check_view(const Call& call, const Handle& handle) {
  if (model_.saw(call.number, looks_like(handle))) return;
  require(false, call, "its handle shows " + describe(handle));
}

// `looks_like` passes over the blocks behind a gap. But a handle that counts as listed describes
// them to its caller, and judges names without them, so only failures can excuse a gap.
void Oracle::check_listing(const Call& call, const TrackedHandle& tracked) {
  if (reads_ && reads_->has_come_back) return;
  const HandlePtr handle = tracked.handle.lock();
  const auto lacks_more_than_is_lost = [&](const wire::Extent& extent) {
    const ExtentId id{extent.id()};
    return !handle->log().unseen(id).without(ctx_.ledger.lost_headers(id)).empty();
  };
  if (!handle->is_listed() || !handle->log().last_gap() ||
      std::ranges::none_of(handle->log().manifest().extents(), lacks_more_than_is_lost)) {
    return;
  }
  const Racks racks = ctx_.ledger.without_fragments(call.client.host(), tracked.since);
  require(
      std::ssize(racks) > ctx_.tolerance(false), call,
      fmt::format("it counts as listed and lacks headers, with only {} racks out", racks.size()));
}

// Within the tolerance, only a write that finds its nodes full has to wait for a roll. That takes a
// write to etcd.
bool Oracle::needed_an_impossible_roll(const Call& call) const {
  return ctx_.ledger.was_short_of_room(call.since) &&
         ctx_.ledger.has_etcd_refused_writes(call.since);
}

// A write may seek room until its deadline, and must then say *full*. This one was cut short.
bool Oracle::was_closed_while_seeking_room(const Call& call) const {
  const HandlePtr handle = call.tracked->handle.lock();
  return (!handle || handle->is_closed()) &&
         ctx_.ledger.was_short_of_room(ctx_.cluster.world().now() - kAmpleTime / 2);
}

void Oracle::check_write(const Call& call, const Edit& change, const std::vector<Memory>& bytes,
                         const Result<uint32_t>& index) {
  const bool timed_out = index.is(ErrorCode::kInDoubt) || index.is(ErrorCode::kUnavailable);
  const bool is_a_rewind = change.kind == Edit::Kind::kRewind;
  if (timed_out && !needed_an_impossible_roll(call) && !has_waited_for_a_rewind(call) &&
      !was_closed_while_seeking_room(call)) {
    check_timeout(call);
  }
  TrackedHandle& tracked = *call.tracked;
  using Outcome = PipelineCheck::Outcome;
  const Outcome failure = index.is(ErrorCode::kInDoubt) ? Outcome::kInDoubt : Outcome::kRefused;
  require(tracked.pipeline.end(call.number, index ? Outcome::kAcknowledged : failure), call,
          "its pipeline has a hole");
  if (index.is(ErrorCode::kInDoubt)) return;
  if (!index) {
    require(model_.refused(call.number), call, "it failed for sure, and has been seen");
    if (index.is(ErrorCode::kFenced) || is_lost_end(index.error()))
      check_error(call, index.error());
    if (!is_a_rewind && (index.is(ErrorCode::kExists) || index.is(ErrorCode::kNotFound))) {
      const auto refuses = [&](const State& state) {
        return gives_reason(state, change, index.error().code);
      };
      require(model_.saw(call.number, refuses), call, "the reason for its refusal was false");
    }
    return;
  }
  require(call.number < tracked.fenced_before, call, "the handle had been fenced for good");
  std::optional<size_t> length;
  if (change.kind == Edit::Kind::kAppend) length = *index + 1;
  if (change.kind == Edit::Kind::kCommit || is_a_rewind) length = *index;
  require(model_.acknowledged(call.number, length), call,
          fmt::format("it was acknowledged, with index {}", *index));
  tracked.last_acknowledged = call.number;
  tracked.acknowledged.insert(call.number);
  tracked.has_lost_its_end = false;
  if (change.steps().front().kind == Edit::Kind::kTruncate) check_protection(call);
  if (change.steps().back().has_block())
    ctx_.evictions.note_use(id_of(*tracked.handle.lock()), call.since);
  check_steps(call, change, bytes, *index);
  check_view(call, *tracked.handle.lock());
  check_listing(call, tracked);
}

void Oracle::check_steps(const Call& call, const Edit& change, const std::vector<Memory>& bytes,
                         uint32_t result) {
  const bool is_a_commit = change.kind == Edit::Kind::kCommit;
  if (is_a_commit) ctx_.cluster.world().counters().add("sim.commits");
  std::set<uint32_t> written_later;
  for (size_t i = bytes.size(); i-- > 0;) {
    const Edit& step = change.steps()[i];
    const bool is_append = step.kind == Edit::Kind::kAppend;
    const uint32_t index = !is_a_commit ? result
                           : is_append  ? result - (bytes.size() - i)
                                        : step.index;
    const std::string excess = find_excess(step, index, ctx_.cluster.shape().limits);
    require(excess.empty(), call, excess);
    if (written_later.insert(index).second && bytes[i].size() >= kMinDistinctBytes)
      check_placement(call, index, bytes[i]);
  }
}

void Oracle::check_placement(const Call& call, uint32_t index, ByteView bytes) {
  const bool critical = !model_.could_see(call.number, [&](const State& state) {
    return state.last_write == call.number && !state.blocks.at(index).critical && !state.forkable;
  });
  const int margin = ctx_.acks.margin_of(bytes);
  if (margin >= ctx_.tolerance(critical)) return;
  require(false, call, fmt::format("it was acknowledged with a margin of {} racks", margin));
}

// A truncation that says *protected* has left what it brought back on enough racks.
void Oracle::check_protection(const Call& call) {
  TrackedHandle& tracked = *call.tracked;
  const HandlePtr handle = tracked.handle.lock();
  tracked.unprotected.push_back(call.number);
  if (!handle->is_window_protected()) {
    // A steward cannot enter an extent whose roll etcd has yet to record (R6).
    const FaultLedger& ledger = ctx_.ledger;
    if (!ledger.was_short_of_room(call.since) && !ledger.has_etcd_refused_writes(call.since))
      check_timeout(call);
    return;
  }
  const std::vector<CallNumber> truncations = std::exchange(tracked.unprotected, {});
  for (const CallNumber truncation : truncations) protected_[truncation] = latest_call_;
  const Log& log = handle->log();
  const auto manifest = ctx_.cluster.session(name_);
  if (latest_write_ != call.number || !manifest || manifest->id() != log.manifest().id()) return;
  const State& state = model_.some_state();
  for (uint32_t index = 0; index < state.blocks.size(); ++index) {
    if (std::ranges::count(truncations, state.blocks[index].brought_back_by) == 0) continue;
    const Version* version = log.certain_version(index);
    const wire::Extent* extent = version ? find_extent(*manifest, version->extent) : nullptr;
    if (!extent) continue;
    const int racks = ArenaSnapshot(ctx_.cluster).racks_with(*extent, version->record()) +
                      ctx_.ledger.fragments_out(version->extent, version->record(),
                                                call.client.host(), call.since);
    require(racks >= static_cast<int>(extent->code().k()) + ctx_.tolerance(true), call,
            fmt::format("it said protected, and block {} has been on only {} racks", index, racks));
  }
}

bool Oracle::has_critical_parity(const BlockState& block, const Call& call) const {
  const auto said = protected_.find(block.brought_back_by);
  if (block.may_be_shared) return true;
  return block.critical &&
         (block.brought_back_by == 0 || (said != protected_.end() && said->second < call.number));
}

// The write whose bytes the block had throughout the call, if there is no doubt about that.
std::optional<CallNumber> Oracle::only_write_seen(const Call& call, uint32_t index) {
  std::set<CallNumber> writes;
  model_.could_see(call.number, [&](const State& state) {
    if (index < state.blocks.size()) writes.insert(state.blocks[index].bytes);
    return false;
  });
  return writes.size() == 1 ? std::optional(*writes.begin()) : std::nullopt;
}

// No two writes have the same bytes, so bytes and versions must match one to one.
void Oracle::check_version(const Call& call, const Block& block) {
  const uint64_t version = block.info.version;
  const uint64_t digest = mix(checksum(block.data), block.data.size());
  require(
      version != 0 && ctx_.digests_by_version.try_emplace(version, digest).first->second == digest,
      call, "a block has the version of other bytes");
  if (block.data.size() < kMinDistinctBytes) return;
  require(ctx_.versions_by_digest.try_emplace(digest, version).first->second == version, call,
          "a block has changed its version without a write");
}

void Oracle::check_block(const Call& call, uint32_t index, const Block& block) {
  if (const auto write = called_lost_at_.empty() ? std::nullopt : only_write_seen(call, index)) {
    const auto lost = called_lost_at_.find(*write);
    require(lost == called_lost_at_.end() || call.since <= lost->second ||
                was_rolled_back(ctx_.cluster, lost->second - 1s) ||
                ctx_.ledger.has_had_an_old_disk(lost->second - 1s),
            call, fmt::format("block {} was called lost, and is back", index));
  }
  check_bytes(call, index, block);
}

void Oracle::check_bytes(const Call& call, uint32_t index, const Block& block) {
  check_version(call, block);
  const bool right = sees(call, [&](const State& state) {
    if (index >= state.blocks.size()) return false;
    const BlockState& expected = state.blocks[index];
    return expected.size == block.data.size() && expected.name == block.info.name &&
           std::ranges::equal(block.data, contents_.of(expected.bytes, expected.size));
  });
  if (right && block.info.index == index && block.info.size == block.data.size()) return;
  require(false, call,
          fmt::format("it gave {} bytes for block {}, which {}", block.data.size(), index,
                      was_ever_written(block.data) ? "are stale or deposed" : "nobody wrote"));
}

void Oracle::check_error(const Call& call, const Error& error, std::optional<uint32_t> index) {
  if (error.code == ErrorCode::kFenced) return check_fenced(call);
  if (error.code == ErrorCode::kUnavailable) return check_timeout(call);
  if (error.code == ErrorCode::kNotFound) {
    if (reads_ && reads_->may_be_gone()) return;
    const auto lacks_it = [&](const State& state) {
      return !state.exists() || (index && *index >= state.blocks.size()) ||
             // A handle stays with its session, whatever takes the name later.
             (call.tracked && !is_its_session(*call.tracked, state));
    };
    require(model_.saw(call.number, lacks_it), call, "what it did not find was there");
  } else if (is_lost_end(error)) {
    check_lost_end(call, error);
  } else if (error.is_loss()) {
    for (const uint32_t lost : error.lost_blocks)
      check_lost_block(call, lost, error.code == ErrorCode::kLost);
  }
}

void Oracle::check_lost_end(const Call& call, const Error& error) {
  // An owner that this error has ended repeats it for good, so only the first one is judged.
  const bool ends_an_owner = call.tracked && call.tracked->owns && error.code == ErrorCode::kLost;
  if (ends_an_owner && std::exchange(call.tracked->has_lost_its_end, true)) return;
  // Silence excuses only an answer that says that the nodes may return.
  const Racks racks = error.code == ErrorCode::kLostForNow
                          ? ctx_.ledger.without_votes(name_, call.client.host(), call.since)
                          : ctx_.ledger.lost_votes(name_);
  require(std::ssize(racks) > ctx_.tolerance(true), call,
          fmt::format("the end of the log is lost, with only {} racks out", racks.size()));
}

bool Oracle::has_waited_for_etcd(const Call& call) {
  const FaultLedger& ledger = ctx_.ledger;
  // A session whose deletion has been decided answers nobody until etcd has deleted it.
  if (ledger.has_etcd_refused_writes(call.since) && ledger.was_being_deleted(name_, call.since))
    return true;
  if (!ledger.has_etcd_lacked_a_majority(call.since)) return false;
  // Only a majority can say *not found*.
  const auto is_gone = [&](const State& state) {
    return !state.exists() || (call.tracked && !is_its_session(*call.tracked, state));
  };
  if (model_.could_see(call.number, is_gone) || (reads_ && reads_->may_be_gone())) return true;
  // A handle that knows the session's nodes needs no member at all.
  const HandlePtr handle = call.tracked ? call.tracked->handle.lock() : nullptr;
  const auto latest = ctx_.cluster.session(name_);
  const bool is_current =
      handle && latest &&
      handle->log().manifest().SerializeAsString() == latest->SerializeAsString();
  return !is_current && ledger.has_etcd_hidden_the_latest(call.since);
}

// Failures within the tolerance may delay a call, but must not make it time out.
void Oracle::check_timeout(const Call& call) {
  const FaultLedger& ledger = ctx_.ledger;
  if (ctx_.cluster.world().now() - call.since < kAmpleTime || ledger.was_disrupted(call.since))
    return;
  if (has_waited_for_etcd(call)) return;
  Racks racks = ledger.without_votes(name_, call.client.host(), call.since);
  racks.insert(ledger.destroyed().begin(), ledger.destroyed().end());
  require(std::ssize(racks) > ctx_.tolerance(false), call,
          fmt::format("it timed out, with only {} racks out", racks.size()));
}

void Oracle::check_finality(const Call& call, uint32_t index) {
  const std::optional<CallNumber> write = only_write_seen(call, index);
  const auto handle = call.tracked ? call.tracked->handle.lock() : nullptr;
  if (!write || !handle) return;
  called_lost_at_[*write] = ctx_.cluster.world().now();
  if (ctx_.ledger.has_had_an_old_disk(call.since)) return;
  const std::string way_back = find_way_back(ctx_.cluster, handle->log(), index, call.since);
  require(way_back.empty(), call, way_back);
}

void Oracle::check_lost_block(const Call& call, uint32_t index, bool is_final) {
  if (reads_ && reads_->has_come_back) return;
  if (is_final) check_finality(call, index);
  const bool critical = !model_.could_see(call.number, [&](const State& state) {
    return index < state.blocks.size() && !has_critical_parity(state.blocks[index], call);
  });
  const auto was_lost_before = [&](const State& state) {
    return index < state.blocks.size() &&
           ctx_.lost_contents.contains(contents_.key_of(state.blocks[index].bytes));
  };
  if (model_.could_see(call.number, was_lost_before)) return;
  const FaultLedger& ledger = ctx_.ledger;
  const auto handle = call.tracked ? call.tracked->handle.lock() : nullptr;
  const Version* version = handle ? handle->log().certain_version(index) : nullptr;
  // A stream speaks of an earlier version, which a gap may have hidden until it was replaced.
  const auto fragments_out = [&](const Version& of) {
    return ledger.fragments_out(of.extent, of.record(), call.client.host(), call.since);
  };
  const auto first = call.first_versions.find(index);
  const bool has_changed =
      call.is_a_stream && !is_final && version && !only_write_seen(call, index);
  if (has_changed && first == call.first_versions.end()) version = nullptr;
  // Behind a gap, what is lost is some header, and nobody knows which racks had that.
  const int out =
      version ? std::max(fragments_out(*version), has_changed ? fragments_out(first->second) : 0)
              : static_cast<int>(ledger.without_fragments(call.client.host(), call.since).size());
  require(out > ctx_.tolerance(critical), call,
          fmt::format("{} block {} is lost, with only {} of its racks out",
                      critical ? "critical" : "bulk", index, out));
  if (!keeps_losses_) return;
  model_.could_see(call.number, [&](const State& state) {
    if (index < state.blocks.size())
      ctx_.lost_contents.insert(contents_.key_of(state.blocks[index].bytes));
    return false;
  });
}

void Oracle::check_fenced(const Call& call) {
  const CallNumber handle = call.tracked ? call.tracked->number : call.number;
  const bool had_rival = std::ranges::any_of(
      rivals_, [&](const auto& rival) { return rival.first != handle && rival.second >= handle; });
  require(had_rival, call, "nobody tried to take the session away");
  if (call.tracked) {
    call.tracked->fenced_before = std::min(call.tracked->fenced_before, latest_call_ + 1);
  }
}

void Oracle::check_stream_error(const Call& call, const Error& error) {
  // A block that it was going to yield may have been truncated since.
  check_error(call, error, error.code == ErrorCode::kNotFound ? UINT32_MAX : 0);
}

void Oracle::check_one_version(const Call& call, const Streaming& streaming) {
  if (streaming.blocks.size() < 2) return;
  std::map<std::pair<uint32_t, CallNumber>, bool> known;
  const bool existed = model_.could_see(call.number, [&](const State& state) {
    return std::ranges::all_of(streaming.blocks, [&](const auto& entry) {
      const auto& [index, block] = entry;
      if (index >= state.blocks.size()) return false;
      const BlockState& expected = state.blocks[index];
      const auto [is_same, is_new] = known.try_emplace({index, expected.bytes});
      if (is_new) {
        is_same->second =
            std::ranges::equal(block.data, contents_.of(expected.bytes, expected.size));
      }
      return is_same->second;
    });
  });
  require(existed, call, "the session never had these blocks at the same time");
}

// Blocks may drop out of a stream by being truncated meanwhile, and in no other way.
void Oracle::check_stream_end(const Call& call, const Streaming& streaming) {
  if (streaming.which == Blocks::kBulk) return;
  const bool complete = model_.could_see(call.number, [&](const State& state) {
    for (uint32_t index = 0; index < state.blocks.size(); ++index) {
      const bool wanted = streaming.which == Blocks::kAll || state.blocks[index].critical;
      if (state.blocks[index].bytes > streaming.latest_write_owed) continue;
      if (wanted && !std::ranges::binary_search(streaming.indexes, index)) return false;
    }
    return true;
  });
  require(complete, call, "it left blocks out");
}

void Oracle::require(bool holds, const Call& call, std::string_view otherwise) {
  if (holds) return;
  ctx_.verdict.violation(fmt::format("{}: {}{}", call.describe(), otherwise, model_.describe()));
}

}  // namespace shardkeep::sim
