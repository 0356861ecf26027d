#include "io/access/guard.h"

#include <gmock/gmock.h>

#include "coding/checksum.h"
#include "core/holder/holder.h"
#include "core/store/store.h"
#include "io/file/output_file.h"
#include "sim/world/world.h"
#include "tests/io/access/folder.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;
using wire::Reply;
using wire::Request;
using Kinds = std::vector<std::string>;

constexpr uint64_t kAlicesExtent = 1;
constexpr uint64_t kBobsExtent = 2;

// A real holder. Whatever else gets through is noted, and Prepare makes the extent 77.
struct Inside : Service {
  Bytes receive_buffer_for(const Request& request, size_t size) override {
    return holder.receive_buffer_for(request, size);
  }
  void handle(const Request& request, Bytes payload, Responder respond) override {
    seen.push_back(request);
    Answer answer = holder.answer(request, payload).value_or(Answer{});
    if (request.has_prepare()) answer.reply.mutable_prepared()->mutable_extent()->set_id(77);
    respond(answer.reply, answer.payload);
  }

  Inside(Runtime runtime, Store& store) : holder(runtime, store, {}) {}
  Holder holder;
  std::vector<Request> seen;
};

// Points every field that can name a session or a slot at the given ones.
void aim(Message& message, const std::string& session, uint64_t extent) {
  const auto* fields = message.GetDescriptor();
  for (int i = 0; i < fields->field_count(); ++i) {
    const FieldDescriptor* field = fields->field(i);
    if (field->name() == "session" || field->name() == "prefix" || field->name() == "name") {
      message.GetReflection()->SetString(&message, field, session);
    } else if (field->name() == "extent") {
      message.GetReflection()->SetUInt64(&message, field, extent);
    } else if (field->message_type() && (field->name() == "slot" || field->name() == "manifest")) {
      aim(*message.GetReflection()->MutableMessage(&message, field), session, extent);
    }
  }
}

class GuardTest : public testing::Test {
 protected:
  GuardTest() {
    EXPECT_TRUE(keys_.add_key());
    EXPECT_TRUE(keys_.save(keys_file_));
    guard_ = *Guard::open(
        runtime_, inside_, *store_, [this] { return fleet_size_; },
        [](const std::string&) { return std::vector<ExtentSize>(); },
        [](NodeId) { return Address(); }, keys_file_);
    hold(kAlicesExtent, "alice/s");
    hold(kBobsExtent, "bob/s");
  }

  void hold(uint64_t extent, const std::string& session) {
    wire::StoredHolding state;
    state.set_session(session);
    EXPECT_TRUE(store_->adopt({ExtentId{extent}, 0}, state));
  }

  static Reply ask(ConnectionService& service, const Request& request, Bytes payload = {}) {
    std::optional<Reply> reply;
    service.handle(request, std::move(payload), [&](const Reply& got, auto) { reply = got; });
    return reply.value();
  }

  std::unique_ptr<ConnectionService> with_token(const std::string& token) {
    auto service = guard_->admit([] { return false; });
    Request request;
    request.mutable_hello()->set_token(token);
    ask(*service, request);
    return service;
  }
  std::unique_ptr<ConnectionService> as(const Claims& claims) {
    return with_token(*keys_.issue(claims));
  }

  // Tries every kind of request that the protocol has.
  Kinds kinds_let_in(ConnectionService& service, const std::string& session, uint64_t extent) {
    Kinds kinds;
    const auto* bodies = Request::descriptor()->FindOneofByName("body");
    for (int i = 0; i < bodies->field_count(); ++i) {
      Request request;
      aim(*Request::GetReflection()->MutableMessage(&request, bodies->field(i)), session, extent);
      inside_.seen.clear();
      ask(service, request);
      if (!inside_.seen.empty()) kinds.push_back(bodies->field(i)->name());
    }
    return kinds;
  }

