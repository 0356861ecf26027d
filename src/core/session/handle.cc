#include "core/session/handle.h"

#include <fmt/core.h>

#include "core/paxos/mark.h"
#include "core/paxos/ttl.h"
#include "core/session/draft.h"
#include "core/session/log/listing_steps.h"
#include "core/session/read/batch_read.h"
#include "core/session/read/stream.h"
#include "core/session/replacement.h"
#include "core/session/tuning.h"
#include "core/session/write/compactor.h"
#include "core/session/write/ttl_setter.h"
#include "core/session/write/writer.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

// Other handles may read a write whose mark the owner does not yet know to be chosen.
bool may_be_behind_readers(const Owner& owner, const Log& log) {
  return !owner.is_open() || precedes(log.mark(), owner.proposed());
}

Error closed_error() { return {ErrorCode::kInvalid, "the handle is closed"}; }
Error no_draft_error() { return {ErrorCode::kInvalid, "the session was not created as a draft"}; }
Error read_only_error() {
  return {ErrorCode::kInvalid, "the handle is read-only: resume to write"};
}

}  // namespace

Error negative_ttl_error() {
  return {ErrorCode::kInvalid, "the time to live must not be negative"};
}

Handle::Handle(Context& context)
    : context_(context),
      outbox_(context.runtime.clock),
      lister_(context, log_),
      reader_(context, log_, lister_, [this](auto done) { return confirm(std::move(done)); }),
      refusals_(context.peers.heap_refusals().subscribe(
          [this](const Error& why) { fail_all_calls(why); })) {}

Handle::~Handle() = default;

void Handle::start_as_creator(const wire::SessionView& view, const wire::Extent& first) {
  const wire::Extent& open = open_extent(view.manifest());
  log_.advance(LogEnd{view, open.mark()});
  become_owner(HandleId{first.mark().owner()});
  is_an_unoffered_draft_ = is_unpublished(view.manifest());
  if (is_an_unoffered_draft_) keeping_draft_ = keep_draft_alive(context_, log_);
  if (open.id() != first.id() && writer_->owner().is_open()) writer_->owner().retake();
}

Pending Handle::start(const wire::SessionView& view, log_end::Action action, Headers headers,
                      Callback<Ok> done) {
  auto on_caught_up = [this, action, done = std::move(done)](const Status& status) {
    if (!status) return done(status);
    if (const auto* claim = std::get_if<log_end::Claim>(&action)) {
      become_owner(claim->handle);
      writer_->protection().on_resumed();
    } else if (std::holds_alternative<log_end::Salvage>(action)) {
      log_.freeze();
    } else {
      if (log_.table().size() > context_.limits.records_listed_at_once) {
        lending_log_ = context_.closed_logs.lend(log_);
      }
      log_.set_shuffle(context_.runtime.clock.now().time_since_epoch().count());
      observer_.emplace(context_.runtime.clock, [this](Callback<Ok> observed) {
        if (is_recovered_)
          return context_.runtime.clock.after({}, [observed] { observed(recovered_error()); });
        return catch_up(context_, log_, lister_, log_.view(), log_end::Observe{}, Headers::kAll,
                        [this, observed](const Status& outcome) {
                          is_recovered_ = outcome.is(ErrorCode::kFenced);
                          observed(outcome);
                        });
      });
    }
    if (!log_.has_unconfirmed_gaps()) return done(status);
    // If this fails, the hidden blocks are only lost for now.
    confirming_gaps_ = confirm([this, done](const Status&) {
      const Pending finished = std::move(confirming_gaps_);
      done(Ok{});
    });
  };
  return catch_up(context_, log_, lister_, view, action, headers, std::move(on_caught_up));
}

