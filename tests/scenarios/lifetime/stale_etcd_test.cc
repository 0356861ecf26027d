// Whether a session exists, when a member of etcd answers from the past.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

KvReply sample_etcd(Scenario& s) {
  const Future<KvReply> sample(s.world());
  const auto etcd = s.etcd().connect(s.client("sampler").process(), 0);
  const Pending sampling = etcd->txn({}, sample.callback());
  return *sample;
}

// catalog.h: "etcd 3.4 can serve a stale 'linearizable' read after a pause". The fake never
// does, so this answers the held reads in its place, until the call has ended.
template <typename T>
void answer_as_before(Scenario& s, Gate& reads, const KvReply& before, const Future<T>& call) {
  s.world().run_until([&] {
    const std::vector<PacketPtr> held = reads.held();
    reads.drop();
    for (const PacketPtr& packet : held) {
      auto& exchange = static_cast<EtcdExchange&>(*packet);
      KvReply stale = s.etcd().keys().read_at(exchange.txn(), before.revision);
      stale.cluster_id = before.cluster_id;
      stale.term = before.term;
      exchange.answer(stale);
    }
    return call.is_ready();
  });
}

int resumes_that_say_not_found(bool is_full) {
  Scenario s({.racks = 14, .nodes_per_rack = 4});
  const KvReply before = sample_etcd(s);
  EXPECT_TRUE(s.create("a").append("a0").ok());

  if (is_full) s.etcd().fill();
  const GatePtr reads = s.hold(to(s.etcd().host(0)) & ~etcd_writes());
  int not_found = 0;
  for (int i = 0; i < 20; ++i) {
    const Future<ScriptedSession> resumed = s.resume("worker-" + std::to_string(i));
    answer_as_before(s, *reads, before, resumed);
    not_found += resumed.outcome() == "not_found";
  }
  return not_found;
}

TEST(StaleEtcd, DoesNotMakeAResumeSayNotFound) { EXPECT_EQ(resumes_that_say_not_found(false), 0); }

TEST(StaleEtcd, ThatIsFullDoesNotMakeAResumeSayNotFound) {
  EXPECT_EQ(resumes_that_say_not_found(true), 0);
}

TEST(StaleEtcd, ControlInWhichAFullOneSaysThatAMissingSessionIsNotFound) {
  Scenario s;
  s.etcd().fill();
  EXPECT_EQ(s.resume("a").outcome(), "not_found");
}

// The extent that was open in the stale manifest has been dropped, and its slots are freed.
TEST(StaleEtcd, DoesNotMakeAResumeSayLost) {
  Scenario s({.racks = 14, .nodes_per_rack = 4, .limits = {.extent_records = 2}});
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  const KvReply before = sample_etcd(s);
  const std::vector<Node*> first = s.holders();
  Node& gateway = *std::ranges::find_if(
      s.nodes(), [&](Node& node) { return std::ranges::count(first, &node) == 0; });
  const GatePtr reads =
      s.hold(from(gateway.host()) & to({&s.etcd().host(0), &s.etcd().host(1), &s.etcd().host(2)}) &
             ~etcd_writes());
  GatePtr writes = s.hold(from(gateway.host()) & etcd_writes());
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(a.write(0, "a0").ok());
  s.wait(20s);
  writes->drop();

  Client client(s.world(), "worker", {gateway.host().address}, {});
  const Future<ScriptedSession> resumed = ScriptedSession::resume(client, kName);
  answer_as_before(s, *reads, before, resumed);
  EXPECT_EQ(resumed.outcome(), "ok");
}

TEST(StaleEtcd, DoesNotMakeACreateSayThatADeletedSessionExists) {
  Scenario s({.racks = 14, .nodes_per_rack = 4});
  const auto name_of = [](int i) { return "session-" + std::to_string(i); };
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(ScriptedSession::create(s.client("a"), name_of(i)).ok());
  const KvReply before = sample_etcd(s);
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(ScriptedSession::remove(s.client("a"), name_of(i)).ok());

  const GatePtr reads = s.hold(to(s.etcd().host(0)) & ~etcd_writes());
  for (int i = 0; i < 20; ++i) {
    const auto created = ScriptedSession::create(s.client("b-" + std::to_string(i)), name_of(i));
    answer_as_before(s, *reads, before, created);
    EXPECT_NE(created.outcome(), "exists");
  }
}

TEST(StaleEtcd, HidesNoSessionFromAListing) {
  Scenario s({.racks = 14, .nodes_per_rack = 4});
  const KvReply before = sample_etcd(s);
  const GatePtr reads = s.hold(to(s.etcd().host(0)) & ~etcd_writes());
  const auto created = ScriptedSession::create(s.client("a"), kName);
  answer_as_before(s, *reads, before, created);
  ASSERT_TRUE(created.ok());

  Request request;
  request.mutable_list_sessions();
  for (Node& node : s.nodes()) {
    const Future<wire::Reply> listed(s.world());
    node.server().handle(
        request, {}, [done = listed.callback()](const wire::Reply& reply, auto) { done(reply); });
    answer_as_before(s, *reads, before, listed);
    EXPECT_THAT((*listed).names().names(), ElementsAre(kName));
  }
}

TEST(StaleEtcd, ControlInWhichAFullOneSaysThatASessionExists) {
  Scenario s;
  s.create("a");
  s.etcd().fill();
  EXPECT_EQ(ScriptedSession::create(s.client("b"), kName).outcome(), "exists");
}

}  // namespace
}  // namespace shardkeep::sim
