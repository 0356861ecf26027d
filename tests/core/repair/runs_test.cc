// Small blocks are repaired in runs, and yet each has its own fate.
#include "coding/checksum.h"
#include "core/store/storage.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

class RepairRuns : public RepairTest {
 protected:
  static constexpr int kBlocks = 200;

  void SetUp() override {
    start();
    leave("s", kBlocks, 0);
    run_for(5s);
    old = holders("s");
    cluster().network().tap([this](const Packet& packet) {
      messages += requests(Request::kGet)(packet) || requests(Request::kRebuild)(packet);
    });
  }

  std::vector<Node*> old;
  int messages = 0;
};

TEST_F(RepairRuns, AreRebuiltOnThreeNodesWithFewerMessagesThanBlocks) {
  for (const int slot : {0, 5, 9}) old[slot]->power_off();
  ASSERT_TRUE(within(30s, [&] { return count("repair.bytes_rebuilt") > 0 && is_whole("s"); }));
  EXPECT_LT(messages, kBlocks / 2);
  EXPECT_EQ(count("repair.bytes_decoded"), kBlocks * kBlockBytes);
  for (const int slot : {1, 2, 3}) old[slot]->power_off();
  expect_intact("s");
}

TEST_F(RepairRuns, AreCopiedOffADrainedNodeWithFewMessages) {
  steer([&](wire::Steer& s) { s.set_drain(old[0]->name()); });
  ASSERT_TRUE(within(1min, [&] { return is_whole("s") && !names("s", *old[0]); }));
  EXPECT_LT(messages, kBlocks / 10);
  EXPECT_EQ(count("repair.bytes_decoded"), 0);
}

// As when the task of an earlier pass ends between a listing and the run that was planned from it.
TEST_F(RepairRuns, AreCopiedExactlyToANodeThatHasGotOneOfTheirFragmentsMeanwhile) {
  for (const int place : {0, 1, 5}) {
    GatePtr tasks = cluster().network().hold(requests(Request::kRebuild));
    steer([&](wire::Steer& s) { s.set_drain(old[place]->name()); });
    ASSERT_TRUE(within(1min, [&] { return !tasks->held().empty(); }));
    Request one = *tasks->held().front()->request;
    if (place > 0) *one.mutable_rebuild()->mutable_header() = one.rebuild().further().at(place - 1);
    one.mutable_rebuild()->clear_further();
    const NodeId target{manifest("s").extents(0).slots(place).incoming().node()};
    cluster().find_node(target)->server().handle(one, {}, [](const wire::Reply&, const Bytes&) {});
    run_for(100ms);
    tasks.reset();
    ASSERT_TRUE(within(1min, [&] { return is_whole("s") && !names("s", *old[place]); }));
  }
  expect_intact("s");
  EXPECT_EQ(count("read.checksum_mismatches"), 0);
}

// Release 0.3.0 could store such fragments.
TEST_F(RepairRuns, ThatLeftWrongFragmentsUnderGoodChecksumsAreReadFromTheOthers) {
  const ExtentId extent{manifest("s").extents(0).id()};
  for (const uint32_t slot : {0, 3, 9}) {
    Request request;
    request.mutable_list()->mutable_slot()->set_extent(raw(extent));
    request.mutable_list()->mutable_slot()->set_slot(slot);
    const wire::RecordHeader header = ask(*old[slot], request).listing().entries(7).header();
    auto& store = const_cast<Storage&>(old[slot]->server().store());
    store.erase_record({extent, slot}, id_of(header));
    const Bytes wrong = store.receive_buffer(kFragmentBytes, Purpose::kRepair);
    std::ranges::fill(wrong.span, std::byte{7});
    const uint64_t sum =
        fragment_checksum(extent, static_cast<int>(slot), id_of(header), wrong.span);
    ASSERT_TRUE(store.put({extent, slot}, header, wrong, sum, Purpose::kRepair));
  }
  expect_intact("s");
}

TEST_F(RepairRuns, AreSplitSoThatABlockWhichCannotBeReadHoldsUpNoOther) {
  cluster().network().tap([](const Packet& packet) {
    if (!replies(Request::kGet)(packet)) return;
    const wire::Get& get = packet.request->get();
    if (get.number() == 7 || std::ranges::count(get.further(), 7) > 0) {
      const_cast<wire::Reply*>(packet.reply)->set_status(wire::Reply::NO_FRAGMENT);
    }
  });
  for (const int slot : {0, 1}) old[slot]->power_off();
  EXPECT_TRUE(within(
      30s, [&] { return count("repair.bytes_rebuilt") >= 2 * (kBlocks - 1) * kFragmentBytes; }));
  EXPECT_GT(count("repair.runs_split"), 0);
}

TEST_F(RepairRuns, ThatAreMalformedAreRefused) {
  const auto status_of = [&](uint32_t number, uint64_t ballot, uint32_t size) {
    Request request;
    wire::Rebuild& rebuild = *request.mutable_rebuild();
    rebuild.set_k(8);
    rebuild.mutable_header()->mutable_block()->set_size(10);
    wire::RecordHeader& second = *rebuild.add_further();
    second.set_number(number);
    second.set_ballot(ballot);
    second.mutable_block()->set_size(size);
    return ask(*old[0], request).status();
  };
  EXPECT_EQ(status_of(1, 0, 10), wire::Reply::NO_SLOT);
  EXPECT_EQ(status_of(0, 0, 10), wire::Reply::INVALID);
  EXPECT_EQ(status_of(1, 1, 10), wire::Reply::INVALID);
  EXPECT_EQ(status_of(1, 0, 0), wire::Reply::INVALID);
  EXPECT_EQ(status_of(1, 0, 4 * kMiB), wire::Reply::INVALID);
}

}  // namespace
}  // namespace shardkeep::sim