void Handle::become_owner(HandleId id) {
  writer_ = std::make_unique<Writer>(context_, log_, reader_, outbox_, id, [this] {
    if (compactor_) compactor_->on_progress();
  });
  ttl_setter_ = std::make_unique<TtlSetter>(context_, log_, writer_->owner());
  if (!has_listing_steps_left(log_, lister_)) return on_listing_ended(Ok{});
  // A write is planned from the whole table, for the names that are taken and the blocks' classes.
  writer_->hold_callers(true);
  listing_outcome_.reset();
  listing_watch_ = lister_.watch([this] {
    for (const auto& [id, stream] : streams_) stream->on_headers();
  });
  listing_.emplace(context_.runtime.clock, [this](auto done) { return finish_listing(done); });
  listing_->kick();
}

Pending Handle::finish_listing(Callback<Ok> done) {
  if (listing_outcome_) {
    return context_.runtime.clock.after({}, [this, done] { done(*listing_outcome_); });
  }
  const auto confirm_log = [this](Callback<Ok> confirmed) { return confirm(std::move(confirmed)); };
  return list_the_rest(context_, log_, lister_, confirm_log, [this, done](const Status& outcome) {
    // Those who wait are told, and the listing goes on.
    if (outcome.is(ErrorCode::kLostForNow)) {
      writer_->cancel({0, next_id_}, outcome.error());
      listing_->kick();
      return done(outcome);
    }
    writer_->hold_callers(false);
    on_listing_ended(outcome.is(ErrorCode::kNotFound) ? fenced_by(outcome.error()) : outcome);
    done(*listing_outcome_);
  });
}

void Handle::on_listing_ended(const Status& outcome) {
  listing_outcome_ = outcome;
  listing_watch_ = nullptr;
  for (const auto& [id, stream] : streams_) stream->on_listing_ended(outcome);
  if (!outcome) return writer_->owner().fence(outcome.error());
  compactor_ = std::make_unique<Compactor>(context_, log_, reader_, *writer_);
}

Pending Handle::confirm(Callback<Ok> done) {
  if (log_.has_unconfirmed_gaps()) {
    done = [this, gap = log_.proven_gap(), done = std::move(done)](const Status& status) {
      if (status) log_.confirm_gaps(gap);
      done(status);
    };
  }
  if (writer_) return writer_->owner().confirm(std::move(done));
  if (observer_) return observer_->join(std::move(done));
  // A salvaged handle never advances.
  return context_.runtime.clock.after({}, [done = std::move(done)] { done(Ok{}); });
}

// Runs an operation under a deadline, and keeps it alive until it has ended.
template <typename T, typename Start>
void Handle::run(Duration timeout, Callback<T> done, Start start) {
  if (closed_) return outbox_.post(std::move(done), closed_error());
  const uint64_t id = next_id_++;
  const auto end = [this, id, done = std::move(done)](Result<T> result) {
    outbox_.post(done, std::move(result));
    calls_.erase(uint64_t{id});
  };
  Call& call = calls_[id];
  call.fail = end;
  set_deadline(id, timeout);
  call.work = start(end);
}

void Handle::set_deadline(uint64_t id, Duration timeout) {
  Call& call = calls_.at(id);
  call.deadline = context_.runtime.clock.after(timeout, [fail = call.fail] {
    fail(Error{ErrorCode::kUnavailable, "too few of the session's nodes answered in time"});
  });
}

void Handle::change(Change change, Duration timeout, Callback<uint32_t> done) {
  if (closed_) return outbox_.post(std::move(done), closed_error());
  if (!writer_) return outbox_.post(std::move(done), read_only_error());
  if (change.supersedes()) {
    for (const auto& [id, stream] : streams_) stream->expect_changes();
  }
  change.call = next_id_++;
  writer_->submit(std::move(change), timeout, std::move(done));
}

bool Handle::is_window_protected() const { return writer_ && !writer_->protection().is_owed(); }

void Handle::await_protection(Duration timeout, Callback<Ok> done) {
  if (closed_) return outbox_.post(std::move(done), closed_error());
  if (!writer_) return outbox_.post(std::move(done), read_only_error());
  if (const auto& fenced = writer_->owner().fenced()) return outbox_.post(std::move(done), *fenced);
  writer_->protection().wait(next_id_++, timeout, Protection::Patience::kUntilTheDeadline,
                             std::move(done));
}

