// What a listing costs etcd, which walks every key of each range that it is asked for.
#include "base/hash.h"
#include "core/manifests/name_lister.h"
#include "core/manifests/tuning.h"
#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

struct CountingKv : Kv {
  explicit CountingKv(Kv& member) : member(member) {}
  Pending txn(const KvTxn& txn, Callback<KvReply> done) override {
    return member.txn(txn, [this, done](Result<KvReply> reply) {
      ++reads;
      if (reply) keys_walked += reply->pages[0].count;
      done(std::move(reply));
    });
  }
  Pending compact(Revision before, Callback<Ok> done) override {
    return member.compact(before, done);
  }
  Pending size_in_use(Callback<uint64_t> done) override { return member.size_in_use(done); }
  Kv& member;
  uint64_t reads = 0;
  uint64_t keys_walked = 0;
};

struct Listing : ClusterTest {
  Listing() { start(1); }

  void put(const std::string& key) {
    keys.insert(key);
    etcd.commit({.writes = {{key_prefix("test", nodes[0]->catalog.stamp().cluster) + key, ""}}});
  }

  CountingKv expect_all(const std::string& prefix, bool changes_gateway) {
    CountingKv kv(*nodes[0]->kvs[0]);
    Catalog catalog(nodes[0]->process.runtime(), {&kv}, "test", nodes[0]->catalog.stamp());
    std::optional<NameLister> lister;
    std::vector<std::string> listed;
    for (bool has_more = true; has_more;) {
      if (!lister || changes_gateway) lister.emplace(catalog);
      const auto page = await<NameLister::Page>([&](auto done) {
        return lister->list(prefix, listed.empty() ? "" : listed.back(), Consistency::kLogged,
                            done);
      });
      listed.insert(listed.end(), page->keys.begin(), page->keys.end());
      has_more = page->has_more;
    }
    std::vector<std::string> expected;
    std::ranges::copy_if(keys, std::back_inserter(expected),
                         [&](const std::string& key) { return key.starts_with(prefix); });
    EXPECT_TRUE(listed == expected) << listed.size() << " of " << expected.size();
    return kv;
  }

  // Pages that each run to the end would have etcd walk every key 25 times.
  void expect_cheap(const std::function<std::string(uint64_t)>& name_of) {
    constexpr uint64_t kNames = 50'000;
    for (uint64_t i = 0; i < kNames; ++i) put("s/" + name_of(i));
    const CountingKv used = expect_all("s/", /*changes_gateway=*/false);
    EXPECT_LT(used.keys_walked, 8 * kNames);
    EXPECT_LT(used.reads, 4 * kNames / kNamesPerPage);
    EXPECT_LT(expect_all("s/", /*changes_gateway=*/true).keys_walked, 15 * kNames);
  }

  std::set<std::string> keys;
};

TEST_F(Listing, OfNumberedNamesWalksEachAFewTimes) {
  expect_cheap([](uint64_t i) { return fmt::format("agent-{:08}", i); });
}

TEST_F(Listing, OfHashesWalksEachAFewTimes) {
  expect_cheap([](uint64_t i) { return fmt::format("kv/{:016x}", mix(i, 1)); });
}

TEST_F(Listing, MissesNoNameWhateverItsBytes) {
  const std::string bytes("\0\1a\x7f\x80\xfd\xfe\xff", 8);
  for (int i = 0; i < 30'000; ++i) {
    std::string key = "s/";
    for (uint64_t left = world.random().below(12); left > 0; --left)
      key += bytes[world.random().below(bytes.size())];
    put(key);
  }
  put("t");
  for (const char* prefix : {"s/", "s/\xff", "s/a", "s/b"}) {
    for (const bool changes_gateway : {false, true}) expect_all(prefix, changes_gateway);
  }
}

}  // namespace
}  // namespace shardkeep
