// A node gets its first disk, and its folder cannot note that (R23).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

struct Folder : IdentityStore {
  Status write(const IdentityRecord& /*record*/) override {
    return is_full ? Status(Error{ErrorCode::kFull, "no space left"}) : Ok{};
  }
  bool is_full = false;
};

TEST(FirstDisk, ThatCannotBeNotedLeavesTheArenaItsVotes) {
  Scenario s({.racks = 9});
  Process& process = s.world().spawn("machine");
  const auto etcd = s.etcd().connect_to_all(process);
  NodeIdentity identity = s.nodes()[0].flags();
  Folder folder;
  std::vector<std::byte> memory(kMiB);
  Witness witness;
  Drive drive(s.world(), 8 * kMiB);
  const auto starts = [&](const std::string& disk) {
    identity.where.disk = disk;
    return Server::open(process.runtime(), process.transport(), {etcd[0].get()}, s.shape().server,
                        identity, folder, memory, witness,
                        disk.empty() ? nullptr : drive.open(process, {}))
        .ok();
  };
  ASSERT_TRUE(starts(""));
  const Incarnation voter = witness.incarnation();
  folder.is_full = true;
  ASSERT_FALSE(starts("disk"));
  folder.is_full = false;
  ASSERT_TRUE(starts(""));
  EXPECT_EQ(witness.incarnation(), voter);
}

}  // namespace
}  // namespace shardkeep::sim
