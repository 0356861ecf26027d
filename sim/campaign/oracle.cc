// The oracle's calls. Their answers are checked in invariants.cc.
#include "sim/campaign/oracle.h"

#include "core/session/restore.h"
#include "sim/campaign/contents.h"
#include "sim/campaign/oracle_call.h"

namespace shardkeep::sim {
namespace {

using Kind = Edit::Kind;

Commit commit_of(const Edit& change, const std::vector<Memory>& bytes) {
  Commit commit;
  for (size_t i = 0; i < change.parts.size(); ++i) {
    const Edit& part = change.parts[i];
    if (part.kind == Kind::kTruncate) commit.truncate = part.index;
    if (part.kind == Kind::kOverwrite)
      commit.writes.push_back({part.index, bytes[i], part.critical});
    if (part.kind == Kind::kAppend) commit.appends.push_back({bytes[i], part.name, part.critical});
  }
  return commit;
}

Change for_the_system(const Edit& change, const std::vector<Memory>& bytes) {
  if (change.kind == Kind::kCommit) return change_of(commit_of(change, bytes));
  using To = Change::Kind;
  const To kind = change.kind == Kind::kAppend      ? To::kAppend
                  : change.kind == Kind::kOverwrite ? To::kOverwrite
                  : change.kind == Kind::kTruncate  ? To::kTruncate
                                                    : To::kDemote;
  return {.kind = kind,
          .index = change.index,
          .data = bytes.front(),
          .critical = change.critical,
          .name = change.name};
}

bool is_absent(const State& state) { return !state.exists(); }

}  // namespace

Oracle::Call::Call(Oracle& oracle, Client& client, TrackedHandlePtr tracked, CallNumber number,
                   std::string what)
    : client(client),
      tracked(std::move(tracked)),
      number(number),
      since(oracle.ctx_.cluster.world().now()),
      claim(oracle.claims_.begin_a_look()),
      oracle_(oracle),
      what_(std::move(what)) {
  ++oracle_.calls_in_progress_;
  say("begins");
}

void Oracle::Call::end() {
  if (std::exchange(ended_, true)) return;
  --oracle_.calls_in_progress_;
  if (at_end) at_end();
  oracle_.model_.end(number);
}

std::string Oracle::Call::describe() const {
  return fmt::format("{}{} call {} ({} on {})", oracle_.name_,
                     oracle_.reads_ ? "@" + oracle_.reads_->label : "", number, what_,
                     client.host().name);
}

void Oracle::Call::count(std::string_view outcome) {
  oracle_.ctx_.cluster.world().counters().add(outcome);
}

void Oracle::Call::say(std::string_view event) {
  Trace& trace = oracle_.ctx_.cluster.world().trace();
  if (trace.is_on()) trace.say("CALL {} {}", describe(), event);
}

Oracle::Oracle(OracleContext& ctx, std::string name)
    : ctx_(ctx), name_(std::move(name)), contents_(ctx.cluster.world().random().next()) {
  ctx.evictions.on_eviction(name_, [this] { expect_eviction(); });
}

// An eviction is a removal whose answer nobody hears. So every call must see the whole session
// before it, or nothing after it.
void Oracle::expect_eviction() {
  ctx_.cluster.world().trace().say("CALL {} is being evicted", name_);
  latest_call_ = model_.begin({.kind = Kind::kRemove});
  rivals_[latest_call_] = UINT32_MAX;
  model_.end(latest_call_);
}

void Oracle::count_as_a_rival(Call& call) {
  rivals_[call.number] = UINT32_MAX;
  ++rivals_in_progress_;
  call.at_end = [this] { --rivals_in_progress_; };
}

size_t Oracle::calls_in_progress() const {
  size_t calls = calls_in_progress_;
  for (const KnownSnapshot& known : snapshots_)
    calls += known.reader ? known.reader->calls_in_progress_ : 0;
  return calls;
}

Oracle::CallPtr Oracle::begin(Client& client, TrackedHandlePtr tracked, CallNumber number,
                              std::string what) {
  latest_call_ = number;
  return std::make_shared<Call>(*this, client, std::move(tracked), number, std::move(what));
}

void Oracle::create(Client& client, CreateOptions options, KnownSnapshot* base, Duration timeout,
                    ThenWithHandle then) {
  const Edit creation{.kind = Kind::kCreate,
                      .window = {options.critical_first, options.critical_last},
                      .forkable = options.forkable,
                      .blocks = base ? inherit(*base) : std::vector<BlockState>()};
  const CallPtr call =
      begin(client, nullptr, model_.begin(creation),
            (base ? fmt::format("fork of {}@{}", base->parent.name_, base->label) : "create") +
                (options.forkable ? ", forkable" : ""));
  call->claim = claims_.begin(call->number % 2 == 0 ? new_label(call->number) : "");
  options.owner = call->claim.label;
  if (base) bases_[call->number] = base;
  const auto on_answer = [=, this, had_gone = base && base->is_gone()](Result<HandlePtr> handle) {
    call->note_answer(handle);
    if (handle) {
      require(model_.acknowledged(call->number), *call, "the name was taken");
      check_claim(*call, claims_.won(call->claim, (*handle)->generation(), (*handle)->label()));
      if (!options.owner.empty()) labelled_ = {call->number, ctx_.cluster.world().now() + 10s};
    } else if (!handle.is(ErrorCode::kInDoubt)) {
      require(model_.refused(call->number), *call, "it took effect all the same");
      check_claim(*call, claims_.refused(call->claim));
    }
    if (handle.is(ErrorCode::kExists)) {
      require(model_.saw(call->number, &State::exists), *call, "the name was free");
    }
    if (base) check_fork(*call, *base, had_gone, handle);
    adopt(*call, std::move(handle), true, then);
  };
  base ? client.fork(*base->value, name_, options, timeout, on_answer)
       : client.create(name_, options, timeout, on_answer);
}

void Oracle::resume(Client& client, Duration timeout, ThenWithHandle then) {
  take_over(client, {}, begin(client, nullptr, model_.begin_read(), "resume"), timeout, then);
}

void Oracle::open(Client& client, bool touch, Duration timeout, ThenWithHandle then) {
  const CallPtr call =
      begin(client, nullptr, model_.begin_read(), touch ? "open and touch" : "open");
  client.open(name_, {.touch = touch}, timeout, [=, this](Result<HandlePtr> handle) {
    call->note_answer(handle);
    handle ? check_view(*call, **handle) : check_error(*call, handle.error());
    if (handle)
      check_claim(*call, claims_.saw(call->claim, (*handle)->generation(), (*handle)->label()));
    if (handle && touch) ctx_.evictions.note_use(id_of(**handle), call->since);
    adopt(*call, std::move(handle), false, then);
  });
}

void Oracle::adopt(Call& call, Result<HandlePtr> handle, bool owns, const ThenWithHandle& then) {
  if (!handle) {
    call.end();
    return then(handle.error());
  }
  if (owns) ctx_.evictions.note_use(id_of(**handle), call.since);
  auto tracked = std::make_shared<TrackedHandle>(
      TrackedHandle{&call.client, *handle, call.number, owns, call.since});
  check_listing(call, *tracked);
  if (!owns) tracked->follower = shown_by(**handle, call);
  model_.could_see(call.number, [&](const State& state) {
    if (state.exists()) tracked->creators.insert(state.created_by);
    return false;
  });
  call.end();
  then(std::move(tracked));
}

void Oracle::remove(Client& client, Duration timeout, Then then) {
  const CallPtr call = begin(client, nullptr, model_.begin({.kind = Kind::kRemove}), "remove");
  count_as_a_rival(*call);
  client.remove(name_, {}, timeout, [=, this](const Status& status) {
    call->note_answer(status);
    // Of two concurrent removals, both may report success, and one may find its own deletion done.
    if (status) {
      rivals_[call->number] = latest_call_;
      require(model_.saw(call->number, is_absent), *call, "the session is still there");
    } else if (!status.is(ErrorCode::kInDoubt)) {
      require(model_.refused(call->number), *call, "it took effect all the same");
      const bool needed_etcd =
          status.is(ErrorCode::kUnavailable) && ctx_.ledger.has_etcd_refused_writes(call->since);
      if (!needed_etcd) check_error(*call, status.error());
    }
    call->end(status, then);
  });
}

void Oracle::write(const TrackedHandlePtr& tracked, Edit change, Duration timeout, Then then) {
  change.handle = tracked->number;
  const CallPtr call =
      begin(*tracked->client, tracked, model_.begin(change), sim::describe(change));
  latest_write_ = call->number;
  has_demoted_ |= change.kind == Kind::kDemote;
  const auto bytes = std::make_shared<std::vector<Memory>>();
  for (const Edit& step : change.steps()) {
    const CallNumber number = change.number_of(bytes->size(), call->number);
    writes_by_size_.emplace(step.size, number);
    bytes->push_back(contents_.of(number, step.size));
  }
  const HandlePtr handle = tracked->handle.lock();
  if (!change.pipelined) tracked->failures_before_pipeline = handle->failures_reported();
  Change request = for_the_system(change, *bytes);
  request.failures_known = tracked->failures_before_pipeline;
  tracked->pipeline.begin(call->number, change.pipelined);
  handle->change(std::move(request), timeout, [=, this](const Result<uint32_t>& index) {
    call->note_answer(index);
    check_write(*call, change, *bytes, index);
    if (index && change.steps().back().has_block())
      blocks_acknowledged_at_.push_back(ctx_.cluster.world().now());
    if (index && change.steps().back().kind == Kind::kTruncate) blocks_acknowledged_at_.clear();
    // The buffers are the caller's again.
    bytes->clear();
    call->end(index, then);
  });
}

void Oracle::read(const TrackedHandlePtr& tracked, uint32_t index, size_t own_memory_bytes,
                  Duration timeout, Then then) {
  const CallPtr call = begin(*tracked->client, tracked, model_.begin_read(),
                             fmt::format("read {} by handle {}", index, tracked->number));
  const auto memory = std::make_shared<Memory>(own_memory_bytes);
  const auto into = own_memory_bytes > 0 ? std::optional<ByteSpan>(*memory) : std::nullopt;
  tracked->handle.lock()->read(index, into, timeout, [=, this](const Result<Block>& block) {
    call->note_answer(block);
    block ? check_block(*call, index, *block) : check_error(*call, block.error(), index);
    require(block || *memory == Memory(memory->size()), *call, "it failed and left bytes behind");
    Memory().swap(*memory);
    call->end(block, then);
  });
}

void Oracle::refresh(const TrackedHandlePtr& tracked, Duration timeout, Then then) {
  const CallPtr call = begin(*tracked->client, tracked, model_.begin_read(),
                             fmt::format("refresh by handle {}", tracked->number));
  tracked->handle.lock()->refresh(timeout, [=, this](const Status& status) {
    call->note_answer(status);
    if (status) {
      require(sees(*call, &State::exists), *call, "the handle was out of date");
      const HandlePtr handle = tracked->handle.lock();
      check_view(*call, *handle);
      check_claim(*call, claims_.saw(call->claim, handle->generation(), handle->label()));
    } else {
      check_error(*call, status.error());
    }
    call->end(status, then);
  });
}

void Oracle::stream(const TrackedHandlePtr& tracked, Blocks which, bool skip_lost, Duration timeout,
                    Then then) {
  const CallPtr call = begin(*tracked->client, tracked, model_.begin_read(),
                             fmt::format("stream by handle {}", tracked->number));
  call->is_a_stream = true;
  const Log& log = tracked->handle.lock()->log();
  for (uint32_t index = 0; tracked->owns && index < log.table().size(); ++index) {
    if (const Version* version = log.certain_version(index)) call->first_versions[index] = *version;
  }
  const StreamId id = tracked->handle.lock()->open_stream(which, {.skip_lost = skip_lost});
  const CallNumber owed = tracked->owns ? tracked->last_acknowledged : UINT32_MAX;
  pull(call, std::make_shared<Streaming>(Streaming{id, which, timeout, std::move(then), owed}));
}

void Oracle::restore(const TrackedHandlePtr& tracked, uint32_t first, Duration timeout) {
  const CallPtr call = begin(*tracked->client, tracked, model_.begin_read(),
                             fmt::format("restore by handle {}", tracked->number));
  call->is_a_stream = true;
  const HandlePtr handle = tracked->handle.lock();
  const auto copy = copy_ ? std::move(copy_) : std::make_shared<Copy>();
  size_t bytes = kKiB;
  handle->log().table().for_each_version([&](const Version& block) { bytes += block.size; });
  copy->buffer.resize(std::max(copy->buffer.size(), bytes + bytes / 2));
  const auto seen = std::make_shared<Streaming>(
      Streaming{.which = Blocks::kAll, .latest_write_owed = UINT32_MAX});
  const auto is_kept = [had = copy->have](const BlockInfo& info) {
    return std::ranges::count(had, info.version, &HeldBlock::version) > 0;
  };
  const auto on_block = [=, this](const BlockInfo& info, size_t offset) {
    if (is_kept(info)) ctx_.cluster.world().counters().add("restore.blocks_kept");
    seen->indexes.push_back(info.index);
    seen->blocks[info.index] = {info, ByteSpan(copy->buffer).subspan(offset, info.size)};
  };
  const auto on_end = [=, this](const Result<size_t>& restored) {
    call->note_answer(restored);
    // The caller may still have a block that the cluster has lost.
    for (const auto& [index, block] : seen->blocks)
      is_kept(block.info) ? check_bytes(*call, index, block) : check_block(*call, index, block);
    check_one_version(*call, *seen);
    if (!restored) check_stream_error(*call, restored.error());
    if (restored && first == 0) check_stream_end(*call, *seen);
    copy_ = copy;
    call->end();
  };
  std::make_shared<Restore>(
      copy->buffer, RestoreOptions{.first = first, .on_block = on_block, .have = &copy->have})
      ->start(*handle, tracked->client->context().runtime.clock, timeout, on_end);
}

void Oracle::find_lost_blocks(const TrackedHandlePtr& tracked, Duration timeout, Then then) {
  keeps_losses_ = true;
  stream(tracked, Blocks::kAll, true, timeout,
         [this, then = std::move(then)](const Status& status) {
           keeps_losses_ = false;
           then(status);
         });
}

void Oracle::pull(const CallPtr& call, const std::shared_ptr<Streaming>& streaming) {
  const auto on_next = [=, this](const Result<std::optional<Block>>& next) {
    if (next && *next) {
      const uint32_t index = (*next)->info.index;
      require(streaming->indexes.empty() || streaming->indexes.back() < index, *call,
              "its blocks came out of order");
      streaming->indexes.push_back(index);
      (*next)->lost ? check_lost_block(*call, index, !(*next)->lost_for_now)
                    : check_block(*call, index, **next);
      if (!(*next)->lost) streaming->blocks[index] = **next;
      return pull(call, streaming);
    }
    call->note_answer(next);
    check_one_version(*call, *streaming);
    next ? check_stream_end(*call, *streaming) : check_stream_error(*call, next.error());
    call->tracked->handle.lock()->close_stream(streaming->id);
    call->end(next, streaming->then);
  };
  call->tracked->handle.lock()->next(streaming->id, streaming->timeout, on_next);
}

bool Oracle::was_ever_written(ByteView bytes) const {
  const auto [first, last] = writes_by_size_.equal_range(bytes.size());
  return std::any_of(first, last, [&](const auto& write) {
    return std::ranges::equal(bytes, contents_.of(write.second, bytes.size()));
  });
}

}  // namespace shardkeep::sim
