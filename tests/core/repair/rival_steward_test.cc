// A steward that was paused has not heard of the moves that its successor is about to end.
#include "tests/core/repair/rig.h"
#include "tests/scenarios/window.h"

namespace shardkeep::sim {
namespace {

constexpr int kFirstSpareSlot = 10;  // A bulk block has no fragment from here on.

// Six blocks under a window of two. They are in a sealed extent, whose spare slots are on nodes
// that the open extent does not use.
class RivalSteward : public RepairTest {
 protected:
  void SetUp() override {
    start();
    owner.emplace(fill("s", 0, 6, {.critical_last = 2}));
    run_for(1min);
    old = holders("s");
    steer([](wire::Steer& s) { s.set_paused(true); });
    for_spare_nodes([](wire::Steer& s, const Node& node) { s.set_drain(node.name()); });
    Request roll;  // A paused steward makes none by itself.
    roll.mutable_help()->set_session("s");
    roll.mutable_help()->set_extent(manifest("s").extents(0).id());
    for (size_t slot = kFirstSpareSlot; slot < old.size(); ++slot)
      roll.mutable_help()->add_nodes(raw(old[slot]->id()));
    ASSERT_EQ(ask(steward("s"), roll).status(), wire::Reply::OK);
    ASSERT_TRUE(within(1min, [&] { return manifest("s").extents_size() == 2; }));
    for_spare_nodes([](wire::Steer& s, const Node& node) { s.set_undrain(node.name()); });
    steer([](wire::Steer& s) { s.set_paused(false); });
    ASSERT_TRUE(owner->write(5, written_["s"][5]).ok());
    run_for(1min);
    ASSERT_EQ(moves(), 0);
  }

  void for_spare_nodes(const std::function<void(wire::Steer&, const Node&)>& set) {
    for (size_t slot = kFirstSpareSlot; slot < old.size(); ++slot)
      steer([&](wire::Steer& s) { set(s, *old[slot]); });
  }

  ptrdiff_t moves() {
    const wire::Manifest now = manifest("s");
    return std::ranges::count_if(now.extents(0).slots(), &wire::Slot::has_incoming);
  }

  GatePtr hold(Match match) { return cluster().network().hold(std::move(match)); }

  // The steward is paused, so it is not told that another node begins the moves. When it is back,
  // the swap that ends them is still on its way to etcd.
  GatePtr delay_a_rivals_swap(bool reaches_etcd, const std::function<void()>& meanwhile) {
    Node& first = steward("s");
    steer([](wire::Steer& s) { s.set_paused(true); });  // So that all moves begin together.
    for_spare_nodes([](wire::Steer& s, const Node& node) { s.set_drain(node.name()); });
    GatePtr verifying = hold(
        [](const Packet& packet) { return packet.request && packet.request->list().verify(); });
    first.process().pause();
    steer([](wire::Steer& s) { s.set_paused(false); });
    EXPECT_TRUE(within(1min, [&] { return moves() > 0; }));
    EXPECT_EQ(moves(), std::ssize(old) - kFirstSpareSlot);

    std::vector<Host*> delayed;
    for (Node& node : cluster().nodes()) {
      if (&node != &first || !reaches_etcd) delayed.push_back(&node.host());
    }
    GatePtr slow_etcd = hold(from(delayed) & [this](const Packet& sent) {
      return !sent.request && !from(reach_etcd_again)(sent);
    });
    verifying.reset();
    run_for(500ms);
    meanwhile();
    first.process().resume();
    run_for(1s);
    return slow_etcd;
  }

  void truncate_beside_a_late_swap(
      bool reaches_etcd, const std::function<void()>& meanwhile = [] {}) {
    GatePtr slow_etcd = delay_a_rivals_swap(reaches_etcd, meanwhile);
    ASSERT_EQ(*truncation(*owner, 4), "protected");
    EXPECT_TRUE(reaches_etcd || moves() > 0) << "the swap is still on its way";

    GatePtr no_repair = hold(requests(Request::kRebuild));
    slow_etcd.reset();
    run_for(500ms);
    EXPECT_GE(racks_of_the_window(), 11) << "after the swap";
    no_repair.reset();
    run_for(5s);
    EXPECT_EQ(racks_of_the_window(), 12);
  }

  // Returns when the steward is about to give notice of the end of the moves.
  GatePtr drain_until_the_notice() {
    steer([](wire::Steer& s) { s.set_paused(true); });
    for_spare_nodes([](wire::Steer& s, const Node& node) { s.set_drain(node.name()); });
    GatePtr gate = hold([this](const Packet& packet) {
      const bool is_notice =
          packet.request && !packet.reply && packet.request->peek().notice().retired() != 0;
      has_sent_a_notice |= is_notice;
      return is_notice;
    });
    steer([](wire::Steer& s) { s.set_paused(false); });
    EXPECT_TRUE(within(1min, [&] { return has_sent_a_notice; }));
    return gate;
  }

