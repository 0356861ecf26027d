// The catalog on a real etcd of seven members. The times go into the test's report, and are not
// asserted: tests/core/catalog does that in virtual time.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>

#include "core/catalog/catalog.h"
#include "io/etcd/api.pb.h"
#include "io/etcd/etcd.h"
#include "tests/rig/real_etcd.h"

namespace shardkeep {
namespace {

struct SevenMembers : testing::Test {
  SevenMembers() {
    std::vector<Kv*> pointers;
    for (int i = 0; i < 7; ++i) pointers.push_back(members.emplace_back(etcd.connect(i)).get());
    const Founding founding{"test", ClusterId{1}};
    EXPECT_TRUE(
        etcd.await<KvReply>([&](auto done) { return members[0]->txn(founding.txn(), done); }));
    for (auto& catalog : catalogs) {
      catalog = std::make_unique<Catalog>(etcd.loop().runtime(), pointers, "test");
      EXPECT_TRUE(etcd.await<Ok>(
          [&](auto done) { return catalog->open(founding.id, [done] { done(Ok{}); }); }));
    }
    EXPECT_TRUE(append(*catalogs[0]));
    // Until every member's own copy has it.
    for (const auto& member : members) {
      EXPECT_TRUE(
          etcd.await<KvReply>([&](auto done) { return member->txn({.reads = {{"k"}}}, done); }));
    }
    slowest_read();
  }

  Time now() { return etcd.loop().runtime().clock.now(); }

  static std::optional<Catalog::Change> add_x(const Catalog::Item& item) {
    return Catalog::Change{item.value.value_or("") + "x"};
  }
  Result<Catalog::Outcome> append(Catalog& catalog) {
    return etcd.await<Catalog::Outcome>(
        [&](auto done) { return catalog.update("key", add_x, Urgency::kForeground, done); });
  }

  Duration slowest_read() {
    Duration slowest{};
    for (auto& catalog : catalogs) {
      const Time began = now();
      const auto items = etcd.await<std::vector<Catalog::Item>>(
          [&](auto done) { return catalog->get({"key"}, Consistency::kAnyCopy, done); });
      slowest = std::max(slowest, now() - began);
      EXPECT_TRUE(items && items->front().value == "x");
    }
    return slowest;
  }

  RealEtcd etcd{7};
  std::vector<std::unique_ptr<Kv>> members;
  std::array<std::unique_ptr<Catalog>, 20> catalogs;
};

TEST_F(SevenMembers, ReadsOfAnyCopyGoOnAsMembersFreezeAndTheQuorumGoes) {
  RecordProperty("healthy_us", static_cast<int>(slowest_read() / 1us));
  const int leader = etcd.leader();
  for (int i = 0; i < 3; ++i) etcd.signal((leader + i) % 7, SIGSTOP);
  RecordProperty("three_frozen_us", static_cast<int>(slowest_read() / 1us));
  for (int i = 3; i < 6; ++i) etcd.signal((leader + i) % 7, SIGKILL);
  RecordProperty("one_left_us", static_cast<int>(slowest_read() / 1us));
  EXPECT_TRUE(append(*catalogs[0]).is(ErrorCode::kUnavailable));
}

TEST_F(SevenMembers, ASwapCaughtByTheLeadersFreezeIsAppliedExactlyOnce) {
  const int leader = etcd.leader();
  bool frozen = false;
  const auto freeze_then_edit = [&](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    if (!std::exchange(frozen, true)) {
      for (int i = 0; i < 3; ++i) etcd.signal((leader + i) % 7, SIGSTOP);
    }
    return item.value == "x" ? add_x(item) : std::nullopt;
  };

  // Watches a survivor for the end of the election.
  std::optional<uint64_t> term;
  std::optional<Time> elected;
  Pending watch;
  std::function<void()> look = [&] {
    watch =
        members[(leader + 3) % 7]->txn({.reads = {{"k"}}, .serializable = true}, [&](auto reply) {
          if (reply && !term) term = reply->term;
          if (reply && reply->term > *term) return void(elected = now());
          watch = etcd.loop().runtime().clock.after(2ms, look);
        });
  };
  look();
  etcd.run_until([&] { return term.has_value(); }, 30s);

  // An election among just four members may outlast a call's deadline.
  const Time began = now();
  const auto swap = [&](auto done) {
    return catalogs[0]->update("key", freeze_then_edit, Urgency::kForeground, done);
  };
  while (!etcd.await<Catalog::Outcome>(swap)) ASSERT_LT(now() - began, 60s);
  RecordProperty("swap_ms", static_cast<int>((now() - began) / 1ms));
  RecordProperty("after_election_ms", static_cast<int>((now() - elected.value_or(now())) / 1ms));

  for (int i = 0; i < 3; ++i) etcd.signal((leader + i) % 7, SIGCONT);
  etcd.run_until([] { return false; }, 1s);  // The thawed members pass on the copies they held.
  const auto items = etcd.await<std::vector<Catalog::Item>>(
      [&](auto done) { return catalogs[0]->get({"key"}, Consistency::kProven, done); });
  ASSERT_TRUE(items);
  EXPECT_EQ(items->front().value, "xx");
}

struct OneMember : testing::Test {
  Result<KvReply> read(Duration limit = 30s) {
    return etcd.await<KvReply>([&](auto done) { return kv->txn({.reads = {{"k"}}}, done); }, limit);
  }

