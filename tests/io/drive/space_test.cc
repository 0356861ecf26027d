// A real drive stays within a file system of just its size. One that does not ends the process.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "coding/checksum.h"
#include "core/disk/disk_store.h"
#include "io/drive/drive.h"

static std::atomic<bool> are_logs_deleted_late = false;

// RocksDB calls this in place of the C library's. It plays a thread that waits for a core.
extern "C" [[gnu::visibility("default")]] int unlink(const char* name) noexcept {
  if (are_logs_deleted_late && std::string_view(name).ends_with(".log"))
    std::this_thread::sleep_for(std::chrono::milliseconds(150));
  return unlinkat(AT_FDCWD, name, 0);
}

namespace shardkeep {
namespace {

constexpr uint64_t kDiskBytes = 32 * kMiB;
constexpr uint32_t kRecordsPerHolding = 1000;

struct Entries {
  size_t name_bytes = 0;
  size_t fragment_bytes = 0;
};

class DriveSpace : public testing::Test {
 protected:
  void SetUp() override {
    const std::string size = "size=" + std::to_string(kDiskBytes);
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("tmpfs", folder_.c_str(), "tmpfs", 0, size.c_str()) != 0) {
      GTEST_SKIP() << "needs the right to mount";
    }
    start();
  }

  void start() {
    store_.reset();
    store_ = *disk::DiskStore::open(loop_.runtime(), *open_drive(loop_, folder_, kDiskBytes),
                                    memory_, witness_, {NodeId{1}, "cluster"}, 0.05);
  }

  static HoldingKey holding_of(uint32_t number) {
    return {ExtentId{1 + number / kRecordsPerHolding}, 0};
  }

  // With repair's purpose, which leaves no reserve. Returns how many records fit.
  uint32_t fill(Entries entries) {
    std::vector<std::byte> bytes(entries.fragment_bytes);
    wire::RecordHeader header;
    header.mutable_block()->set_name(std::string(entries.name_bytes, 'n'));
    for (uint32_t number = 0;; ++number) {
      const HoldingKey key = holding_of(number);
      header.set_number(number);
      const uint64_t sum = fragment_checksum(key.extent, 0, {number}, bytes);
      const bool fits = store_->adopt(key, {}) &&
                        store_->put(key, header, {bytes, nullptr}, sum, Purpose::kRepair);
      if (!fits || bytes.size() > 1 || number % 200 == 0) store_->flush();
      if (!fits) return number;
    }
  }

  void erase_all() {
    while (const auto key = store_->holding_from({})) store_->erase(*key);
    store_->flush();
    const auto has_pages = [this] {
      return store_->receive_buffer(kMiB, Purpose::kNewData).size();
    };
    loop_.io().restart();
    const auto keeps_running = boost::asio::make_work_guard(loop_.io());
    while (!has_pages() || store_->free_bytes() < kDiskBytes * 3 / 4) loop_.io().run_for(10ms);
  }

  const std::string folder_ = testing::TempDir();  // Only this process sees what is mounted there.
  EventLoop loop_;
  std::vector<std::byte> memory_ = std::vector<std::byte>(4 * kMiB);
  Witness witness_;
  std::unique_ptr<disk::DiskStore> store_;
};

class DriveSpaceWith : public DriveSpace, public testing::WithParamInterface<Entries> {};

// A start turns the log into a table, whether or not the last process had the time to.
TEST_P(DriveSpaceWith, LastsWhenOneCommitChangesEveryRecord) {
  const uint32_t at_first = fill(GetParam());
  for (uint32_t round = 0, records = at_first; round < 2; ++round) {
    for (uint32_t number = 0; number < records; ++number)
      store_->drop_fragment(holding_of(number), {number});
    store_->flush();
    if (round == 0) start();
    EXPECT_EQ(store_->memory_use().headers(), records);
    erase_all();
    records = fill(GetParam());
    EXPECT_GT(records, at_first * 0.95);
  }
}

class DriveSpaceWithLateDeletions : public DriveSpace, public testing::WithParamInterface<bool> {
  void TearDown() override { are_logs_deleted_late = false; }
};

TEST_P(DriveSpaceWithLateDeletions, LastsWhenCommitsComeFasterThanCompaction) {
  wire::StoredHolding state;
  state.set_session(std::string(1000, 's'));
  uint64_t holdings = 0;
  while (store_->adopt({ExtentId{holdings + 1}, 0}, state)) {
    if (++holdings % 100 == 0) store_->flush();
  }
  are_logs_deleted_late = GetParam();
  wire::Vote vote;
  while (vote.promised() < 20) {
    vote.set_promised(vote.promised() + 1);
    for (uint64_t id = 1; id <= holdings; ++id)
      ASSERT_TRUE(store_->set_vote({ExtentId{id}, 0}, vote));
    store_->flush();
  }
  start();
  EXPECT_TRUE(store_->find({ExtentId{holdings}, 0})->state.is_its_vote(vote));
}

INSTANTIATE_TEST_SUITE_P(, DriveSpaceWithLateDeletions, testing::Bool());

INSTANTIATE_TEST_SUITE_P(, DriveSpaceWith,
                         testing::Values(Entries{200, 1}, Entries{0, 1}, Entries{200, 1900},
                                         Entries{200, 4000}),
                         [](const auto& one) {
                           return "NamesOf" + std::to_string(one.param.name_bytes) +
                                  "AndFragmentsOf" + std::to_string(one.param.fragment_bytes);
                         });

}  // namespace
}  // namespace shardkeep