  void hear_of_the_moves_after_adding_the_parity() {
    Node& first = steward("s");
    GatePtr notices;
    GatePtr slow_etcd = delay_a_rivals_swap(/*reaches_etcd=*/false, [&] {
      notices = hold(from(first.host()) & requests(Request::kPeek) &
                     [](const Packet& sent) { return sent.request->peek().has_notice(); });
    });
    const Future<std::string> outcome = truncation(*owner, 4);
    ASSERT_TRUE(within(6s, [&] { return racks_of_the_window() == 12; }));
    GatePtr no_repair = hold(requests(Request::kRebuild));
    notices.reset();
    EXPECT_EQ(*outcome, "unprotected");

    slow_etcd.reset();
    no_repair.reset();
    EXPECT_TRUE(within(1min, [&] { return moves() == 0 && racks_of_the_window() == 12; }));
  }

  void restart_the_spare_nodes() {
    for (size_t slot = kFirstSpareSlot; slot < old.size(); ++slot) {
      old[slot]->crash();
      old[slot]->start();
    }
  }

  int racks_of_the_window() {
    const std::vector<int> racks = racks_of(cluster(), *owner);
    return std::min(racks.at(2), racks.at(3));
  }

  std::optional<ScriptedSession> owner;
  std::vector<Node*> old;
  std::vector<Host*> reach_etcd_again;
  bool has_sent_a_notice = false;
};

TEST_F(RivalSteward, CallsNoWindowProtectedOnHoldersThatAreLeaving) {
  truncate_beside_a_late_swap(/*reaches_etcd=*/false);
}

TEST_F(RivalSteward, CallsNoWindowProtectedOnLeavingHoldersThatRestartMeanwhile) {
  truncate_beside_a_late_swap(/*reaches_etcd=*/false, [&] {
    reach_etcd_again = hosts_of(old, kFirstSpareSlot);
    restart_the_spare_nodes();
  });
}

// Nobody can read their fragments.
TEST_F(RivalSteward, CallsNoWindowProtectedOnHoldersThatWaitForEtcd) {
  GatePtr slow_etcd =
      delay_a_rivals_swap(/*reaches_etcd=*/false, [&] { restart_the_spare_nodes(); });
  EXPECT_EQ(*truncation(*owner, 4), "unprotected");
  slow_etcd.reset();
  EXPECT_TRUE(protection(*owner).ok());
  EXPECT_TRUE(within(1min, [&] { return moves() == 0 && racks_of_the_window() == 12; }));
}

// In the tests above, the voters tell the steward of the moves before it adds any parity.
TEST_F(RivalSteward, CallsNoWindowProtectedIfItHearsOfMovesOnlyAfterAddingTheParity) {
  hear_of_the_moves_after_adding_the_parity();
}

// A new manifest would void the scan by itself, since the steward has been away.
TEST_F(RivalSteward, NorIfItThenHearsOnlyOfTheirNotices) {
  cluster().network().tap([](const Packet& packet) {
    if (packet.reply) const_cast<wire::Reply*>(packet.reply)->clear_later_manifest();
  });
  hear_of_the_moves_after_adding_the_parity();
}

TEST_F(RivalSteward, ASwapDoesNotOutlastTheManifestOfItsNotice) {
  GatePtr notice = drain_until_the_notice();
  const ptrdiff_t begun = moves();
  GatePtr listings = hold(requests(Request::kList));
  notice->release();
  run_for(20ms);
  Future<Ok> changed(cluster().world());
  owner->handle().set_ttl(24h, kScriptTimeout, changed.callback());  // The manifest has a copy.
  ASSERT_TRUE(changed.ok());
  listings.reset();
  run_for(200ms);
  EXPECT_EQ(moves(), begun);
  notice.reset();
  EXPECT_TRUE(within(1min, [&] { return moves() == 0; }));
}

TEST_F(RivalSteward, AClearanceIsRefusedIfTheSessionBecameShorterBeforeItsNotice) {
  GatePtr notice = drain_until_the_notice();
  const GatePtr no_repair = hold(requests(Request::kRebuild));
  const ptrdiff_t begun = moves();
  Future<std::string> outcome = truncation(*owner, 4);
  run_for(50ms);
  const auto refused = count("repair.moves_not_ended");
  notice.reset();
  run_for(200ms);
  EXPECT_GT(count("repair.moves_not_ended"), refused);
  EXPECT_EQ(moves(), begun);
}

TEST_F(RivalSteward, ControlReadsTheManifestInTime) {
  truncate_beside_a_late_swap(/*reaches_etcd=*/true);
}

}  // namespace
}  // namespace shardkeep::sim
