// What calls cost in messages, and that saving them loses nothing
// (journal/decisions/network/cheap-bytes.md).
#include <map>
#include <set>

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::shared_ptr<int> count(Scenario& s, Match match) {
  auto seen = std::make_shared<int>(0);
  s.network().tap([seen, match = std::move(match)](const Packet& packet) {
    if (match(packet)) ++*seen;
  });
  return seen;
}

TEST(Cost, AnOwnersReadIsConfirmedByABareMajority) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("block").ok());
  s.wait(100ms);
  const auto marks = count(s, requests(Request::kAccept) & from(a.host()));
  EXPECT_EQ(*a.read(0), "block");
  s.wait(100ms);
  EXPECT_EQ(*marks, 8);
}

TEST(Cost, AReadTurnsToTheOtherSlotsWhenItsMajorityIsSilent) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("block").ok());
  s.wait(100ms);
  GatePtr silent = s.hold(requests(Request::kAccept) & to(s.slots(0, 6)));
  const auto takeovers = count(s, requests(Request::kPromise));
  EXPECT_EQ(*a.read(0), "block");
  EXPECT_EQ(*takeovers, 0);
}

TEST(Cost, ADeadRackHoldsUpOneReadAndNotOneForEachExtent) {
  constexpr int kExtents = 8;
  Scenario s({.racks = 14, .nodes_per_rack = 4, .limits = {.extent_records = 1}});
  ScriptedSession a = s.create("a");
  const std::string rack = open_extent(*s.manifest(kName)).slots(0).holder().rack();
  for (int i = 0; i < kExtents; ++i) {
    ASSERT_TRUE(a.append("block").ok());
    ASSERT_TRUE(s.until_rolled_to(i + 1));
  }
  s.wait(1s);
  for (Node& node : s.nodes()) {
    if (node.rack() == rack) node.power_off();
  }
  for (int i = 0; i < kExtents; ++i) {
    EXPECT_EQ(*a.read(i), "block");
    s.wait(500ms);
  }
  EXPECT_EQ(s.world().count("read.hedges"), 1);
}

TEST(Cost, AColdClientLeavesItsLookUpWithOneGatewayThatWaitsForABusyEtcd) {
  Scenario s;
  s.create("a");
  const auto lookups = count(s, requests(Request::kLookup));
  s.stop_etcd();
  const Future<ScriptedSession> b = s.resume("b");
  s.wait(800ms);
  EXPECT_EQ(*lookups, 1);
  s.thaw_etcd();
  EXPECT_TRUE(b.ok());
}

TEST(Cost, FourSilentSlotsNeedNoRollWhereRacksAllowAnExtraOne) {
  Scenario s({.racks = 19});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old", kCritical).ok());
  const GatePtr silent = s.hold(to(s.slots(0, 4)));
  const GatePtr no_rolls = s.hold(requests(Request::kPrepare));
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(*b.read(0), "old");
  EXPECT_TRUE(b.append("new", kCritical).ok());
  EXPECT_EQ(s.position(), 0);
}

TEST(Cost, AResumerSendsNoFragmentToASlotThatHasNeverAnswered) {
  Scenario s;
  s.create("a");
  const auto dead = s.slots(0, 3);
  const GatePtr silent = s.hold(to(dead));
  ScriptedSession b = *s.resume("b");
  s.wait(5ms);
  const auto wasted = count(s, requests(Request::kPut) & from(b.host()) & to(dead));
  EXPECT_TRUE(b.append("new", kCritical).ok());
  EXPECT_EQ(*wasted, 0);
  EXPECT_EQ(s.world().count("write.hedges"), 0);
}

TEST(Cost, AReaderThatAsksForTwiceWhatItsLinkCarriesStillGetsMostOfThat) {
  constexpr size_t kBlockBytes = 100'000;
  constexpr int kReads = 1800;  // 20 a second, of which the link carries 10.
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append(std::string(kBlockBytes, 'x')).ok());
  a.host().in.set_rate(10 * kBlockBytes);
  std::vector<Future<std::string>> reads;
  for (int i = 0; i < kReads; ++i) {
    reads.push_back(a.read(0));
    s.wait(50ms);
  }
  const auto is_done = [](const auto& read) { return read.is_ready() && read.ok(); };
  EXPECT_GE(std::ranges::count_if(reads, is_done), kReads / 2 * 8 / 10);
}

TEST(Cost, TheReadersOfAHotSessionShareAllItsHoldersAndALoneOneDecodesNothing) {
  constexpr int kReaders = 60;
  constexpr int kHolders = 12;
  const std::string block(32 * kKiB, 'x');
  Scenario s;
  ASSERT_TRUE(s.create("a").append(block, kCritical).ok());
  for (Host* holder : s.slots(0, kHolders)) holder->out.set_rate(10e6);
  std::vector<ScriptedSession> readers;
  readers.reserve(kReaders);
  for (int i = 0; i < kReaders; ++i) readers.push_back(*s.open("r" + std::to_string(i)));
  const auto read_together = [&](size_t count) {
    std::vector<Future<std::string>> reads;
    while (reads.size() < count) reads.push_back(readers[reads.size()].read(0));
    for (const Duration end = s.world().now() + 500ms; s.world().now() < end; s.wait(100us)) {
      for (size_t i = 0; i < count; ++i) {
        if (!reads[i].is_ready()) continue;
        EXPECT_EQ(*std::exchange(reads[i], readers[i].read(0)), block);
      }
    }
  };
  const auto of_parity = count(s, requests(Request::kGet) & to(s.slots(8, 4)));
  read_together(1);
  EXPECT_EQ(*of_parity, 0);

  read_together(kReaders);
  std::vector<std::remove_const_t<decltype(of_parity)>> gets(kHolders);
  for (int slot = 0; slot < kHolders; ++slot) {
    gets[slot] = count(s, requests(Request::kGet) & to(s.slots(slot, 1)));
  }
  const auto all = count(s, requests(Request::kGet));
  read_together(kReaders);
  for (const auto& of_one : gets) EXPECT_NEAR(1.0 * kHolders * *of_one / *all, 1, 0.3);
}