uint64_t Handle::failures_reported() const { return writer_ ? writer_->failures_reported() : 0; }

void Handle::read(uint32_t index, std::optional<ByteSpan> into, Duration timeout,
                  Callback<Block> done) {
  ReadRequest request{.index = index, .timeout = timeout};
  if (into) {
    request.place = [memory = *into](const BlockInfo&) { return memory; };
    // A failed read may leave unverified or unconfirmed bytes, so the buffer is zeroed.
    done = [memory = into->first(std::min(into->size(), kMaxBlockBytes)),
            done = std::move(done)](Result<Block> block) {
      if (!block) std::ranges::fill(memory, std::byte{0});
      done(std::move(block));
    };
  }
  run(timeout, std::move(done), [&](auto end) { return reader_.read(std::move(request), end); });
}

void Handle::read_batch(std::vector<BlockToRead> blocks, Duration timeout,
                        BatchCallback<BlockInfo> done) {
  const auto batch = std::make_shared<ReadBatch>(std::move(blocks));
  run<Ok>(
      timeout, [batch, done = std::move(done)](const Status& end) { done(batch->conclude(end)); },
      [&](auto end) { return read_all(context_, reader_, batch, end); });
}

void Handle::refresh(Duration timeout, Callback<Ok> done) {
  run(timeout, std::move(done), [&](auto end) { return confirm(end); });
}

void Handle::set_ttl(std::chrono::milliseconds ttl, Duration timeout, Callback<Ok> done) {
  if (!writer_) return outbox_.post(std::move(done), read_only_error());
  if (ttl < 0ms) return outbox_.post(std::move(done), negative_ttl_error());
  const auto is_proposed = std::make_shared<bool>(false);
  const auto conclude = [is_proposed, ttl, &clock = context_.runtime.clock,
                         began = context_.runtime.clock.now(),
                         done = std::move(done)](const Status& outcome) {
    if (outcome || !*is_proposed) return done(outcome);
    if (outcome.error().expired) {
      // Half leaves room for a node whose clock is fast.
      if (ttl == 0ms || (clock.now() - began) / 1ms < ttl.count() / 2)
        return done(fenced_by(outcome.error()));
      return done(
          Error{ErrorCode::kInDoubt, "the session is gone, perhaps by the new time to live"});
    }
    done(Error{ErrorCode::kInDoubt,
               "the time to live may or may not change, which needs etcd and "
               "the session's nodes: " +
                   outcome.error().message});
  };
  run<Ok>(timeout, conclude, [&](auto end) {
    const auto on_proposed = [this, is_proposed, ttl] {
      *is_proposed = true;
      if (keeping_draft_ && ttl > 0ms)
        keeping_draft_ = keep_draft_alive(context_, log_, ttl.count());
    };
    return ttl_setter_->set(ttl.count(), on_proposed, end);
  });
}

void Handle::publish(Change barrier, bool replaces, Duration timeout, Callback<Ok> done) {
  if (!is_draft_name(log_.manifest().name()))
    return outbox_.post(std::move(done), no_draft_error());
  is_an_unoffered_draft_ = false;
  const auto is_sent = std::make_shared<bool>(false);
  const auto conclude = [is_sent, done = std::move(done)](const Status& outcome) {
    if (outcome || !*is_sent || outcome.is(ErrorCode::kExists)) return done(outcome);
    done(
        Error{ErrorCode::kInDoubt, "the session may yet get its name: " + outcome.error().message});
  };
  const uint64_t call = next_id_;
  run<Ok>(timeout, conclude, [&](auto end) {
    const auto on_outcome = [this, end, is_sent](const Status& outcome) {
      if (outcome) keeping_draft_ = nullptr;
      has_got_its_name_ |= outcome.ok();
      if (outcome.is(ErrorCode::kExists) || (outcome.is(ErrorCode::kLost) && !*is_sent))
        on_discarded();
      end(outcome);
    };
    const auto step = std::make_shared<Pending>();
    change(std::move(barrier), timeout, [=, this, weak = std::weak_ptr(step)](const auto& written) {
      if (weak.expired()) return;
      if (!written) return end(written.error());
      if (has_got_its_name_) return end(Ok{});
      *weak.lock() = publish_draft(
          context_, log_.view(), replaces, timeout, [=, this] { set_deadline(call, timeout); },
          [is_sent] { *is_sent = true; }, on_outcome);
    });
    return on_destruction([step] {});
  });
}

