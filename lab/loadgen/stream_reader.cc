#include "stream_reader.h"

namespace shardkeep::load {
namespace {

const char* word_for(Blocks which) {
  return which == Blocks::kCritical ? "critical" : which == Blocks::kBulk ? "bulk" : "all";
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
          std::vector<Block> ready;
          while (auto block = stream_.next_if_ready()) ready.push_back(*std::move(block));
          const Time taken = Clock::now();
          ask();  // First, so that the checks hold nothing up.
          record(**next, time);
          for (const Block& block : ready) record(block, taken);
          return;
        }
        backend_.record(call_, next, time);
        std::exchange(done_, nullptr)();
      }));
}

void StreamReader::record(const Block& block, Time time) {
  boost::json::object line{{"of", call_}, {"index", block.info.index}, {"bytes", block.info.size}};
  if (block.lost) {
    line["error"] = block.lost_for_now ? "lost_for_now" : "lost";
  } else {
    line["content"] = identify(block.data);
    backend_.bytes_read += block.data.size();
  }
  backend_.history.note(time, std::move(line));
  if (keep_) return;
  std::lock_guard lock(held_->mutex);
  held_->by_index.erase(block.info.index);
}

}  // namespace shardkeep::load