  static Request put_request(uint64_t extent, uint32_t number, size_t size) {
    Request request;
    request.mutable_put()->mutable_slot()->set_extent(extent);
    request.mutable_put()->mutable_header()->set_number(number);
    if (size > 0) request.mutable_put()->mutable_header()->mutable_block()->set_size(size);
    const std::vector<std::byte> zeros(size);
    request.mutable_put()->set_checksum(fragment_checksum(ExtentId{extent}, 0, {number}, zeros));
    return request;
  }
  Request batch_request(uint64_t extent, int puts, size_t size) {
    Request request;
    wire::Batch& batch = *request.mutable_batch();
    batch.mutable_slot()->set_extent(extent);
    for (int i = 0; i < puts; ++i) {
      const wire::Put put = put_request(extent, records_++, size).put();
      join_header(*batch.mutable_headers(), put.header());
      batch.add_checksums(put.checksum());
      batch.add_put_bytes(size);
    }
    return request;
  }
  Reply::Status put(ConnectionService& service, uint64_t extent, size_t size) {
    const Request request = put_request(extent, records_++, size);
    const Bytes receive_buffer = size > 0 ? service.receive_buffer_for(request, size) : Bytes{};
    std::ranges::fill(receive_buffer.span, std::byte{});
    return ask(service, request, receive_buffer).status();
  }
  static Reply::Status ping(ConnectionService& service) {
    Request request;
    request.mutable_ping();
    return ask(service, request).status();
  }
  void publish_keys() {
    ASSERT_TRUE(keys_.save(keys_file_));
    world_.run_for(2s);
  }

  sim::World world_{1};
  Runtime runtime_ = world_.spawn("node").runtime();
  std::vector<std::byte> arena_ = std::vector<std::byte>(16 * kMiB);
  Witness witness_;
  std::unique_ptr<Store> store_ = *Store::open(runtime_, arena_, witness_, {NodeId{1}, "c"}, 0.05);
  Inside inside_{runtime_, *store_};
  TemporaryFolder folder_;
  std::filesystem::path keys_file_ = folder_.path / "token.keys";
  TokenKeys keys_;
  std::unique_ptr<Guard> guard_;
  size_t fleet_size_ = 1;
  uint32_t records_ = 0;
};

const Kinds kOwnersKinds = {
    "ping",          "promise", "accept",   "peek",    "put",           "get",          "list",
    "release",       "lookup",  "prepare",  "create",  "seal",          "drop",         "remove",
    "list_sessions", "hold",    "copy_ttl", "protect", "end",           "publish",      "sum_usage",
    "find_owned",    "batch",   "wait",     "observe", "take_snapshot", "drop_snapshot"};

TEST_F(GuardTest, LetsNothingInWithoutAGoodToken) {
  TokenKeys others;
  ASSERT_TRUE(others.add_key());
  for (const auto& service : {guard_->admit([] { return false; }), with_token(""),
                              with_token(*others.issue({})), as({.expiry_unix_s = 1})}) {
    EXPECT_THAT(kinds_let_in(*service, "alice/s", kAlicesExtent), IsEmpty());
    EXPECT_EQ(service->receive_buffer_for(put_request(kAlicesExtent, 0, 100), 100).size(), 0);
    EXPECT_TRUE(service->is_anonymous());
  }
}

TEST_F(GuardTest, LetsATenantAtItsOwnSessionsAndNothingElse) {
  const auto alice = as({"alice"});
  EXPECT_THAT(kinds_let_in(*alice, "alice/s", kAlicesExtent),
              UnorderedElementsAreArray(kOwnersKinds));
  for (const char* name : {"bob/s", "alice", "alice2/s", ""}) {
    EXPECT_EQ(kinds_let_in(*alice, name, kBobsExtent), Kinds{"ping"});
  }
  EXPECT_EQ(kinds_let_in(*alice, "bob/s", /*extent that is not here*/ 3), Kinds{"ping"});
  EXPECT_EQ(alice->receive_buffer_for(put_request(kBobsExtent, 0, 100), 100).size(), 0);
}