void Handle::discard(Duration timeout, Callback<Ok> done) {
  if (!is_draft_name(log_.manifest().name()))
    return outbox_.post(std::move(done), no_draft_error());
  if (!writer_) return outbox_.post(std::move(done), read_only_error());
  if (has_got_its_name_) return outbox_.post(std::move(done), published_error());
  const auto is_published = std::make_shared<bool>(false);
  const auto conclude = [is_published, done = std::move(done)](const Status& outcome) {
    if (outcome || !*is_published || outcome.is(ErrorCode::kInvalid)) return done(outcome);
    done(Error{ErrorCode::kInDoubt,
               "it is too late to discard the draft, which may get its name once the old session "
               "can be deleted: " +
                   outcome.error().message});
  };
  run<Ok>(timeout, conclude, [&](auto end) {
    keeping_draft_ = nullptr;
    const auto on_outcome = [this, end](const Status& outcome) {
      if (outcome) on_discarded();
      has_got_its_name_ |= outcome.is(ErrorCode::kInvalid);
      end(outcome);
    };
    if (is_an_unoffered_draft_) {
      on_discarded();  // So no publication can begin beside the deletion.
      return discard_unoffered_draft(context_, log_, on_outcome);
    }
    return discard_draft(context_, log_.manifest(), on_outcome,
                         [is_published] { *is_published = true; });
  });
}

void Handle::on_discarded() {
  keeping_draft_ = nullptr;
  writer_->owner().fence({ErrorCode::kFenced, "the draft was discarded; this handle is done"});
}

SessionOptions Handle::options() const {
  const wire::Manifest& manifest = log_.manifest();
  const uint64_t ttl_ms = std::min<uint64_t>(ttl_of(manifest, log_.mark()).ms(), INT64_MAX);
  return {.critical_first = manifest.critical_first(),
          .critical_last = manifest.critical_last(),
          .ttl = std::chrono::milliseconds(ttl_ms),
          .evictable = manifest.evictable()};
}

void Handle::await_listing(Duration timeout, Callback<Ok> done) {
  if (listing_outcome_) return outbox_.post(std::move(done), *listing_outcome_);
  run(timeout, std::move(done), [&](auto end) { return listing_->join(end); });
}

BlockInfo Handle::info(uint32_t index) const {
  BlockInfo info = log_.table().shown_info(index);
  if (writer_ && writer_->untold().affect(index)) info.version = 0;
  return info;
}

Result<uint32_t> Handle::find(const std::string& name) {
  if (const auto index = log_.find_shown(name)) return *index;
  if (!log_.shown_hides_a_block()) {
    return Error{ErrorCode::kNotFound, fmt::format("no block is named '{}'", name)};
  }
  seek_missing_headers();
  const std::vector<uint32_t> hidden = log_.shown_hidden();
  return Error{log_.loss_of(hidden), "a part of the session is lost, and the name may be in it",
               hidden};
}

void Handle::seek_missing_headers() {
  if (closed_) return;
  reader_.seek_missing_headers();
  if (confirming_gaps_ || !log_.has_unconfirmed_gaps()) return;
  confirming_gaps_ =
      confirm([this](const Status&) { const Pending finished = std::move(confirming_gaps_); });
}