TEST(Cost, SmallBlocksThatAreWrittenOrReadTogetherShareOneMessageForEachSlot) {
  constexpr int kBlocks = 20;
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("first").ok());
  const auto puts = count(s, requests(Request::kPut) & to(s.slots(0, 1)));
  const auto gets = count(s, requests(Request::kGet) & to(s.slots(0, 1)));
  for (int i = 1; i < kBlocks; ++i) a.append(std::to_string(i));
  ASSERT_TRUE(a.append("last").ok());
  std::vector<Future<std::string>> reads;
  for (int i = 1; i < kBlocks; ++i) reads.push_back(a.read(i));
  for (int i = 1; i < kBlocks; ++i) EXPECT_EQ(*reads[i - 1], std::to_string(i));
  EXPECT_EQ(*puts, 1);
  EXPECT_EQ(*gets, 1);
}

TEST(Cost, ACallThatIsAloneIsNotPutIntoABatch) {
  Scenario s;
  ScriptedSession a = s.create("a");
  const auto batches = count(s, requests(Request::kBatch));
  ASSERT_TRUE(a.append("block").ok());
  EXPECT_EQ(*a.read(0), "block");
  EXPECT_EQ(*batches, 0);
}

TEST(Cost, QuickOverwritesShareReleasesAndEveryOneIsSent) {
  constexpr int kOverwrites = 20;
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("block").ok());
  int released = 0;
  const auto releases = count(
      s, requests(Request::kRelease) & to(s.slots(0, 1)) & [&](const Packet& packet) {
        released += packet.request->release().superseded_size();
        return true;
      });
  for (int i = 0; i < kOverwrites; ++i) ASSERT_TRUE(a.write(0, "again").ok());
  s.wait(100ms);
  EXPECT_EQ(released, kOverwrites);
  EXPECT_LT(*releases, kOverwrites / 2);
}

// The requests that are sent while it exists, apart from gossip, which goes on all the time.
struct Traffic {
  int messages = 0;
  std::set<std::pair<Host*, Host*>> connections;
  std::map<std::string, int> by_kind;
};

std::shared_ptr<Traffic> record_traffic(Scenario& s) {
  auto traffic = std::make_shared<Traffic>();
  s.network().tap([traffic](const Packet& packet) {
    if (!packet.request || packet.reply || packet.request->has_gossip()) return;
    if (packet.request->has_alert() && !packet.request->alert().look()) return;
    ++traffic->messages;
    traffic->connections.emplace(packet.from, packet.to);
    ++traffic
          ->by_kind[Request::descriptor()->FindFieldByNumber(packet.request->body_case())->name()];
  });
  return traffic;
}

void expect_at_most(const Traffic& traffic, int messages, size_t connections) {
  EXPECT_LE(traffic.messages, messages) << testing::PrintToString(traffic.by_kind);
  EXPECT_LE(traffic.connections.size(), connections);
}

// A session of 8 MiB on 24 racks, whose first quarter is critical. Its steward has finished with
// it.
class UsualSession : public testing::Test {
 protected:
  static constexpr int kBlocks = 16;
  // Long enough for all that a call causes, down to the look after the last write.
  static constexpr Duration kAftermath = 40s;

  UsualSession() {
    for (int i = 0; i < kBlocks; ++i) EXPECT_TRUE(owner_.append(block_).ok());
    s_.wait(kAftermath);
  }

  Scenario s_{{.racks = 24, .arena_bytes = 4 * kMiB}};
  ScriptedSession owner_ = s_.create("a", {.critical_first = kBlocks / 4});
  const std::string block_ = std::string(512 * kKiB, 'x');
};

TEST_F(UsualSession, ASporadicReadTakesFewMessages) {
  const auto traffic = record_traffic(s_);
  EXPECT_TRUE(owner_.read(0).ok());
  s_.wait(kAftermath);
  expect_at_most(*traffic, 18, 12);
}

TEST_F(UsualSession, ASporadicAppendTakesFewMessagesAndNoneOfTheStewards) {
  const auto traffic = record_traffic(s_);
  EXPECT_TRUE(owner_.append(block_).ok());
  s_.wait(kAftermath);
  expect_at_most(*traffic, 27, 15);
}

TEST_F(UsualSession, AColdResumeTakesFewMessagesAndNoneOfTheStewards) {
  const auto traffic = record_traffic(s_);
  ScriptedSession b = *s_.resume("b");
  std::vector<Future<std::string>> reads;
  for (int i = 0; i < kBlocks / 4; ++i) reads.push_back(b.read(i));
  for (const auto& read : reads) EXPECT_TRUE(read.ok());
  EXPECT_TRUE(b.append(block_, kCritical).ok());
  s_.wait(kAftermath);
  expect_at_most(*traffic, 145, 18);
}

TEST_F(UsualSession, ItsRepairAfterTwoRacksFailTakesFewMessages) {
  const std::vector<Node*> holders = s_.holders();
  const auto traffic = record_traffic(s_);
  holders[1]->power_off();
  holders[13]->power_off();
  s_.wait(kAftermath);
  EXPECT_EQ(s_.world().count("repair.bytes_rebuilt"), kBlocks * block_.size() / 8);
  // Of those, 17 are the clearance for the two dead nodes, and 8 its notice.
  expect_at_most(*traffic, 320, 31);
}

}  // namespace
}  // namespace shardkeep::sim
