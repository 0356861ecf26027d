// Keys that stand for many others: the roster for all members' records, and a first holder's key
// for its sessions' slots.
#include "core/manifests/deputies.h"
#include "tests/core/catalog/rig.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

using EditAction = Manifests::EditAction;

struct Summaries : ClusterTest {
  Summaries() {
    start(20);
    etcd.tap([this](const KvTxn& txn) {
      if (txn.writes.back().key.find("/sessions/") != std::string::npos)
        conditions = txn.conditions.size();
    });
  }

  wire::Reply ask(const wire::Request& request) {
    std::optional<wire::Reply> reply;
    nodes[0]->gateway.handle(request, [&](const wire::Reply& got, const Bytes&) { reply = got; });
    EXPECT_TRUE(world.run_until([&] { return reply.has_value(); }));
    return reply.value_or(wire::Reply());
  }

  wire::Request prepare(uint64_t position) {
    wire::Request request;
    request.mutable_prepare()->set_session("s");
    request.mutable_prepare()->set_session_id(7);
    request.mutable_prepare()->set_position(position);
    return request;
  }

  // The request that publishes a session whose nodes have just agreed.
  wire::Request creation() {
    const wire::Prepared prepared = ask(prepare(0)).prepared();
    wire::Request request;
    wire::Manifest& manifest = *request.mutable_create()->mutable_manifest();
    manifest.set_name("s");
    manifest.set_id(7);
    (*manifest.add_extents() = prepared.extent()).mutable_mark()->set_owner(1);
    request.mutable_create()->set_prepared_at(prepared.revision());
    return request;
  }

  TestNode& one_that(bool holds, const wire::Request& creation) {
    const std::set<NodeId> holders = nodes_of(creation.create().manifest());
    return **std::find_if(nodes.begin() + 1, nodes.end(),
                          [&](auto& node) { return holders.contains(node->id()) == holds; });
  }

  void register_again(TestNode& node) {
    const Revision before = etcd.keys().revision();
    node.membership.register_after(before + 1);
    ASSERT_TRUE(world.run_until([&] { return etcd.keys().revision() > before; }));
  }

  wire::Manifest change(TestNode& by, const std::function<void(wire::Manifest&)>& edit) {
    const auto swap = [&](wire::Manifest& manifest) { return edit(manifest), EditAction::kSwap; };
    const auto outcome = await<ManifestOutcome>([&](auto done) {
      return by.manifests.update("s", SessionId{7}, swap, Urgency::kForeground, done);
    });
    EXPECT_TRUE(outcome && outcome->applied);
    return *outcome->now.manifest;
  }

  size_t deputy_keys() {
    const std::string prefix = nodes[0]->catalog.prefix() + std::string(kDeputyKeyPrefix);
    return etcd.keys().range({prefix, prefix + '\xff'}, etcd.keys().revision()).count;
  }

  size_t conditions = 0;  // Of the latest change of a manifest.
};

TEST_F(Summaries, ACreateHasOneConditionForAllItsNodes) {
  ASSERT_EQ(ask(creation()).status(), wire::Reply::OK);
  EXPECT_EQ(conditions, 3);  // With its name and its tombstone.
}

TEST_F(Summaries, ACreateSucceedsThoughAnotherNodeHasRegisteredSinceItsOwnAgreed) {
  const wire::Request request = creation();
  register_again(one_that(/*holds=*/false, request));
  EXPECT_EQ(ask(request).status(), wire::Reply::OK);
  EXPECT_EQ(world.count("catalog.asked_each_member"), 1);
}

TEST_F(Summaries, ACreateFailsIfOneOfItsNodesHasRegisteredSinceItAgreed) {
  const wire::Request request = creation();
  register_again(one_that(/*holds=*/true, request));
  EXPECT_EQ(ask(request).status(), wire::Reply::CONFLICT);
}

TEST_F(Summaries, ACreateFailsIfOneOfItsNodesWasForgottenSinceItAgreed) {
  const wire::Request request = creation();
  TestNode& holder = one_that(/*holds=*/true, request);
  holder.process.pause();
  // The gateway would refuse by itself if it knew.
  const auto deaf = world.network().hold(sim::replies(wire::Request::kGossip));
  TestNode& other = one_that(/*holds=*/false, request);
  ASSERT_TRUE(await<Ok>([&](auto done) { return other.membership.forget(holder.self, done); }));
  ASSERT_TRUE(nodes[0]->membership.find(holder.id()));
  EXPECT_EQ(ask(request).status(), wire::Reply::CONFLICT);
}

// Releases up to 0.3 have written none.
TEST_F(Summaries, ACatalogWithoutARosterTakesCreatesAndGainsOneWithTheNextRegistration) {
  etcd.commit({.writes = {{nodes[0]->catalog.prefix() + "roster", std::nullopt}}});
  const wire::Request late = creation();
  register_again(one_that(/*holds=*/true, late));
  EXPECT_EQ(ask(late).status(), wire::Reply::CONFLICT);
  etcd.commit({.writes = {{nodes[0]->catalog.prefix() + "roster", std::nullopt}}});
  EXPECT_EQ(ask(creation()).status(), wire::Reply::OK);
}

TEST_F(Summaries, OnlyADeputyThatMovesASlotWritesTheFirstHoldersKey) {
  ASSERT_EQ(ask(creation()).status(), wire::Reply::OK);
  ASSERT_EQ(ask(prepare(1)).status(), wire::Reply::OK);
  const wire::Manifest rolled = change(*nodes[0], [](wire::Manifest& manifest) {
    wire::Mark& mark = *manifest.mutable_extents(0)->mutable_mark();
    mark.set_closed(true);
    manifest.mutable_extents()->AddAllocated(manifest.mutable_successors()->ReleaseLast());
  });
  TestNode& first = node(raw(first_holder(rolled)));
  TestNode& deputy = *nodes[&first == nodes[0].get() ? 1 : 0];
  const auto move_to = [](uint64_t node) {
    return [node](wire::Manifest& manifest) {
      manifest.mutable_extents(0)->mutable_slots(0)->mutable_holder()->set_node(node);
    };
  };
  change(first, move_to(1));
  change(deputy, [](wire::Manifest& manifest) { manifest.set_ttl_ms(1); });
  EXPECT_EQ(deputy_keys(), 0);

  change(deputy, move_to(2));
  const Revision moved_at = etcd.keys().revision();
  const auto key =
      await<Catalog::Item>([&](auto done) { return first.manifests.read_deputy_key(done); });
  EXPECT_EQ(key->changed_at, moved_at);
}

}  // namespace
}  // namespace shardkeep
