#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

class FewRacks : public ClusterTest, public testing::WithParamInterface<Shape> {};

TEST_P(FewRacks, KeepThePromiseOfTheirTolerance) {
  const int tolerance = GetParam().tolerance;
  Session session = start(GetParam());
  append_mixed(session, 6);
  const Names racks = cluster->first_racks("s", tolerance);

  cluster->inflict(Fault::kPowerOff, {racks.begin(), racks.begin() + std::max(1, tolerance - 1)});
  expect_whole(must(cluster->connect().open("s")));

  cluster->inflict(Fault::kPowerOff, racks);
  Session resumed = resume();
  append(resumed, kMiB, /*critical=*/true);
  EXPECT_EQ(read_back(resumed).lost_critical, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Of, FewRacks,
    testing::Values(Shape{.racks = 3, .tolerance = 1}, Shape{.racks = 5, .tolerance = 1},
                    Shape{.racks = 5, .tolerance = 2}, Shape{.racks = 9}, Shape{.racks = 12}),
    [](const auto& info) {
      return std::to_string(info.param.racks) + "Tolerating" + std::to_string(info.param.tolerance);
    });

using Placement = ClusterTest;

TEST_F(Placement, EverySlotOfAnExtentIsInARackOfItsOwn) {
  start({.racks = 14, .nodes_per_rack = 3, .memory_mib = 4});
  std::map<uint64_t, std::string> rack_of;
  for (const auto& node : cluster->report().nodes) rack_of[node.member.node()] = node.member.rack();
  const wire::Extent extent = cluster->manifest("s").extents(0);
  std::set<std::string> racks;
  for (const auto& slot : extent.slots()) racks.insert(rack_of.at(slot.holder().node()));
  EXPECT_EQ(racks.size(), 14);
}

}  // namespace
}  // namespace shardkeep::rig
