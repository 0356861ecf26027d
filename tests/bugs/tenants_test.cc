// What a tenant that speaks the protocol by hand, or somebody on the network, can do to another.
#include <gmock/gmock.h>

#include "coding/checksum.h"
#include "core/paxos/mark.h"
#include "io/access/guard.h"
#include "sim/cluster/script.h"
#include "tests/bugs/known_bug.h"
#include "tests/io/access/folder.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using wire::Reply;
using wire::Request;

constexpr int kRacks = 18;
constexpr uint64_t kMallorysQuota = kRacks * 512 * kKiB;

// A guard is in front of each node. The client "mallory" is that tenant, and all others are "acme".
class TwoTenants : public testing::Test {
 protected:
  TwoTenants() {
    check(keys_.add_key().ok() && keys_.save(folder_.path / "keys").ok(), "keys can be made");
    for (Node& node : cluster_.nodes()) guard(node);
  }

  void guard(Node& node) {
    guard_of_[&node] = *Guard::open(
        node.process().runtime(), node.server(), node.server().store(),
        [&node] { return node.server().fleet_size(); },
        std::bind_front(&Server::cached_extents, &node.server()), folder_.path / "keys");
    node.process().serve_by_caller([this, &node](const Host& caller) -> Service& {
      Guard& guard = *guard_of_.at(reached_(caller, &node));
      auto& service = services_[{&guard, caller.name}];
      if (service) return *service;
      service = guard.admit([is_node = caller.name.starts_with("node-")] { return is_node; });
      Request hello;
      hello.mutable_hello()->set_token(*keys_.issue(
          caller.name == "mallory" ? Claims{"mallory", kMallorysQuota} : Claims{"acme"}));
      service->handle(hello, {}, [](const Reply&, const Bytes&) {});
      return *service;
    });
  }

  void wait(Duration span) { cluster_.world().run_for(span); }

  wire::Extent mallory_creates(const std::string& name) {
    (*ScriptedSession::create(cluster_.client("mallory"), name)).close();
    return open_extent(*cluster_.manifest(name));
  }

  Reply::Status mallory_asks(const wire::Extent& extent, int slot, const Request& request) {
    return ask(cluster_.client("mallory"), *holders_of(cluster_, extent)[slot], request).status();
  }

  void mallory_marks(const wire::Extent& extent, const wire::Mark& mark) {
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      Request request;
      *request.mutable_accept()->mutable_slot() = slot_ref(extent, slot);
      *request.mutable_accept()->mutable_mark() = mark;
      mallory_asks(extent, slot, request);
    }
  }

  // Stores the header with an empty fragment.
  Reply::Status mallory_puts(const wire::Extent& extent, int slot,
                             const wire::RecordHeader& header) {
    Request request;
    wire::Put& put = *request.mutable_put();
    *put.mutable_slot() = slot_ref(extent, slot);
    *put.mutable_header() = header;
    put.set_checksum(fragment_checksum(ExtentId{extent.id()}, slot, id_of(header), ByteView()));
    return mallory_asks(extent, slot, request);
  }

  // The header of the next record under that mark, to which it is added.
  static wire::RecordHeader next_block(wire::Mark& mark, uint32_t size) {
    wire::RecordHeader header;
    header.set_number(length_of(mark));
    header.set_ballot(mark.ballot());
    header.mutable_block()->set_index(mark.blocks());
    header.mutable_block()->set_size(size);
    mark.set_blocks(mark.blocks() + 1);
    add_record(mark, header);
    return header;
  }

  static wire::Mark first_mark() {
    wire::Mark mark;
    mark.set_ballot(uint64_t{1} << 62);
    return mark;
  }

  Cluster cluster_{{.racks = kRacks, .arena_bytes = 16 * kMiB}};
  TemporaryFolder folder_;
  TokenKeys keys_;
  std::map<Node*, std::unique_ptr<Guard>> guard_of_;
  // The node at which a caller's connection to another ends.
  std::function<Node*(const Host&, Node*)> reached_ = [](auto&, Node* dialled) { return dialled; };
  std::map<std::pair<Guard*, std::string>, std::unique_ptr<ConnectionService>> services_;
};

// A record whose header claims more bytes than its k fragments have gets repair's top priority. The
// job asks for bytes that do not exist, is told INVALID, and asks again for five minutes. A node
// runs four jobs at once, so it then rebuilds nothing else.
class ShortFragments : public TwoTenants {
 protected:
  void expect_repair_between_losses(int forged_sessions) {
    ScriptedSession victim = *ScriptedSession::create(cluster_.client("a"), "acme/s");
    ASSERT_TRUE(victim.append(std::string(64 * kKiB, 'x'), {.critical = false}).ok());
    victim.close();
    const std::vector<Node*> holders = holders_of(cluster_, "acme/s");

    for (int session = 0; session < forged_sessions; ++session) {
      const wire::Extent extent = mallory_creates(fmt::format("mallory/{}", session));
      wire::Mark mark = first_mark();
      for (int record = 0; record < 12; ++record) {
        const wire::RecordHeader header = next_block(mark, 4096);
        for (uint32_t i = 0; i < extent.code().k(); ++i) {
          mallory_puts(extent, (record + i) % extent.slots_size(), header);
        }
      }
      mallory_marks(extent, mark);
    }
    wait(1min);

    // A bulk block outlives two racks at once, and repair has long had time for the first.
    holders[0]->power_off();
    wait(15min);
    holders[1]->power_off();
    holders[2]->power_off();
    const auto resumed = ScriptedSession::resume(cluster_.client("b"), "acme/s");
    ASSERT_EQ(resumed.outcome(), "ok");
    EXPECT_EQ((*resumed).read(0).outcome(), "ok");
  }
};

