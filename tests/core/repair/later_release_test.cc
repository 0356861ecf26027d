// What this release does with what a later one sends and stores (docs/internals/formats.md).
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using google::protobuf::Message;
using testing::HasSubstr;
using wire::Reply;
using wire::Request;

void add_later_field(const Message& message) {
  auto& fields = *message.GetReflection()->MutableUnknownFields(const_cast<Message*>(&message));
  if (fields.empty()) fields.AddVarint(1000, 1);
}

bool has_later_field(const Message& message) {
  return !message.GetReflection()->GetUnknownFields(message).empty();
}

class LaterRelease : public RepairTest {
 protected:
  void SetUp() override { start(); }

  template <typename Value, typename Edit>
  void edit_in_etcd(std::string_view key_suffix, Edit edit) {
    const KeySpace& keys = cluster().etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (!entry.key.ends_with(key_suffix)) continue;
      wire::Stored stored;
      Value value;
      ASSERT_TRUE(stored.ParseFromString(entry.value) && value.ParseFromString(stored.value()));
      edit(value);
      stored.set_value(value.SerializeAsString());
      cluster().etcd().commit({.writes = {{entry.key, stored.SerializeAsString()}}});
    }
  }

  void edit_replies(Request::BodyCase kind, const std::function<void(Reply&)>& edit) {
    cluster().network().tap([match = replies(kind), edit](const Packet& packet) {
      if (match(packet)) edit(const_cast<Reply&>(*packet.reply));
    });
  }
};

TEST_F(LaterRelease, ItsFieldsOutliveARestartARollAndARebuild) {
  cluster().network().tap([this](const Packet& packet) {
    if (!packet.request || packet.from != &cluster().client("later").host()) return;
    if (packet.request->has_put()) add_later_field(packet.request->put().header());
    if (packet.request->has_accept()) add_later_field(packet.request->accept().mark());
  });
  ScriptedSession owner = *ScriptedSession::create(cluster().client("later"), "s");
  ASSERT_TRUE(owner.append(text_of("x")).ok());
  owner.client().crash();
  edit_in_etcd<wire::Manifest>("/sessions/s", [](const wire::Manifest& manifest) {
    add_later_field(manifest);
    add_later_field(manifest.extents(0));
    add_later_field(manifest.extents(0).slots(1));
  });
  run_for(5s);
  const std::vector<Node*> old = holders("s");
  for (Node* node : old) {
    node->crash();
    node->start();
  }
  old[0]->power_off();
  ASSERT_TRUE(
      within(10min, [&] { return !names("s", *old[0]) && copies("s") == Counts{kBulkCopies}; }));

  const wire::Manifest now = manifest("s");
  const wire::Extent& sealed = now.extents(0);
  EXPECT_TRUE(has_later_field(now));
  EXPECT_TRUE(has_later_field(sealed));
  EXPECT_TRUE(has_later_field(sealed.slots(1)));
  EXPECT_TRUE(has_later_field(sealed.mark()));
  Request request;
  *request.mutable_list()->mutable_slot() = slot_ref(sealed, 0);
  const wire::Listing rebuilt = ask(*holders_of(cluster(), sealed)[0], request).listing();
  ASSERT_EQ(rebuilt.entries_size(), 1);
  EXPECT_TRUE(has_later_field(rebuilt.entries(0).header()));
  EXPECT_EQ(resume_and_read("s"), Texts{text_of("x")});
}

TEST_F(LaterRelease, ItsSettingsOutliveAChangeOfOthers) {
  edit_in_etcd<wire::ClusterSettings>("/settings", [](wire::ClusterSettings& settings) {
    add_later_field(settings);
    add_later_field(*settings.mutable_repair());
  });
  ASSERT_EQ(steer([](wire::Steer& s) { s.set_paused(true); }).status(), Reply::OK);
  const wire::ClusterSettings settings = cluster().settings();
  EXPECT_TRUE(has_later_field(settings) && has_later_field(settings.repair()));
}

TEST_F(LaterRelease, ItsRequestsAreInvalid) {
  Request request;
  add_later_field(request);
  EXPECT_EQ(ask(cluster().nodes()[0], request).status(), Reply::INVALID);
}

TEST_F(LaterRelease, ItsStatusLeavesTheOutcomeOpen) {
  edit_replies(Request::kCreate, [](Reply& reply) { reply.set_status(Reply::Status{1000}); });
  EXPECT_EQ(ScriptedSession::create(cluster().client("a"), "s").outcome(), "in_doubt");
}

TEST_F(LaterRelease, AClientRefusesASessionOfItsFormat) {
  leave("s", 1, 1);
  edit_replies(Request::kLookup,
               [](Reply& reply) { reply.mutable_view()->mutable_manifest()->set_format(1); });
  const auto resumed = ScriptedSession::resume(cluster().client("a"), "s").wait();
  ASSERT_FALSE(resumed);
  EXPECT_THAT(resumed.error().message, HasSubstr("upgrade this client"));
}

TEST_F(LaterRelease, NodesNeitherChangeNorFreeASessionOfItsFormat) {
  leave("s", 1, 1);
  run_for(1min);
  edit_in_etcd<wire::Manifest>("/sessions/s", [](wire::Manifest& m) { m.set_format(1); });
  const std::string stored = manifest("s").SerializeAsString();
  const uint64_t bytes = fragment_bytes();
  for (Node& node : cluster().nodes()) restart_without_witness(node);
  run_for(20min);
  const auto resumed = ScriptedSession::resume(cluster().client("a"), "s").wait();
  ASSERT_FALSE(resumed);
  EXPECT_THAT(resumed.error().message, HasSubstr("upgrade the nodes"));
  EXPECT_EQ(manifest("s").SerializeAsString(), stored);
  EXPECT_EQ(fragment_bytes(), bytes);
  leave("other", 1, 1);
  expect_intact("other");
}

}  // namespace
}  // namespace shardkeep::sim