TEST_F(GuardTest, LetsANarrowedTokenAtOnlyTheNamesWithItsPrefixes) {
  hold(3, "alice/other");
  const auto narrowed = as({.tenant = "alice", .prefixes = {"x", "s", "other~"}});
  EXPECT_THAT(kinds_let_in(*narrowed, "alice/s", kAlicesExtent),
              UnorderedElementsAreArray(kOwnersKinds));
  EXPECT_EQ(kinds_let_in(*narrowed, "alice/t", 3), Kinds{"ping"});
  EXPECT_EQ(kinds_let_in(*narrowed, "bob/s", kBobsExtent), Kinds{"ping"});
  Request draft;
  draft.mutable_publish()->set_session("alice/other~id~0000000000000001");
  EXPECT_EQ(ask(*narrowed, draft).status(), Reply::DENIED);
}

TEST_F(GuardTest, LetsAReadOnlyTokenOnlyRead) {
  const auto reader = as({.tenant = "alice", .is_read_only = true});
  EXPECT_THAT(kinds_let_in(*reader, "alice/s", kAlicesExtent),
              testing::UnorderedElementsAre("ping", "peek", "get", "list", "lookup", "hold", "wait",
                                            "observe", "list_sessions", "sum_usage", "find_owned"));
  EXPECT_EQ(reader->receive_buffer_for(put_request(kAlicesExtent, 0, 100), 100).size(), 0);
  Request touch;
  aim(*touch.mutable_peek(), "", kAlicesExtent);
  touch.mutable_peek()->set_touch(true);
  EXPECT_EQ(ask(*reader, touch).status(), Reply::DENIED);
}

TEST_F(GuardTest, LetsNoReadOnlyTokenStopAnOwnersPutsOrReleases) {
  wire::StoredHolding voter;
  voter.set_session("alice/s");
  voter.set_incarnation(1);
  ASSERT_TRUE(store_->adopt({ExtentId{3}, 0}, voter));
  const auto reader = as({.tenant = "alice", .is_read_only = true});
  Request request;
  aim(*request.mutable_get(), "", 3);
  request.mutable_get()->set_for_verdict(true);
  request.mutable_get()->set_number(100);
  EXPECT_EQ(ask(*reader, request).status(), Reply::UNAVAILABLE);
  EXPECT_THAT(inside_.seen, IsEmpty());
  aim(*request.mutable_list(), "", 3);
  request.mutable_list()->set_recoveries(100);
  EXPECT_EQ(ask(*reader, request).status(), Reply::OK);
  EXPECT_EQ(store_->find({ExtentId{3}, 0})->state.parse_vote().recoveries(), 0U);
}

TEST_F(GuardTest, RenewsATokenOnlyWithAGoodOneOfTheSameTenant) {
  const auto alice = as({"alice"});
  const auto renew = [&](const std::string& token) {
    Request request;
    request.mutable_hello()->set_token(token);
    return ask(*alice, request).status();
  };
  for (const std::string& token : {std::string("junk"), *keys_.issue({"bob"}), *keys_.issue({}),
                                   *keys_.issue({.tenant = "alice", .expiry_unix_s = 1})}) {
    EXPECT_EQ(renew(token), Reply::DENIED);
    EXPECT_EQ(put(*alice, kAlicesExtent, 100), Reply::OK);
  }
  EXPECT_EQ(renew(*keys_.issue({.tenant = "alice", .is_read_only = true})), Reply::OK);
  EXPECT_EQ(put(*alice, kAlicesExtent, 100), Reply::DENIED);
}

