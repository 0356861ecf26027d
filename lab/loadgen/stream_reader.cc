#include "stream_reader.h"

#include <future>

namespace shardkeep::load {
namespace {

const char* word_for(Blocks which) {
  return which == Blocks::kCritical ? "critical" : which == Blocks::kBulk ? "bulk" : "all";
}

// One thread checks about 9 GB/s, which is less than a fast link delivers. So the more blocks have
// piled up, the more threads check them.
std::vector<ContentId> identify_all(const std::vector<Block>& blocks) {
  constexpr size_t kBytesPerThread = size_t{4} << 20;
  size_t bytes = 0;
  for (const Block& block : blocks) bytes += block.data.size();
  const size_t threads = std::clamp<size_t>(bytes / kBytesPerThread, 1, blocks.size());
  std::vector<ContentId> contents(blocks.size());
  const auto check = [&](size_t first) {
    for (size_t i = first; i < blocks.size(); i += threads) contents[i] = identify(blocks[i].data);
  };
  std::vector<std::future<void>> others;
  for (size_t i = 1; i < threads; ++i) others.push_back(std::async(std::launch::async, check, i));
  check(0);
  for (std::future<void>& other : others) other.get();
  return contents;
}

}  // namespace

StreamReader::StreamReader(RealBackend& backend, OpenSession handle, Blocks which, bool keep)
    : backend_(backend),
      keep_(keep),
      call_(backend.history.call("stream", {{"handle", handle.id}, {"which", word_for(which)}})),
      stream_(open(handle, which)) {}

BlockStream StreamReader::open(OpenSession& handle, Blocks which) {
  const auto place = [held = held_, &buffers = backend_.buffers](const BlockInfo& block) {
    std::lock_guard lock(held->mutex);
    return *held->by_index.emplace(block.index, buffers.take(block.size))->second;
  };
  return handle.session.stream(which, {.skip_lost = true, .place = place});
}

void StreamReader::run(Done done) {
  done_ = std::move(done);
  ask();
}

void StreamReader::ask() {
  using Next = std::optional<Block>;
  stream_.next_async(
      backend_.on_answer<Next>([this, self = shared_from_this()](Result<Next> next, Time time) {
        if (next && *next) {
          std::vector<Block> ready{**std::move(next)};
          while (auto block = stream_.next_if_ready()) ready.push_back(*std::move(block));
          const Time taken = Clock::now();
          ask();  // First, so that the checks hold nothing up.
          const std::vector<ContentId> contents = identify_all(ready);
          for (size_t i = 0; i < ready.size(); ++i)
            record(ready[i], contents[i], i == 0 ? time : taken);
          return;
        }
        backend_.record(call_, next, time);
        std::exchange(done_, nullptr)();
      }));
}

void StreamReader::record(const Block& block, ContentId content, Time time) {
  boost::json::object line{{"of", call_}, {"index", block.info.index}, {"bytes", block.info.size}};
  if (block.lost) {
    line["error"] = block.lost_for_now ? "lost_for_now" : "lost";
  } else {
    line["content"] = content;
    backend_.bytes_read += block.data.size();
  }
  backend_.history.note(time, std::move(line));
  if (keep_) return;
  std::lock_guard lock(held_->mutex);
  held_->by_index.erase(block.info.index);
}

}  // namespace shardkeep::load
