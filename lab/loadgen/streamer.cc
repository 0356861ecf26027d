#include "streamer.h"

namespace shardkeep::load {
namespace {

const char* word_for(Blocks which) {
  return which == Blocks::kCritical ? "critical" : which == Blocks::kBulk ? "bulk" : "all";
}

}  // namespace

Streamer::Streamer(Context& context, Handle handle, Blocks which, bool keep)
    : context_(context),
      keep_(keep),
      call_(context.history.call("stream", {{"handle", handle.id}, {"which", word_for(which)}})),
      stream_(open(handle, which)) {}

BlockStream Streamer::open(Handle& handle, Blocks which) {
  const auto place = [places = places_, &buffers = context_.buffers](const BlockInfo& block) {
    std::lock_guard lock(places->mutex);
    return *places->by_index.emplace(block.index, buffers.take(block.size))->second;
  };
  return handle.session.stream(which, {.skip_lost = true, .place = place});
}

void Streamer::run(Done done) {
  done_ = std::move(done);
  ask();
}

void Streamer::ask() {
  using Next = std::optional<Block>;
  stream_.next_async(
      context_.on_answer<Next>([this, self = shared_from_this()](Result<Next> next, Time time) {
        if (next && *next) {
          ask();  // First, so that the check holds nothing up.
          take(**next, time);
          return;
        }
        context_.record(call_, next, time);
        std::exchange(done_, nullptr)(time);
      }));
}

void Streamer::take(const Block& block, Time time) {
  boost::json::object line{{"of", call_}, {"index", block.info.index}, {"bytes", block.info.size}};
  if (block.lost) {
    line["error"] = "lost";
  } else {
    line["content"] = identify(block.data);
    context_.bytes_read += block.data.size();
  }
  context_.history.note(time, std::move(line));
  if (keep_) return;
  std::lock_guard lock(places_->mutex);
  places_->by_index.erase(block.info.index);
}

}  // namespace shardkeep::load
