#include "core/server/server.h"

#include <gmock/gmock.h>

#include <deque>
#include <ranges>

#include "coding/checksum.h"
#include "core/store/storage.h"
#include "core/store/witness.h"
#include "sim/etcd/etcd.h"
#include "sim/world/match.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

using wire::Reply;
using wire::Request;

constexpr ClusterId kCluster{0xc1};

// What outlives a node's process, and the process if there is one.
struct Machine {
  NodeIdentity identity;
  IdentityStore disk;
  std::vector<std::byte> arena = std::vector<std::byte>(kMiB);
  Witness witness;
  sim::Process* process = nullptr;
  std::vector<std::unique_ptr<Kv>> etcd;
  std::unique_ptr<Server> server;
};

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    settings_.founding.set_tolerance(1);
    found();
    for (uint64_t i = 1; i <= 3; ++i) {
      const std::string name = "node-" + std::to_string(i);
      machines_.push_back(
          {{.node = NodeId{i}, .name = name, .rack = "rack of " + name, .cluster_id = kCluster}});
      launch(machines_.back());
    }
    world_.run_for(5s);
  }

  void found() { etcd_.commit(Founding{"shardkeep", kCluster, settings_.founding}.txn()); }

  void launch(Machine& machine) {
    machine.process = &world_.spawn(machine.identity.name);
    machine.identity.address = machine.process->address();
    machine.etcd = etcd_.connect_to_all(*machine.process);
    machine.server =
        *Server::open(machine.process->runtime(), *machine.process, pointers_to(machine.etcd),
                      settings_, machine.identity, machine.disk, machine.arena, machine.witness);
    machine.process->listen(*machine.server);
  }

  // These act on the first machine.
  Machine& first() { return machines_.front(); }
  uint64_t incarnation() { return first().server->report().member().incarnation(); }
  void start() {
    launch(first());
    ASSERT_TRUE(world_.run_until([&] { return first().server->serving(); }));
  }
  void crash() {
    first().process->kill();
    first().server.reset();
    first().etcd.clear();
  }
  void stop() {
    bool stopped = false;
    Pending stopping = first().server->stop([&] { stopped = true; });
    ASSERT_TRUE(world_.run_until([&] { return stopped; }));
    stopping.reset();
    crash();
  }
  void reboot() {
    crash();
    std::ranges::fill(first().arena, std::byte{0});
    first().witness = {};
  }
  void take_quorum() {
    etcd_.freeze(0);
    etcd_.freeze(1);
  }

  Reply ask(const Request& request, CallBuffers buffers = {}, size_t machine = 0) {
    std::optional<Reply> reply;
    const Pending call = client_.call(machines_[machine].identity.address, request, buffers,
                                      [&](Reply& answer) { reply = answer; });
    world_.run_until([&] { return reply.has_value(); });
    return reply.value();
  }
  Reply ping() {
    Request request;
    request.mutable_ping();
    return ask(request);
  }

  // Creates the session "s", with one fragment on the first machine.
  void create_session() {
    Request request;
    request.mutable_prepare()->set_session("s");
    request.mutable_prepare()->set_session_id(1);
    const Reply prepared = ask(request);
    ASSERT_EQ(prepared.status(), Reply::OK) << prepared.detail();
    const wire::Extent& extent = prepared.prepared().extent();
    request.mutable_create()->set_prepared_at(prepared.prepared().revision());
    wire::Manifest manifest;
    manifest.set_name("s");
    manifest.set_id(1);
    *manifest.add_extents() = extent;
    manifest.mutable_extents(0)->mutable_mark()->set_owner(1);
    *request.mutable_create()->mutable_manifest() = manifest;
    ASSERT_EQ(ask(request).status(), Reply::OK);

    int slot = 0;
    while (extent.slots(slot).holder().node() != raw(first().identity.node)) ++slot;
    slot_ = slot_ref(extent, slot);
    *request.mutable_put()->mutable_slot() = slot_;
    request.mutable_put()->mutable_header()->mutable_block()->set_size(fragment_.size());
    request.mutable_put()->set_checksum(
        fragment_checksum(ExtentId{extent.id()}, slot, {}, fragment_));
    ASSERT_EQ(ask(request, {.payload = fragment_}).status(), Reply::OK);
    acknowledge(manifest.extents(0));
  }
  // Or else the steward would free the fragment, as that of a writer that died.
  void acknowledge(const wire::Extent& extent) {
    Request request;
    wire::Mark& mark = *request.mutable_accept()->mutable_mark() = extent.mark();
    mark.mutable_last_run()->set_end(1);
    mark.set_blocks(1);
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      *request.mutable_accept()->mutable_slot() = slot_ref(extent, slot);
      ASSERT_EQ(ask(request, {}, extent.slots(slot).holder().node() - 1).status(), Reply::OK);
    }
  }
  // A node that has just started first makes sure that it was not forgotten.
  Reply ask_once_admitted(const Request& request, const CallBuffers& buffers = {}) {
    const Duration deadline = world_.now() + 500ms;
    Reply reply = ask(request, buffers);
    while (reply.detail().ends_with("not forgotten") && world_.now() < deadline)
      reply = ask(request, buffers);
    return reply;
  }
  bool serves_the_fragment() {
    Request request;
    *request.mutable_get()->mutable_slot() = slot_;
    request.mutable_get()->set_length(fragment_.size());
    std::vector<std::byte> bytes(fragment_.size());
    return ask_once_admitted(request, {.receive_buffer = bytes}).status() == Reply::OK &&
           bytes == fragment_;
  }
  Reply::Status vote() {
    Request request;
    *request.mutable_promise()->mutable_slot() = slot_;
    request.mutable_promise()->set_ballot(++ballot_);
    return ask_once_admitted(request).status();
  }

  sim::World world_;
  sim::Etcd etcd_{world_, 3};
  sim::Process& client_ = world_.spawn("client");
  ServerSettings settings_;
  std::deque<Machine> machines_;
  const std::vector<std::byte> fragment_ = std::vector(1000, std::byte{42});
  wire::SlotRef slot_;
  uint64_t ballot_ = 0;
};

