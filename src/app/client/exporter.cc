#include "app/client/export_format.h"
#include "app/client/transfer_calls.h"
#include "shardkeep/transfer.h"

namespace shardkeep {
namespace {

// A smaller block is copied beside its frame, which costs less than a write of its own.
constexpr size_t kLeastPieceBytes = 64 * kKiB;

}  // namespace

// It runs on the client's thread. The blocks' checksums are those that their writers have stored,
// so it makes no pass over their bytes.
class Exporter::Impl {
 public:
  Impl(std::shared_ptr<Session::Impl> session, Timeout timeout)
      : session_(std::move(session)), timeout_(client().timeout_or_default(timeout)) {}
  ~Impl() {
    if (stream_) client().call([this] { handle().close_stream(*stream_); });
  }

  Client::Impl& client() const { return *session_->client; }
  uint64_t total_bytes() const { return total_bytes_; }

  void next(Callback<std::vector<Piece>> done) {
    if (outcome_) return done(*outcome_);
    done_ = std::move(done);
    if (stream_) return pull();
    step_.first = handle().next_call();
    handle().await_listing(timeout_, [this](const Status& listed) {
      if (outcome_) return finish(done_, *outcome_);
      if (!listed) return fail(listed.error());
      stream_ = handle().open_stream(Blocks::kAll, {}, [this] { return on_version(); });
      pull();
    });
    step_.end = handle().next_call();
  }

  void cancel() {
    outcome_ = Error{ErrorCode::kUnavailable, "the call was cancelled"};
    handle().cancel(step_);
  }

  bool is_busy = false;

 private:
  struct Traits {
    uint64_t checksum = 0;
    bool is_pinned = false;
    bool is_known = false;
  };

  Handle& handle() const { return *session_->handle; }

  // A stream keeps the bytes as they were, but would show later demotions.
  Status on_version() {
    const Log& log = handle().log();
    const Table& table = log.table();
    const uint32_t certain_below = log.certain_below();
    uint64_t bytes = export_format::kEmptyExportBytes;
    traits_.resize(table.size());
    table.for_each_version([&](const Version& version) {
      const uint32_t index = version.index;
      traits_[index] = {version.checksum, table.is_pinned(index),
                        index < certain_below || log.certain_version(index)};
      bytes += export_format::kFrameBytes + table.name_of(index).size() + version.size;
    });
    total_bytes_ = bytes;
    encoder_.begin(handle().options());
    return Ok{};
  }

  void pull() {
    step_.first = handle().next_call();
    handle().next(*stream_, timeout_, [this](auto block) {
      block ? on_block(*std::move(block)) : fail(block.error());
    });
    step_.end = handle().next_call();
  }

  void on_block(std::optional<Block> first) {
    std::vector<Block> blocks = handle().ready_blocks(*stream_);
    if (first) {
      blocks.insert(blocks.begin(), *std::move(first));
      handle().skip_to(*stream_, blocks.back().info.index + 1);
    } else {
      encoder_.end();
      outcome_ = std::vector<Piece>();
    }
    std::vector<Piece> pieces;
    for (Block& block : blocks) {
      const auto [checksum, is_pinned, is_known] = traits_[block.info.index];
      if (!is_known) {
        return fail(
            {ErrorCode::kUnavailable, "a block's nodes came back during the export: try again"});
      }
      encoder_.announce(block.info.size, checksum, is_pinned, block.info.name);
      if (block.data.size() < kLeastPieceBytes) {
        encoder_.add(block.data);
        continue;
      }
      pieces.push_back(take_encoded());
      pieces.push_back({block.data, std::move(block.owner)});
    }
    if (Piece rest = take_encoded(); !rest.data.empty()) pieces.push_back(std::move(rest));
    finish(done_, std::move(pieces));
  }

  Piece take_encoded() {
    const auto bytes = std::make_shared<std::vector<std::byte>>(encoder_.take());
    return {*bytes, bytes};
  }

  void fail(const Error& error) {
    outcome_ = error;
    finish(done_, error);
  }

  const std::shared_ptr<Session::Impl> session_;
  const Duration timeout_;
  std::atomic<uint64_t> total_bytes_ = 0;
  export_format::Encoder encoder_;
  std::vector<Traits> traits_;
  std::optional<StreamId> stream_;
  CallRange step_;
  Callback<std::vector<Piece>> done_;                  // It keeps this alive.
  std::optional<Result<std::vector<Piece>>> outcome_;  // Of all further calls.
};

Exporter::Exporter(const Session& session, Timeout timeout)
    : impl_(std::make_shared<Impl>(session.impl_, timeout)) {}

Call Exporter::next_async(Callback<std::vector<Piece>> done) {
  return start_alone(impl_, std::move(done), [impl = impl_](auto end) { impl->next(end); });
}

Result<std::vector<Exporter::Piece>> Exporter::next() {
  return impl_->client().wait<std::vector<Piece>>([&](auto done) { next_async(done); });
}

uint64_t Exporter::total_bytes() const { return impl_->total_bytes(); }

Status export_session(const Session& session, const ExportSink& write, Timeout timeout) {
  Exporter exporter(session, timeout);
  while (true) {
    const auto pieces = exporter.next();
    if (!pieces) return pieces.error();
    if (pieces->empty()) return Ok{};
    for (const auto& [data, owner] : *pieces) {
      if (Status written = write(data, exporter.total_bytes()); !written) return written;
    }
  }
}

}  // namespace shardkeep