TEST_F(ShortFragments, DoNotStopTheRepairOfAnotherTenantsSession) {
  expect_repair_between_losses(50);
}
TEST_F(ShortFragments, ControlWithoutThem) { expect_repair_between_losses(0); }

// Repair gives every header ten copies, whatever the quota says.
class ThinHeaders : public TwoTenants {
 protected:
  void fill_the_quota(int copies = 1) {
    const wire::Extent extent = mallory_creates("mallory/s");
    wire::Mark mark = first_mark();
    for (int slot = 0; slot + copies <= extent.slots_size(); slot += copies) {
      for (wire::Mark longer = mark;; mark = longer) {
        wire::RecordHeader header = next_block(longer, 0);
        wire::RecordHeader::GetReflection()->MutableUnknownFields(&header)->AddLengthDelimited(
            15, std::string(980, 'x'));
        int stored = 0;
        while (stored < copies && mallory_puts(extent, slot + stored, header) == Reply::OK)
          ++stored;
        if (stored < copies) break;
      }
    }
    mallory_marks(extent, mark);
    wait(5min);
  }

  void reboot_the_holders() {
    for (Node* node : holders_of(cluster_, "mallory/s")) {
      power_cycle({node});
      wait(1min);
    }
  }

  uint64_t header_bytes() {
    uint64_t bytes = 0;
    for (Node& node : cluster_.nodes()) bytes += node.server().store().memory_use().header_bytes();
    return bytes;
  }

  void expect_within_the_quota() {
    const uint64_t stored = header_bytes();
    // The documents allow 256 KiB more on each node, and half as much again through repair.
    EXPECT_LE(stored, (kMallorysQuota + kRacks * 256 * kKiB) * 3 / 2) << "quota " << kMallorysQuota;
  }
};

TEST_F(ThinHeaders, RepairDoesNotMultiplyWhatATenantMayStore) {
  fill_the_quota();
  expect_within_the_quota();
}

// A node that has lost its memory may have had any honest header, but not all of these.
TEST_F(ThinHeaders, NorAfterItsHoldersHaveRebooted) {
  fill_the_quota();
  reboot_the_holders();
  expect_within_the_quota();
}

// Seven copies are what an honest header has left if three of its ten were corrupt.
TEST_F(ThinHeaders, NorIfEachHasAsFewCopiesAsCouldBeHonest) {
  KNOWN_BUG("S7", "header_bytes.*at_the_quota");
  fill_the_quota(7);
  const uint64_t at_the_quota = header_bytes();
  reboot_the_holders();
  EXPECT_LE(header_bytes(), at_the_quota * 3 / 2);
}

// All nodes show the same certificate, and an Adopt, a Restore and a List do not say for whom they
// are. So whoever can change packets may pass a steward's connection to another node, without any
// key. That node takes the copy, the move ends, and both it and the old holder free the fragment.
class Redirection : public TwoTenants {
 protected:
  void expect_no_loss_in_a_drain(bool is_redirected) {
    ScriptedSession victim = *ScriptedSession::create(cluster_.client("a"), "acme/s");
    ASSERT_TRUE(victim.append(std::string(64 * kKiB, 'x')).ok());
    victim.close();
    const std::vector<Node*> holders = holders_of(cluster_, "acme/s");
    std::vector<Node*> others;
    for (Node& node : cluster_.nodes()) {
      if (std::ranges::count(holders, &node) == 0) others.push_back(&node);
    }
    reached_ = [&](const Host& caller, Node* dialled) {
      const size_t index = std::ranges::find(others, dialled) - others.begin();
      if (!is_redirected || index == others.size()) return dialled;
      const bool is_steward = std::ranges::any_of(cluster_.nodes(), [&](Node& node) {
        return &node.host() == &caller && node.server().report().repair().sessions() > 0;
      });
      return is_steward ? others[index ^ 1] : dialled;
    };

    for (Node* node : std::span(holders).first(3)) {
      Request drain;
      drain.mutable_steer()->set_drain(node->name());
      node->server().handle(drain, {}, [](auto&&...) {});
    }
    wait(1min);  // Then the network is left alone, and repair has all the time that it may want.
    reached_ = [](auto&, Node* dialled) { return dialled; };
    wait(15min);
    const auto resumed = ScriptedSession::resume(cluster_.client("b"), "acme/s");
    ASSERT_EQ(resumed.outcome(), "ok");
    EXPECT_EQ((*resumed).read(0).outcome(), "ok") << "no node has failed";
  }
};

TEST_F(Redirection, OfAStewardsConnectionsLosesNothingInADrain) { expect_no_loss_in_a_drain(true); }
TEST_F(Redirection, ControlWithoutIt) { expect_no_loss_in_a_drain(false); }

}  // namespace
}  // namespace shardkeep::sim
