// What kv.h promises, asked of the real etcd and of the simulator's fake alike.
#include <gtest/gtest.h>

#include "io/etcd/api.pb.h"
#include "io/etcd/etcd.h"
#include "io/etcd/grpc_client.h"
#include "sim/etcd/etcd.h"
#include "tests/rig/real_etcd.h"

namespace shardkeep {
namespace {

using namespace std::string_literals;
using Is = KvCondition::Is;

struct Real {
  template <typename T>
  Result<T> await(const std::function<Pending(Callback<T>)>& begin) {
    return etcd.await<T>(begin);
  }

  RealEtcd etcd{1};
  std::unique_ptr<Kv> kv = etcd.connect(0);
};

struct Fake {
  template <typename T>
  Result<T> await(const std::function<Pending(Callback<T>)>& begin) {
    std::optional<Result<T>> result;
    const Pending pending = begin([&](Result<T> r) { result = std::move(r); });
    world.run_until([&] { return result.has_value(); });
    return result.value();
  }

  sim::World world;
  sim::Etcd etcd{world, 1};
  std::unique_ptr<Kv> kv = etcd.connect(world.spawn("client"), 0);
};

template <typename Store>
struct KvContract : testing::Test {
  Result<KvReply> attempt(const KvTxn& txn) {
    return store.template await<KvReply>([&](auto done) { return store.kv->txn(txn, done); });
  }
  KvReply run(const KvTxn& txn) { return *attempt(txn); }
  Status compact(Revision before) {
    return store.template await<Ok>([&](auto done) { return store.kv->compact(before, done); });
  }
  Revision put(const std::string& key, const std::string& value = "v") {
    return run({.writes = {{key, value}}}).revision;
  }
  KvPage read(const KvRange& range) { return run({.reads = {range}}).pages.at(0); }
  bool holds(const KvCondition& condition) {
    return run({.conditions = {condition}, .writes = {{"witness", "1"}}}).succeeded;
  }

