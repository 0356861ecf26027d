// What a narrowed token may do with snapshots and forks.
#include "tests/scenarios/forks/keeping.h"
#include "tests/scenarios/tenants/two_tenants.h"

namespace shardkeep::sim {
namespace {

class ForksAndTokens : public TwoTenants {
 protected:
  ForksAndTokens() {
    claims_of_["worker"] = {.tenant = "acme", .prefixes = {"rollout"}};
    claims_of_["reader"] = {.tenant = "acme", .is_read_only = true};
    cluster_.client("reader").context().may_write = false;
    EXPECT_TRUE(parent.append("shared").ok());
    snapshot = *parent.snapshot();
    EXPECT_TRUE(parent.append("private").ok());
    EXPECT_TRUE(ScriptedSession::fork(cluster_.client("owner"), snapshot, "acme/rollout").ok());
  }

  // Of the parent's first slot, with the pass that the worker is given.
  wire::SlotRef inherited_slot() {
    Request request;
    request.mutable_lookup()->set_session("acme/rollout");
    request.mutable_lookup()->set_with_ancestors(true);
    const Reply reply = ask(cluster_.client("worker"), cluster_.nodes()[0], request);
    return slot_ref(reply.view().ancestors(0).manifest().extents(0), 0);
  }
  Reply ask_its_holder(const std::string& client, const Request& request) {
    return ask(cluster_.client(client), *holders_of(cluster_, stored_name_of(parent))[0], request);
  }