TEST_F(ServerTest, StoresASessionReportsItsMemoryAndGivesItBackOnDeletion) {
  const uint64_t free = ping().free_bytes();
  create_session();
  EXPECT_TRUE(serves_the_fragment());
  EXPECT_LT(ping().free_bytes(), free - fragment_.size());
  Request request;
  request.mutable_node_status();
  EXPECT_EQ(ask(request).report().memory().fragment_bytes(), 1024);

  request.mutable_remove()->set_session("s");
  request.mutable_remove()->set_session_id(1);
  request.mutable_remove()->set_closed_extent(slot_.extent());
  ASSERT_EQ(ask(request).status(), Reply::OK);
  world_.run_for(1s);
  EXPECT_EQ(first().server->report().memory().holdings(), 0);
  EXPECT_EQ(first().server->report().memory().fragment_bytes(), 0);
}

TEST_F(ServerTest, WithoutItsWitnessItServesItsFragmentsAndHasNoVote) {
  create_session();
  crash();
  first().witness = {};
  start();
  EXPECT_TRUE(serves_the_fragment());
  EXPECT_EQ(vote(), Reply::WRONG_INCARNATION);
}

TEST_F(ServerTest, KeepsItsVoteOverCleanStopsAndCrashes) {
  create_session();
  for (const bool cleanly : {true, true, false, false, true}) {
    cleanly ? stop() : crash();
    start();
    EXPECT_EQ(vote(), Reply::OK);
  }
}

TEST_F(ServerTest, AnArenaFromAnEarlierCleanStopHasNoVote) {
  create_session();
  stop();
  const auto at_the_stop = first().arena;
  start();
  ASSERT_EQ(vote(), Reply::OK);
  for (const bool cleanly : {true, false}) {
    cleanly ? stop() : crash();
    first().arena = at_the_stop;
    start();
    EXPECT_NE(vote(), Reply::OK);
    ASSERT_TRUE(world_.run_until([&] { return first().server->has_registered(); }));
    EXPECT_EQ(vote(), Reply::WRONG_INCARNATION);
  }
}

TEST_F(ServerTest, ACleanStopIsWorthNothingWithoutTheArena) {
  const uint64_t before = incarnation();
  stop();
  std::ranges::fill(first().arena, std::byte{0});
  start();
  EXPECT_NE(incarnation(), before);
}

TEST_F(ServerTest, StopsAnsweringBeforeItLeavesItsNotice) {
  create_session();
  const auto gate = world_.network().hold(sim::etcd_writes());
  const Pending stopping = first().server->stop([] {});
  EXPECT_EQ(vote(), Reply::UNAVAILABLE);
}

TEST_F(ServerTest, AStartThatDiesBeforeItServesKeepsItsVote) {
  create_session();
  stop();
  launch(first());
  crash();
  start();
  EXPECT_EQ(vote(), Reply::OK);
}

TEST_F(ServerTest, WithoutAQuorumItStopsStartsAndKeepsItsVote) {
  create_session();
  for (const bool cleanly : {true, false}) {
    take_quorum();
    cleanly ? stop() : crash();
    start();
    EXPECT_FALSE(serves_the_fragment());
    EXPECT_EQ(vote(), Reply::UNAVAILABLE);
    for (const int member : {0, 1}) etcd_.thaw(member);
    world_.run_for(3s);
    EXPECT_TRUE(serves_the_fragment());
    EXPECT_EQ(vote(), Reply::OK);
  }
}

