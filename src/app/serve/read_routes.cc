#include <boost/json/array.hpp>

#include "app/serve/ownership.h"
#include "app/serve/routes.h"

namespace shardkeep::serve {
namespace {

Result<std::vector<BlockInfo>> blocks_of(Request& request, const Session& handle) {
  return request.fiber.outcome_of<std::vector<BlockInfo>>([&](auto done) {
    handle.await_listing_async(request.time_left(),
                               converted(done, [&](Ok) { return handle.list(); }));
  });
}

// The most memory that a stream can hold: what it reads ahead, and what is being sent.
size_t peak_bytes(const Result<std::vector<BlockInfo>>& blocks, const StreamOptions& options,
                  bool only_critical) {
  size_t total = blocks ? 0 : SIZE_MAX;
  size_t largest = blocks ? 0 : kMaxBlockBytes;
  for (const BlockInfo& block : blocks ? std::span(*blocks) : std::span<const BlockInfo>()) {
    if (block.index < options.first || block.index >= options.end) continue;
    if (only_critical && !block.critical) continue;
    total += block.size;
    largest = std::max<size_t>(largest, block.size);
  }
  return std::min(total, options.read_ahead_bytes + kPieceBytes + 2 * largest);
}

// The next block, and those that have come along with it. None is the end.
Result<std::vector<Block>> next_blocks(Request& request, BlockStream& stream) {
  std::optional<Block> next = stream.next_if_ready();
  if (!next) {
    auto awaited =
        request.fiber.outcome_of<std::optional<Block>>([&](auto done) { stream.next_async(done); });
    if (!awaited) return awaited.error();
    next = *std::move(awaited);
  }
  std::vector<Block> blocks;
  for (size_t bytes = 0; next; next = stream.next_if_ready()) {
    bytes += blocks.emplace_back(*std::move(next)).data.size();
    if (bytes >= kPieceBytes || blocks.size() == kBlocksInOneSend) break;
  }
  return blocks;
}

// An error before the first byte gets its status. A later one cuts the answer short.
void send_stream(Request& request, Session handle, bool has_frames) {
  const RequestTarget& query = request.target;
  const bool only_critical = query.flag("critical").value_or(false);
  StreamOptions options{.skip_lost = query.flag("skip_lost").value_or(false),
                        .timeout = request.timeout,
                        .first = query.count("first").value_or(0),
                        .end = query.count("end").value_or(kMaxBlocks)};
  const auto listed = blocks_of(request, handle);
  options.read_ahead_bytes =
      std::clamp(static_cast<size_t>(kStreamsShareOfMemory * request.memory.free_bytes()),
                 kLeastReadAheadBytes, kMostReadAheadBytes);
  Memory::Share share(request.memory);
  share.grow_to(peak_bytes(listed, options, only_critical));

  BlockStream stream = handle.stream(only_critical ? Blocks::kCritical : Blocks::kAll, options);
  for (bool has_begun = false;; has_begun = true) {
    Result<std::vector<Block>> blocks = next_blocks(request, stream);
    if (has_begun && blocks.is(ErrorCode::kNotFound)) {
      blocks = Error{ErrorCode::kUnavailable, "it was replaced or deleted while it was being read"};
    }
    if (!blocks && has_begun && has_frames) {
      send_text(request, line_of(Refusal(blocks.error()).json()));
    }
    if (!blocks) throw Refusal(blocks.error());
    std::deque<std::string> lines;
    std::vector<Piece> pieces;
    for (const Block& block : *blocks) {
      if (has_frames) {
        const std::string& line = lines.emplace_back(line_of(described(block)));
        pieces.push_back(std::as_bytes(std::span(line)));
      }
      pieces.emplace_back(block.data);
    }
    request.exchange.send(kBytes, pieces);
    if (blocks->empty()) return;
  }
}

// The line about the next change, or an empty one if none has come in time.
Result<std::string> next_change(Request& request, Session& handle) {
  const auto describe = [&handle](const std::optional<Changes>& changes) -> std::string {
    if (!changes) return "\n";
    boost::json::object json = described(View(handle));
    json["length"] = changes->length;
    json["indexes"] = boost::json::array(changes->indexes.begin(), changes->indexes.end());
    return line_of(json);
  };
  return request.fiber.outcome_of<std::string>([&](auto done) {
    handle.await_changes_async(std::chrono::ceil<std::chrono::milliseconds>(kFollowersHeartbeat),
                               converted(done, describe));
  });
}

}  // namespace

void read_block(Request& request) {
  const uint32_t index = request.index();
  Block block;
  read_through_a_reader(request, [&](View& view) {
    block = request.fiber.value_of<Block>(
        [&](auto done) { view.handle.read_async(index, request.time_left(), done); });
  });
  Memory::Share share(request.memory);
  share.grow_to(block.data.size());
  request.exchange.set_header("Shardkeep-Version", std::to_string(block.info.version));
  request.exchange.answer(200, kBytes, block.data);
}

void list_blocks(Request& request) {
  std::vector<BlockInfo> blocks;
  read_through_a_reader(request,
                        [&](View& view) { blocks = or_refuse(blocks_of(request, view.handle)); });
  send_lines(request, blocks, [](const BlockInfo& block) { return described(block); });
}

void stream_blocks(Request& request) {
  read_through_a_reader(request, [&](View& view) { send_stream(request, view.handle, true); });
}

void stream_bytes(Request& request) {
  read_through_a_reader(request, [&](View& view) { send_stream(request, view.handle, false); });
}

// Each follower has a handle of its own, since a handle remembers what it has reported.
void follow_session(Request& request) {
  View view = or_refuse(new_reader(request));
  send_text(request, line_of(described(view)));
  for (;;) {
    const Result<std::string> line = next_change(request, view.handle);
    send_text(request, line ? *line : line_of(Refusal(line.error()).json()));
    if (!line) throw Refusal(line.error());
  }
}

}  // namespace shardkeep::serve
