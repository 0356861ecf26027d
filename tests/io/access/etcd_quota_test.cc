// A tenant with no quota on memory tries to fill etcd, in each way that the protocol leaves it.
#include <gmock/gmock.h>

#include "core/paxos/mark.h"
#include "tests/io/access/secure_cluster.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using wire::Reply;
using wire::Request;

constexpr uint64_t kEtcdQuotaBytes = 256 * kKiB;

class EtcdQuota : public testing::Test {
 protected:
  EtcdQuota() { cluster_.set_quota(0, kEtcdQuotaBytes); }

  void wait(Duration span) { cluster_.world().run_for(span); }

  // As if packing saved nothing, which a quota has to allow for.
  uint64_t bytes_in_etcd() {
    const KeySpace& keys = cluster_.etcd().keys();
    uint64_t bytes = 0;
    for (const KvEntry& entry : keys.range({"a", "z"}, keys.revision()).entries) {
      if (entry.key.find("/sessions/") == std::string::npos) continue;
      wire::Stored stored;
      wire::Manifest manifest;
      EXPECT_TRUE(stored.ParseFromString(entry.value) && manifest.ParseFromString(stored.value()));
      unpack(manifest);
      bytes +=
          entry.key.size() + entry.value.size() - stored.value().size() + manifest.ByteSizeLong();
    }
    return bytes;
  }

  // Until it is refused. It waits in between, so that no charge is higher than it need be.
  Error create_all() {
    while (true) {
      const std::string name = fmt::format("acme/{}", names_.size());
      const auto created = ScriptedSession::create(cluster_.client("owner"), name).wait();
      if (!created) return created.error();
      names_.push_back(name);
      check(names_.size() < 1000, "creating ends");
      wait(200ms);
    }
  }

  // It claims one record, and is as large as a mark may be.
  static wire::Mark padded_closed_mark() {
    wire::Mark mark;
    add_record(mark);
    mark.set_closed(true);
    wire::Mark::GetReflection()->MutableUnknownFields(&mark)->AddLengthDelimited(
        99, std::string(kMaxMarkBytes - 40, 'x'));
    return mark;
  }

  // Empty if it is refused.
  std::optional<wire::Manifest> reserve_a_successor(const std::string& name) {
    const wire::Manifest manifest = *cluster_.manifest(name);
    Request request;
    request.mutable_prepare()->set_session(name);
    request.mutable_prepare()->set_session_id(manifest.id());
    request.mutable_prepare()->set_position(open_extent(manifest).position() + 1);
    request.mutable_prepare()->set_known_successors(manifest.successors_size());
    request.mutable_prepare()->set_even_if_full(true);
    request.mutable_slot_limit()->set_etcd_bytes(UINT64_MAX);
    const Reply reply = cluster_.ask(request);
    if (reply.view().manifest().successors().empty()) return std::nullopt;
    return reply.view().manifest();
  }

  void seal_by_hand(const std::string& name) {
    const std::optional<wire::Manifest> manifest = reserve_a_successor(name);
    if (!manifest) return;
    Request request;
    wire::Seal& seal = *request.mutable_seal();
    seal.set_session(name);
    seal.set_session_id(manifest->id());
    seal.mutable_roll()->set_extent(open_extent(*manifest).id());
    seal.mutable_roll()->set_successor(manifest->successors(0).id());
    *seal.mutable_roll()->mutable_final_mark() = padded_closed_mark();
    cluster_.ask(request);
  }

  // The steward then finishes the roll, and no quota applies to it.
  void leave_the_roll_to_the_steward(const std::string& name) {
    const wire::Extent extent = open_extent(*cluster_.manifest(name));
    const std::vector<Node*> holders = holders_of(cluster_, extent);
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      Request request;
      *request.mutable_accept()->mutable_slot() = slot_ref(extent, slot);
      *request.mutable_accept()->mutable_mark() = padded_closed_mark();
      request.mutable_accept()->mutable_mark()->set_closed(false);
      cluster_.ask(*holders[slot], request);
    }
    reserve_a_successor(name);
  }

  SecureCluster cluster_{{.racks = 16, .arena_bytes = 4 * kMiB}, 0};
  std::vector<std::string> names_;
};

TEST_F(EtcdQuota, CreatingEndsAtItAndSessionsThatExistGoOn) {
  const Error refusal = create_all();
  EXPECT_EQ(refusal.code, ErrorCode::kFull);
  EXPECT_THAT(refusal.message, HasSubstr("--etcd-quota"));
  EXPECT_NEAR(names_.size(), kEtcdQuotaBytes / (5 * kKiB), 12);

  ScriptedSession scripted = *ScriptedSession::resume(cluster_.client("owner"), names_[0]);
  ASSERT_TRUE(scripted.append("more").ok());
  EXPECT_THAT(scripted.blocks(), ElementsAre("more"));
  for (int i = 0; i < 4; ++i)
    ASSERT_TRUE(ScriptedSession::remove(scripted.client(), names_[i]).ok());
  wait(2s);
  EXPECT_TRUE(ScriptedSession::create(scripted.client(), "acme/another").ok());
}

TEST_F(EtcdQuota, PaddedExtentsEndAtIt) {
  create_all();
  for (int round = 0; round < 20; ++round, wait(1s)) {
    for (const std::string& name : names_) seal_by_hand(name);
  }
  EXPECT_GT(bytes_in_etcd(), kEtcdQuotaBytes / 3) << "the attack has worked at first";
  EXPECT_LE(bytes_in_etcd(), kEtcdQuotaBytes);
  RecordProperty("bytes_in_etcd", static_cast<int>(bytes_in_etcd()));
}

TEST_F(EtcdQuota, ExtentsThatStewardsAreMadeToAddEndAtItAndDeletingStillWorks) {
  create_all();
  for (int round = 0; round < 20; ++round, wait(5s)) {
    for (const std::string& name : names_) leave_the_roll_to_the_steward(name);
  }
  EXPECT_GT(bytes_in_etcd(), kEtcdQuotaBytes / 3) << "the attack has worked at first";
  EXPECT_LE(bytes_in_etcd(), kEtcdQuotaBytes);
  RecordProperty("bytes_in_etcd", static_cast<int>(bytes_in_etcd()));
  for (const std::string& name : names_) {
    EXPECT_TRUE(ScriptedSession::remove(cluster_.client("owner"), name).ok());
  }
}

}  // namespace
}  // namespace shardkeep::sim
