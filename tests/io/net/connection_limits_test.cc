// Clients and servers stay within their limits on connections, and no call notices.
#include <sys/resource.h>

#include "io/net/rpc_client.h"
#include "io/net/rpc_server.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

class FewConnections : public Rig {
 protected:
  ~FewConnections() override { calls.clear(); }

  Address add_server(ConnectionLimits limits = limits_of_node()) {
    const ServerOptions options{.service = &echo, .limits = limits};
    return at_port(servers_
                       .emplace_back(*listen(loop.io(), loop.runtime(), loop.scheduler(),
                                             "127.0.0.1:0", options))
                       ->port());
  }
  RpcClient& add_client(size_t max_connections = 1000) {
    return clients_.emplace_back(loop.io(), loop.runtime(), credentials_, max_connections);
  }
  Call& start_from(RpcClient& client, const Address& to, wire::Priority priority = wire::PACED) {
    Call& call = calls.emplace_back();
    call.pending = client.call(to, numbered(1, priority), {},
                               [&call](wire::Reply& reply) { call.reply = reply; });
    return call;
  }
  void answer_held_calls(size_t expected) {
    run_until([&] { return echo.held.size() == expected; });
    for (const Responder& respond : std::exchange(echo.held, {})) respond({}, {});
    expect_all_calls_to_succeed();
  }
  void expect_all_calls_to_succeed() {
    for (Call& call : calls) EXPECT_EQ(await(call).status(), wire::Reply::OK);
  }

  const Credentials credentials_{};
  std::vector<std::unique_ptr<Listening>> servers_;
  std::deque<RpcClient> clients_;
};

TEST_F(FewConnections, TheConnectionThatHasBeenIdleLongestMakesRoom) {
  RpcClient& client = add_client(2);
  const Address first = add_server();
  for (int i = 0; i < 5; ++i) {
    await(start_from(client, first));
    await(start_from(client, add_server()));
  }
  expect_all_calls_to_succeed();
  EXPECT_EQ(count("net.dials"), 6);
  EXPECT_EQ(count("net.evictions"), 4);
}

TEST_F(FewConnections, NoCallFailsOrWaitsWhenAllConnectionsAreInUse) {
  RpcClient& client = add_client(2);
  echo.holds = true;
  for (int i = 0; i < 5; ++i) start_from(client, add_server());
  answer_held_calls(5);
  EXPECT_EQ(count("net.evictions"), 0);
  start_from(client, add_server());
  answer_held_calls(1);
  EXPECT_EQ(count("net.evictions"), 4);
}

TEST_F(FewConnections, ClassesShareAConnectionWhenAllAreInUse) {
  RpcClient& client = add_client(1);
  echo.holds = true;
  for (const auto priority : {wire::WRITE, wire::PACED, wire::REPAIR_BULK}) {
    start_from(client, address, priority);
  }
  answer_held_calls(3);
  EXPECT_EQ(count("net.dials"), 1);
}

TEST_F(FewConnections, AServerTakesAnyNumberOfClientsInTurn) {
  const Address server = add_server({.incoming = 3, .accepted = 4});
  for (int i = 0; i < 20; ++i) add_client();
  for (int round = 0; round < 3; ++round) {
    for (RpcClient& client : clients_) await(start_from(client, server));
  }
  expect_all_calls_to_succeed();
}

TEST_F(FewConnections, AConnectionThatIsAskedToCloseFinishesItsCallsFirst) {
  const Address server = add_server({.incoming = 1, .accepted = 10});
  RpcClient& client = add_client();
  echo.holds = true;
  start_from(client, server);
  run_until([&] { return echo.held.size() == 1; });
  start_from(add_client(), server);
  run_until([&] { return count("net.frames_received") == 3; });  // The third asks it to close.
  start_from(client, server);
  answer_held_calls(3);
  EXPECT_EQ(count("net.dials"), 3);
}

TEST_F(FewConnections, TheLimitsLeaveRoomWithinTheUsualLimitOnOpenFiles) {
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit usual{1024, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  const ConnectionLimits node = limits_of_node();
  const ConnectionLimits client = limits_of_client();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &before), 0);
  EXPECT_LE(node.outgoing + node.accepted, 768);
  EXPECT_LT(node.incoming, node.accepted);
  EXPECT_LE(client.outgoing, 256);
}

}  // namespace
}  // namespace shardkeep::net
