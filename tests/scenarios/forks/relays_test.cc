// A hot base reaches its forks through relays, whose answers are only hints (F8).
#include "base/hash.h"
#include "tests/scenarios/forks/keeping.h"
#include "wire/relay.h"

namespace shardkeep::sim {
namespace {

constexpr uint32_t kBlocks = 12;

// One reader for each of 48 nodes, on that node's host.
class HotBase : public testing::Test {
 protected:
  HotBase() {
    for (uint32_t i = 0; i < kBlocks; ++i) {
      std::string text(i % 3 == 0 ? 600'003 : 1'000 + i, ' ');
      for (size_t at = 0; at < text.size(); ++at) text[at] = static_cast<char>(mix(i, at));
      bytes += text.size();
      texts.push_back(std::move(text));
    }
    snapshot = *s.parent(texts).snapshot();
    s.network().tap([this](const Packet& packet) {
      if (!packet.reply || !packet.request->has_get()) return;
      const wire::Get& get = packet.request->get();
      if (packet.reply->status() != wire::Reply::OK) return;
      (get.relayed() ? from_relays : from_holders) += get.length();
      if (packet.from != packet.to) sent[packet.from] += get.length();
      if (packet.from != packet.to) received[packet.to] += get.length();
    });
  }

  struct Reading {
    ScriptedSession session;
    StreamId stream{};
    Texts texts;
    bool has_ended = false;
  };

  // Each client is a process of its own on that host.
  void add_reader(const std::string& host) {
    std::vector<Address> seeds;
    for (Node& node : s.nodes()) seeds.push_back(node.host().address);
    Client& client = clients.emplace_back(s.world(), host, seeds, Limits{});
    const std::string name = "fork-" + std::to_string(readings.size());
    readings.push_back({*ScriptedSession::fork(client, snapshot, name)});
  }
  void add_a_reader_on_each_host() {
    for (Node& node : s.nodes()) add_reader(node.name());
  }
  void read_on(Reading& reading) {
    reading.session.handle().next(reading.stream, kScriptTimeout, [this, &reading](auto block) {
      EXPECT_TRUE(block.ok()) << block.error().message;
      reading.has_ended = !block || !*block;
      if (reading.has_ended) return;
      reading.texts.emplace_back(reinterpret_cast<const char*>((*block)->data.data()),
                                 (*block)->data.size());
      read_on(reading);
    });
  }
  // They all resume at once, as cold processes would.
  void begin() {
    std::vector<Future<ScriptedSession>> resumed;
    for (Reading& reading : readings) {
      const std::string name = reading.session.handle().log().manifest().name();
      Client& client = reading.session.client();
      client.crash();
      client.restart();
      resumed.push_back(ScriptedSession::resume(client, name));
    }
    for (size_t i = 0; i < readings.size(); ++i) readings[i] = {*resumed[i]};
    for (Reading& reading : readings) {
      reading.stream = reading.session.handle().open_stream(Blocks::kAll, {});
      read_on(reading);
    }
    began = s.world().now();
  }
  void expect_all_to_be_read() {
    ASSERT_TRUE(
        s.world().run_until([&] { return std::ranges::all_of(readings, &Reading::has_ended); }));
    for (const Reading& reading : readings) EXPECT_TRUE(reading.texts == texts);
  }
  static Match loads_at_rank(uint32_t rank) {
    return requests(Request::kLoad) &
           [rank](const Packet& packet) { return packet.request->load().rank() == rank; };
  }
  Node& node_that_gets(const Match& match) {
    const GatePtr gate = s.hold(match);
    begin();
    check(s.until_held(gate), "a relay is asked");
    return *s.find_node(NodeId{gate->held().front()->request->to_node()});
  }