TEST_F(ServerTest, RemembersThatEtcdWentBackUntilThatIsAccepted) {
  const Revision backup = etcd_.commit({}).revision;
  create_session();
  world_.run_for(10s);
  etcd_.roll_back_to(backup);
  world_.run_for(10s);
  for (int i = 0; i < 100; ++i) etcd_.commit({.writes = {{"filler", "1"}}});
  crash();
  start();
  world_.run_for(1min);
  EXPECT_EQ(first().server->report().memory().fragments(), 1);
  EXPECT_THAT(first().server->report().alarms(),
              testing::Contains(testing::HasSubstr("went back")));

  Request request;
  request.mutable_accept_rollback();
  EXPECT_EQ(ask(request).status(), Reply::INVALID) << "it names no cluster";
  request.set_to_cluster(raw(first().disk.record().cluster_id));
  const uint64_t before = incarnation();
  EXPECT_TRUE(ask(request).accepted().has_begun_it());
  world_.run_for(1min);
  EXPECT_NE(incarnation(), before);
  EXPECT_EQ(first().server->report().memory().fragments(), 1);
  request.set_from_era(first().server->store().anchor().epoch());
  request.mutable_list_holdings()->set_scope(wire::ListHoldings::END_SPARING);
  EXPECT_TRUE(ask(request).has_holdings());
  world_.run_for(1min);
  EXPECT_EQ(first().server->report().memory().fragments(), 0);
  EXPECT_THAT(first().server->report().alarms(), testing::IsEmpty());
}

TEST_F(ServerTest, DoesNotVoteFromTheMomentThatItKnowsThatEtcdWentBack) {
  const Revision backup = etcd_.commit({}).revision;
  create_session();
  Request request;
  *request.mutable_accept()->mutable_slot() = slot_;
  wire::Mark& mark = *request.mutable_accept()->mutable_mark();
  mark.mutable_last_run()->set_end(1);
  mark.set_closed(true);
  ASSERT_EQ(ask(request).status(), Reply::OK);
  etcd_.roll_back_to(backup);
  request.mutable_lookup()->set_session("s");
  request.mutable_lookup()->set_linearizable(true);
  ask(request);
  ASSERT_TRUE(world_.run_until([&] { return !first().server->report().alarms().empty(); }));
  *request.mutable_peek()->mutable_slot() = slot_;
  EXPECT_EQ(ask(request).status(), Reply::UNREACHABLE);
}

TEST_F(ServerTest, FreesNothingWhenEtcdLosesAChangeThatTheNodeOnlyHeardOf) {
  const Revision backup = etcd_.commit({}).revision;
  create_session();
  world_.run_for(1ms);
  etcd_.roll_back_to(backup);
  Request request;
  request.mutable_manifest_changed()->set_session("s");
  for (Machine& machine : machines_) machine.server->handle(request, {}, [](auto&&...) {});
  world_.run_for(1min);
  for (const Machine& machine : machines_) {
    EXPECT_EQ(machine.server->report().memory().holdings(), 1);
    EXPECT_THAT(machine.server->report().alarms(), testing::Not(testing::IsEmpty()));
  }
}

TEST_F(ServerTest, RestartedAgainstAnotherEtcdItRaisesAnAlarmAndKeepsItsData) {
  create_session();
  const uint64_t bytes = first().server->report().memory().fragment_bytes();
  ASSERT_GT(bytes, 0);
  crash();
  etcd_.replace_with_empty_cluster();
  start();
  world_.run_for(1min);
  EXPECT_EQ(vote(), Reply::UNAVAILABLE) << "its own etcd may have it as forgotten";
  EXPECT_EQ(first().server->report().memory().fragment_bytes(), bytes);
  EXPECT_THAT(first().server->report().alarms(), testing::Not(testing::IsEmpty()));
}

TEST_F(ServerTest, RefusesToOpenWithABadSettingOrSomeoneElsesArena) {
  stop();
  const auto opens = [&](const ServerSettings& settings, const NodeIdentity& identity) {
    const auto kv = etcd_.connect(client_, 0);
    return Server::open(client_.runtime(), client_, {kv.get()}, settings, identity, first().disk,
                        first().arena, first().witness)
        .ok();
  };
  NodeIdentity rackless = first().identity;
  rackless.rack.clear();
  EXPECT_FALSE(opens(settings_, rackless));
  NodeIdentity another = first().identity;
  another.node = NodeId{9};
  EXPECT_FALSE(opens(settings_, another));
  EXPECT_FALSE(opens({.repair_reserve = 2}, first().identity));
  EXPECT_TRUE(opens(settings_, first().identity));
}

