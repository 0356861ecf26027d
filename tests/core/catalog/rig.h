// Nodes that have a catalog, a member list and a gateway, but store nothing, in virtual time.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/gateway/gateway.h"
#include "core/manifests/clerks.h"
#include "core/manifests/manifests.h"
#include "sim/etcd/etcd.h"
#include "sim/world/match.h"

namespace shardkeep {

// Founds the cluster "test", unless etcd has it.
inline ClusterId found_test_cluster(sim::Etcd& etcd, const wire::ClusterSettings& settings = {}) {
  return cluster_in(etcd.commit(Founding{"test", ClusterId{0x7e57}, settings}.txn()).pages[0]);
}

// It has no storage, and takes any name whose member is silent.
struct TestNode : Service, Claimant {
  TestNode(sim::Process& in, sim::Etcd& etcd, wire::Member member,
           const wire::ClusterSettings& founding, CatalogStamp known = {})
      : process(in),
        self(std::move(member)),
        kvs(etcd.connect_to_all(process)),
        catalog(process.runtime(), pointers_to(kvs), "test", known) {
    process.listen(*this);
    opening = catalog.open(
        known.cluster != ClusterId{} ? known.cluster : found_test_cluster(etcd, founding),
        [this] { membership.join(self, *this); });
  }
  ~TestNode() override { process.kill(); }

  wire::Claim claim() const override {
    wire::Claim claim;
    claim.set_node(self.node());
    return claim;
  }
  bool may_replace() const override { return true; }
  void overtake(DiskStamp) override {}
  DiskStamp renounce(DiskStamp /*in_etcd*/) override { return {.value = 1}; }
  void on_registration(uint64_t) override {}
  void on_refusal(std::string why) override { ADD_FAILURE() << why; }

  NodeId id() const { return NodeId{self.node()}; }
  Bytes receive_buffer_for(const wire::Request&, size_t) override { return {}; }

  void handle(const wire::Request& request, Bytes, Responder respond) override {
    if (request.has_gossip()) return membership.handle(request.gossip(), std::move(respond));
    if (request.has_commit()) return clerks.handle(request.commit(), std::move(respond));
    if (Gateway::serves(request)) return gateway.handle(request, std::move(respond));
    if (request.has_manifest_changed()) hints.push_back(request.manifest_changed());
    wire::Reply reply;
    reply.set_free_bytes(free_bytes);
    if (request.has_agree() && !request.agree().withdraws()) {
      agreements.push_back(request.agree());
      reply.mutable_agreed()->set_node(self.node());
      reply.mutable_agreed()->set_incarnation(self.incarnation());
      reply.mutable_agreed()->set_rack(self.rack());
    }
    respond(reply, {});
  }

  sim::Process& process;
  wire::Member self;
  uint64_t free_bytes = self.capacity_bytes();
  std::vector<wire::Agree> agreements;
  std::vector<wire::ManifestChanged> hints;
  std::vector<std::unique_ptr<Kv>> kvs;
  Catalog catalog;
  Peers peers{process.runtime(), process};
  Membership membership{peers, catalog};
  Clerks clerks{peers, catalog, membership};
  Manifests manifests{process.runtime(), process, catalog, membership};
  Gateway gateway{peers, manifests, membership};
  Pending opening;
};

struct ClusterTest : testing::Test {
  std::unique_ptr<TestNode> make_node(const std::string& host, wire::Member member,
                                      CatalogStamp known = {}) {
    member.set_address(world.network().host(host, member.rack()).address);
    member.set_incarnation(raw(world.random().id<Incarnation>()));
    return std::make_unique<TestNode>(world.spawn(host), etcd, member, founding, known);
  }

  // All at the same instant. Node i is in rack i / per_rack.
  void launch(int racks, int per_rack = 1) {
    for (int i = 0; i < racks * per_rack; ++i) {
      wire::Member member;
      member.set_node(raw(world.random().id<NodeId>()));
      member.set_name(fmt::format("node-{}", i));
      member.set_rack(fmt::format("rack-{}", i / per_rack));
      member.set_capacity_bytes(1024 * kMiB);
      nodes.push_back(make_node(member.name(), member));
    }
  }

  void start(int racks, int per_rack = 1) {
    launch(racks, per_rack);
    ASSERT_TRUE(eventually([&](TestNode& node) {
      return node.membership.ready() &&
             node.membership.member_list().by_name().size() == nodes.size();
    }));
  }

  // Whether it comes to hold for every node that is running.
  bool eventually(const std::function<bool(TestNode&)>& holds, Duration limit = 30s) {
    for (const Duration end = world.now() + limit; world.now() < end; world.run_for(50ms)) {
      const auto agrees = [&](auto& node) { return !node->process.is_running() || holds(*node); };
      if (std::ranges::all_of(nodes, agrees)) return true;
    }
    return false;
  }

  // Runs the world until the operation that `begin` starts has finished.
  template <typename T>
  Result<T> await(const std::function<Pending(Callback<T>)>& begin) {
    std::optional<Result<T>> result;
    const Pending pending = begin([&](Result<T> r) { result = std::move(r); });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  TestNode& node(uint64_t id) {
    return **std::ranges::find(nodes, id, [](auto& node) { return node->self.node(); });
  }

  sim::World world;
  sim::Etcd etcd{world, 7};
  wire::ClusterSettings founding;
  std::vector<std::unique_ptr<TestNode>> nodes;
};

}  // namespace shardkeep
