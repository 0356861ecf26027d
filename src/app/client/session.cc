#include "shardkeep/session.h"

#include <fmt/core.h>

#include <numeric>

#include "app/client/engine.h"
#include "app/client/ready_blocks.h"
#include "core/session/restore.h"

namespace shardkeep {
namespace {

using Shared = std::shared_ptr<Session::Impl>;
using Kind = Change::Kind;

// Runs `start(handle)` on the client's thread. The result cancels the calls that it has made.
template <typename Start>
Call post(const Shared& session, Start start) {
  const auto made = std::make_shared<CallRange>();
  session->client->post([session, made, start = std::move(start)] {
    made->first = session->handle->next_call();
    start(*session->handle);
    made->end = session->handle->next_call();
  });
  return Call([weak = std::weak_ptr(session), made] {
    const Shared session = weak.lock();
    if (session) session->client->post([session, made] { session->handle->cancel(*made); });
  });
}

using shardkeep::failure_in;

// The counters take a batch as one call, which fails if any block does.
template <typename T>
std::optional<ErrorCode> failure_in(const Results<T>& results) {
  return failure_in(results.status());
}

template <typename T>
Results<T> failed_batch(size_t blocks, const Error& error) {
  Results<T> results(blocks, error);
  if (blocks == 0) results.if_empty = error;
  return results;
}

template <typename T>
void fail_after_a_fork(const Callback<T>& done, size_t /*blocks*/) {
  done(inherited_error());
}

template <typename T>
void fail_after_a_fork(const BatchCallback<T>& done, size_t blocks) {
  done(failed_batch<T>(blocks, inherited_error()));
}

// Starts `start(handle, timeout, callback)` on the client's thread, and counts its outcome.
template <typename Outcome, typename Start>
Call launch(const Shared& session, const char* kind, Timeout timeout,
            std::function<void(Outcome)> done, Start start, size_t batch_blocks = 0) {
  done = or_nothing(std::move(done));
  if (session->client->is_inherited()) {
    fail_after_a_fork(done, batch_blocks);
    return {};
  }
  return post(session, [=, done = std::move(done), start = std::move(start)](Handle& handle) {
    start(handle, session->client->timeout_or_default(timeout),
          [session, kind, done, began = session->client->now()](Outcome outcome) {
            session->client->on_call_ended(kind, began, failure_in(outcome), session->name,
                                           &session->handle->log().manifest());
            session->on_call_ended();
            done(std::move(outcome));
          });
  });
}

// Where a write stands among the handle's failures. It goes ahead only if there has been none since
// its pipeline began.
struct Joining {
  Joining(const Session::Impl& session, const std::optional<Pipeline>& pipeline)
      : is_foreign(pipeline && pipeline->start().handle != session.number),
        failures_known(pipeline && !is_foreign ? pipeline->start().failures
                                               : session.failures_reported.load()) {}

  Change operator()(Change change) const {
    change.failures_known = failures_known;
    if (is_foreign) change.refusal = {ErrorCode::kInvalid, "the pipeline is another handle's"};
    return change;
  }

