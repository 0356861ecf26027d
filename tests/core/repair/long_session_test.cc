// Sessions of very many records. Work is counted in calls to the allocator, of which any handling
// of a header makes some, and not in time.
#include <malloc.h>

#include <cstdlib>

#include "core/store/storage.h"
#include "tests/core/repair/rig.h"

namespace {

uint64_t allocator_calls = 0;

}  // namespace

// The sanitizers bring their own, and then these tests check only that the work gets done.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
void* operator new(size_t size) {
  ++allocator_calls;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
void operator delete(void* memory) noexcept {
  ++allocator_calls;
  std::free(memory);
}
void operator delete(void* memory, size_t /*size*/) noexcept { operator delete(memory); }
#endif

namespace shardkeep::sim {
namespace {

constexpr uint32_t kBlocks = 20'000;
constexpr uint32_t kBatchRecords = 2048;
// The most headers that one event handles are a listing's page of 512, and in repair twelve tasks
// of 256. A named header in a listing is five objects, which the simulated network copies, and each
// is allocated and freed.
constexpr uint64_t kCallsPerHeader = uint64_t{5} * 2 * 2;
constexpr uint64_t kMostCallsToScan = kCallsPerHeader * 512;
constexpr uint64_t kMostCallsToRepair = kCallsPerHeader * 12 * 256;

int64_t heap_bytes() { return static_cast<int64_t>(mallinfo2().hblkhd + mallinfo2().uordblks); }

class LongSession : public RepairTest {
 protected:
  void write(uint32_t blocks, uint32_t batch_records, uint32_t extent_records,
             size_t name_bytes = 0) {
    Shape shape{.racks = 5, .arena_bytes = 32 * kMiB, .limits = {.extent_records = extent_records}};
    shape.server.founding.set_tolerance(1);
    shape.server.founding.set_max_k(1);
    shape.server.repair_batch_records = batch_records;
    start(shape);
    owner_.emplace(*ScriptedSession::create(cluster().client("owner"), name_of_session()));
    for (uint32_t i = 0; i < blocks; ++i) {
      const auto appended =
          owner_->append("x", {.name = text_of(std::to_string(i) + "/", name_bytes)});
      if (i % 64 == 63) {
        ASSERT_TRUE(appended.ok());
      }
      if ((i + 1) % extent_records == 0) run_for(100ms);  // For the roll.
    }
    run_for(1min);
  }

  static std::string name_of_session() { return std::string(kMaxNameBytes, 's'); }

  // Runs until `done`, which is asked every 100 ms, and notes the most that any event has cost.
  bool watch(Duration limit, const std::function<bool()>& done) {
    const int64_t heap_before = heap_bytes();
    for (Duration waited{}; waited < limit && !done(); waited += 100ms) {
      uint64_t calls_before = allocator_calls;
      const auto after_each_event = [&] {
        most_calls_ = std::max(most_calls_, allocator_calls - calls_before);
        if (allocator_calls - calls_before > 1000) {
          most_heap_bytes_ = std::max(most_heap_bytes_, heap_bytes() - heap_before);
        }
        calls_before = allocator_calls;
        return false;
      };
      cluster().world().run_until(after_each_event, 100ms);
    }
    return done();
  }

  uint64_t counted_blocks() {
    const wire::RepairReport report = status();
    uint64_t blocks = 0;
    for (const auto& entry : report.margins()) blocks += entry.blocks();
    return blocks;
  }

  uint64_t fragments() {
    uint64_t sum = 0;
    for (Node& node : cluster().nodes()) {
      if (node.is_up()) sum += node.server().store().memory_use().fragments();
    }
    return sum;
  }

  void look_repair_and_delete() {
    owner_->client().crash();
    steer([](wire::Steer& steer) { steer.set_paused(true); });  // Or the pass would move slots.
    const uint64_t whole = fragments();
    const uint64_t passes = count("repair.full_visits");
    ASSERT_TRUE(watch(20min, [&] { return count("repair.full_visits") > passes; }));
    EXPECT_EQ(counted_blocks(), kBlocks);
    EXPECT_LE(most_calls_, kMostCallsToScan) << "in a routine visit";
    heap_of_a_pass_ = most_heap_bytes_;

    steer([](wire::Steer& steer) { steer.set_paused(false); });
    holders(name_of_session())[0]->power_off();
    ASSERT_TRUE(
        watch(10min, [&] { return fragments() == whole && status().busy_sessions() == 0; }));
    EXPECT_EQ(counted_blocks(), kBlocks);
    EXPECT_EQ(status().degraded_blocks(), 0);
    EXPECT_LE(most_calls_, kMostCallsToRepair) << "in repair";

    const auto removed = ScriptedSession::remove(cluster().client("remover"), name_of_session());
    uint64_t left = fragments();
    uint64_t most_freed = 0;
    cluster().world().run_until([&] {
      const uint64_t now = fragments();
      most_freed = std::max(most_freed, std::exchange(left, now) - now);
      return now == 0;
    });
    EXPECT_EQ(left, 0);
    EXPECT_LE(most_freed, 1000) << "in one event";
  }

  std::optional<ScriptedSession> owner_;
  uint64_t most_calls_ = 0;
  int64_t most_heap_bytes_ = 0;
  int64_t heap_of_a_pass_ = 0;
};

TEST_F(LongSession, IsLookedAtRepairedAndDeletedInShortStepsAndLittleMemory) {
  write(kBlocks, kBatchRecords, kBatchRecords / 2);
  look_repair_and_delete();
  EXPECT_LT(heap_of_a_pass_, 50 * kBlocks);
}

TEST_F(LongSession, TakesNoLongerStepsWithOneHugeExtentAndTheLongestNames) {
  write(kBlocks, kBatchRecords, UINT32_MAX, kMaxNameBytes);
  look_repair_and_delete();
}

TEST_F(LongSession, IsRepairedWhileItsOwnerKeepsChangingTheManifest) {
  constexpr uint32_t kExtentRecords = 16;
  write(100 * kExtentRecords, kExtentRecords, kExtentRecords);
  ASSERT_GE(manifest(name_of_session()).extents_size(), 100);
  Node& failed = *holders(name_of_session())[0];
  steer([](wire::Steer& steer) { steer.set_eager(true); });
  failed.crash();
  // Each iteration replaces a whole extent, so there are several rolls and drops during every scan.
  const Duration limit = cluster().world().now() + 30s;
  while (cluster().world().now() < limit && names(name_of_session(), failed)) {
    for (uint32_t i = 1; i < kExtentRecords; ++i) owner_->write(i, "y");
    ASSERT_TRUE(owner_->write(0, "y").ok());
  }
  EXPECT_FALSE(names(name_of_session(), failed));
  EXPECT_EQ(status().lost_blocks(), 0);
}

}  // namespace
}  // namespace shardkeep::sim
