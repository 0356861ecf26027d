// The calls. How their answers are judged is in invariants.cc.
#include "sim/campaign/oracle.h"

#include "sim/campaign/contents.h"
#include "sim/campaign/oracle_call.h"

namespace shardkeep::sim {
namespace {

using Kind = Edit::Kind;

Change for_the_system(const Edit& change, ByteView bytes) {
  using To = Change::Kind;
  const To kind = change.kind == Kind::kAppend      ? To::kAppend
                  : change.kind == Kind::kOverwrite ? To::kOverwrite
                  : change.kind == Kind::kTruncate  ? To::kTruncate
                                                    : To::kDemote;
  return {.kind = kind,
          .index = change.index,
          .data = bytes,
          .critical = change.critical,
          .name = change.name};
}

bool is_absent(const State& state) { return !state.exists(); }

}  // namespace

Referee::Call::Call(Referee& referee, Client& client, TenurePtr tenure, CallNumber number,
                    std::string what)
    : client(client),
      tenure(std::move(tenure)),
      number(number),
      since(referee.court_.cluster.world().now()),
      referee_(referee),
      what_(std::move(what)) {
  ++referee_.calls_in_progress_;
  say("begins");
}

void Referee::Call::end() {
  if (std::exchange(ended_, true)) return;
  --referee_.calls_in_progress_;
  referee_.model_.end(number);
}

std::string Referee::Call::describe() const {
  return fmt::format("{} call {} ({} on {})", referee_.name_, number, what_, client.host().name);
}

void Referee::Call::count(std::string_view outcome) {
  referee_.court_.cluster.world().counters().add(outcome);
}

void Referee::Call::say(std::string_view event) {
  Trace& trace = referee_.court_.cluster.world().trace();
  if (trace.is_on()) trace.say("CALL {} {}", describe(), event);
}

Referee::Referee(Court& court, std::string name)
    : court_(court),
      name_(std::move(name)),
      contents_seed_(court.cluster.world().random().next()) {}

Referee::CallPtr Referee::begin(Client& client, TenurePtr tenure, CallNumber number,
                                std::string what) {
  latest_call_ = number;
  return std::make_shared<Call>(*this, client, std::move(tenure), number, std::move(what));
}

void Referee::create(Client& client, Window window, Duration timeout, ThenWithHandle then) {
  const CallPtr call =
      begin(client, nullptr, model_.begin({.kind = Kind::kCreate, .window = window}), "create");
  const CreateOptions options{.critical_first = window.first, .critical_last = window.last};
  client.create(name_, options, timeout, [=, this](Result<HandlePtr> handle) {
    call->note_answer(handle);
    if (handle) {
      require(model_.acknowledged(call->number), *call, "the name was taken");
    } else if (!handle.is(ErrorCode::kInDoubt)) {
      require(model_.refused(call->number), *call, "it took effect all the same");
    }
    if (handle.is(ErrorCode::kExists)) {
      require(model_.saw(call->number, &State::exists), *call, "the name was free");
    }
    adopt(*call, std::move(handle), true, then);
  });
}

void Referee::resume(Client& client, Duration timeout, ThenWithHandle then) {
  const CallPtr call = begin(client, nullptr, model_.begin_look(), "resume");
  rivals_[call->number] = UINT32_MAX;
  client.resume(name_, timeout, [=, this](Result<HandlePtr> handle) {
    call->note_answer(handle);
    if (handle) {
      rivals_[call->number] = latest_call_;
      require(model_.resumed(call->number, looks_like(**handle)), *call,
              "it found " + describe(**handle));
    } else {
      judge_error(*call, handle.error());
    }
    adopt(*call, std::move(handle), true, then);
  });
}

void Referee::open(Client& client, Duration timeout, ThenWithHandle then) {
  const CallPtr call = begin(client, nullptr, model_.begin_look(), "open");
  client.open(name_, {}, timeout, [=, this](Result<HandlePtr> handle) {
    call->note_answer(handle);
    handle ? judge_view(*call, **handle) : judge_error(*call, handle.error());
    adopt(*call, std::move(handle), false, then);
  });
}

void Referee::adopt(Call& call, Result<HandlePtr> handle, bool owns, const ThenWithHandle& then) {
  if (!handle) {
    call.end();
    return then(handle.error());
  }
  auto tenure = std::make_shared<Tenure>(Tenure{&call.client, *handle, call.number, owns});
  model_.could_see(call.number, [&](const State& state) {
    if (state.exists()) tenure->creators.insert(state.created_by);
    return false;
  });
  call.end();
  then(std::move(tenure));
}

void Referee::remove(Client& client, bool force, Duration timeout, Then then) {
  const CallPtr call = begin(client, nullptr, model_.begin({.kind = Kind::kRemove}), "remove");
  rivals_[call->number] = UINT32_MAX;
  client.remove(name_, {.force = force}, timeout, [=, this](const Status& status) {
    call->note_answer(status);
    // Of two removals at once, both may report success, and one may meet its own work.
    if (status) {
      rivals_[call->number] = latest_call_;
      require(model_.saw(call->number, is_absent), *call, "the session is still there");
    } else if (!status.is(ErrorCode::kInDoubt)) {
      require(model_.refused(call->number), *call, "it took effect all the same");
      const bool met_a_full_etcd =
          status.is(ErrorCode::kUnavailable) && court_.damage.was_etcd_full(call->since);
      if (!met_a_full_etcd) judge_error(*call, status.error());
    }
    call->end(status, then);
  });
}

void Referee::write(const TenurePtr& tenure, Edit change, Duration timeout, Then then) {
  change.handle = tenure->number;
  const CallPtr call = begin(*tenure->client, tenure, model_.begin(change), sim::describe(change));
  writes_by_size_.emplace(change.size, call->number);
  const auto bytes =
      std::make_shared<Memory>(contents_of(contents_seed_, call->number, change.size));
  const HandlePtr handle = tenure->handle.lock();
  if (!change.pipelined) tenure->failures_before_pipeline = handle->failures_told();
  Change request = for_the_system(change, *bytes);
  request.failures_known = tenure->failures_before_pipeline;
  tenure->pipeline.begin(call->number, change.pipelined);
  handle->change(std::move(request), timeout, [=, this](const Result<uint32_t>& index) {
    call->note_answer(index);
    judge_write(*call, change, *bytes, index);
    // The buffer is the caller's again.
    Memory().swap(*bytes);
    call->end(index, then);
  });
}

void Referee::read(const TenurePtr& tenure, uint32_t index, size_t own_memory_bytes,
                   Duration timeout, Then then) {
  const CallPtr call = begin(*tenure->client, tenure, model_.begin_look(),
                             fmt::format("read {} by handle {}", index, tenure->number));
  const auto memory = std::make_shared<Memory>(own_memory_bytes);
  const auto into = own_memory_bytes > 0 ? std::optional<ByteSpan>(*memory) : std::nullopt;
  tenure->handle.lock()->read(index, into, timeout, [=, this](const Result<Block>& block) {
    call->note_answer(block);
    block ? judge_block(*call, index, *block) : judge_error(*call, block.error(), index);
    require(block || *memory == Memory(memory->size()), *call, "it failed and left bytes behind");
    Memory().swap(*memory);
    call->end(block, then);
  });
}

void Referee::refresh(const TenurePtr& tenure, Duration timeout, Then then) {
  const CallPtr call = begin(*tenure->client, tenure, model_.begin_look(),
                             fmt::format("refresh by handle {}", tenure->number));
  tenure->handle.lock()->refresh(timeout, [=, this](const Status& status) {
    call->note_answer(status);
    if (status) {
      require(sees(*call, &State::exists), *call, "the handle was out of date");
      judge_view(*call, *tenure->handle.lock());
    } else {
      judge_error(*call, status.error());
    }
    call->end(status, then);
  });
}

void Referee::stream(const TenurePtr& tenure, Blocks which, bool skip_lost, Duration timeout,
                     Then then) {
  const CallPtr call = begin(*tenure->client, tenure, model_.begin_look(),
                             fmt::format("stream by handle {}", tenure->number));
  const StreamId id = tenure->handle.lock()->open_stream(which, {.skip_lost = skip_lost});
  const CallNumber owed = tenure->owns ? tenure->last_acknowledged : UINT32_MAX;
  pull(call, std::make_shared<Streaming>(Streaming{id, which, timeout, std::move(then), owed}));
}

void Referee::pull(const CallPtr& call, const std::shared_ptr<Streaming>& streaming) {
  const auto on_next = [=, this](const Result<std::optional<Block>>& next) {
    if (next && *next) {
      const uint32_t index = (*next)->info.index;
      require(streaming->indexes.empty() || streaming->indexes.back() < index, *call,
              "its blocks came out of order");
      streaming->indexes.push_back(index);
      (*next)->lost ? judge_lost_block(*call, index) : judge_block(*call, index, **next);
      return pull(call, streaming);
    }
    call->note_answer(next);
    next ? judge_stream_end(*call, *streaming) : judge_stream_error(*call, next.error());
    call->tenure->handle.lock()->close_stream(streaming->id);
    call->end(next, streaming->then);
  };
  call->tenure->handle.lock()->next(streaming->id, streaming->timeout, on_next);
}

bool Referee::was_ever_written(ByteView bytes) const {
  const auto [first, last] = writes_by_size_.equal_range(bytes.size());
  return std::any_of(first, last, [&](const auto& write) {
    return std::ranges::equal(bytes, contents_of(contents_seed_, write.second, bytes.size()));
  });
}

}  // namespace shardkeep::sim