  bool is_foreign;
  uint64_t failures_known;
};

template <typename Options>
Call submit(const Shared& session, Change change, const Options& options, Callback<uint32_t> done) {
  change = Joining(*session, options.pipeline)(std::move(change));
  return launch(session, "write", options.timeout, std::move(done),
                [change = std::move(change)](Handle& handle, Duration limit, auto end) {
                  handle.change(change, limit, std::move(end));
                });
}

Callback<uint32_t> without_index(Callback<Ok> done) {
  return [done = or_nothing(std::move(done))](const Result<uint32_t>& index) {
    index ? done(Ok{}) : done(index.error());
  };
}

// Submits the changes that `change_at` gives for the numbers below `count`. It ends only when all
// of them have, because the caller's buffers are in use until then.
template <typename ChangeAt>
void submit_all(Session::Impl& session, size_t count, ChangeAt change_at, Duration timeout,
                BatchCallback<uint32_t> done) {
  struct Batch {
    size_t left = 0;
    Results<uint32_t> results;
    BatchCallback<uint32_t> done;  // It keeps the session alive.
    bool is_failing = false;
  };
  const auto batch =
      std::make_shared<Batch>(Batch{count, Results<uint32_t>(count, Error{}), std::move(done)});
  for (size_t number = 0; number < count; ++number) {
    session.handle->change(change_at(number), timeout,
                           [&session, batch, number](Result<uint32_t> index) {
                             if (!index && !std::exchange(batch->is_failing, true))
                               ++session.batches_failing;
                             batch->results[number] = std::move(index);
                             if (--batch->left > 0) return;
                             if (batch->is_failing) --session.batches_failing;
                             batch->done(std::move(batch->results));
                           });
  }
}

// An empty batch takes its place in the pipeline, so that it reports a failure ahead of it.
void submit_nothing(Handle& handle, Joining join, Duration timeout, BatchCallback<uint32_t> done) {
  handle.change(join({.kind = Kind::kNothing}), timeout,
                [done = std::move(done)](const Result<uint32_t>& outcome) {
                  done(outcome ? Results<uint32_t>() : failed_batch<uint32_t>(0, outcome.error()));
                });
}

void submit_blocks(Session::Impl& session, ByteView data, const WriteOptions& options,
                   size_t block_bytes, Joining join, Duration timeout, Callback<uint32_t> done) {
  Handle& handle = *session.handle;
  const size_t blocks = block_bytes == 0 ? 0 : (data.size() + block_bytes - 1) / block_bytes;
  if (block_bytes == 0 || block_bytes > kMaxBlockBytes || blocks > kMaxBlocks) {
    const Error invalid{ErrorCode::kInvalid,
                        fmt::format("blocks have 1 to {} bytes, and a session has at most {}",
                                    kMaxBlockBytes, kMaxBlocks)};
    return handle.change(join({.refusal = invalid}), timeout, std::move(done));
  }
  const auto change_at = [&](size_t number) {
    const ByteView rest = data.subspan(number * block_bytes);
    return join({.data = rest.first(std::min(block_bytes, rest.size())),
                 .critical = options.critical,
                 .name = number == 0 ? options.name : "",
                 .chained = number > 0});
  };
  submit_all(session, std::max<size_t>(blocks, 1), change_at, timeout,
             [done, &handle, first = handle.next_call()](const auto& indexes) {
               const Status all = indexes.status();
               if (!all)
                 handle.cancel({first, first + indexes.size()});  // Its caller is told of no block.
               done(all ? indexes.front() : all.error());
             });
}

// A blocking call in a callback is refused at once. If it is a write, its pipeline must end too.
void end_pipeline_if_in_a_callback(const Shared& session, const std::optional<Pipeline>& pipeline) {
  if (!pipeline || !session->client->is_own_thread()) return;
  const Error refusal{ErrorCode::kInvalid, "it would have blocked a callback"};
  submit(session, {.refusal = refusal}, EditOptions{.pipeline = pipeline}, nullptr);
}

template <typename T, typename Options, typename Start>
Result<T> wait_for_write(const Shared& session, const Options& options, Start start) {
  end_pipeline_if_in_a_callback(session, options.pipeline);
  return session->client->wait<T>(start);
}

template <typename T, typename Start>
Results<T> wait_for_batch(const Shared& session, size_t blocks, Start start) {
  Result<Results<T>> results = session->client->wait<Results<T>>(start);
  return results ? *std::move(results) : failed_batch<T>(blocks, results.error());
}

}  // namespace

struct BlockStream::Impl {
  Impl(Shared session, Timeout timeout) : session(std::move(session)), timeout(timeout) {}
  ~Impl() {
    session->client->call([this] {
      ready_blocks->withdraw();
      session->handle->close_stream(id);
    });
  }

