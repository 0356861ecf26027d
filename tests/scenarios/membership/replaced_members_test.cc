// A member whose address a new machine has taken, as etcd remembers it.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// A machine with a new name takes a member's address, and moves to another. Then all nodes restart,
// and so know only what etcd has.
bool knows_a_replaced_member(bool write_is_lost) {
  Scenario s;
  Node& node = s.nodes()[3];
  const std::string old_name = node.name();
  node.crash();
  node.replace_identity();
  node.flags().name = "successor";
  GatePtr forgetting = s.hold(from(node.host()) & etcd_writes() & [&](const Packet& packet) {
    const KvTxn& txn = dynamic_cast<const EtcdExchange&>(packet).txn();
    return write_is_lost && txn.writes.back().key.ends_with("/" + old_name);
  });
  node.start();
  s.wait(1min);
  for (Node& each : s.nodes()) each.crash();
  forgetting->drop();
  forgetting.reset();
  node.change_host("elsewhere", node.rack());
  node.start();
  s.wait(5s);
  for (Node& each : s.nodes()) {
    if (!each.is_up()) each.start();
  }
  s.wait(1min);
  Request request;
  request.mutable_list_members();
  return std::ranges::any_of(ask(s.client("operator"), s.nodes()[0], request).members().entries(),
                             [&](const auto& entry) { return entry.member().name() == old_name; });
}

TEST(ReplacedMember, StaysGoneIfItsSuccessorMovesBeforeEtcdHasTakenTheWrite) {
  EXPECT_FALSE(knows_a_replaced_member(true));
}

TEST(ReplacedMember, HasNotDepartedIfItHasTakenItsAddressBackBeforeTheOtherMoves) {
  Scenario s;
  Node& member = s.nodes()[3];
  const std::string address = member.host().name;
  member.crash();
  Node& other = s.add_node(member.rack());
  other.crash();
  other.change_host(address, other.rack());
  other.start();
  s.wait(1s);
  other.crash();
  member.start();
  s.wait(10s);
  member.crash();
  other.change_host("elsewhere", other.rack());
  other.start();
  s.wait(1min);
  Request request;
  request.mutable_list_members();
  EXPECT_EQ(ask(s.client("operator"), other, request).members().entries_size(), s.nodes().size());
}

TEST(ReplacedMember, ControlStaysGoneIfEtcdTakesTheWriteInTime) {
  EXPECT_FALSE(knows_a_replaced_member(false));
}

}  // namespace
}  // namespace shardkeep::sim
