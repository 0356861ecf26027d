// What a disk reports as used, once the slots of recoveries have taken its index beyond its room.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

using UsedSpace = Operated;

TEST_F(UsedSpace, IsNoMoreThanADiskHasAfterRecoveries) {
  Shape shape = three_racks();
  shape.disk_bytes = kMiB;
  start(shape);
  Request request;
  wire::Agree& agree = *request.mutable_agree();
  agree.set_session_id(1);
  agree.mutable_lineage()->set_by_recovery(true);
  do {
    agree.set_extent(agree.extent() + 1);
    agree.set_session(fmt::format("{:0200}", agree.extent()));
  } while (ask(seed(), request).status() == wire::Reply::OK);
  const wire::MemoryUse use = seed().server().store().memory_use();
  EXPECT_EQ(use.free_bytes(), 0);
  EXPECT_LE(used_bytes(use), use.capacity_bytes());
}

}  // namespace
}  // namespace shardkeep::sim
