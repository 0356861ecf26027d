// The oracle's snapshots, forks and rewinds. A snapshot is a state that the session's model could
// show during the call. It gets an oracle of its own, whose model never changes, so that reading it
// is judged like any reading. A fork is a creation that begins with those blocks.
#include <fmt/ranges.h>

#include <algorithm>

#include "coding/checksum.h"
#include "core/session/tuning.h"
#include "sim/campaign/oracle_call.h"

namespace shardkeep::sim {

Oracle::Oracle(KnownSnapshot& snapshot, const std::vector<State>& states)
    : ctx_(snapshot.parent.ctx_),
      name_(snapshot.parent.name_),
      contents_(snapshot.parent.contents_),
      model_(states),
      reads_(&snapshot) {}

bool KnownSnapshot::may_be_gone() const {
  const std::set<CallNumber>& creators = parent.listed_.creators(label);
  return parent.listed_.may_be_dropped(label) || parent.model_.may_be([&](const State& state) {
    return creators != std::set{state.created_by};
  });
}

bool KnownSnapshot::is_gone() const {
  const std::set<CallNumber>& creators = parent.listed_.creators(label);
  return parent.listed_.is_dropped(label) || !parent.model_.may_be([&](const State& state) {
    return creators.contains(state.created_by);
  });
}

std::optional<std::vector<BlockState>> KnownSnapshot::blocks() const {
  if (!reader) return std::nullopt;
  const std::vector<BlockState>& blocks = reader->model_.some_state().blocks;
  const auto differs = [&](const State& state) {
    const auto written = [](const BlockState& block) {
      return std::pair(block.bytes, block.pinned);
    };
    return !std::ranges::equal(state.blocks, blocks, {}, written, written);
  };
  return reader->model_.may_be(differs) ? std::nullopt : std::optional(blocks);
}

void Oracle::snapshot(const TrackedHandlePtr& tracked, uint32_t keep_last, Duration timeout,
                      Then then) {
  const CallNumber number = model_.begin_read();
  KnownSnapshot& known = snapshots_.emplace_back(*this, fmt::format("snapshot-{}", number));
  const CallPtr call =
      begin(*tracked->client, tracked, number,
            fmt::format("snapshot by handle {}, keeping {}", tracked->number, keep_last));
  const HandlePtr handle = tracked->handle.lock();
  known.session = id_of(*handle);
  listed_.begin(known.label, tracked->creators, keep_last);
  // An owner's waits for the writes ahead of it.
  const auto is_its_own = [tracked, number](const State& state) {
    const auto later = tracked->acknowledged.lower_bound(number);
    const CallNumber owed = later == tracked->acknowledged.begin() ? 0 : *std::prev(later);
    return tracked->creators.contains(state.created_by) &&
           (!tracked->owns || (state.owner == tracked->number && state.last_write >= owed));
  };
  KnownSnapshot::Taking& taking = *known.taking;
  taking.note_states = [=, this, &taking] {
    model_.could_see(number, [&](const State& state) {
      if (is_its_own(state) && std::ranges::count(taking.states, state) == 0)
        taking.states.push_back(state);
      return false;
    });
  };
  call->at_end = [&taking] { std::exchange(taking.note_states, nullptr)(); };
  const auto on_answer = [=, this, &taking, label = known.label](const Result<Snapshot>& taken) {
    call->note_answer(taken);
    const bool is_allowed = tracked->owns || keep_last == 0;
    if (taken) {
      const auto is_it = [&](const State& state) {
        return is_its_own(state) && state.forkable && state.blocks.size() == taken->blocks;
      };
      require(is_allowed, *call, "only the owner may give keep_last");
      require(sees(*call, is_it), *call, fmt::format("it has {} blocks", taken->blocks));
      KnownSnapshot* shown = identify(*taken);
      require(shown && shown->label == label, *call, "its snapshot has another label");
      require(listed_.confirm(label), *call, "it was refused");
      if (shown) learn(*call, *shown, *taken);
      ctx_.cluster.world().counters().add("sim.snapshots");
    } else if (!taken.is(ErrorCode::kInDoubt)) {
      require(listed_.refuse(label), *call, "it failed for sure, and has been listed");
    }
    taking.has_answered = !taken.is(ErrorCode::kInDoubt);
    if (taken.is(ErrorCode::kInvalid)) {
      const HandlePtr asked = tracked->handle.lock();
      require(!is_allowed || !asked->options().forkable || asked->is_closed(), *call,
              "nothing was wrong with it");
    } else if (!taken) {
      check_error_of_etcd(*call, taken.error());
    }
    call->end(taken, then);
  };
  SnapshotOptions options{.label = known.label};
  if (keep_last > 0) options.keep_last = keep_last;
  handle->snapshot(options, timeout, on_answer);
}

// For a call that may have to write to etcd.
void Oracle::check_error_of_etcd(const Call& call, const Error& error) {
  if (error.code != ErrorCode::kInDoubt && error.code != ErrorCode::kUnavailable)
    return check_error(call, error);
  if (!ctx_.ledger.has_etcd_refused_writes(call.since)) check_timeout(call);
}

// A call that etcd keeps waiting takes a member's word that a snapshot is still listed.
bool Oracle::may_have_used_a_copy(const Call& call) const {
  return ctx_.cluster.world().now() - call.since > kStaleManifestReadAfter / 3;
}

// A call whose snapshot is dropped before it has heard of that may take another (F1).
KnownSnapshot* Oracle::identify(const Snapshot& shown) {
  for (KnownSnapshot& known : snapshots_) {
    if (known.value && known.value->id == shown.id && known.value->label == shown.label)
      return &known;
  }
  const auto found = std::ranges::find(snapshots_, shown.label, &KnownSnapshot::label);
  if (found == snapshots_.end()) return nullptr;
  KnownSnapshot& first = *found;
  if (!first.value || first.taking->has_answered || !listed_.may_be_dropped(first.label))
    return &first;
  first.label += fmt::format("-{}", first.value->id);
  listed_.take_again(shown.label, first.label);
  KnownSnapshot& second = snapshots_.emplace_back(*this, shown.label);
  second.session = first.session;
  second.taking = first.taking;
  return &second;
}

void Oracle::learn(const Call& call, KnownSnapshot& known, const Snapshot& shown) {
  require(shown.session == name_, call, "its snapshot is of another session");
  if (known.value) {
    return require(shown.id == known.value->id && shown.blocks == known.value->blocks, call,
                   known.label + " has changed");
  }
  if (known.taking->note_states) known.taking->note_states();
  std::vector<State> states = known.taking->states;
  std::erase_if(states, [&](const State& state) {
    return !state.forkable || state.blocks.size() != shown.blocks;
  });
  if (states.empty())
    return require(false, call, fmt::format("{} never had {} blocks", known.label, shown.blocks));
  known.value = shown;
  known.reader.reset(new Oracle(known, states));
}

void Oracle::list_snapshots(Client& client, Duration timeout,
                            Callback<std::vector<KnownSnapshot*>> then) {
  const CallPtr call = begin(client, nullptr, model_.begin_read(), "snapshots");
  const auto on_answer = [=, this,
                          since = listed_.now()](const Result<std::vector<Snapshot>>& all) {
    call->note_answer(all);
    if (!all) {
      // Only etcd's majority knows for sure which are listed.
      if (!all.is(ErrorCode::kUnavailable) || !ctx_.ledger.has_etcd_lacked_a_majority(call->since))
        check_error(*call, all.error());
      const auto is_plain = [](const State& state) { return state.exists() && !state.forkable; };
      require(!all.is(ErrorCode::kInvalid) || model_.saw(call->number, is_plain), *call,
              "the session was forkable");
      call->end();
      return then(all.error());
    }
    std::vector<std::string> labels;
    std::vector<KnownSnapshot*> found;
    for (const Snapshot& snapshot : *all) {
      require(std::ranges::count(*all, snapshot.label, &Snapshot::label) == 1, *call,
              "it lists two with the label " + snapshot.label);
      found.push_back(identify(snapshot));
      labels.push_back(found.back() ? found.back()->label : snapshot.label);
    }
    std::string wrong = "there was no such session";
    const bool is_right = model_.saw(call->number, [&](const State& state) {
      return state.exists() && (wrong = listed_.judge(labels, state.created_by, since)).empty();
    });
    require(is_right, *call, fmt::format("it lists [{}]: {}", fmt::join(labels, " "), wrong));
    if (!is_right) return;
    listed_.learn(labels);
    for (size_t i = 0; i < found.size(); ++i) learn(*call, *found[i], (*all)[i]);
    call->end();
    if (!ctx_.verdict.failed()) then(found);
  };
  client.snapshots(name_, timeout, on_answer);
}

void Oracle::drop(Client& client, KnownSnapshot& known, Duration timeout, Then then) {
  const CallPtr call = begin(client, nullptr, model_.begin_read(), "drop of " + known.label);
  listed_.begin_a_drop(known.label);
  client.drop(*known.value, timeout, [=, this, &known](const Status& status) {
    call->note_answer(status);
    if (status || status.is(ErrorCode::kNotFound)) {
      // It may have found its own change made.
      listed_.note_gone(known.label);
    } else {
      if (!status.is(ErrorCode::kInDoubt)) listed_.refuse_a_drop(known.label);
      require(!status.is(ErrorCode::kInvalid), *call, "nothing was wrong with it");
      check_error_of_etcd(*call, status.error());
    }
    call->end(status, then);
  });
}

void Oracle::open_snapshot(Client& client, Duration timeout, ThenWithHandle then) {
  const CallPtr call = begin(client, nullptr, model_.begin_read(), "open");
  client.open_snapshot(
      *reads_->value, timeout, [=, this, had_gone = reads_->is_gone()](auto handle) {
        call->note_answer(handle);
        require(!handle || !had_gone || may_have_used_a_copy(*call), *call,
                "the snapshot had gone");
        require(!handle.is(ErrorCode::kInvalid), *call, "nothing was wrong with it");
        handle ? check_view(*call, **handle) : check_error(*call, handle.error());
        adopt(*call, std::move(handle), false, then);
      });
}

// The parent's blocks get numbers of this oracle, below that of the call.
std::vector<BlockState> Oracle::inherit(const KnownSnapshot& base) {
  std::vector<BlockState> blocks = base.blocks().value();
  for (BlockState& block : blocks) {
    const CallNumber number = model_.begin_read();
    model_.end(number);
    contents_.inherit(number, base.parent.contents_.key_of(block.bytes));
    writes_by_size_.emplace(block.size, number);
    block.bytes = number;
  }
  return blocks;
}

void Oracle::check_fork(const Call& call, KnownSnapshot& base, bool had_gone,
                        const Result<HandlePtr>& child) {
  if (child) {
    require(!had_gone, call, "the snapshot had gone");
    check_view(call, **child);
    ctx_.evictions.note_use(base.session, call.since);
    ctx_.cluster.world().counters().add(
        base.parent.base_of(base.reader->model_.some_state()) ? "sim.forks_of_forks" : "sim.forks");
  }
  require(!child.is(ErrorCode::kNotFound) || base.may_be_gone(), call, "the snapshot was there");
  require(!child.is(ErrorCode::kInvalid), call, "nothing was wrong with it");
}

const KnownSnapshot* Oracle::base_of(const State& state) const {
  const auto found = bases_.find(state.created_by);
  return found == bases_.end() ? nullptr : found->second;
}

void Oracle::rewind(const TrackedHandlePtr& tracked, KnownSnapshot& known, bool pipelined,
                    Duration timeout, Then then) {
  const Edit change{
      .kind = Edit::Kind::kRewind, .handle = tracked->number, .blocks = known.blocks().value()};
  const CallPtr call = begin(*tracked->client, tracked, model_.begin(change),
                             fmt::format("{} to {}", sim::describe(change), known.label));
  latest_write_ = call->number;
  has_demoted_ = true;  // It may change only pins.
  const HandlePtr handle = tracked->handle.lock();
  if (!pipelined) tracked->failures_before_pipeline = handle->failures_reported();
  tracked->pipeline.begin(call->number, pipelined);
  tracked->rewinds.emplace_back(&known, ctx_.cluster.world().now() + 2 * timeout);
  rewinds_[call->number] = Duration::max();
  const bool is_its_own = known.session == id_of(*handle);
  const auto on_answer = [=, this, &known, had_gone = known.is_gone()](const auto& length) {
    call->note_answer(length);
    if (!length && !length.is(ErrorCode::kInDoubt)) rewinds_.erase(call->number);
    if (length) {
      rewinds_[call->number] = ctx_.cluster.world().now();
      require(is_its_own && (!had_gone || may_have_used_a_copy(*call)), *call,
              "the snapshot had gone");
      blocks_acknowledged_at_.clear();
      ctx_.cluster.world().counters().add("sim.rewinds");
    }
    require(!length.is(ErrorCode::kNotFound) || !is_its_own || known.may_be_gone(), *call,
            "the snapshot was there");
    if (length.is_loss() && !length.error().lost_blocks.empty() && !known.has_come_back)
      check_loss_of_a_rewind(*call, change.blocks);
    check_write(*call, change, {}, length);
    call->end(length, then);
  };
  Change in_line;
  in_line.failures_known = tracked->failures_before_pipeline;
  handle->rewind(*known.value, timeout, on_answer, in_line);
}

// A rewind looks its snapshot up as an open does, and the handle's later writes wait for that.
bool Oracle::has_waited_for_a_rewind(const Call& call) const {
  if (!ctx_.ledger.has_etcd_lacked_a_majority(call.since)) return false;
  return std::ranges::any_of(call.tracked->rewinds, [&](const auto& rewind) {
    return rewind.second >= call.since &&
           (rewind.first->may_be_gone() || ctx_.ledger.has_etcd_hidden_the_latest(call.since));
  });
}

void Oracle::check_loss_of_a_rewind(const Call& call, const std::vector<BlockState>& blocks) {
  const auto was_lost = [&](const BlockState& block) {
    return ctx_.lost_contents.contains(contents_.key_of(block.bytes));
  };
  const auto has_lost = [&](const State& state) {
    return std::ranges::any_of(state.blocks, was_lost);
  };
  const Racks racks = ctx_.ledger.without_fragments(call.client.host(), call.since);
  require(std::ssize(racks) > ctx_.tolerance(true) || std::ranges::any_of(blocks, was_lost) ||
              model_.could_see(call.number, has_lost),
          call, fmt::format("a block is lost, with only {} racks out", racks.size()));
}

// A session keeps the whole snapshot that it was forked from, and that keeps its session's.
void Oracle::add_needed_blocks(std::set<uint64_t>& checksums) const {
  std::set<const KnownSnapshot*> bases;
  model_.may_be([&](const State& state) {
    for (const BlockState& block : state.blocks)
      checksums.insert(checksum(contents_.of(block.bytes, block.size)));
    bases.insert((reads_ ? reads_->parent : *this).base_of(state));
    return false;
  });
  for (const KnownSnapshot* base : bases) {
    if (base) base->reader->add_needed_blocks(checksums);
  }
}

void Oracle::note_rollback(bool keeps_the_session, const std::set<std::string>& listed) {
  for (KnownSnapshot& known : snapshots_) {
    known.has_come_back = listed.contains(known.label) && (!known.value || known.may_be_gone());
  }
  listed_.reset_to(listed);
  labelled_.reset();
  if (keeps_the_session) return;
  claims_ = {};  // The name's generations may recur, as the documents say.
  expect_eviction();
  const CallNumber look = model_.begin_read();
  if (!model_.saw(look, [](const State& state) { return !state.exists(); }))
    ctx_.verdict.violation(name_ + " cannot have been undone");
  model_.end(look);
}

}  // namespace shardkeep::sim