TEST_F(ServerTest, RefusesAnotherNameRackOrClusterWithOrWithoutItsArena) {
  for (const bool rebooted : {false, true}) {
    for (const auto& [field, flag] : {std::pair(&NodeIdentity::name, "--name=node-1"),
                                      std::pair(&NodeIdentity::rack, "--rack=rack of node-1"),
                                      std::pair(&NodeIdentity::cluster, "--cluster=shardkeep")}) {
      rebooted ? reboot() : stop();
      NodeIdentity changed = first().identity;
      changed.*field = "other";
      const auto kv = etcd_.connect(client_, 0);
      const auto server = Server::open(client_.runtime(), client_, {kv.get()}, settings_, changed,
                                       first().disk, first().arena, first().witness);
      ASSERT_FALSE(server.ok()) << flag;
      EXPECT_THAT(server.error().message, testing::HasSubstr(std::string("Start it with ") + flag));
      start();
      EXPECT_TRUE(world_.run_until([&] { return first().server->ready(); }));
    }
  }
}

TEST_F(ServerTest, ARebootedNodeFoundsNoClusterInTheWrongEtcd) {
  for (Machine& machine : machines_ | std::views::drop(1)) machine.process->pause();
  reboot();
  etcd_.replace_with_empty_cluster();
  start();
  world_.run_for(1min);
  EXPECT_FALSE(first().server->ready());
  EXPECT_THAT(first().server->report().alarms(),
              testing::Contains(testing::HasSubstr("the right etcd")));

  found();
  Request request;
  request.mutable_accept_rollback();
  request.set_to_cluster(raw(first().disk.record().cluster_id));
  ASSERT_TRUE(ask(request).accepted().has_begun_it());
  for (const bool reboots : {false, true}) {
    if (reboots) reboot(), start();
    world_.run_for(1min);
    EXPECT_TRUE(first().server->ready());
  }
}

TEST_F(ServerTest, ANewNodeNeedsTheClustersIdAndAMemberDoesNot) {
  const auto refusal = [&](ClusterId given) {
    first().identity.cluster_id = given;
    const auto kv = etcd_.connect(client_, 0);
    const auto server =
        Server::open(client_.runtime(), client_, {kv.get()}, settings_, first().identity,
                     first().disk, first().arena, first().witness);
    return server ? "" : server.error().message;
  };
  reboot();
  EXPECT_THAT(refusal(ClusterId{7}), testing::HasSubstr("with --cluster-id=00000000000000c1"));
  EXPECT_EQ(refusal({}), "");
  start();
  ASSERT_TRUE(world_.run_until([&] { return first().server->ready(); }));
  reboot();
  first().disk = {};
  EXPECT_THAT(refusal({}), testing::HasSubstr("needs --cluster-id"));
}

TEST_F(ServerTest, ANewNodeWithAMistypedIdJoinsOnceThatIsMended) {
  reboot();
  first().disk = {};
  first().identity.node = NodeId{5};
  first().identity.may_replace = true;
  first().identity.cluster_id = ClusterId{7};
  launch(first());
  world_.run_for(1min);
  EXPECT_FALSE(first().server->serving());
  EXPECT_THAT(first().server->report().alarms(),
              testing::ElementsAre(testing::HasSubstr("does not have the id 0000000000000007")));
  crash();
  first().identity.cluster_id = kCluster;
  start();
  world_.run_for(1min);
  EXPECT_TRUE(first().server->ready());
  EXPECT_THAT(first().server->report().alarms(), testing::IsEmpty());
}

TEST_F(ServerTest, ASettingThatTheClusterWasNotFoundedWithIsAnAlarm) {
  const auto alarms_with = [&](const std::function<void(wire::ClusterSettings&)>& set) {
    stop();
    set(settings_.founding = {});
    start();
    world_.run_for(5s);
    return first().server->report().alarms();
  };
  using testing::ElementsAre, testing::HasSubstr;
  EXPECT_THAT(alarms_with([](auto& s) { s.set_tolerance(3); }),
              ElementsAre(HasSubstr("`tolerance` is 3, but the cluster was founded with 1")));
  EXPECT_THAT(alarms_with([](auto& s) { s.set_max_k(4); }), ElementsAre(HasSubstr("`max_k`")));
  EXPECT_THAT(alarms_with([](auto& s) { s.set_critical_parity(4); }),
              ElementsAre(HasSubstr("`critical_parity`")));
  EXPECT_THAT(alarms_with([](auto& s) { s.set_max_k(8); }), ElementsAre());
  EXPECT_THAT(alarms_with([](auto&) {}), ElementsAre());
}

TEST_F(ServerTest, ARequestThatItDoesNotKnowIsInvalid) {
  EXPECT_EQ(ask({}).status(), Reply::INVALID);
}

}  // namespace
}  // namespace shardkeep
