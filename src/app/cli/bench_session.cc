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

Status BenchSession::write(Client& client) {
  auto created =
      client.create(name_, {.critical_last = run_.critical_blocks, .ttl = kBenchTimeToLive});
  if (!created) return created.error();
  handle_ = *std::move(created);
  for (uint32_t index = 0; index < run_.blocks && !run_.stopping; ++index) {
    fill_content(key_of(index), buffer_);
    const Time began = now();
    if (const auto appended = handle_->append(buffer_); !appended) return appended.error();
    latencies_.push_back(now() - began);
    run_.done_bytes += buffer_.size();
  }
  return Ok{};
}

Status BenchSession::resume(Client& client) {
  const Time began = now();
  auto resumed = client.resume(name_);
  if (!resumed) return resumed.error();
  Status checked = check_stream(resumed->critical_blocks(), run_.blocks - run_.critical_blocks);
  latencies_.push_back(now() - began);
  handle_ = *std::move(resumed);
  return checked;
}

Status BenchSession::stream(Client&) {
  const Time began = now();
  Status checked = check_stream(handle_->blocks(), 0);
  latencies_.push_back(now() - began);
  return checked;
}

Status BenchSession::read(Client&) {
  for (uint32_t index = 0; index < run_.blocks && !run_.stopping; ++index) {
    const Time began = now();
    const auto block = handle_->read_into(index, buffer_);
    if (!block) return block.error();
    latencies_.push_back(now() - began);
    if (Status checked = check(index, *block); !checked) return checked;
  }
  return Ok{};
}

// A create that failed may still have taken effect, so this does not go by `handle_`.
Status BenchSession::remove(Client& client) {
  handle_.reset();
  const Status removed = client.remove(name_);
  return removed.is(ErrorCode::kNotFound) ? Ok{} : removed;
}

// The stream must yield exactly the blocks from `first` on.
Status BenchSession::check_stream(BlockStream blocks, uint32_t first) {
  for (uint32_t index = first; !run_.stopping; ++index) {
    const auto next = blocks.next();
    if (!next) return next.error();
    if (!next->has_value() && index == run_.blocks) break;
    if (!next->has_value()) return wrong(fmt::format("a stream ended before block {}", index));
    if (Status checked = check(index, **next); !checked) return checked;
  }
  return Ok{};
}

Status BenchSession::check(uint32_t index, const Block& block) {
  if (block.info.index != index || block.data.size() != run_.block_bytes ||
      !has_content(key_of(index), block.data)) {
    return wrong(fmt::format("block {} is not what was written", index));
  }
  run_.done_bytes += block.data.size();
  return Ok{};
}

Error BenchSession::wrong(std::string_view what) {
  run_.met_wrong_data = true;
  return {ErrorCode::kLost, fmt::format("{}: {}", name_, what)};
}

uint64_t BenchSession::key_of(uint32_t index) const { return mix(key_, index); }

}  // namespace shardkeep::cli
