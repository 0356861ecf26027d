#include <gmock/gmock.h>
#include <sys/mman.h>

#include <random>
#include <set>

#include "tests/core/store/rig.h"
#include "tests/rig/arena.h"

namespace shardkeep {
namespace {

using testing::HasSubstr;

struct Rig : StoreRig {
  explicit Rig(size_t bytes = kMiB) : StoreRig(bytes) {
    EXPECT_TRUE(store->adopt(kKey, state_of("s")));
  }

  uint32_t fill_up(size_t size, Purpose purpose) {
    const uint32_t first = next;
    while (put(*store, kKey, next, size, purpose)) ++next;
    return next - first;
  }
  // Why a damaged copy of the arena is refused. The copy must be left as it was.
  std::string refusal(std::vector<std::byte> copy, const ArenaOwner& owner = test_owner()) {
    const auto before = copy;
    const auto opened = open(copy, owner);
    EXPECT_TRUE(copy == before);
    return opened ? "" : opened.error().message;
  }
  std::vector<std::byte> flipped_at(size_t offset) const {
    auto copy = memory;
    copy[offset] ^= std::byte{0x10};
    return copy;
  }

  uint32_t next = 0;
};

TEST(Store, ItsLargestFreePieceIsTheLargestFragmentThatFitsWithoutMovingOthers) {
  Rig rig;
  const uint32_t count = rig.fill_up(8 * kKiB, Purpose::kRepair);
  for (uint32_t i = 0; i + 2 < count; i += 2) rig.store->drop_fragment(kKey, record(i));
  const uint64_t piece = rig.store->largest_free_bytes();
  EXPECT_GT(rig.store->free_bytes(), 10 * piece);
  std::vector<Bytes> lent;  // These cannot be moved.
  for (uint32_t i = 1; i < count; i += 2) lent.push_back(*rig.store->fragment(kKey, record(i)));
  EXPECT_FALSE(put(*rig.store, kKey, rig.next, piece + 1));
  EXPECT_TRUE(put(*rig.store, kKey, rig.next, piece));
}

TEST(Store, JoinsSmallHolesForLargeFragmentsAndStillLeavesRepairItsReserve) {
  Rig rig(16 * kMiB);
  Random random(1);
  while (put(*rig.store, kKey, rig.next, 1 + random.below(16 * kKiB))) ++rig.next;
  for (uint32_t i = 0; i < rig.next; i += 2) rig.store->erase_record(kKey, record(i));
  const Contents before = contents_of(*rig.store);
  const Bytes lent = *rig.store->fragment(kKey, record(501));
  const uint64_t promised = rig.store->free_bytes();
  EXPECT_GT(rig.fill_up(256 * kKiB, Purpose::kNewData) * 256 * kKiB, 0.85 * promised);
  EXPECT_GE(rig.fill_up(256 * kKiB, Purpose::kRepair), 3);
  EXPECT_TRUE(is_filled(lent.span, 501));
  const Contents after = contents_of(*rig.store);
  EXPECT_TRUE(std::ranges::includes(after, before));
  EXPECT_TRUE(rig.would_keep_its_votes(rig.memory));
  rig.restart();
  EXPECT_EQ(contents_of(*rig.store), after);
}

TEST(Store, KeepsEveryFragmentWhileOthersComeAndGoInASmallArena) {
  Rig rig(128 * kKiB);
  Random random(1);
  std::vector<uint32_t> live;
  for (uint32_t number = 0; number < 5000; ++number) {
    const size_t size = 1 + random.below(size_t{64} << random.below(10));
    const Purpose purpose = random.below(8) == 0 ? Purpose::kRepair : Purpose::kNewData;
    while (!put(*rig.store, kKey, number, size, purpose)) {
      std::swap(live[random.below(live.size())], live.back());
      ASSERT_TRUE(rig.store->verify(kKey, record(live.back())));
      rig.store->erase_record(kKey, record(live.back()));
      live.pop_back();
    }
    live.push_back(number);
    if (number % 100 == 0) rig.restart();
  }
  EXPECT_GT(rig.world.count("store.moved_bytes"), 0);
}

TEST(Store, AFreedFragmentCountsAgainstItsSessionUntilItHasBeenSent) {
  Rig rig;
  ASSERT_TRUE(put(*rig.store, kKey, 0, 1000) && put(*rig.store, kKey, 1, 5000));
  std::optional<Bytes> lent = rig.store->fragment(kKey, record(0));
  EXPECT_EQ(rig.store->unlisted().with_prefix("s"), 0);
  rig.store->erase(kKey);
  EXPECT_EQ(rig.store->unlisted().with_prefix("s"), 1000);
  EXPECT_EQ(rig.store->unlisted().with_prefix("r"), 0);
  lent.reset();
  EXPECT_EQ(rig.store->unlisted().with_prefix(""), 0);
}

TEST(Store, WhenFullOfSlotsTakesTheLargestUsualVoteInEachOfThem) {
  StoreRig rig(kMiB);
  uint64_t slots = 0;
  const auto key = [](uint64_t i) { return HoldingKey{ExtentId{i + 1}, 1}; };
  while (rig.store->adopt(key(slots), state_of(std::string(1 + slots % 100, 's')))) ++slots;
  wire::Vote vote = promise_of(uint64_t{1} << 60);
  vote.set_touched_at(1);
  wire::Mark& mark = *vote.mutable_mark();
  mark.set_ballot(vote.promised());
  mark.set_owner(1);
  mark.set_blocks(1 << 22);
  mark.set_unchanged_below(1 << 22);
  mark.set_closed(true);
  mark.set_deletion(true);
  mark.mutable_last_run()->set_ballot(vote.promised());
  mark.mutable_last_run()->set_start(1 << 15);
  mark.mutable_last_run()->set_end(1 << 16);
  *mark.mutable_entrance() = mark.last_run();
  for (uint64_t i = 0; i < slots; ++i) ASSERT_TRUE(rig.store->set_vote(key(i), vote)) << i;
}

// Other entries take and split the holes that the votes leave.
TEST(Store, WhenFullTakesVotesOfEverySizeWhileSlotsComeAndGo) {
  StoreRig rig(kMiB);
  Random random(1);
  uint64_t slots = 0;
  const auto key = [](uint64_t i) { return HoldingKey{ExtentId{i + 1}, 1}; };
  const auto adopt = [&](uint64_t i) {
    return rig.store->adopt(key(i), state_of(std::string(1 + random.below(250), 's')));
  };
  while (adopt(slots)) ++slots;
  for (uint32_t i = 1; i < 50'000; ++i) {
    const uint64_t slot = random.below(slots);
    if (!rig.store->find(key(slot))) {
      adopt(slot);
      continue;
    }
    ASSERT_TRUE(rig.store->set_vote(key(slot), promise_of(i))) << i;
    put(*rig.store, key(slot), i, 0, Purpose::kControl);
    if (random.below(50) == 0) rig.store->erase(key(slot));
  }
}

TEST(Store, AHoldingsUsageFollowsItsRecordsAndOutlivesARestart) {
  Rig rig;
  const auto bytes = [&] { return rig.store->find(kKey)->usage().bytes; };
  const uint64_t empty = bytes();
  for (uint32_t i = 0; i < 3; ++i) ASSERT_TRUE(put(*rig.store, kKey, i, 1000));
  const uint64_t whole = bytes();
  EXPECT_GT(whole, empty + 3000);
  rig.store->drop_fragment(kKey, record(0));
  EXPECT_EQ(bytes(), whole - 1000);
  rig.restart();
  EXPECT_EQ(bytes(), whole - 1000);
  for (uint32_t i = 0; i < 3; ++i) rig.store->erase_record(kKey, record(i));
  EXPECT_EQ(bytes(), empty);
}

TEST(Store, KeepsFragmentsOfEverySizeHeadersAndVotesOverARestart) {
  Rig rig(20 * kMiB);
  const std::vector<size_t> sizes = {0, 1, 63, 64, 65, 8 * kKiB, 256 * kKiB + 1, 16 * kMiB};
  for (uint32_t i = 0; i < sizes.size(); ++i) ASSERT_TRUE(put(*rig.store, kKey, i, sizes[i]));
  ASSERT_TRUE(put(*rig.store, kKey, 100, 10));
  rig.store->drop_fragment(kKey, record(100));
  ASSERT_TRUE(rig.store->set_vote(kKey, promise_of(9)));
  const uint64_t used = rig.used_bytes();

  rig.restart();
  EXPECT_EQ(rig.used_bytes(), used);
  EXPECT_EQ(rig.store->find(kKey)->state.parse_vote().promised(), 9);
  for (uint32_t i = 0; i < sizes.size(); ++i) {
    ASSERT_TRUE(rig.store->verify(kKey, record(i)));
    EXPECT_EQ(rig.store->fragment(kKey, record(i))->size(), sizes[i]);
    EXPECT_TRUE(is_filled(rig.store->fragment(kKey, record(i))->span, i));
  }
  EXPECT_FALSE(rig.store->has_fragment(kKey, record(100)));
  EXPECT_EQ(rig.store->header(kKey, record(100))->block().index(), 100);
}

TEST(Store, TakesAReceiveBufferWhereItLiesAndCopiesOtherMemory) {
  Rig rig;
  const Bytes receive_buffer = rig.store->receive_buffer(1000, Purpose::kNewData);
  ASSERT_TRUE(rig.store->put(kKey, header_of(0, 1000), receive_buffer, 0, Purpose::kNewData));
  EXPECT_EQ(rig.store->fragment(kKey, record(0))->span.data(), receive_buffer.span.data());

  fill(receive_buffer.span, 1);
  ASSERT_TRUE(rig.store->put(kKey, header_of(1, 1000), receive_buffer, 0, Purpose::kNewData));
  EXPECT_NE(rig.store->fragment(kKey, record(1))->span.data(), receive_buffer.span.data());
  EXPECT_TRUE(is_filled(rig.store->fragment(kKey, record(1))->span, 1));
}

TEST(Store, GivesBackAReceiveBufferThatIsNeverPut) {
  Rig rig;
  const uint64_t free = rig.store->free_bytes();
  Bytes receive_buffer = rig.store->receive_buffer(100 * kKiB, Purpose::kNewData);
  EXPECT_EQ(rig.store->free_bytes(), free - 100 * kKiB);
  receive_buffer = {};
  EXPECT_EQ(rig.store->free_bytes(), free);
}

TEST(Store, LeavesAFreedFragmentIntactUntilItHasBeenSent) {
  Rig rig;
  ASSERT_TRUE(put(*rig.store, kKey, 9999, 8 * kKiB));
  Bytes sending = rig.store->fragment(kKey, record(9999))->slice(0, 4 * kKiB);
  rig.store->erase_record(kKey, record(9999));
  rig.fill_up(8 * kKiB, Purpose::kNewData);
  EXPECT_TRUE(is_filled(sending.span, 9999));
  sending = {};
  EXPECT_EQ(rig.fill_up(8 * kKiB, Purpose::kNewData), 1);
}

TEST(Store, MayGoBeforeWhatItLent) {
  Rig rig;
  ASSERT_TRUE(put(*rig.store, kKey, 0, 100));
  const Bytes sending = *rig.store->fragment(kKey, record(0));
  rig.store.reset();
  EXPECT_TRUE(is_filled(sending.span, 0));
}

TEST(Store, ReusesTheMemoryThatWasFreedLast) {
  Rig rig;
  for (uint32_t i = 0; i < 8; ++i) ASSERT_TRUE(put(*rig.store, kKey, i, 8 * kKiB));
  const std::byte* last = rig.store->fragment(kKey, record(3))->span.data();
  for (const uint32_t i : {1, 5, 3}) rig.store->drop_fragment(kKey, record(i));
  EXPECT_EQ(rig.store->receive_buffer(8 * kKiB, Purpose::kNewData).span.data(), last);
}

TEST(Store, WhenFullStillHasRoomForRepairThenTruncationsThenVotes) {
  Rig rig(8 * kMiB);
  EXPECT_GT(rig.fill_up(8 * kKiB, Purpose::kNewData) * 8 * kKiB, 0.9 * 8 * kMiB);
  rig.fill_up(1, Purpose::kNewData);
  EXPECT_LT(rig.store->free_bytes(), 256);
  EXPECT_GT(rig.fill_up(8 * kKiB, Purpose::kRepair) * 8 * kKiB, 0.045 * 8 * kMiB);
  rig.fill_up(1, Purpose::kRepair);
  EXPECT_TRUE(rig.store->adopt(kOtherKey, state_of("s")));
  EXPECT_GT(rig.fill_up(0, Purpose::kControl), 300);
  for (uint64_t ballot = 1; ballot < 1000; ++ballot) {
    ASSERT_TRUE(rig.store->set_vote(kKey, promise_of(ballot << 32)));
  }
  for (uint32_t i = 0; i < rig.next; ++i) ASSERT_TRUE(rig.store->verify(kKey, record(i)));
  EXPECT_EQ(rig.store->find(kKey)->records.size(), rig.next);
}

TEST(Store, RecordsWithoutAPayloadLeaveRepairItsReserve) {
  Rig rig(8 * kMiB);
  rig.fill_up(8 * kKiB, Purpose::kNewData);
  rig.fill_up(0, Purpose::kNewData);
  EXPECT_GT(rig.fill_up(8 * kKiB, Purpose::kRepair) * 8 * kKiB, 0.035 * 8 * kMiB);
}

// The hole that a vote leaves takes a record's two entries, and what is left of it is of no use.
TEST(Store, TheVotesThatCommitRecordsDoNotPushTheTableIntoItsReserve) {
  for (size_t name_bytes = 1; name_bytes < 200; name_bytes += 16) {
    Rig rig;
    ASSERT_TRUE(rig.store->adopt(kOtherKey, state_of(std::string(name_bytes, 's'))));
    for (uint32_t number = 0; put(*rig.store, kOtherKey, number, 0, Purpose::kRepair); ++number) {
      ASSERT_TRUE(rig.store->set_vote(kOtherKey, promise_of(number + 1))) << name_bytes;
    }
    EXPECT_GT(rig.fill_up(0, Purpose::kControl), 10) << name_bytes;
  }
}

TEST(Store, TakesOneHugeFragmentAfterItWasFullOfTinyOnes) {
  Rig rig;
  EXPECT_GT(rig.fill_up(1, Purpose::kNewData), 4000);
  rig.store->erase(kKey);
  EXPECT_EQ(rig.used_bytes(), 0);
  EXPECT_TRUE(rig.store->sessions().empty());
  ASSERT_TRUE(rig.store->adopt(kKey, state_of("s")));
  EXPECT_TRUE(put(*rig.store, kKey, 0, 900 * kKiB));
}

// The entries that remain are the highest, or lie between all the holes.
TEST(Store, TakesLargeFragmentsWhereTheEntriesOfTinyOnesWere) {
  for (const bool keeps_every_other : {false, true}) {
    Rig rig(8 * kMiB);
    const uint32_t tiny = rig.fill_up(1, Purpose::kNewData);
    ASSERT_TRUE(rig.store->adopt(kOtherKey, state_of(std::string(200, 's'))));
    std::set<RecordId> deleted;
    for (uint32_t i = 0; i + 100 < tiny; i += keeps_every_other ? 2 : 1) deleted.insert(record(i));
    rig.store->erase_records(kKey, deleted);
    const Contents before = contents_of(*rig.store);
    const uint64_t promised = rig.store->free_bytes();
    EXPECT_GT(rig.fill_up(64 * kKiB, Purpose::kNewData) * 64 * kKiB, 0.85 * promised);
    const Contents after = contents_of(*rig.store);
    EXPECT_TRUE(std::ranges::includes(after, before));
    EXPECT_TRUE(rig.would_keep_its_votes(rig.memory));
    rig.restart();
    EXPECT_EQ(contents_of(*rig.store), after);
  }
}

// Each round fills the arena with another kind of record, and frees a random part of it.
TEST(Store, KeepsAllItHasWhileTheTableAndTheFragmentsTakeMemoryFromEachOther) {
  Rig rig(256 * kKiB);
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    const Contents before = contents_of(*rig.store);
    const uint32_t lent_number = rig.next - random.below(std::min(rig.next, 8U) + 1);
    std::optional<Bytes> lent = rig.store->fragment(kKey, record(lent_number));
    const size_t size = std::array<size_t, 4>{0, 1, 3000, 20'000}[random.below(4)];
    rig.fill_up(size, size == 0 ? Purpose::kControl : Purpose::kNewData);
    const Contents after = contents_of(*rig.store);
    ASSERT_TRUE(std::ranges::includes(after, before)) << round;
    ASSERT_TRUE(!lent || is_filled(lent->span, lent_number)) << round;
    lent.reset();
    ASSERT_TRUE(rig.would_keep_its_votes(rig.memory)) << round;
    if (round % 3 == 0) rig.restart();
    ASSERT_EQ(contents_of(*rig.store), after) << round;
    ASSERT_TRUE(rig.store->set_vote(kKey, promise_of(round + 1))) << round;
    std::set<RecordId> deleted;
    const uint64_t kept_one_in = 2 + random.below(20);
    for (const auto& [id, held] : rig.store->find(kKey)->records) {
      if (random.below(kept_one_in) > 0) deleted.insert(id);
    }
    rig.store->erase_records(kKey, deleted);
  }
  EXPECT_GT(rig.world.count("store.moved_entries"), 0);
}

TEST(Store, TakesTruncationsInTheMemoryOfFreedFragments) {
  Rig rig;
  const uint32_t large = rig.fill_up(8 * kKiB, Purpose::kRepair);
  rig.fill_up(0, Purpose::kControl);
  for (uint32_t i = 0; i < large / 2; ++i) rig.store->drop_fragment(kKey, record(i));
  EXPECT_GT(rig.fill_up(0, Purpose::kControl), 10 * large);
  for (uint32_t i = large / 2; i < large; ++i) EXPECT_TRUE(rig.store->verify(kKey, record(i)));
}

// The code costs 1.285 bytes a byte, and all together may cost 1.32.

TEST(Store, SpendsLittleOnHeadersAndIndexes) {
  for (const size_t size : {8 * kKiB, 256 * kKiB}) {
    Rig rig(64 * kMiB);
    const double payload = static_cast<double>(rig.fill_up(size, Purpose::kNewData) * size);
    const double ratio = (rig.used_bytes() + rig.store->memory_use().index_bytes()) / payload;
    fmt::print("fragments of {} bytes: {:.4f} bytes a byte\n", size, ratio);
    EXPECT_LT(ratio, 1.32 / 1.285);
  }
}

TEST(Store, ItsSumsOfHeadersAndIndexesFollowEveryChangeAndOutliveARestart) {
  StoreRig rig(1 * kMiB);
  const uint64_t index_when_empty = rig.store->memory_use().index_bytes();
  for (const bool restarts : {false, true}) {
    ASSERT_TRUE(rig.store->adopt(kKey, state_of("s")));
    for (uint32_t number = 0; number < 9; ++number) ASSERT_TRUE(put(*rig.store, kKey, number, 64));
    ASSERT_TRUE(rig.store->set_vote(kKey, promise_of(7)));
    rig.store->erase_record(kKey, record(1));
    rig.store->erase_records(kKey, {record(1), record(3), record(4)});
    if (restarts) rig.restart();
    EXPECT_EQ(rig.store->memory_use().headers(), 6);
    EXPECT_GT(rig.store->memory_use().index_bytes(), index_when_empty);
    rig.store->erase(kKey);
    EXPECT_EQ(rig.store->memory_use().headers(), 0);
    EXPECT_EQ(rig.store->memory_use().index_bytes(), index_when_empty);
  }
}

TEST(Store, StaysNearlyFullWhileFragmentsOfMixedSizesComeAndGo) {
  Rig rig(64 * kMiB);
  Random random(1);
  std::vector<uint32_t> live;
  double emptiest = 1;
  for (uint32_t number = 0; number < 8000; ++number) {
    const size_t size = random.below(2) ? 256 * kKiB : 1 + random.below(256 * kKiB);
    while (!put(*rig.store, kKey, number, size)) {
      emptiest = std::min(emptiest, static_cast<double>(rig.used_bytes()) / (64 * kMiB));
      std::swap(live[random.below(live.size())], live.back());
      ASSERT_TRUE(rig.store->verify(kKey, record(live.back())));
      rig.store->erase_record(kKey, record(live.back()));
      live.pop_back();
    }
    live.push_back(number);
    if (number % 1000 == 0) rig.restart();
  }
  fmt::print("refused a fragment when {:.3f} full, at the least\n", emptiest);
  EXPECT_GT(emptiest, 0.8);
}

TEST(Store, TouchesAlmostNoneOfAFreshArena) {
  constexpr size_t kBytes = 1024 * kMiB;
  auto* start = static_cast<std::byte*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  ASSERT_EQ(mprotect(start + 64 * kKiB, kBytes - 128 * kKiB, PROT_NONE), 0);
  Rig rig;
  rig.store = *rig.open({start, kBytes});
  ASSERT_TRUE(rig.store->adopt(kKey, state_of("s")));
  ASSERT_TRUE(put(*rig.store, kKey, 0, 8 * kKiB));
  rig.store = *rig.open({start, kBytes});
  EXPECT_TRUE(rig.store->verify(kKey, record(0)));
  munmap(start, kBytes);
}

TEST(Store, RefusesMemoryThatIsNotItsOwnAndSaysWhy) {
  Rig rig;
  std::vector<std::byte> garbage(kMiB);
  fill(garbage, 1);
  EXPECT_THAT(rig.refusal(garbage), HasSubstr("did not write"));
  std::fill_n(garbage.begin(), 64, std::byte{0});
  EXPECT_THAT(rig.refusal(garbage), HasSubstr("did not write"));
  EXPECT_THAT(rig.refusal(rig.memory, {NodeId{8}, "test"}), HasSubstr("another node"));
  EXPECT_THAT(rig.refusal(rig.memory, {NodeId{7}, "other"}), HasSubstr("another cluster"));
  EXPECT_THAT(rig.refusal(rig.flipped_at(8)), HasSubstr("format version 18"));
  EXPECT_THAT(rig.refusal(rig.flipped_at(40)), HasSubstr("damaged label"));
  EXPECT_THAT(rig.refusal(rig.flipped_at(56)), HasSubstr("damaged label"));
  EXPECT_THAT(rig.refusal({rig.memory.begin(), rig.memory.end() - 4096}), HasSubstr("a size of"));
  EXPECT_THAT(rig.refusal(std::vector<std::byte>(100)), HasSubstr("64 KiB"));
}

TEST(Store, AFlippedBitAnywhereInTheTableInventsNothingAndCostsTheVotesIfAnythingIsLost) {
  Rig rig(kMinArenaBytes);
  ASSERT_TRUE(rig.store->adopt(kOtherKey, state_of("t")));
  for (uint32_t i = 0; i < 6; ++i)
    ASSERT_TRUE(put(*rig.store, i % 2 ? kKey : kOtherKey, i, 99 * i));
  rig.store->drop_fragment(kKey, record(1));
  ASSERT_TRUE(rig.store->set_vote(kKey, promise_of(3)));
  const auto whole = contents_of(*rig.store);

  int losses = 0;
  for (size_t offset = 0; offset < 2 * kKiB; ++offset) {
    auto copy = rig.flipped_at(offset);
    auto store = rig.open(copy);
    ASSERT_TRUE(store || offset < kTableStart);
    if (!store) continue;
    const auto found = contents_of(**store);
    ASSERT_TRUE(std::ranges::includes(whole, found)) << offset;
    if (found == whole) continue;
    ++losses;
    ASSERT_NE(rig.other_witness.incarnation(), rig.witness.incarnation()) << offset;
  }
  EXPECT_GT(losses, 500);
}

TEST(Store, NoEarlierCopyOfTheArenaMatchesTheWitness) {
  Rig rig(kMinArenaBytes);
  std::vector copies(1, std::vector<std::byte>(kMinArenaBytes));
  for (uint32_t i = 0; i < 20; ++i) {
    copies.push_back(rig.memory);
    ASSERT_TRUE(i % 2 ? put(*rig.store, kKey, i, 10)
                      : rig.store->set_vote(kKey, promise_of(i + 1)));
    if (i % 3 == 0) rig.restart();
    EXPECT_TRUE(rig.would_keep_its_votes(rig.memory));
    for (const auto& copy : copies) EXPECT_FALSE(rig.would_keep_its_votes(copy)) << i;
  }
}

TEST(Store, ADamagedVoteCostsNothingOnceItHasBeenReplaced) {
  Rig rig(kMinArenaBytes);
  rig.memory[rig.store->find(kKey)->entry.offset() + 20] ^= std::byte{1};
  EXPECT_FALSE(rig.would_keep_its_votes(rig.memory));
  ASSERT_TRUE(rig.store->set_vote(kKey, promise_of(1)));
  EXPECT_TRUE(rig.would_keep_its_votes(rig.memory));
}

TEST(Store, DropsALaterReleasesKindOfEntryAndKeepsTheRestAndItsVotes) {
  Rig rig;
  ASSERT_TRUE(put(*rig.store, kKey, 0, 100));
  const Contents before = contents_of(*rig.store);
  const Incarnation incarnation = rig.witness.incarnation();
  wire::StoredEntry entry;
  wire::StoredEntry::GetReflection()->MutableUnknownFields(&entry)->AddLengthDelimited(1000, "x");
  const Place place(kTableStart + 4 * kKiB, bytes_for(entry));
  set_table_bytes(rig.memory, 8 * kKiB);
  write_entry(rig.memory, rig.witness, place, entry);

  rig.restart();
  EXPECT_FALSE(read_entry(rig.memory, place));
  EXPECT_EQ(contents_of(*rig.store), before);
  EXPECT_EQ(rig.witness.incarnation(), incarnation);
}

TEST(Store, KeepsTheAnchor) {
  Rig rig;
  wire::CatalogAnchor anchor;
  for (const int revision : {5, 6}) {
    anchor.set_revision(revision);
    rig.store->set_anchor(anchor);
  }
  rig.restart();
  EXPECT_EQ(rig.store->anchor().revision(), 6);
}

TEST(Store, AWatcherThatReadsOnlyChangesKnowsWhatAWholeListingShows) {
  using Seen = std::set<std::tuple<RecordId, uint64_t, uint32_t, uint32_t>>;
  const auto key_of = [](const FragmentLocation& at) {
    return std::tuple(at.record, at.offset, at.size, at.block_size);
  };
  Rig rig;
  FragmentWatcher watcher;
  Seen watched;
  std::minstd_rand random;
  for (int round = 0; round < 300; ++round) {
    for (auto changes = random() % 6; changes > 0; --changes) {
      const auto number = static_cast<uint32_t>(random() % 12);
      if (random() % 2 == 0) {
        ASSERT_TRUE(put(*rig.store, kKey, number, 100 * (number + 1)));
      } else if (rig.store->find(kKey)) {
        rig.store->drop_fragment(kKey, record(number));
      }
    }
    const auto [gone, came] = watcher.look(rig.memory);
    for (const auto& fragment : gone) ASSERT_EQ(watched.erase(key_of(fragment)), 1);
    for (const auto& fragment : came) ASSERT_TRUE(watched.insert(key_of(fragment)).second);
    Seen listed;
    const auto all = list_fragments(rig.memory);
    for (const auto& fragment : *all) listed.insert(key_of(fragment));
    ASSERT_EQ(watched, listed) << round;
  }
  EXPECT_FALSE(watched.empty());
  EXPECT_EQ(watcher.look({}).gone.size(), watched.size());
}

TEST(Store, AFragmentFoundAndFlippedFromOutsideIsDroppedAndItsHeaderKept) {
  Rig rig;
  for (uint32_t i = 0; i < 3; ++i) ASSERT_TRUE(put(*rig.store, kKey, i, 500 * i));
  rig.store->drop_fragment(kKey, record(1));
  const auto found = *list_fragments(rig.memory);
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].record, record(2));
  EXPECT_EQ(found[0].block_size, 8000);

  rig.memory[found[0].offset + found[0].size - 1] ^= std::byte{1};
  EXPECT_FALSE(rig.store->verify(kKey, record(2)));
  EXPECT_FALSE(rig.store->fragment(kKey, record(2)));
  EXPECT_TRUE(rig.store->header(kKey, record(2)));
  EXPECT_TRUE(list_fragments(rig.memory)->empty());
}

}  // namespace
}  // namespace shardkeep