StreamId Handle::open_stream(Blocks which, StreamOptions options,
                             std::function<Status()> on_version,
                             std::function<bool(uint32_t)> skips) {
  const StreamId id{next_id_++};
  if (!closed_) {
    using Table = Stream::TableState;
    const Table table = !writer_ ? Table::kStale : is_listed() ? Table::kCurrent : Table::kListing;
    streams_[id] = std::make_unique<Stream>(context_, reader_, which, std::move(options), table,
                                            std::move(on_version), std::move(skips));
    if (writer_ && writer_->is_superseding()) streams_[id]->expect_changes();
  }
  return id;
}

void Handle::next(StreamId stream, Duration timeout, Callback<std::optional<Block>> done) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return outbox_.post(std::move(done), closed_error());
  if (found->second->is_awaited()) {
    return outbox_.post(std::move(done), Error{ErrorCode::kInvalid,
                                               "wait for one block before asking for the next"});
  }
  found->second->withdraw_ready_blocks();
  if (writer_ && writer_->owner().fenced()) found->second->fail(*writer_->owner().fenced());
  // An empty copy would pass for the session, and could take the place of a good one.
  if (const auto loss = log_.loss_of_its_end(); loss && log_.table().size() == 0) {
    found->second->fail({*loss, "the nodes that answer have nothing left of the session"});
  }
  found->second->begin(writer_ && may_be_behind_readers(writer_->owner(), log_));
  awaiting_[stream] = next_id_;
  run(timeout, std::move(done), [&](auto end) { return found->second->next(timeout / 4, end); });
}

std::vector<Block> Handle::ready_blocks(StreamId stream) {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? std::vector<Block>{} : found->second->ready_blocks();
}

void Handle::skip_to(StreamId stream, uint32_t index) {
  const auto found = streams_.find(stream);
  if (found != streams_.end()) found->second->skip_to(index);
}

void Handle::close_stream(StreamId stream) {
  if (const auto found = streams_.find(stream);
      found != streams_.end() && found->second->is_placing()) {
    found->second->abandon(closed_error());
    return outbox_.post<Ok>([this, stream](const Status&) { close_stream(stream); }, Ok{});
  }
  const auto call = calls_.find(awaiting_[stream]);
  if (call != calls_.end()) finish(call->second.fail, closed_error());
  awaiting_.erase(stream);
  // Its `place` may own another stream, which is then closed too.
  const auto closed = streams_.extract(stream);
}

void Handle::cancel(CallRange calls) {
  const Error cancelled{ErrorCode::kUnavailable, "the call was cancelled"};
  if (writer_) writer_->cancel(calls, cancelled);
  for (uint64_t id = calls.first; id < calls.end; ++id) {
    if (const auto call = calls_.find(id); call != calls_.end())
      finish(call->second.fail, cancelled);
  }
}

void Handle::fail_all_calls(const Error& error) {
  if (writer_) writer_->cancel({1, next_id_}, error);
  while (!calls_.empty()) finish(calls_.begin()->second.fail, error);
}

void Handle::close() {
  // After a loss, the next handle lists the slots anew, and so learns what they still have.
  const bool is_outdated = compactor_ && compactor_->has_met_a_loss();
  if (!std::exchange(closed_, true) && writer_ && !is_outdated) {
    context_.closed_logs.keep(shared_log_);
  }
  const Error closed{ErrorCode::kUnavailable, "the handle was closed"};
  while (!calls_.empty()) finish(calls_.begin()->second.fail, closed);
  std::exchange(streams_, {}).clear();
  keeping_draft_ = nullptr;
  lending_log_ = nullptr;
  confirming_gaps_ = nullptr;
  observer_.reset();
  listing_.reset();
  listing_watch_ = nullptr;
  if (writer_) writer_->owner().close(closed);
  ttl_setter_ = nullptr;
  compactor_ = nullptr;
  outbox_.flush();
}

}  // namespace shardkeep
