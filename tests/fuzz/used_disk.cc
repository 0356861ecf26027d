#include "tests/fuzz/used_disk.h"

#include <array>

#include "base/check.h"
#include "coding/checksum.h"

namespace shardkeep::fuzz {
namespace {

// In pairs, they go into the index, share pages, have pages of their own, and are empty.
constexpr std::array<size_t, 8> kSizes{100, 300, 3000, 2500, 65 * kKiB, 40, 0, 5000};

std::vector<std::byte> bytes_of(uint32_t number) {
  return {kSizes[number % kSizes.size()], static_cast<std::byte>(number + 1)};
}

bool put(disk::DiskStore& store, HoldingKey key, uint32_t number) {
  std::vector<std::byte> bytes = bytes_of(number);
  wire::RecordHeader header;
  header.set_number(number);
  header.mutable_block()->set_size(bytes.size());
  const uint64_t sum = fragment_checksum(key.extent, 0, {number}, bytes);
  return store.put(key, header, {bytes, nullptr}, sum, Purpose::kNewData);
}

std::optional<Bytes> load(disk::DiskStore& store, HoldingKey key, RecordId id) {
  const auto visit = std::make_shared<disk::Visit>();
  std::optional<Bytes> bytes;
  const auto look = [&] { bytes = store.fragment(key, id); };
  store.visit(*visit, look);
  store.load(visit, [](bool /*had_room*/) {});
  store.flush();
  store.visit(*visit, look);
  return bytes;
}

}  // namespace

StartedDisk::StartedDisk(Runtime runtime, std::unique_ptr<Disk> disk, Witness& witness)
    : memory(256 * kKiB) {
  auto opened = disk::DiskStore::open(runtime, std::move(disk), memory, witness,
                                      {NodeId{1}, "cluster"}, 0.05);
  if (opened) store = *std::move(opened);
}

bool commit_changes(disk::DiskStore& store, uint32_t commit) {
  const HoldingKey key{ExtentId{1 + commit % 3}, 0};
  if (commit % 11 == 10 && store.find(key)) store.erase(key);
  wire::StoredHolding state;
  state.set_session("s");
  wire::Vote vote;
  vote.set_promised(commit + 1);
  const bool had_room = store.adopt(key, state) && store.set_vote(key, vote) &&
                        put(store, key, 2 * commit) && put(store, key, 2 * commit + 1);
  if (had_room && commit >= 9) store.erase_record(key, {2 * (commit - 9)});
  store.flush();
  return had_room;
}

Contents read_all(disk::DiskStore& store) {
  Contents contents;
  for (auto key = store.holding_from({}); key; key = store.holding_after(*key)) {
    const HoldingView& holding = *store.find(*key);
    contents.votes_and_headers += holding.state.parse().SerializeAsString();
    for (auto at = holding.record_from({}); at; at = holding.record_after(at->id)) {
      const auto header = store.header(*key, at->id);
      if (!header) continue;
      contents.votes_and_headers += header->SerializeAsString();
      const auto bytes = store.verify(*key, at->id) ? load(store, *key, at->id) : std::nullopt;
      if (!bytes || bytes->size() == 0) continue;
      check(std::ranges::equal(bytes->span, bytes_of(at->id.number)), "a fragment is as written");
      ++contents.fragments;
    }
  }
  return contents;
}

}  // namespace shardkeep::fuzz
