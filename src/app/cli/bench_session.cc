#include "app/cli/bench_session.h"

#include <fmt/core.h>

#include "app/cli/bench_content.h"
#include "base/hash.h"

namespace shardkeep::cli {
namespace {

// The cluster deletes the sessions of a run that was killed before it could do so itself.
constexpr std::chrono::milliseconds kBenchTimeToLive = 1h;

Time now() { return Time::clock::now(); }

}  // namespace

BenchSession::BenchSession(BenchRun& run, std::string name, uint64_t key)
    : run_(run), name_(std::move(name)), key_(key), buffer_(run.block_bytes) {}

void BenchSession::write(Client& client) {
  handle_ = or_throw(
      client.create(name_, {.critical_last = run_.critical_blocks, .ttl = kBenchTimeToLive}));
  for (uint32_t index = 0; index < run_.blocks && !run_.stopping; ++index) {
    fill_content(key_of(index), buffer_);
    const Time began = now();
    or_throw(handle_->append(buffer_));
    latencies_.push_back(now() - began);
    run_.done_bytes += buffer_.size();
  }
}

void BenchSession::resume(Client& client) {
  const Time began = now();
  Session resumed = or_throw(client.resume(name_));
  check_stream(resumed.critical_blocks(), run_.blocks - run_.critical_blocks);
  latencies_.push_back(now() - began);
  handle_ = std::move(resumed);
}

void BenchSession::stream(Client&) {
  const Time began = now();
  check_stream(handle_->blocks(), 0);
  latencies_.push_back(now() - began);
}

void BenchSession::read(Client&) {
  for (uint32_t index = 0; index < run_.blocks && !run_.stopping; ++index) {
    const Time began = now();
    const Block block = or_throw(handle_->read_into(index, buffer_));
    latencies_.push_back(now() - began);
    check(index, block);
  }
}

// A create that failed may still have taken effect, so this does not go by `handle_`.
void BenchSession::remove(Client& client) {
  handle_.reset();
  const Status removed = client.remove(name_);
  if (!removed.is(ErrorCode::kNotFound)) or_throw(removed);
}

// The stream must yield exactly the blocks from `first` on.
void BenchSession::check_stream(BlockStream blocks, uint32_t first) {
  for (uint32_t index = first; !run_.stopping; ++index) {
    const std::optional<Block> next = or_throw(blocks.next());
    if (!next && index == run_.blocks) break;
    if (!next) throw wrong(fmt::format("a stream ended before block {}", index));
    check(index, *next);
  }
}

void BenchSession::check(uint32_t index, const Block& block) {
  if (block.info.index != index || block.data.size() != run_.block_bytes ||
      !has_content(key_of(index), block.data)) {
    throw wrong(fmt::format("block {} is not what was written", index));
  }
  run_.done_bytes += block.data.size();
}

FatalError BenchSession::wrong(std::string_view what) {
  run_.met_wrong_data = true;
  return {ErrorCode::kLost, fmt::format("{}: {}", name_, what)};
}

uint64_t BenchSession::key_of(uint32_t index) const { return mix(key_, index); }

}  // namespace shardkeep::cli