  Family s{{.racks = 16, .nodes_per_rack = 3, .arena_bytes = 4 * kMiB}};
  Texts texts;
  uint64_t bytes = 0;
  Snapshot snapshot;
  std::deque<Client> clients;
  std::deque<Reading> readings;
  Duration began{};
  uint64_t from_holders = 0;
  uint64_t from_relays = 0;
  std::map<Host*, uint64_t> sent;
  std::map<Host*, uint64_t> received;
};

TEST_F(HotBase, ALoneForkReadsFromTheHolders) {
  add_reader("lone");
  begin();
  expect_all_to_be_read();
  EXPECT_EQ(from_relays, 0);
}

// The first seven readers have not been told of the relays.
TEST_F(HotBase, NoNodeSendsMuchMoreThanOneReaderReceives) {
  add_a_reader_on_each_host();
  begin();
  expect_all_to_be_read();
  EXPECT_LE(from_holders, 9 * bytes);
  for (const auto& [host, its_bytes] : sent) EXPECT_LE(its_bytes, 5 * bytes / 2) << host->name;
}

TEST_F(HotBase, AHostFetchesItAboutOnceForAllItsReaders) {
  add_a_reader_on_each_host();
  Node& crowded = s.nodes()[20];
  for (int i = 0; i < 10; ++i) add_reader(crowded.name());
  begin();
  expect_all_to_be_read();
  EXPECT_LE(received[&crowded.host()], 4 * bytes);
}

TEST_F(HotBase, ReadersOnOtherHostsUseRelaysToo) {
  for (int i = 0; i < 40; ++i) add_reader("elsewhere-" + std::to_string(i));
  begin();
  expect_all_to_be_read();
  EXPECT_LE(from_holders, 9 * bytes);
}

TEST_F(HotBase, AFrozenRelayAtTheTopIsPassedOver) {
  add_a_reader_on_each_host();
  node_that_gets(loads_at_rank(1)).process().pause();
  expect_all_to_be_read();
  EXPECT_LE(s.world().now() - began, 1s);
  EXPECT_LE(from_holders, 12 * bytes);
}

TEST_F(HotBase, AFrozenRootIsPassedOver) {
  add_a_reader_on_each_host();
  node_that_gets(loads_at_rank(kRootRank)).process().pause();
  expect_all_to_be_read();
  EXPECT_LE(s.world().now() - began, 1s);
  EXPECT_LE(from_holders, 12 * bytes);
}

TEST_F(HotBase, RelaysThatNeverDeliverCostOneWait) {
  add_a_reader_on_each_host();
  const GatePtr gate = s.hold(requests(Request::kLoad));
  begin();
  expect_all_to_be_read();
  EXPECT_LE(s.world().now() - began, kRelaysLoadWithin + 2s);
}

TEST_F(HotBase, DamagedBytesReachNoReader) {
  add_a_reader_on_each_host();
  begin();
  s.network().conditions().flip_chance = 0.002;
  expect_all_to_be_read();
}

TEST_F(HotBase, OnlyHoldersCallABlockLost) {
  add_a_reader_on_each_host();
  const GatePtr lying = s.hold(replies(Request::kLoad) & [](const Packet& packet) {
    const_cast<wire::Reply*>(packet.reply)->set_status(wire::Reply::NO_FRAGMENT);
    return false;
  });
  begin();
  expect_all_to_be_read();
}

TEST_F(HotBase, TheCacheIsEmptiedOnceNobodyReads) {
  add_a_reader_on_each_host();
  GatePtr gate = s.hold(requests(Request::kGet) &
                        [](const Packet& packet) { return packet.request->get().relayed(); });
  begin();
  ASSERT_TRUE(s.until_held(gate));
  Request get = *gate->held().front()->request;
  Node& relay = *s.find_node(NodeId{get.to_node()});
  get.mutable_get()->clear_further();
  get.mutable_get()->clear_length();
  gate.reset();
  expect_all_to_be_read();
  EXPECT_EQ(ask(s.client("prober"), relay, get).status(), wire::Reply::OK);
  s.wait(15s);
  EXPECT_EQ(ask(s.client("prober"), relay, get).status(), wire::Reply::NO_FRAGMENT);
}

TEST(Relay, RefusesMalformedLoads) {
  Family s;
  Request valid;
  valid.set_priority(wire::RESUME_BULK);
  valid.mutable_load()->set_k(8);
  valid.mutable_load()->add_numbers(0);
  valid.mutable_load()->add_sizes(100);
  valid.mutable_load()->add_checksums(0);
  EXPECT_EQ(ask(s.client("a"), s.nodes()[0], valid).status(), wire::Reply::NO_FRAGMENT);
  const std::vector<std::function<void(wire::Load&)>> edits{
      [](wire::Load& load) { load.set_k(0); },
      [](wire::Load& load) { load.set_sizes(0, 0); },
      [](wire::Load& load) { load.set_sizes(0, UINT32_MAX); },
      [](wire::Load& load) { load.add_numbers(1); },
      [](wire::Load& load) { load.add_holder_nodes(1); },
      [](wire::Load& load) { load.mutable_slot()->set_slot(kAllLanes + 1); },
      [](wire::Load& load) { load.MergeFrom(wire::Load(load)); }};
  for (const auto& edit : edits) {
    Request request = valid;
    edit(*request.mutable_load());
    EXPECT_EQ(ask(s.client("a"), s.nodes()[0], request).status(), wire::Reply::INVALID);
  }
}

}  // namespace
}  // namespace shardkeep::sim