TEST_F(GuardTest, TakesARenewedTokenOnceItsKeyHasCome) {
  const auto alice = as({"alice"});
  ASSERT_TRUE(keys_.add_key());
  Request renewal;
  renewal.mutable_hello()->set_token(*keys_.issue({.tenant = "alice", .is_read_only = true}));
  EXPECT_EQ(ask(*alice, renewal).status(), Reply::DENIED);
  publish_keys();
  EXPECT_EQ(put(*alice, kAlicesExtent, 100), Reply::DENIED);
  keys_.retire_all_but_newest();
  publish_keys();
  EXPECT_EQ(ping(*alice), Reply::OK);
}

TEST_F(GuardTest, LetsTheNodeTellATenantThatItDoesNotKnowARequest) {
  EXPECT_EQ(ask(*with_token(""), Request()).status(), Reply::DENIED);
  EXPECT_THAT(inside_.seen, IsEmpty());
  ask(*as({"alice"}), Request());
  EXPECT_EQ(inside_.seen.size(), 1);
}

TEST_F(GuardTest, LetsNoTokenDoWhatOnlyNodesDo) {
  Kinds expected = kOwnersKinds;
  expected.insert(expected.end(),
                  {"node_status", "list_members", "steer", "ok_to_stop", "accept_rollback",
                   "read_members", "list_holdings", "retrace", "load"});
  EXPECT_THAT(kinds_let_in(*as({}), "bob/s", kBobsExtent), UnorderedElementsAreArray(expected));

  Request list;
  list.mutable_list()->mutable_slot()->set_extent(kAlicesExtent);
  list.mutable_list()->set_stamp(1);
  EXPECT_EQ(ask(*as({"alice"}), list).status(), Reply::DENIED);
  Request peek;
  peek.mutable_peek()->mutable_slot()->set_extent(kAlicesExtent);
  peek.mutable_peek()->mutable_notice()->set_revision(1);
  EXPECT_EQ(ask(*as({"alice"}), peek).status(), Reply::DENIED);

  // The guard answers a Hello itself.
  const int all_but_hello = Request::descriptor()->FindOneofByName("body")->field_count() - 1;
  EXPECT_EQ(kinds_let_in(*guard_->admit([] { return true; }), "bob/s", kBobsExtent).size(),
            all_but_hello);
}

TEST_F(GuardTest, ServesABatchOnlyForTheTenantsOwnSlotWhateverItsPartsName) {
  const auto alice = as({"alice"});
  const Bytes payload = runtime_.buffers.copy(std::vector<std::byte>(100));
  Request request = batch_request(kBobsExtent, 1, 100);
  const auto bob_has_it = [&] {
    Request get;
    get.mutable_get()->mutable_slot()->set_extent(kBobsExtent);
    return ask(*as({"bob"}), get).status() == Reply::OK;
  };
  request.mutable_batch()->mutable_slot()->set_extent(kAlicesExtent);
  EXPECT_EQ(ask(*alice, request, payload).status(), Reply::CORRUPT);
  request.mutable_batch()->mutable_slot()->set_extent(kBobsExtent);
  EXPECT_EQ(ask(*alice, request, payload).status(), Reply::DENIED);
  EXPECT_EQ(ask(*with_token(""), request, payload).status(), Reply::DENIED);
  EXPECT_EQ(alice->receive_buffer_for(request, 100).size(), 0);
  EXPECT_FALSE(bob_has_it());
  EXPECT_EQ(ask(*as({"bob"}), request, payload).status(), Reply::OK);
  EXPECT_TRUE(bob_has_it());
}

TEST_F(GuardTest, HoldsEachPutOfABatchToTheQuota) {
  constexpr size_t kBytes = 2000;
  const auto alice = as({"alice", 4 * kBytes});
  const auto put_batch = [&](int puts, size_t bytes) {
    const Request request = batch_request(kAlicesExtent, puts, bytes);
    const Bytes payload = bytes > 0 ? alice->receive_buffer_for(request, puts * bytes) : Bytes{};
    std::ranges::fill(payload.span, std::byte{});
    return ask(*alice, request, payload).status();
  };
  EXPECT_EQ(put_batch(5, kBytes), Reply::FULL);
  EXPECT_EQ(put_batch(200, 1), Reply::FULL);  // Their headers count too.
  EXPECT_THAT(inside_.seen, IsEmpty());
  EXPECT_EQ(put_batch(200, 0), Reply::INVALID);
  EXPECT_EQ(put_batch(2, kBytes), Reply::OK);
  EXPECT_EQ(put_batch(2, kBytes), Reply::FULL);
}

