// One event sends a whole cluster to etcd at once, so its members stagger their calls
// (core/catalog/fleet_pace.h).
#include <fmt/core.h>

#include <ranges>

#include "core/catalog/fleet_pace.h"
#include "core/membership/registrar.h"
#include "core/session/tuning.h"
#include "core/store/storage.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class Crowd : public RepairTest {
 protected:
  static constexpr int kSessions = 20;
  static constexpr int kMembers = 4000;

  // A few nodes are real. The others are only in the member list, which is what sets the pace.
  void SetUp() override {
    start();
    const KeySpace& keys = cluster().etcd().keys();
    const std::string key =
        keys.range({.key = "shardkeep/", .end = "shardkeep0"}, keys.revision()).entries[0].key;
    const std::string prefix = key.substr(0, key.find("members/"));
    KvTxn txn;
    for (size_t number = cluster().nodes().size(); number < kMembers; ++number) {
      wire::Member member;
      member.set_node(number);
      member.set_name(fmt::format("absent-{}", number));
      member.set_address(member.name());
      member.set_rack("absent");
      member.set_departed(true);
      wire::Stored stored;
      stored.set_value(member.SerializeAsString());
      txn.writes.push_back({prefix + member_key(member.name()), stored.SerializeAsString()});
    }
    cluster().etcd().commit(txn);
    for (Node& node : cluster().nodes()) {
      node.crash();
      node.start();
    }
    run_for(5min);
  }

  std::vector<ScriptedSession> fill_all() {
    std::vector<ScriptedSession> owners;
    for (int session = 0; session < kSessions; ++session) {
      owners.push_back(fill(std::to_string(session), 1, 0));
    }
    return owners;
  }

  void write_for(int seconds, std::vector<ScriptedSession>& owners) {
    for (; seconds > 0; --seconds, run_for(1s)) {
      for (ScriptedSession& owner : owners) owner.append("more");
    }
  }

  // Tells the cluster of failed members that hold nothing, which makes its turns longer.
  void report_failures(int members) {
    Node& node = cluster().nodes().front();
    wire::Request request;
    wire::Gossip& gossip = *request.mutable_gossip();
    gossip.set_cluster(node.server().store().anchor().cluster());
    gossip.set_to(raw(node.id()));
    gossip.mutable_about_you()->set_registered_at(1);
    gossip.mutable_about_you()->set_accused(true);
    wire::Member& member = *gossip.mutable_about_you()->mutable_member();
    for (int number = 0; number < members; ++number) {
      member.set_node(kMembers + number);
      member.set_name(fmt::format("failed-{}", number));
      member.set_address(member.name());
      member.set_rack("failed");
      node.server().handle(request, {}, [](const wire::Reply&, const Bytes&) {});
    }
  }

  int sessions_open_on(Node& node) {
    int sessions = 0;
    for (int session = 0; session < kSessions; ++session) {
      sessions += static_cast<int>(std::ranges::count(holders(std::to_string(session)), &node));
    }
    return sessions;
  }
};

// Their rolls are spread over a quarter of a minute.
TEST_F(Crowd, OwnersSpreadTheRollsThatOneFailureCallsFor) {
  std::vector<ScriptedSession> owners = fill_all();
  Node& victim = *holders("0")[0];
  const int hit = sessions_open_on(victim);
  victim.power_off();
  write_for(10, owners);
  EXPECT_GT(sessions_open_on(victim), hit / 2);
  write_for(30, owners);
  EXPECT_EQ(sessions_open_on(victim), 0);
  EXPECT_EQ(count("repair.rolls"), 0);
}

// Stewards begin within 5 s of a failure at this size.
TEST_F(Crowd, NoOwnerRollsBeforeStewardsCanHaveBegun) {
  std::vector<ScriptedSession> owners = fill_all();
  holders("0")[0]->power_off();
  write_for(5, owners);
  EXPECT_EQ(count("owner.rolls"), 0);
}

TEST_F(Crowd, LittleDamageIsRepairedAtOnceHoweverLargeTheFleet) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < kSessions; ++session) leave(std::to_string(session), 1, 0);
  holders("0")[0]->power_off();
  run_for(10s);
  EXPECT_TRUE(all_are_whole());
}

