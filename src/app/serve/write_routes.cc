// Every write is a commit. One that appends states the index of its first block, which makes a
// repeat harmless: the session itself shows whether the first try has taken effect.
#include <fmt/format.h>

#include <algorithm>

#include "app/serve/body.h"
#include "app/serve/ownership.h"
#include "app/serve/routes.h"

namespace shardkeep::serve {
namespace {

using Wanted = std::map<uint32_t, BlockToAppend>;

bool has_blocks(Request& request, View& owner, const Wanted& wanted, size_t bytes) {
  std::vector<std::byte> memory(bytes);
  std::vector<BlockToRead> reads;
  for (ByteSpan rest = memory; const auto& [index, block] : wanted) {
    reads.push_back({index, rest.first(block.data.size())});
    rest = rest.subspan(block.data.size());
  }
  const auto found = request.fiber.value_of<Results<BlockInfo>>(
      [&](auto done) { owner.handle.read_batch_async(reads, request.time_left(), done); });
  for (size_t i = 0; i < reads.size(); ++i) {
    if (found[i].is(ErrorCode::kInvalid)) return false;  // The stored block is larger.
    const BlockInfo info = or_refuse(found[i]);
    const BlockToAppend& block = wanted.at(reads[i].index);
    if (!std::ranges::equal(reads[i].into.first(info.size), block.data) ||
        (!block.name.empty() && info.name != block.name) ||
        (block.critical == true && !info.critical)) {
      return false;
    }
  }
  return true;
}

bool has_taken_effect(Request& request, View& owner, const Commit& changes, uint32_t index) {
  Wanted left;
  for (const BlockToWrite& write : changes.writes) {
    left[write.index] = {write.data, {}, write.critical};
  }
  for (const BlockToAppend& append : changes.appends) left[index++] = append;
  if (left.empty() || left.rbegin()->first >= owner.length) return false;
  while (!left.empty()) {
    Wanted step;
    size_t bytes = 0;
    while (!left.empty() && bytes < kBytesComparedAtOnce) {
      bytes += step.insert(left.extract(left.begin())).position->second.data.size();
    }
    if (!has_blocks(request, owner, step, bytes)) return false;
  }
  return true;
}

// Returns the session's length. `index` is that of the first append, unless a truncation says it.
uint32_t commit_once(OwnersWrite& write, const Commit& changes, std::optional<uint32_t> index,
                     bool* is_protected = nullptr) {
  Request& request = write.request;
  uint32_t length = 0;
  request.begin_a_step();
  write.run([&](View& owner) {
    if (!index || *index == owner.length) {
      const auto new_length = [&](const Committed& committed) {
        if (is_protected) *is_protected = committed.is_protected;
        return owner.handle.size();
      };
      owner.length = request.fiber.value_of<uint32_t>([&](auto done) {
        owner.handle.commit_async(changes, {.timeout = request.time_left()},
                                  converted(done, new_length));
      });
    } else if (!has_taken_effect(request, owner, changes, *index)) {
      // A stale caller must hear that it is fenced, and not the length of long ago.
      request.fiber.value_of<Ok>(
          [&](auto done) { owner.handle.refresh_async(request.time_left(), done); });
      throw Refusal({ErrorCode::kConflict,
                     fmt::format("the session's next block is {}, not {}", owner.length, *index)});
    }
    length = owner.length;
  });
  return length;
}

uint32_t index_of_append(const Request& request) {
  if (const std::optional<uint32_t> index = request.target.count("index")) return *index;
  throw invalid("an append needs its index, which is the session's length");
}

}  // namespace

void append_blocks(Request& request) {
  const RequestTarget& query = request.target;
  OwnersWrite write(request);
  uint32_t index = index_of_append(request);
  const std::optional<uint64_t> block_bytes = query.number("block_bytes", 1, kMaxBlockBytes);
  BlockToAppend next{.name = query.text("block_name").value_or(""),
                     .critical = query.flag("critical")};
  Body body(request);
  if (!block_bytes) {
    next.data = body.read_all(kMaxBlockBytes);
    return request.answer({{"length", commit_once(write, {.appends = {next}}, index)}});
  }
  const size_t step = *block_bytes * std::min(kUploadStepBytes / *block_bytes, kMaxCommitChanges);
  std::optional<uint32_t> length;
  do {
    Commit changes;
    for (Piece part = body.read_part(step); !part.empty(); part = part.subspan(next.data.size())) {
      next.data = part.first(std::min(part.size(), *block_bytes));
      changes.appends.push_back(next);
      next.name.clear();
    }
    if (!length || !changes.appends.empty()) length = commit_once(write, changes, index);
    index += changes.appends.size();
  } while (!request.exchange.is_body_read());
  request.answer({{"length", *length}});
}

void write_block(Request& request) {
  OwnersWrite write(request);
  BlockToWrite block{.index = request.index(), .critical = request.target.flag("critical")};
  Body body(request);
  block.data = body.read_all(kMaxBlockBytes);
  request.answer({{"length", commit_once(write, {.writes = {block}}, std::nullopt)}});
}

void commit_changes(Request& request) {
  OwnersWrite write(request);
  const std::optional<uint32_t> truncate = request.target.count("truncate");
  const std::optional<uint32_t> given = request.target.count("index");
  if (truncate && given && *given != *truncate) {
    throw invalid("after a truncation, the first append's index is the number of blocks kept");
  }
  Body body(request);
  Commit changes = changes_in(body.read_all(kMaxCommitBytes + kMaxCommitChanges * kKiB));
  changes.truncate = truncate;
  std::optional<uint32_t> index;
  if (!truncate && !changes.appends.empty()) index = index_of_append(request);
  bool is_protected = false;
  const uint32_t length = commit_once(write, changes, index, &is_protected);
  if (!truncate || is_protected) return request.answer({{"length", length}});
  request.answer({{"length", length}, {"unprotected", true}});
}

}  // namespace shardkeep::serve