TEST_F(GuardTest, LetsATenantPublishOnlyAnExtentThatWasMadeForThatSession) {
  const auto alice = as({"alice"});
  Request request;
  request.mutable_prepare()->set_session("alice/s");
  const wire::Extent made = ask(*alice, request).prepared().extent();
  wire::Extent stolen = made;
  stolen.set_id(kBobsExtent);

  const auto status = [&](const std::string& session, const wire::Extent& extent) {
    Request create;
    create.mutable_create()->mutable_manifest()->set_name(session);
    *create.mutable_create()->mutable_manifest()->add_extents() = extent;
    *create.mutable_create()->mutable_manifest()->add_extents() = made;
    return ask(*alice, create).status();
  };
  EXPECT_EQ(status("alice/s", stolen), Reply::DENIED);
  EXPECT_EQ(status("alice/t", made), Reply::DENIED);
  EXPECT_EQ(status("alice/s", made), Reply::OK);
  EXPECT_EQ(inside_.seen.back().create().manifest().extents(0).voucher(), "");
}

TEST_F(GuardTest, EndsATokenOnOpenConnectionsWhenItsKeyIsRetired) {
  const auto old_bearer = as({"alice"});
  ASSERT_TRUE(keys_.add_key());
  const auto new_bearer = as({"alice"});
  EXPECT_EQ(ping(*new_bearer), Reply::DENIED);
  publish_keys();
  EXPECT_EQ(ping(*old_bearer), Reply::OK);
  EXPECT_EQ(ping(*new_bearer), Reply::OK);
  keys_.retire_all_but_newest();
  publish_keys();
  EXPECT_EQ(ping(*old_bearer), Reply::DENIED);
  EXPECT_EQ(ping(*new_bearer), Reply::OK);
}

TEST_F(GuardTest, KeepsItsKeysIfTheirFileIsDamaged) {
  ASSERT_TRUE(replace_file(keys_file_, "half a fi", kSecret));
  world_.run_for(2s);
  EXPECT_EQ(ping(*as({"alice"})), Reply::OK);
}

TEST_F(GuardTest, HoldsATenantToItsQuotaUntilItFreesSomething) {
  const auto alice = as({"alice", kMiB});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(put(*alice, kAlicesExtent, 300 * kKiB), Reply::OK);
  EXPECT_EQ(put(*alice, kAlicesExtent, 300 * kKiB), Reply::FULL);
  world_.run_for(1min);
  EXPECT_EQ(put(*as({"alice", kMiB}), kAlicesExtent, 300 * kKiB), Reply::FULL);
  EXPECT_EQ(put(*as({"bob", kMiB}), kBobsExtent, 300 * kKiB), Reply::OK);

  store_->drop_fragment({ExtentId{kAlicesExtent}, 0}, {0});
  world_.run_for(1s);
  EXPECT_EQ(put(*alice, kAlicesExtent, 300 * kKiB), Reply::OK);
}

TEST_F(GuardTest, AllowsOnlyItsEvenShareOfAQuota) {
  const auto alice = as({"alice", 10 * kMiB});
  fleet_size_ = 0;
  EXPECT_EQ(put(*alice, kAlicesExtent, 600 * kKiB), Reply::UNAVAILABLE);
  fleet_size_ = 10;
  EXPECT_EQ(put(*alice, kAlicesExtent, 600 * kKiB), Reply::OK);
  EXPECT_EQ(put(*alice, kAlicesExtent, 600 * kKiB), Reply::FULL);
  fleet_size_ = 5;
  EXPECT_EQ(put(*alice, kAlicesExtent, 600 * kKiB), Reply::OK);
}