TEST_F(Crowd, NewsOfAReturnIsNotHeldBackForTheSakeOfEtcd) {
  for (int session = 0; session < kSessions; ++session) leave(std::to_string(session), 1, 0);
  Node& victim = *holders("0")[0];
  victim.process().pause();
  run_for(10s);
  const uint64_t passes = count("repair.full_visits");
  victim.process().resume();
  run_for(failure_batch_delay(kMembers) / 2);
  EXPECT_GT(count("repair.full_visits") - passes, sessions_open_on(victim) / 2);
}

TEST_F(Crowd, AStewardDoesNotWaitForTheTurnOfAnOwnerThatWritesAndEachSessionRollsOnce) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  std::vector<ScriptedSession> owners = fill_all();
  Node& victim = *holders("0")[0];
  const int hit = sessions_open_on(victim);
  victim.power_off();
  write_for(10, owners);
  EXPECT_EQ(sessions_open_on(victim), 0);
  write_for(30, owners);
  EXPECT_EQ(count("repair.rolls") + count("owner.rolls"), hit);
}

TEST_F(Crowd, WorkThatAFewHoldersMakePossibleDoesNotWaitLongerInALargeFleet) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < 4 * kSessions; ++session) leave(std::to_string(session), 0, 1);
  const std::vector<Node*> victims = holders("0");
  victims[0]->power_off();
  for (const int slot : {1, 2}) victims[slot]->process().pause();
  run_for(80s);
  ASSERT_FALSE(all_are_whole()) << "blocks that all three held cannot be rebuilt yet";
  for (const int slot : {1, 2}) victims[slot]->process().resume();
  run_for(8s);
  EXPECT_TRUE(all_are_whole());
}

// The turns take about 15 s here. A roll gives a few sessions another steward, and if that one
// waited for a turn too, their moves would end seconds after the roll.
TEST_F(Crowd, ASessionWaitsForOneTurnThoughItsRollGivesItAnotherSteward) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < 10 * kSessions; ++session) leave(std::to_string(session), 1, 0);
  std::map<std::string, Duration> rolled_at;
  std::map<std::string, Duration> waits;  // From a session's roll to the end of its move.
  cluster().tap_manifests([&](const wire::Manifest& manifest) {
    if (manifest.extents_size() < 2) return;
    const Duration now = cluster().world().now();
    rolled_at.try_emplace(manifest.name(), now);
    if (std::ranges::none_of(manifest.extents(0).slots(), &wire::Slot::has_incoming)) {
      waits.try_emplace(manifest.name(), now - rolled_at[manifest.name()]);
    }
  });
  report_failures(100);
  cluster().nodes().back().power_off();
  run_for(40s);

  ASSERT_TRUE(all_are_whole());
  ASSERT_GT(waits.size(), 5 * kSessions);
  const auto [first_roll, last_roll] = std::ranges::minmax(std::views::values(rolled_at));
  ASSERT_GT(last_roll - first_roll, 5s) << "the turns are too short to show a second wait";
  // At first, a new steward may not have acted on the failure yet.
  const Duration all_know_at = first_roll + 2 * failure_batch_delay(kMembers);
  for (const auto& [session, wait] : waits) {
    EXPECT_LT(rolled_at[session] + wait, std::max(rolled_at[session], all_know_at) + 1s) << session;
  }
}

// On idle machines these turns take less than 15 s.
TEST_F(Crowd, BusyMachinesPutOffTheirTurnsAndStillFinish) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < 10 * kSessions; ++session) leave(std::to_string(session), 1, 0);
  for (Node& node : cluster().nodes()) node.host().extra_delay = 1us;
  report_failures(100);
  Node& victim = cluster().nodes().back();
  const auto any_names_it = [&] {
    return std::ranges::any_of(written_, [&](auto& entry) { return names(entry.first, victim); });
  };
  victim.power_off();
  run_for(25s);
  EXPECT_TRUE(any_names_it());
  run_for(35s);
  EXPECT_FALSE(any_names_it());
  EXPECT_TRUE(all_are_whole());
}