  Store store;
};

using Stores = testing::Types<Real, Fake>;
TYPED_TEST_SUITE(KvContract, Stores);

TEST(RealEtcd, SaysHowManyBytesItUses) {
  Real real;
  const auto size = [&] {
    return *real.await<uint64_t>([&](auto done) { return real.kv->size_in_use(done); });
  };
  EXPECT_GT(size(), 0);
  EXPECT_LT(size(), 500'000);
  const KvTxn large{.writes = {{"a", std::string(1'000'000, 'x')}}};
  ASSERT_TRUE(real.await<KvReply>([&](auto done) { return real.kv->txn(large, done); }));
  real.etcd.run_until([&] { return size() > 1'000'000; }, 30s);
  EXPECT_GT(size(), 1'000'000);
}

TEST(RealEtcd, IsSparedTheLogForASureReadOnlyIfItsReleaseHasMendedItsStaleReads) {
  for (const char* version : {"3.6.9", "3.6.17", "3.7.0", "3.10.1", "4.0.0"})
    EXPECT_TRUE(has_mended_its_stale_reads(version)) << version;
  for (const char* version : {"3.4.23", "3.5.27", "3.6.8", "3.7.0-alpha.0", "3.7", "", "v9.9.9"})
    EXPECT_FALSE(has_mended_its_stale_reads(version)) << version;

  Real real;
  const KvTxn read{.conditions = {{"proof", Is::kBelow, 0}},
                   .writes = {{"proof", std::nullopt}},
                   .reads = {{"a"}},
                   .is_only_a_read = true};
  const auto skips = [&] {
    return real.await<KvReply>([&](auto done) { return real.kv->txn(read, done); })
        ->has_skipped_the_log;
  };
  EXPECT_FALSE(skips());  // It has yet to say which release it is.
  const HostPort address = *parse_etcd_endpoint(real.etcd.endpoint(0));
  GrpcClient grpc(real.etcd.loop().io(), {address.host, std::to_string(address.port)});
  etcd::StatusResponse status;
  ASSERT_TRUE(status.ParseFromString(*real.await<std::string>(
      [&](auto done) { return grpc.call("/etcdserverpb.Maintenance/Status", "", done); })));
  ASSERT_TRUE(status.version().starts_with("3.")) << status.version();
  const bool is_mended = has_mended_its_stale_reads(status.version());
  real.etcd.run_until([&] { return skips() == is_mended; }, 30s);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(skips(), is_mended);
}

TYPED_TEST(KvContract, EachTransactionThatChangesSomethingIsOneRevision) {
  const KvReply empty = this->run({.reads = {{"a"}}});
  EXPECT_EQ(empty.revision, 1);
  EXPECT_TRUE(empty.succeeded);
  EXPECT_NE(empty.cluster_id, 0);
  EXPECT_NE(empty.term, 0);
  EXPECT_EQ(this->run({.writes = {{"a", "1"}, {"b", "2"}}}).revision, 2);
  EXPECT_EQ(this->run({.writes = {{"absent", std::nullopt}}}).revision, 2);
  EXPECT_EQ(this->put("a", "1"), 3);
  EXPECT_EQ(this->read({"b"}).entries.at(0).revision, 2);
}

TYPED_TEST(KvContract, PartsSucceedOrFailByThemselvesWithinOneRevision) {
  const Revision at = this->put("a", "old");
  const KvTxn txn{
      .conditions = {{"a", Is::kAt, at}, {"b", Is::kAt, 0}, {"b", Is::kAt, at}, {"c", Is::kAt, 0}},
      .writes = {{"a", "new"}, {"b", "new"}, {"c", "new"}, {"d", "new"}},
      .reads = {{"a"}, {"b"}, {"d"}},
      .parts = {{1, 1}, {2, 1}, {1, 2}}};
  const KvReply reply = this->run(txn);
  EXPECT_TRUE(reply.succeeded);
  EXPECT_EQ(reply.parts_succeeded, (std::vector{true, false, true}));
  EXPECT_EQ(reply.revision, at + 1);
  EXPECT_EQ(reply.pages.at(0).entries.at(0).value, "new");
  EXPECT_TRUE(reply.pages.at(1).entries.empty());
  EXPECT_EQ(reply.pages.at(2).entries.at(0).revision, at + 1);
  const KvReply again = this->run(txn);
  EXPECT_FALSE(again.succeeded);
  EXPECT_EQ(again.revision, at + 1);
  EXPECT_EQ(again.pages.size(), 3);
}

TYPED_TEST(KvContract, PartsReadsAndTheLargestPartShareTheLimitOfSteps) {
  KvTxn txn;
  for (int i = 0; i < 55; ++i) {
    const std::string key = std::to_string(i);
    txn.conditions.insert(txn.conditions.end(), 18, {key, Is::kAt, 0});
    txn.writes.push_back({key, "v"});
    txn.reads.push_back({key});
    txn.parts.push_back({18, 1});
  }
  EXPECT_TRUE(this->attempt(txn).ok());
  txn.reads.push_back({"one more"});
  EXPECT_FALSE(this->attempt(txn).ok());
}

TYPED_TEST(KvContract, AFailedConditionWritesNothingAndStillReads) {
  const Revision at = this->put("a", "old");
  const KvReply reply = this->run({.conditions = {{"b", Is::kAt, 0}, {"a", Is::kAt, at - 1}},
                                   .writes = {{"a", "new"}},
                                   .reads = {{"b"}, {"a"}}});
  EXPECT_FALSE(reply.succeeded);
  EXPECT_EQ(reply.revision, at);
  EXPECT_TRUE(reply.pages.at(0).entries.empty());
  EXPECT_EQ(reply.pages.at(1).entries.at(0).value, "old");
}

TYPED_TEST(KvContract, ReadsSeeTheWritesOfTheirOwnTransaction) {
  const Revision at = this->put("a");
  const KvReply reply = this->run({.conditions = {{"a", Is::kAt, at}},
                                   .writes = {{"a", std::nullopt}, {"b", "new"}},
                                   .reads = {{"a"}, {"b"}}});
  EXPECT_TRUE(reply.succeeded);
  EXPECT_EQ(reply.pages.at(0).count, 0);
  EXPECT_EQ(reply.pages.at(1).entries.at(0).revision, reply.revision);
}

TYPED_TEST(KvContract, ValuesCompareAsUnsignedBytesAndAMissingOneFailsBothWays) {
  this->put("a", "v\x80");
  const auto holds = [&](const char* key, Is is, const char* value) {
    return this->holds({.key = key, .is = is, .value = value});
  };
  EXPECT_TRUE(holds("a", Is::kValueAbove, "v"));
  EXPECT_TRUE(holds("a", Is::kValueAbove, "v\x7f"));
  EXPECT_FALSE(holds("a", Is::kValueAbove, "v\x80"));
  EXPECT_FALSE(holds("a", Is::kValueBelow, "v\x80"));
  EXPECT_TRUE(holds("a", Is::kValueBelow, "w"));
  EXPECT_FALSE(holds("absent", Is::kValueAbove, "v"));
  EXPECT_FALSE(holds("absent", Is::kValueBelow, "v"));
}

TYPED_TEST(KvContract, AKeyThatDoesNotExistIsAtRevisionZero) {
  EXPECT_TRUE(this->holds({"a", Is::kAt, 0}));
  EXPECT_TRUE(this->holds({"a", Is::kBelow, 1}));
  const Revision at = this->put("a");
  EXPECT_FALSE(this->holds({"a", Is::kAt, 0}));
  EXPECT_FALSE(this->holds({"a", Is::kBelow, at}));
  EXPECT_TRUE(this->holds({"a", Is::kBelow, at + 1}));
  this->run({.writes = {{"a", std::nullopt}}});
  EXPECT_TRUE(this->holds({"a", Is::kAt, 0}));
}

TYPED_TEST(KvContract, RangesAreSortedLimitedAndCountedInFull) {
  for (const auto& key : {"p\xff"s, "p\0"s, "pa"s, "q"s, "o"s}) this->put(key);
  const KvPage page = this->read({.key = "p", .end = "q", .limit = 2, .keys_only = true});
  EXPECT_EQ(page.count, 3);
  ASSERT_EQ(page.entries.size(), 2);
  EXPECT_EQ(page.entries[0].key, "p\0"s);
  EXPECT_EQ(page.entries[1].key, "pa");
  EXPECT_EQ(page.entries[1].value, "");
  EXPECT_EQ(this->read({.key = "q", .end = "q"}).count, 0);
}

TYPED_TEST(KvContract, ValuesMayBeEmptyBinaryOrLarge) {
  std::string large(768 * kKiB, '\0');
  for (size_t i = 0; i < large.size(); ++i) large[i] = static_cast<char>(i * 7);
  for (const std::string& value : {""s, "\0"s, "\xff\xfe"s, large}) {
    this->put("a", value);
    const KvReply reply = this->run({.reads = {{"a"}}, .serializable = true});
    EXPECT_TRUE(reply.pages.at(0).entries.at(0).value == value);
  }
}

TYPED_TEST(KvContract, CompactionKeepsThePresentAndMayBeRepeated) {
  const Revision first = this->put("a");
  const Revision last = this->put("b");
  EXPECT_TRUE(this->compact(last));
  EXPECT_TRUE(this->compact(first));
  EXPECT_FALSE(this->compact(last + 100));
  EXPECT_EQ(this->read({"a"}).entries.at(0).revision, first);
}

TYPED_TEST(KvContract, AFullStoreRefusesEveryTransactionWithAPutAndNothingElse) {
  const Revision at = this->put("a");
  this->store.etcd.fill();
  const auto is_refused = [&](const KvTxn& txn) { return this->attempt(txn).is(ErrorCode::kFull); };
  EXPECT_TRUE(is_refused({.writes = {{"a", "new"}}}));
  EXPECT_TRUE(is_refused({.conditions = {{"a", Is::kAt, at + 1}}, .writes = {{"b", "new"}}}));
  EXPECT_TRUE(is_refused({.writes = {{"a", std::nullopt}, {"b", "new"}}}));
  EXPECT_EQ(this->read({"a"}).entries.at(0).revision, at);
  EXPECT_EQ(this->run({.reads = {{"a"}}, .serializable = true}).revision, at);

  const KvTxn deletion{.conditions = {{"a", Is::kAt, at}}, .writes = {{"a", std::nullopt}}};
  EXPECT_EQ(this->run(deletion).revision, at + 1);
  EXPECT_TRUE(this->compact(at + 1));
  EXPECT_TRUE(is_refused({.writes = {{"a", "new"}}}));
  this->store.etcd.make_room();
  EXPECT_EQ(this->put("a"), at + 2);
}

TYPED_TEST(KvContract, ACancelledCallNeverAnswersAndDisturbsNoOther) {
  this->put("a", "1");
  this->put("b", "2");
  for (int i = 0; i < 200; ++i) {
    this->store.kv->txn({.reads = {{"a"}}}, [](const auto&) { ADD_FAILURE(); }).reset();
  }
  EXPECT_EQ(this->read({"b"}).entries.at(0).value, "2");
}

}  // namespace
}  // namespace shardkeep
