#include <array>
#include <future>

#include "app/client/export_format.h"
#include "app/client/transfer_calls.h"
#include "io/net/detached_thread.h"
#include "shardkeep/transfer.h"

namespace shardkeep {
namespace {

// Blocks are appended in batches of about this size, each verified while earlier ones are sent.
constexpr size_t kBatchBytes = 2 * kMiB;
constexpr size_t kBatchBlocks = 256;
constexpr size_t kBatchesAtOnce = 12;

}  // namespace

// It runs on the client's thread.
class Importer::Impl {
 public:
  Impl(Client client, std::string name, ImportOptions options)
      : client_(std::move(client)), name_(std::move(name)), options_(options) {}
  ~Impl() {
    if (draft_) draft_->discard_async(options_.timeout, nullptr);
  }

  Client::Impl& client() const { return *client_.impl_; }

  void write(ByteView data, Callback<Ok> done) {
    input_ = data;
    written_ = std::move(done);
    go_on();
  }

  void finish(const Callback<Session>& done) {
    note(decoder_.check_end());
    if (!state_) return done(state_.error());
    const auto on_published = [this, done](const Status& published) {
      calls_.clear();
      state_ = published ? Error{ErrorCode::kInvalid, "the import has ended"} : published;
      published ? done(*std::exchange(draft_, std::nullopt)) : done(published.error());
    };
    calls_[0] =
        draft_->publish_async({options_.replace, options_.timeout, pipeline_}, on_published);
  }

  void discard(const Callback<Ok>& done) {
    note(Error{ErrorCode::kInvalid, "the import has ended"});
    auto draft = std::exchange(draft_, std::nullopt);
    if (!draft) return done(Ok{});
    calls_[0] = draft->discard_async(options_.timeout, done);
  }

  void cancel() {
    note(Error{ErrorCode::kUnavailable, "the call was cancelled"});
    for (const auto& [number, call] : calls_) call.cancel();
  }

  bool is_busy = false;

 private:
  // Nobody can see a draft, so nothing is in doubt before its publication.
  void note(const Status& status) {
    if (!state_ || status) return;
    const bool is_in_doubt = status.is(ErrorCode::kInDoubt);
    state_ =
        is_in_doubt ? Error{ErrorCode::kUnavailable, "the cluster did not answer in time"} : status;
  }

  template <typename T>
  void on_ended(uint64_t call, const Result<T>& outcome) {
    calls_.erase(call);
    if (!outcome) note(outcome.error());
    go_on();
  }

  void go_on() {
    while (state_ && calls_.size() < kBatchesAtOnce && (!input_.empty() || !batch_.empty())) {
      if (batch_.empty()) decode_batch();
      if (state_ && !draft_ && decoder_.options())
        return options_.replace ? create() : check_name();
      if (state_ && !batch_.empty()) append_batch();
    }
    if (calls_.empty()) shardkeep::finish(written_, state_);
  }

  void decode_batch() {
    for (size_t bytes = 0; bytes < kBatchBytes && batch_.size() < kBatchBlocks;) {
      auto next = decoder_.next(input_);
      if (!next) return note(next.error());
      if (!*next) return;
      auto& [block, owner] = **next;
      bytes += block.data.size();
      batch_.push_back(std::move(block));
      if (owner) copies_.push_back(std::move(owner));
    }
  }

  // This only spares an upload that would be refused at its end.
  void check_name() {
    calls_[0] = client_.open_async(name_, {.timeout = options_.timeout}, [this](const auto& found) {
      if (found.is(ErrorCode::kNotFound) && state_) return create();
      if (found || found.is_loss()) {
        note(Error{ErrorCode::kExists, "a session of that name exists: replace it, or delete it"});
      }
      on_ended(0, found);
    });
  }

  void create() {
    const auto [first, last, ttl, evictable, forkable] = *decoder_.options();
    CreateOptions options{first, last, ttl, evictable, options_.timeout, /*draft=*/true};
    options.forkable = forkable;
    calls_[0] = client_.create_async(name_, options, [this](const Result<Session>& draft) {
      if (draft) pipeline_ = draft_.emplace(*draft).pipeline();
      on_ended(0, draft);
    });
  }

  void append_batch() {
    const uint64_t call = ++batches_;
    calls_[call] = draft_->append_batch_async(
        std::exchange(batch_, {}), {options_.timeout, pipeline_},
        [this, call, copies = std::exchange(copies_, {})](const Results<uint32_t>& indexes) {
          on_ended(call, indexes.status());
        });
  }

  Client client_;
  const std::string name_;
  const ImportOptions options_;
  export_format::Decoder decoder_;
  std::optional<Session> draft_;
  std::optional<Pipeline> pipeline_;
  Status state_ = Ok{};
  ByteView input_;
  std::vector<BlockToAppend> batch_;
  std::vector<std::shared_ptr<void>> copies_;  // Of its blocks that are not in the input.
  uint64_t batches_ = 0;
  std::map<uint64_t, Call> calls_;  // The batches by their numbers, or any other call as 0.
  Callback<Ok> written_;            // It keeps this alive.
};

Importer::Importer(Client client, std::string name, ImportOptions options)
    : impl_(std::make_shared<Impl>(std::move(client), std::move(name), options)) {}

Call Importer::write_async(ByteView data, Callback<Ok> done) {
  return start_alone(impl_, std::move(done),
                     [impl = impl_, data](auto end) { impl->write(data, end); });
}

Call Importer::finish_async(Callback<Session> done) {
  return start_alone(impl_, std::move(done), [impl = impl_](auto end) { impl->finish(end); });
}

Call Importer::discard_async(Callback<Ok> done) {
  return start_alone(impl_, std::move(done), [impl = impl_](auto end) { impl->discard(end); });
}

Status Importer::write(ByteView data) {
  return impl_->client().wait<Ok>([&](auto done) { write_async(data, done); });
}

Result<Session> Importer::finish() {
  return impl_->client().wait<Session>([&](auto done) { finish_async(done); });
}

Status Importer::discard() {
  return impl_->client().wait<Ok>([&](auto done) { discard_async(done); });
}

Result<Session> import_session(const Client& client, const std::string& name,
                               const ImportSource& read, ImportOptions options) {
  Importer importer(client, name, options);
  // It fails at once where no call may block.
  Status state = importer.write({});
  BufferPool pool;
  std::array chunks{pool.take(32 * kMiB), pool.take(32 * kMiB)};
  Result<size_t> bytes = state ? read(chunks[0].span) : state.error();
  while (state && bytes && *bytes > 0) {
    std::swap(chunks[0], chunks[1]);
    std::packaged_task<Status()> write(
        [&, chunk = chunks[1].span.first(*bytes)] { return importer.write(chunk); });
    auto written = write.get_future();
    net::DetachedThread writing([&] { write(); });
    const Pending even_if_read_throws = on_destruction([&] { writing.await_end(); });
    bytes = read(chunks[0].span);
    state = written.get();
  }
  if (state && !bytes) state = bytes.error();
  Result<Session> session = state ? importer.finish() : state.error();
  if (!session) std::ignore = importer.discard();  // Otherwise the draft's steward does.
  return session;
}

}  // namespace shardkeep
