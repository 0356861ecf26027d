// Finds the bytes that a Get asks for.
#include <algorithm>

#include "coding/checksum.h"
#include "core/holder/holder.h"
#include "core/holder/tuning.h"
#include "wire/batch.h"
#include "wire/reply.h"
#include "wire/traffic_class.h"

namespace shardkeep {
namespace {

using wire::Reply;

uint32_t number_in(const wire::Get& request, int place) {
  return place == 0 ? request.number() : request.further(place - 1);
}

bool are_adjacent(const std::vector<ByteView>& fragments) {
  const auto are_apart = [](ByteView a, ByteView b) { return a.data() + a.size() != b.data(); };
  return std::ranges::adjacent_find(fragments, are_apart) == fragments.end();
}

// The processor cannot foresee where the next fragment begins.
Bytes join(const std::vector<ByteView>& fragments, Bytes into) {
  constexpr size_t kAhead = 2;
  constexpr size_t kCacheLineBytes = 64;
  ByteSpan rest = into.span;
  for (size_t i = 0; i < fragments.size(); ++i) {
    const ByteView later = i + kAhead < fragments.size() ? fragments[i + kAhead] : ByteView{};
    for (size_t at = 0; at < std::min(later.size(), kKiB); at += kCacheLineBytes) {
      __builtin_prefetch(&later[at]);
    }
    copy_bytes(fragments[i], rest);
    rest = rest.subspan(fragments[i].size());
  }
  return into;
}

}  // namespace

Answer piece_of(const Bytes& fragment, const wire::Get& request) {
  if (uint64_t{request.offset()} + request.length() > fragment.size()) {
    return {reply_of(Reply::INVALID, "the range lies beyond the fragment")};
  }
  Answer answer{{}, fragment.slice(request.offset(), request.length())};
  if (request.verify() && request.length() == 0)
    answer.reply.add_checksums(checksum(fragment.span));
  return answer;
}

Answer joined(const std::vector<ByteView>& fragments, const wire::Get& request,
              BufferPool& buffers) {
  Answer answer;
  if (request.verify() && request.length() == 0) {
    for (const ByteView fragment : fragments) answer.reply.add_checksums(checksum(fragment));
    return answer;
  }
  size_t bytes = 0;
  for (const ByteView fragment : fragments) bytes += fragment.size();
  if (bytes != request.length() || bytes > kMaxBatchBytes)
    return {reply_of(Reply::INVALID, "the fragments have another length")};
  answer.payload = join(fragments, buffers.take(bytes));
  return answer;
}

std::optional<Bytes> Holder::fragment_for(const wire::Get& request, uint32_t number,
                                          wire::Priority priority) {
  const HoldingKey key{ExtentId{request.slot().extent()}, request.slot().slot()};
  const RecordId id{number, Ballot{request.ballot()}};
  if (request.verify() && !store_.verify(key, id)) return std::nullopt;
  auto fragment = store_.fragment(key, id);
  // Repair must not count on what is only held.
  if (!fragment && !is_background(priority)) fragment = held_.find(key, id);
  return fragment;
}

Answer Holder::join_fragments(const wire::Get& request, wire::Priority priority) {
  if (request.further_size() >= kMaxBatchParts || request.length() > kMaxBatchBytes ||
      request.offset() != 0 || request.for_verdict()) {
    return {
        reply_of(Reply::INVALID, "a Get of several records is for a few small, whole fragments")};
  }
  const HoldingKey key{ExtentId{request.slot().extent()}, request.slot().slot()};
  std::vector<ByteView> fragments(1 + request.further_size());
  std::vector<Bytes> owners;
  size_t bytes = 0;
  bool has_all = true;
  // It goes on after a miss, so that a store which has to load fragments learns of them all.
  for (int i = request.further_size(); i >= 0; --i) {
    const uint32_t number = number_in(request, i);
    if (!request.verify())
      fragments[i] = store_.glance_at_fragment(key, {number, Ballot{request.ballot()}});
    if (fragments[i].empty()) {
      const auto fragment = fragment_for(request, number, priority);
      has_all &= fragment.has_value();
      if (fragment) fragments[i] = owners.emplace_back(*fragment).span;
    }
    bytes += fragments[i].size();
    if (bytes > kMaxBatchBytes) return {reply_of(Reply::INVALID, "the fragments are too large")};
  }
  if (!has_all) return {reply_of(Reply::NO_FRAGMENT)};
  const bool is_worth_lending =
      bytes == request.length() && bytes >= kLeastLentBytes * fragments.size();
  if (!is_worth_lending || !owners.empty() || !are_adjacent(fragments))
    return joined(fragments, request, runtime_.buffers);
  runtime_.counters.add("holder.runs_lent");
  for (int i = request.further_size(); i >= 0; --i) {
    owners.push_back(*store_.fragment(key, {number_in(request, i), Ballot{request.ballot()}}));
  }
  const ByteSpan all(owners.back().span.data(), bytes);
  return {{}, {all, std::make_shared<std::vector<Bytes>>(std::move(owners))}};
}

}  // namespace shardkeep
