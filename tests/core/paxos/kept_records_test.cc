// The walk of F2, against the blocks of each moment of random logs.
#include "core/paxos/kept_records.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace shardkeep {
namespace {

// A log with extents of ten records. Moment n is the log after n records.
class RandomLog {
 public:
  static constexpr uint32_t kRecords = 40;

  explicit RandomLog(std::mt19937& random) {
    for (uint32_t n = 0; n < kRecords; ++n) {
      std::vector<uint32_t> blocks = blocks_.back();
      wire::RecordHeader& header = headers_.emplace_back();
      header.set_number(n % kPerExtent);
      const auto index = static_cast<uint32_t>(random() % (blocks.size() + 1));
      if (random() % 8 == 0) {
        blocks.resize(index);
      } else {
        blocks.resize(std::max<size_t>(blocks.size(), index + 1));
        blocks[index] = n;
        header.mutable_block()->set_index(index);
      }
      blocks_.push_back(blocks);
    }
  }

  wire::Moment moment(uint32_t n) const {
    wire::Moment moment;
    moment.set_position(n / kPerExtent);
    if (n % kPerExtent > 0) moment.mutable_mark()->mutable_last_run()->set_end(n % kPerExtent);
    moment.mutable_mark()->set_blocks(blocks_[n].size());
    return moment;
  }

  void add_blocks_at(uint32_t n, std::set<uint32_t>& records) const {
    records.insert(blocks_[n].begin(), blocks_[n].end());
  }

  std::set<uint32_t> kept(const wire::Forkable& forkable, uint32_t own, bool fits = true,
                          KeptRecords::Fate least = KeptRecords::Fate::kKept) const {
    KeptRecords walk(forkable, moment(own));
    const auto is_in_log = [fits](const wire::Mark&) { return fits; };
    walk.enter(own / kPerExtent, is_in_log);
    std::set<uint32_t> records;
    for (uint32_t n = own; n-- > 0;) {
      if (n % kPerExtent == kPerExtent - 1) walk.enter(n / kPerExtent, is_in_log);
      if (walk.fate_of(headers_[n]) >= least) records.insert(n);
    }
    return records;
  }

 private:
  static constexpr uint32_t kPerExtent = 10;

  std::vector<wire::RecordHeader> headers_;
  std::vector<std::vector<uint32_t>> blocks_{{}};  // By moment: the record of each block.
};

TEST(KeptRecords, AreExactlyTheBlocksOfSnapshotsAndOfAllMomentsFromTheHorizonOn) {
  std::mt19937 random;
  const auto any_moment = [&] {
    return static_cast<uint32_t>(random() % (RandomLog::kRecords + 1));
  };
  for (int round = 0; round < 2000; ++round) {
    const RandomLog log(random);
    const uint32_t own = any_moment();
    const uint32_t horizon = any_moment();
    wire::Forkable forkable;
    *forkable.mutable_horizon() = log.moment(horizon);
    std::set<uint32_t> needed;
    for (uint32_t n = std::min(horizon, own); n <= own; ++n) log.add_blocks_at(n, needed);
    for (int left = round % 4; left > 0; --left) {
      const uint32_t at = any_moment();
      *forkable.add_snapshots()->mutable_at() = log.moment(at);
      log.add_blocks_at(at, needed);
    }
    needed.erase(needed.lower_bound(own), needed.end());
    ASSERT_EQ(log.kept(forkable, own), needed) << "round " << round;
  }
}

TEST(KeptRecords, OfARetiredSessionAreOnlyTheBlocksOfItsSnapshotsUnlessItSpares) {
  std::mt19937 random;
  for (int round = 0; round < 500; ++round) {
    const RandomLog log(random);
    wire::Forkable forkable;
    std::set<uint32_t> needed;
    for (int left = round % 4; left > 0; --left) {
      const auto at = static_cast<uint32_t>(random() % (RandomLog::kRecords + 1));
      *forkable.add_snapshots()->mutable_at() = log.moment(at);
      log.add_blocks_at(at, needed);
    }
    ASSERT_EQ(log.kept(forkable, RandomLog::kRecords, true, KeptRecords::Fate::kInSnapshot),
              needed);
    const std::set<uint32_t> before = log.kept(forkable, RandomLog::kRecords);
    forkable.set_retired(true);
    ASSERT_EQ(log.kept(forkable, RandomLog::kRecords), needed) << "round " << round;
    forkable.set_spares(true);
    ASSERT_EQ(log.kept(forkable, RandomLog::kRecords), before) << "round " << round;
  }
}

TEST(KeptRecords, IncludeAllThatALostTailCanHaveInCommonWithTheLog) {
  std::mt19937 random;
  for (int round = 0; round < 500; ++round) {
    const RandomLog log(random);
    const wire::Moment lost = RandomLog(random).moment(25);
    wire::Forkable forkable;
    *forkable.mutable_horizon() = round % 2 == 0 ? lost : log.moment(30);
    if (round % 2 == 1) *forkable.add_snapshots()->mutable_at() = lost;
    std::set<uint32_t> needed;
    for (uint32_t n = 20; n <= RandomLog::kRecords; ++n) log.add_blocks_at(n, needed);
    ASSERT_TRUE(std::ranges::includes(log.kept(forkable, RandomLog::kRecords, false), needed))
        << "round " << round;
  }
}

}  // namespace
}  // namespace shardkeep
