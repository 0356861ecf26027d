// How the nodes of a large fleet treat an etcd that is slow, and one that only seems so.
#include <deque>

#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

// A catalog that takes itself for one of 4,000.
struct FleetNode {
  FleetNode(sim::World& world, sim::Etcd& etcd, size_t number)
      : process(world.spawn(fmt::format("node-{}", number))),
        kvs(etcd.connect_to_all(process)),
        catalog(process.runtime(), pointers_to(kvs), "test") {
    catalog.set_fleet_size(4000);
    steps["opening"] = catalog.open(found_test_cluster(etcd), [] {});
  }

  // Tries until the key exists, as repair does.
  void create(const std::string& key) {
    const auto edit = [](const Catalog::Item& item) {
      return item.value ? std::nullopt : std::optional(Catalog::Change{"x"});
    };
    steps[key] = catalog.update(key, edit, Urgency::kBackground, [this, key](const auto& outcome) {
      outcome ? static_cast<void>(++created) : create(key);
    });
  }

  sim::Process& process;
  std::vector<std::unique_ptr<Kv>> kvs;
  Catalog catalog;
  std::map<std::string, Pending> steps;
  int created = 0;
};

struct Pacing : testing::Test {
  void start(size_t count) {
    while (nodes.size() < count) nodes.emplace_back(world, etcd, nodes.size());
    world.run_for(1min);
  }

  void create_on_each(int keys) {
    for (FleetNode& node : nodes) {
      for (int i = 0; i < keys; ++i) node.create(std::to_string(next_key++));
    }
  }

  bool each_has_created(int keys, Duration within) {
    const auto has = [keys](const FleetNode& node) { return node.created == keys; };
    return world.run_until([&] { return std::ranges::all_of(nodes, has); }, within);
  }

  sim::World world;
  sim::Etcd etcd{world, 7};
  std::deque<FleetNode> nodes;
  int next_key = 0;
  int writes = 0;
};

// A hundredth of the fleet, with a hundredth of an etcd that is 2, 4 and 10 times too slow.
struct SlowEtcd : Pacing, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Times, SlowEtcd, testing::Values(2, 4, 10));

TEST_P(SlowEtcd, GetsEachWriteAboutOnceAndIsKeptBusyUntilAllAreDone) {
  constexpr int kNodes = 40;
  constexpr int kKeys = 12;
  start(kNodes);
  const Duration time_per_write = GetParam() * 30ms;
  etcd.behaviour().time_per_write = time_per_write;
  world.network().tap([this](const sim::Packet& packet) { writes += sim::etcd_writes()(packet); });
  create_on_each(kKeys);
  EXPECT_TRUE(each_has_created(kKeys, 2 * kNodes * kKeys * time_per_write));
  EXPECT_LT(writes, 1.3 * kNodes * kKeys);
}

TEST_F(Pacing, ANodeDoesNotRestOnceEtcdIsBackFromAnOutage) {
  start(20);
  int keys = 0;
  for (const int frozen : {4, 7}) {
    for (int member = 0; member < frozen; ++member) etcd.freeze(member);
    create_on_each(5);
    world.run_for(20s);
    for (int member = 0; member < frozen; ++member) etcd.thaw(member);
    EXPECT_TRUE(each_has_created(keys += 5, 2s)) << frozen;
  }
}

TEST_F(Pacing, AMemberThatIsCutOffFromTheOthersIsLeftWithinTwoSeconds) {
  start(20);
  std::vector<sim::Host*> others;
  for (int member = 1; member < etcd.size(); ++member) others.push_back(&etcd.host(member));
  const sim::GatePtr cut = world.network().cut({&etcd.host(0)}, others);
  create_on_each(1);
  EXPECT_TRUE(each_has_created(1, 2s));
}

TEST_F(Pacing, ReadsThatAreAllSlowAreSoonNotHedged) {
  start(1);
  const auto read_slowly = [this] {
    for (int member = 0; member < etcd.size(); ++member) etcd.freeze(member);
    const Pending read = nodes[0].catalog.get({"key"}, Consistency::kAnyCopy, [](auto) {});
    world.run_for(1500ms);
    for (int member = 0; member < etcd.size(); ++member) etcd.thaw(member);
    world.run_for(5s);
    return world.count("catalog.read_hedged");
  };
  const uint64_t hedged_at_first = read_slowly();
  EXPECT_EQ(read_slowly(), hedged_at_first);
}

}  // namespace
}  // namespace shardkeep