  RealEtcd etcd{1};
  std::unique_ptr<Kv> kv = etcd.connect(0);
};

TEST_F(OneMember, ItsDeathEndsTheCallsUnderWayAndLaterOnes) {
  ASSERT_TRUE(read());
  etcd.signal(0, SIGSTOP);
  int failed = 0;
  std::array<Pending, 3> calls;
  for (Pending& call : calls) {
    call = kv->txn({.reads = {{"k"}}}, [&](const auto& reply) { failed += !reply.ok(); });
  }
  etcd.signal(0, SIGKILL);
  etcd.run_until([&] { return failed == 3; }, 30s);
  EXPECT_EQ(failed, 3);
  EXPECT_TRUE(read().error().message.ends_with("Connection refused"));
}

TEST_F(OneMember, ACallThatIsStillWantedOutlastsItsConnectionsRetirement) {
  ASSERT_TRUE(read());
  etcd.signal(0, SIGSTOP);
  std::optional<bool> answered;
  const Pending patient = kv->txn({.reads = {{"k"}}}, [&](const auto& r) { answered = r.ok(); });
  for (int i = 0; i < 1000; ++i) EXPECT_FALSE(read(0s));
  etcd.signal(0, SIGCONT);
  EXPECT_TRUE(read());
  etcd.run_until([&] { return answered.has_value(); }, 30s);
  EXPECT_EQ(answered, true);
}

// As after a power cut: nothing will ever come on the old connection, not even a reset.
TEST_F(OneMember, AConnectionThatStaysSilentIsReplaced) {
  using boost::asio::ip::tcp;
  tcp::acceptor mute(etcd.loop().io(), {boost::asio::ip::address_v4::loopback(), 0});
  kv = *etcd_member(etcd.loop().io(), "127.0.0.1:" + std::to_string(mute.local_endpoint().port()));
  mute.non_blocking(true);
  std::vector<tcp::socket> accepted;
  for (int tries = 0; accepted.size() < 2; ++tries) {
    ASSERT_LT(tries, 100);
    EXPECT_FALSE(read(100ms));
    boost::system::error_code none;
    if (tcp::socket socket = mute.accept(none); !none) accepted.push_back(std::move(socket));
  }
}

TEST(EtcdClient, AnEndpointNeedsAHostAndAPort) {
  EventLoop loop;
  for (const char* good : {"a:1", "http://10.0.0.1:2379/", "[::1]:2379"}) {
    EXPECT_TRUE(etcd_member(loop.io(), good)) << good;
  }
  for (const char* bad : {"", "a", ":1", "a:0", "a:70000", "a:1x", "ftp://a:1"}) {
    EXPECT_TRUE(etcd_member(loop.io(), bad).is(ErrorCode::kInvalid)) << bad;
  }
}

TEST(EtcdClient, AnAnswerThatLacksAPageIsAnErrorNotAMissingKey) {
  etcd::TxnResponse response;
  response.add_steps()->mutable_range();
  EXPECT_FALSE(decode_reply(response.SerializeAsString(), 1)) << "it has no revision";
  response.mutable_header()->set_revision(4);
  EXPECT_TRUE(decode_reply(response.SerializeAsString(), 1));
  EXPECT_FALSE(decode_reply(response.SerializeAsString(), 2));
  EXPECT_FALSE(decode_reply(response.SerializeAsString() + "\xff", 1));
  for (const char* bytes : {"", "<html>"}) EXPECT_FALSE(decode_reply(bytes, 1)) << bytes;
}

}  // namespace
}  // namespace shardkeep