// Bulk blocks have no margin left then, although only one holder is down.
TEST_F(Crowd, SessionsDoNotWaitIfOneHolderIsDownAndAnotherHasComeBackEmpty) {
  for (int session = 0; session < 10 * kSessions; ++session) leave(std::to_string(session), 0, 1);
  run_for(5s);
  Node& emptied = cluster().nodes()[1];
  Node& dead = cluster().nodes()[2];
  for (Node& node : cluster().nodes()) node.host().extra_delay = 1us;
  report_failures(100);
  run_for(4s);  // Until everybody knows of those, so that the turns are long.
  emptied.power_off();
  emptied.power_on();
  run_for(3s);
  dead.power_off();
  const auto all_have_margin = [&] {
    return std::ranges::all_of(written_, [&](auto& entry) { return copies(entry.first)[0] > 8; });
  };
  ASSERT_FALSE(all_have_margin());
  EXPECT_TRUE(within(8s, all_have_margin));
}

// Such a node takes etcd for very slow, and rests for 22 s between changes.
TEST_F(Crowd, ChangesDoNotWaitForTheirTurnAtGatewaysThatAreCutOffFromEtcd) {
  std::vector<Host*> etcd;
  for (int member = 0; member < cluster().etcd().size(); ++member)
    etcd.push_back(&cluster().etcd().host(member));
  std::vector<Host*> cut_off;
  for (int node = 0; node < 4; ++node) cut_off.push_back(&cluster().nodes()[node].host());
  const GatePtr cut = cluster().network().cut(cut_off, etcd);
  for (int session = 0; session < 60; ++session) {
    const std::string name = std::to_string(session);
    const Duration began = cluster().world().now();
    ASSERT_TRUE(ScriptedSession::create(cluster().client(name), name, {}).ok());
    EXPECT_LT(cluster().world().now() - began, kGatewaySlowToChangeAfter) << name;
  }
}

// Sealed extents keep the old incarnations of holders that were filled again long ago.
TEST_F(Crowd, SessionsStillTakeTurnsLongAfterARollingReboot) {
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < 10 * kSessions; ++session) leave(std::to_string(session), 1, 0);
  for (int node = 0; node < 19; ++node) {
    cluster().nodes()[node].power_off();
    cluster().nodes()[node].power_on();
    run_for(40s);
  }
  run_for(2min);
  ASSERT_TRUE(all_are_whole());
  report_failures(100);
  run_for(4s);
  const uint64_t before = count("repair.rolls");
  cluster().nodes().back().power_off();
  run_for(5s);
  cluster().nodes()[10].crash();  // It keeps its memory.
  cluster().nodes()[10].start();
  run_for(1s);
  const uint64_t early = count("repair.rolls") - before;
  run_for(20s);
  EXPECT_LT(early, (count("repair.rolls") - before) / 2);
}

using LongBacklog = RepairTest;

TEST_F(LongBacklog, SessionsTakeTurnsAndEachNeedsOnlyTheWritesThatItsTurnAllowsFor) {
  constexpr int kSessions = 1400;
  start({.racks = 20, .arena_bytes = 8 * kMiB});
  steer([](wire::Steer& s) { s.set_eager(true); });
  for (int session = 0; session < kSessions; ++session) leave(std::to_string(session), 1, 0);
  Node& victim = *holders("0")[0];
  const auto sessions_on_victim = [&] {
    int sessions = 0;
    for (int session = 0; session < kSessions; ++session) {
      sessions += names(std::to_string(session), victim);
    }
    return sessions;
  };
  const int hit = sessions_on_victim();
  int writes = 0;
  cluster().tap_manifests([&](const wire::Manifest&) { ++writes; });
  victim.power_off();
  const auto run_until = [&](std::string_view counter, double at_least) {
    Duration taken{};
    for (; count(counter) < at_least && taken < 20s; taken += 5ms) run_for(5ms);
    return taken;
  };
  const Revision before = cluster().etcd().keys().revision();
  run_until("repair.rolls", 1);
  const Duration rolling = run_until("repair.rolls", hit);
  EXPECT_LT(run_until("repair.swaps", 2 * hit), 2s);
  // The turns may come sooner only as far as the writes share transactions.
  const int64_t transactions = cluster().etcd().keys().revision() - before;
  const int64_t paced = std::max<int64_t>(transactions, hit * kWritesPerRepair / kSpeedupOfGroups);
  EXPECT_GT(rolling, paced * kCatalogTimePerWrite / 2);
  EXPECT_EQ(sessions_on_victim(), 0);
  EXPECT_EQ(writes, hit * kWritesPerRepair);
  EXPECT_TRUE(is_whole("0"));
}

}  // namespace
}  // namespace shardkeep::sim