TEST_F(GuardTest, CountsWhatATenantHidesInMarksAgainstItsQuota) {
  const auto alice = as({"alice", 64 * kKiB});
  Request request;
  wire::Mark& mark = *request.mutable_accept()->mutable_mark();
  mark.set_closed(true);
  mark.mutable_successor()->add_contacts()->set_address(std::string(2 * kKiB, 'x'));
  wire::Extent& successor = *mark.mutable_successor()->mutable_extent();
  successor.set_id(1);
  successor.mutable_code()->set_k(1);
  successor.add_slots();
  for (uint64_t extent = 100; extent < 116; ++extent) {
    hold(extent, "alice/s");
    request.mutable_accept()->mutable_slot()->set_extent(extent);
    EXPECT_EQ(ask(*alice, request).status(), Reply::OK);
  }
  EXPECT_EQ(put(*alice, kAlicesExtent, 30 * kKiB), Reply::FULL);
  EXPECT_EQ(put(*alice, kAlicesExtent, 4 * kKiB), Reply::OK);
}

TEST_F(GuardTest, LetsNoTenantChargeSlotsToAnotherOrLearnHowManyItHas) {
  Request request;
  request.mutable_slot_limit()->set_tenant("bob");
  request.mutable_ping();
  EXPECT_EQ(ask(*as({"alice"}), request).status(), Reply::OK);
  request.mutable_prepare()->set_session("alice/s");
  for (const uint64_t quota_bytes : {size_t{0}, kMiB}) {
    ask(*as({"alice", quota_bytes}), request);
    EXPECT_NE(inside_.seen.back().slot_limit().tenant(), "bob");
  }
}

TEST_F(GuardTest, LetsATenantAtItsQuotaTruncateButNotWithoutEnd) {
  const auto alice = as({"alice", 1});
  EXPECT_EQ(put(*alice, kAlicesExtent, 0), Reply::OK);
  while (records_ < 2000 && put(*alice, kAlicesExtent, 0) == Reply::OK) continue;
  EXPECT_LT(records_, 2000);
}

// A share shrinks when nodes are added, and repair may fill it further.
TEST_F(GuardTest, LetsATenantFarBeyondItsShareTruncateForAsLongAsThatFreesMemory) {
  const auto alice = as({"alice", 2 * kMiB});
  for (const uint64_t extent : {100, 101}) {
    hold(extent, "alice/s");
    ASSERT_EQ(put(*alice, extent, 900 * kKiB), Reply::OK);
  }
  fleet_size_ = 100;
  const auto truncations = [&] {
    int accepted = 0;
    while (accepted < 2000 && put(*alice, kAlicesExtent, 0) == Reply::OK) ++accepted;
    world_.run_for(1s);
    return accepted;
  };
  EXPECT_THAT(truncations(), testing::AllOf(testing::Gt(500), testing::Lt(2000)));
  EXPECT_LT(truncations(), 10);
  store_->erase({ExtentId{100}, 0});
  EXPECT_THAT(truncations(), testing::AllOf(testing::Gt(500), testing::Lt(2000)));
}

TEST_F(GuardTest, CountsHalfSentFragmentsAgainstTheQuota) {
  auto staller = as({"alice", kMiB});
  const size_t size = 600 * kKiB;
  EXPECT_EQ(staller->receive_buffer_for(put_request(kAlicesExtent, 99, size), size).size(), size);
  EXPECT_EQ(put(*as({"alice", kMiB}), kAlicesExtent, size), Reply::FULL);
  staller.reset();
  EXPECT_EQ(put(*as({"alice", kMiB}), kAlicesExtent, size), Reply::OK);
}

}  // namespace
}  // namespace shardkeep