  const Shared session;
  const Timeout timeout;
  StreamId id{};
  // Shared with a call in progress, which may outlive the stream.
  const std::shared_ptr<ReadyBlocks> ready_blocks = std::make_shared<ReadyBlocks>();
};

BlockStream::BlockStream(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Call BlockStream::next_async(Callback<std::optional<Block>> done) {
  return launch(
      impl_->session, "stream", impl_->timeout, std::move(done),
      [id = impl_->id, ready = impl_->ready_blocks, session = impl_->session](
          Handle& handle, Duration limit, auto end) {
        if (std::optional<Block> block = session->is_closed() ? std::nullopt : ready->take()) {
          handle.skip_to(id, block->info.index + 1);
          return end(std::move(block));
        }
        handle.skip_to(id, ready->withdraw());
        handle.next(id, limit, [&handle, id, ready, end](Result<std::optional<Block>> block) {
          if (block) ready->offer(handle.ready_blocks(id));
          end(std::move(block));
        });
      });
}

std::optional<Block> BlockStream::next_if_ready() {
  if (impl_->session->client->is_inherited() || impl_->session->is_closed()) return std::nullopt;
  return impl_->ready_blocks->take();
}

Result<std::optional<Block>> BlockStream::next() {
  if (auto block = next_if_ready()) return block;
  return impl_->session->client->wait<std::optional<Block>>([&](auto done) { next_async(done); });
}

Session::Session(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Pipeline Session::pipeline() const { return Pipeline({impl_->number, impl_->failures_reported}); }

Call Session::append_async(ByteView data, WriteOptions options, Callback<uint32_t> done) {
  Change change{Kind::kAppend, 0, data, options.critical, std::move(options.name)};
  return submit(impl_, std::move(change), options, std::move(done));
}

Call Session::append_batch_async(std::vector<BlockToAppend> blocks, AppendBatchOptions options,
                                 BatchCallback<uint32_t> done) {
  const Joining join(*impl_, options.pipeline);
  const size_t count = blocks.size();
  return launch(
      impl_, "append_batch", options.timeout, std::move(done),
      [session = impl_, blocks = std::move(blocks), join](Handle& handle, Duration limit,
                                                          auto end) {
        if (blocks.empty()) return submit_nothing(handle, join, limit, std::move(end));
        const auto change_at = [&](size_t number) {
          const auto& [data, name, critical] = blocks[number];
          return join(
              {.data = data, .critical = critical, .name = name, .continues_a_batch = number > 0});
        };
        submit_all(*session, blocks.size(), change_at, limit, std::move(end));
      },
      count);
}

Call Session::extend_async(ByteView data, WriteOptions options, size_t block_bytes,
                           Callback<uint32_t> done) {
  const Joining join(*impl_, options.pipeline);
  return launch(impl_, "extend", options.timeout, std::move(done),
                [=, session = impl_](Handle& /*handle*/, Duration limit, auto end) {
                  submit_blocks(*session, data, options, block_bytes, join, limit, std::move(end));
                });
}

Call Session::write_async(uint32_t index, ByteView data, WriteOptions options, Callback<Ok> done) {
  Change change{Kind::kOverwrite, index, data, options.critical, std::move(options.name)};
  return submit(impl_, std::move(change), options, without_index(std::move(done)));
}

Call Session::truncate_async(uint32_t blocks, EditOptions options, Callback<Truncation> done) {
  return submit(impl_, {Kind::kTruncate, blocks}, options,
                [session = impl_, done = or_nothing(std::move(done))](const Result<uint32_t>& cut) {
                  if (!cut) return done(cut.error());
                  done(Truncation{{}, session->handle->is_window_protected()});
                });
}

Call Session::commit_async(Commit changes, EditOptions options, Callback<Committed> done) {
  const Joining join(*impl_, options.pipeline);
  const auto commit = std::make_shared<const Commit>(std::move(changes));
  const auto start = [commit, join](Handle& handle, Duration limit, auto end) {
    const auto on_length = [commit, &handle, end](const Result<uint32_t>& length) {
      if (!length) return end(length.error());
      std::vector<uint32_t> indexes(commit->appends.size());
      std::iota(indexes.begin(), indexes.end(), *length - indexes.size());
      end(Committed{std::move(indexes), !commit->truncate || handle.is_window_protected()});
    };
    handle.change(join(change_of(*commit)), limit, on_length);
  };
  return launch(impl_, "commit", options.timeout, std::move(done), start);
}

Call Session::snapshot_async(SnapshotOptions options, Callback<Snapshot> done) {
  const Change barrier = Joining(*impl_, options.pipeline)({.kind = Kind::kNothing});
  Callback<Snapshot> shorten = [name = impl_->name,
                                done = or_nothing(std::move(done))](auto taken) {
    if (taken) taken->session = name;
    done(std::move(taken));
  };
  return launch(impl_, "snapshot", options.timeout, std::move(shorten),
                [barrier, options](Handle& handle, Duration limit, auto end) {
                  handle.snapshot(options, limit, std::move(end), barrier);
                });
}

Call Session::rewind_async(const Snapshot& to, EditOptions options, Callback<Ok> done) {
  const Change in_line = Joining(*impl_, options.pipeline)({});
  return launch(
      impl_, "rewind", options.timeout, without_index(std::move(done)),
      [to = impl_->client->full_name(to), in_line](Handle& handle, Duration limit, auto end) {
        handle.rewind(to, limit, std::move(end), in_line);
      });
}

Call Session::await_protection_async(Timeout timeout, Callback<Ok> done) {
  return launch(impl_, "await_protection", timeout, std::move(done),
                [](Handle& handle, Duration limit, auto end) {
                  handle.await_protection(limit, std::move(end));
                });
}

Call Session::demote_async(uint32_t index, EditOptions options, Callback<Ok> done) {
  return submit(impl_, {Kind::kDemote, index}, options, without_index(std::move(done)));
}

Call Session::set_ttl_async(std::chrono::milliseconds ttl, Timeout timeout, Callback<Ok> done) {
  return launch(impl_, "set_ttl", timeout, std::move(done),
                [ttl](Handle& handle, Duration limit, auto end) {
                  handle.set_ttl(ttl, limit, std::move(end));
                });
}

Call Session::release_async(Timeout timeout, Callback<Ok> done) {
  return launch(
      impl_, "release", timeout, std::move(done),
      [](Handle& handle, Duration limit, auto end) { handle.release(limit, std::move(end)); });
}

Call Session::publish_async(PublishOptions options, Callback<Ok> done) {
  const Change barrier = Joining(*impl_, options.pipeline)({.kind = Kind::kNothing});
  return launch(impl_, "publish", options.timeout, std::move(done),
                [barrier, options](Handle& handle, Duration limit, auto end) {
                  handle.publish(barrier, options.replace, limit, std::move(end), options.keep_ttl);
                });
}

Call Session::discard_async(Timeout timeout, Callback<Ok> done) {
  return launch(
      impl_, "discard", timeout, std::move(done),
      [](Handle& handle, Duration limit, auto end) { handle.discard(limit, std::move(end)); });
}

Call Session::read_async(uint32_t index, Timeout timeout, Callback<Block> done) {
  return launch(impl_, "read", timeout, std::move(done),
                [index](Handle& handle, Duration limit, auto end) {
                  handle.read(index, std::nullopt, limit, std::move(end));
                });
}

Call Session::read_into_async(uint32_t index, ByteSpan into, Timeout timeout,
                              Callback<Block> done) {
  return launch(impl_, "read", timeout, std::move(done),
                [index, into](Handle& handle, Duration limit, auto end) {
                  handle.read(index, into, limit, std::move(end));
                });
}

Call Session::read_batch_async(std::vector<BlockToRead> blocks, Timeout timeout,
                               BatchCallback<BlockInfo> done) {
  const size_t count = blocks.size();
  return launch(
      impl_, "read_batch", timeout, std::move(done),
      [blocks = std::move(blocks)](Handle& handle, Duration limit, auto end) {
        handle.read_batch(blocks, limit, std::move(end));
      },
      count);
}

Call Session::restore_async(ByteSpan into, RestoreOptions options, Callback<size_t> done) {
  const Timeout timeout = options.timeout;
  const auto restore = std::make_shared<Restore>(into, std::move(options));
  launch(impl_, "restore", timeout, std::move(done),
         [restore, client = impl_->client](Handle& handle, Duration limit, auto end) {
           restore->start(handle, client->context().runtime.clock, limit, std::move(end));
         });
  return Call([weak = std::weak_ptr(impl_->client), restore] {
    if (const auto client = weak.lock()) client->post([restore] { restore->cancel(); });
  });
}

Call Session::refresh_async(Timeout timeout, Callback<Ok> done) {
  return launch(
      impl_, "refresh", timeout, std::move(done),
      [](Handle& handle, Duration limit, auto end) { handle.refresh(limit, std::move(end)); });
}

Call Session::await_changes_async(Timeout timeout, Callback<std::optional<Changes>> done) {
  return launch(impl_, "await_changes", timeout, std::move(done),
                [](Handle& handle, Duration limit, auto end) {
                  handle.await_changes(limit, std::move(end));
                });
}

Call Session::await_listing_async(Timeout timeout, Callback<Ok> done) const {
  done = or_nothing(std::move(done));
  if (impl_->client->is_inherited()) {
    done(inherited_error());
    return {};
  }
  return post(impl_, [session = impl_, timeout, done = std::move(done)](Handle& handle) {
    handle.await_listing(session->client->timeout_or_default(timeout), done);
  });
}

Status Session::await_listing(Timeout timeout) const {
  Client::Impl& client = *impl_->client;
  if (client.is_inherited()) return inherited_error();
  if (impl_->is_closed()) return Error{ErrorCode::kInvalid, "the handle is closed"};
  if (client.is_own_thread() && impl_->handle->is_listed()) return Ok{};
  if (client.is_own_thread()) {
    return Error{ErrorCode::kInvalid,
                 "the session is still being listed, and a callback cannot wait for that: call "
                 "`await_listing_async` first"};
  }
  if (impl_->is_known_listed) return Ok{};
  Status outcome = client.wait<Ok>([&](auto done) { await_listing_async(timeout, done); });
  if (outcome) impl_->is_known_listed = true;
  return outcome;
}

Result<uint32_t> Session::append(ByteView data, WriteOptions options) {
  return wait_for_write<uint32_t>(impl_, options,
                                  [&](auto done) { append_async(data, options, done); });
}

Results<uint32_t> Session::append_batch(std::vector<BlockToAppend> blocks,
                                        AppendBatchOptions options) {
  end_pipeline_if_in_a_callback(impl_, options.pipeline);
  return wait_for_batch<uint32_t>(impl_, blocks.size(), [&](auto done) {
    append_batch_async(std::move(blocks), options, done);
  });
}

Result<uint32_t> Session::extend(ByteView data, WriteOptions options, size_t block_bytes) {
  return wait_for_write<uint32_t>(
      impl_, options, [&](auto done) { extend_async(data, options, block_bytes, done); });
}

Status Session::write(uint32_t index, ByteView data, WriteOptions options) {
  return wait_for_write<Ok>(impl_, options,
                            [&](auto done) { write_async(index, data, options, done); });
}

Result<Truncation> Session::truncate(uint32_t blocks, EditOptions options) {
  return wait_for_write<Truncation>(impl_, options,
                                    [&](auto done) { truncate_async(blocks, options, done); });
}

Result<Committed> Session::commit(Commit changes, EditOptions options) {
  return wait_for_write<Committed>(
      impl_, options, [&](auto done) { commit_async(std::move(changes), options, done); });
}

Result<Snapshot> Session::snapshot(SnapshotOptions options) {
  return wait_for_write<Snapshot>(impl_, options,
                                  [&](auto done) { snapshot_async(options, done); });
}

Status Session::rewind(const Snapshot& to, EditOptions options) {
  return wait_for_write<Ok>(impl_, options, [&](auto done) { rewind_async(to, options, done); });
}

Status Session::await_protection(Timeout timeout) {
  return impl_->client->wait<Ok>([&](auto done) { await_protection_async(timeout, done); });
}

Status Session::demote(uint32_t index, EditOptions options) {
  return wait_for_write<Ok>(impl_, options, [&](auto done) { demote_async(index, options, done); });
}

Status Session::set_ttl(std::chrono::milliseconds ttl, Timeout timeout) {
  return impl_->client->wait<Ok>([&](auto done) { set_ttl_async(ttl, timeout, done); });
}

Status Session::release(Timeout timeout) {
  return impl_->client->wait<Ok>([&](auto done) { release_async(timeout, done); });
}

Status Session::publish(PublishOptions options) {
  return wait_for_write<Ok>(impl_, options, [&](auto done) { publish_async(options, done); });
}

Status Session::discard(Timeout timeout) {
  return impl_->client->wait<Ok>([&](auto done) { discard_async(timeout, done); });
}

Result<Block> Session::read(uint32_t index, Timeout timeout) {
  return impl_->client->wait<Block>([&](auto done) { read_async(index, timeout, done); });
}

Result<Block> Session::read_into(uint32_t index, ByteSpan into, Timeout timeout) {
  return impl_->client->wait<Block>(
      [&](auto done) { read_into_async(index, into, timeout, done); });
}

Results<BlockInfo> Session::read_batch(std::vector<BlockToRead> blocks, Timeout timeout) {
  return wait_for_batch<BlockInfo>(
      impl_, blocks.size(), [&](auto done) { read_batch_async(std::move(blocks), timeout, done); });
}

Result<size_t> Session::restore(ByteSpan into, RestoreOptions options) {
  return impl_->client->wait<size_t>([&](auto done) { restore_async(into, options, done); });
}

Status Session::refresh(Timeout timeout) {
  return impl_->client->wait<Ok>([&](auto done) { refresh_async(timeout, done); });
}

Result<std::optional<Changes>> Session::await_changes(Timeout timeout) {
  return impl_->client->wait<std::optional<Changes>>(
      [&](auto done) { await_changes_async(timeout, done); });
}

BlockStream Session::stream(Blocks which, StreamOptions options) {
  auto stream = std::make_shared<BlockStream::Impl>(impl_, options.timeout);
  stream->id =
      impl_->client->call([&] { return impl_->handle->open_stream(which, std::move(options)); });
  return BlockStream(std::move(stream));
}

BlockStream Session::critical_blocks(StreamOptions options) {
  return stream(Blocks::kCritical, std::move(options));
}

BlockStream Session::blocks(StreamOptions options) {
  return stream(Blocks::kAll, std::move(options));
}

void Session::close() {
  impl_->closed = true;
  if (impl_->client->is_own_thread()) {
    impl_->client->post([session = impl_] { session->handle->close(); });
  } else if (impl_.use_count() == 1) {  // No call or stream is left to use a caller's buffer.
    impl_->client->post([handle = impl_->handle] { handle->close(); });
  } else {
    impl_->client->call([this] { impl_->handle->close(); });
  }
}

}  // namespace shardkeep