  ScriptedSession parent =
      *ScriptedSession::create(cluster_.client("owner"), "acme/agent", {.forkable = true});
  Snapshot snapshot;
};

TEST_F(ForksAndTokens, InheritedBlocksNeedOnlyTheForksName) {
  ScriptedSession rollout = *ScriptedSession::resume(cluster_.client("worker"), "acme/rollout");
  EXPECT_THAT(rollout.blocks(), ElementsAre("shared"));
  EXPECT_EQ(ScriptedSession::open_snapshot(rollout.client(), snapshot).outcome(), "denied");
}

TEST_F(ForksAndTokens, APassCoversNothingThatTheParentHasWrittenSince) {
  Request list;
  *list.mutable_list()->mutable_slot() = inherited_slot();
  const wire::Listing listing = ask_its_holder("worker", list).listing();
  ASSERT_EQ(listing.entries_size(), 1);
  Request get;
  *get.mutable_get()->mutable_slot() = list.list().slot();
  get.mutable_get()->set_ballot(listing.entries(0).header().ballot());
  EXPECT_EQ(ask_its_holder("worker", get).status(), Reply::OK);
  EXPECT_EQ(ask_its_holder("mallory", get).status(), Reply::DENIED);
  get.mutable_get()->add_further(1);
  EXPECT_EQ(ask_its_holder("worker", get).status(), Reply::DENIED);
  get.mutable_get()->mutable_slot()->mutable_pass()->set_records(2);
  EXPECT_EQ(ask_its_holder("worker", get).status(), Reply::DENIED);
  Request release;
  *release.mutable_release()->mutable_slot() = list.list().slot();
  EXPECT_EQ(ask_its_holder("worker", release).status(), Reply::DENIED);
}

TEST_F(ForksAndTokens, ARelayServesOnlyWhatAPassCovers) {
  Request list;
  *list.mutable_list()->mutable_slot() = inherited_slot();
  const wire::RecordHeader header = ask_its_holder("worker", list).listing().entries(0).header();
  Request load;
  load.set_priority(wire::RESUME_BULK);
  *load.mutable_load()->mutable_slot() = inherited_slot();
  load.mutable_load()->set_ballot(header.ballot());
  load.mutable_load()->add_numbers(0);
  load.mutable_load()->add_sizes(header.block().size());
  load.mutable_load()->add_checksums(header.block().checksum());
  load.mutable_load()->set_k(open_extent(parent.handle().log().manifest()).code().k());
  for (uint32_t slot = 0; Node * holder : holders_of(cluster_, stored_name_of(parent))) {
    load.mutable_load()->add_holder_slots(slot++);
    load.mutable_load()->add_holder_nodes(raw(holder->id()));
  }
  Request get;
  *get.mutable_get()->mutable_slot() = inherited_slot();
  get.mutable_get()->set_ballot(header.ballot());
  get.mutable_get()->set_relayed(true);
  for (const Request& request : {load, get}) {
    EXPECT_EQ(ask_its_holder("worker", request).status(), Reply::OK);
    EXPECT_EQ(ask_its_holder("mallory", request).status(), Reply::DENIED);
  }
  load.mutable_load()->set_numbers(0, 1);
  EXPECT_EQ(ask_its_holder("worker", load).status(), Reply::DENIED);
  get.mutable_get()->mutable_slot()->mutable_pass()->set_session("mallory/s");
  EXPECT_EQ(ask_its_holder("mallory", get).status(), Reply::DENIED);
  get.mutable_get()->mutable_slot()->clear_pass();
  EXPECT_EQ(ask_its_holder("mallory", get).status(), Reply::DENIED);
}

TEST_F(ForksAndTokens, AForkNeedsBothNamesWhateverItsLibraryChecks) {
  for (const auto& [client, name] :
       {std::pair("worker", "acme/rollout-2"), {"mallory", "mallory/s"}}) {
    const GatePtr forging = cluster_.network().hold(requests(Request::kCreate) & [](auto& packet) {
      wire::Manifest& manifest =
          *const_cast<Request*>(packet.request)->mutable_create()->mutable_manifest();
      if (manifest.bases().empty()) manifest.add_bases()->set_session("acme/agent");
      return false;
    });
    EXPECT_THAT(ScriptedSession::create(cluster_.client(client), name).wait().error().message,
                testing::HasSubstr("none of the token's prefixes"));
  }
}

// The node that reads the mark for it learns of the deletion as it seals a roll.
TEST_F(ForksAndTokens, AReadOnlyOneFindsNoDeletedParentThroughAnOldCopyOfEtcd) {
  std::vector<Pending> old_copies;
  for (int member = 0; member < cluster_.etcd().size(); ++member)
    old_copies.push_back(cluster_.etcd().hold_back_copy(member));
  const std::string stored = stored_name_of(parent);
  const uint64_t first = open_extent(*cluster_.manifest(stored)).position();
  while (open_extent(*cluster_.manifest(stored)).position() == first)
    ASSERT_TRUE(parent.write(1, "x").ok());
  ASSERT_TRUE(ScriptedSession::remove(cluster_.client("owner"), "acme/agent").ok());
  EXPECT_EQ(ScriptedSession::open(cluster_.client("reader"), "acme/agent").outcome(), "not_found");
}

TEST_F(ForksAndTokens, ACallThatFailsWithAReadOnlyOneTakesNoEffectWithTheNextToken) {
  Client& client = cluster_.client("renewing");
  ScriptedSession handle = *ScriptedSession::open(client, "acme/agent");
  // The nodes admit what it sends, as they would after a `set_token`.
  client.context().may_write = false;
  const GatePtr late =
      cluster_.network().hold(requests(Request::kTakeSnapshot) | requests(Request::kDropSnapshot));
  EXPECT_FALSE(handle.snapshot().ok());
  EXPECT_FALSE(ScriptedSession::drop(client, snapshot).ok());
  late->release();
  wait(10s);
  const std::vector<Snapshot> listed = *ScriptedSession::snapshots(client, "acme/agent");
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(listed[0].id, snapshot.id);
}

TEST_F(ForksAndTokens, AReadOnlyOneReadsButNeitherTakesNorDropsNorForks) {
  Client& reader = cluster_.client("reader");
  EXPECT_THAT((*ScriptedSession::open_snapshot(reader, snapshot)).blocks(), ElementsAre("shared"));
  EXPECT_EQ((*ScriptedSession::open(reader, "acme/agent")).snapshot().outcome(), "denied");
  EXPECT_EQ(ScriptedSession::drop(reader, snapshot).outcome(), "denied");
  EXPECT_EQ(ScriptedSession::fork(reader, snapshot, "acme/mine").outcome(), "denied");
  Request take;
  take.mutable_take_snapshot()->set_session(stored_name_of(parent));
  Request drop;
  drop.mutable_drop_snapshot()->set_session(snapshot.session);
  drop.mutable_drop_snapshot()->set_snapshot(snapshot.id);
  for (const Request& request : {take, drop})
    EXPECT_EQ(ask_its_holder("reader", request).status(), Reply::DENIED);
}

}  // namespace
}  // namespace shardkeep::sim
