#include "io/crypto/token.h"

#include <gtest/gtest.h>

namespace shardkeep {
namespace {

TokenKeys fresh_keys() {
  TokenKeys keys;
  EXPECT_TRUE(keys.add_key());
  return keys;
}

TEST(Token, SaysWhatItWasIssuedFor) {
  const TokenKeys keys = fresh_keys();
  const auto claims = keys.verify(*keys.issue({"acme", 5, 7}));
  ASSERT_TRUE(claims);
  EXPECT_EQ(claims->prefix(), "acme/");
  EXPECT_EQ(claims->quota_bytes, 5);
  EXPECT_EQ(claims->expiry_unix_s, 7);
  EXPECT_EQ(claims->etcd_quota_bytes, kDefaultEtcdQuotaBytes);
  EXPECT_EQ(keys.verify(*keys.issue({"acme", 5, 7, 9})).value().etcd_quota_bytes, 9);
}

TEST(Token, IsVoidAfterAnyChangeOrUnderAnotherKey) {
  const TokenKeys keys = fresh_keys();
  const std::string token = *keys.issue({"acme", 5, 7});
  for (size_t i = 0; i < token.size(); ++i) {
    std::string changed = token;
    changed[i] ^= 1;
    EXPECT_FALSE(keys.verify(changed)) << changed;
    EXPECT_FALSE(keys.verify(std::string(token).erase(i, 1)));
    EXPECT_FALSE(keys.verify(token.substr(0, i)));
  }
  EXPECT_FALSE(fresh_keys().verify(token));
}

TEST(Token, CannotNameATenantInsideAnother) {
  EXPECT_FALSE(fresh_keys().issue({"acme/x"}));
  EXPECT_FALSE(fresh_keys().issue({"a.b"}));
}

TEST(Token, CannotBeMadeFromAVoucher) {
  const TokenKeys keys = fresh_keys();
  EXPECT_FALSE(keys.verify("sk1..0.0." + keys.vouch_for("sk1..0.0.")));
}

TEST(Voucher, HoldsBetweenNodesAtNeighbouringStepsOfARotation) {
  const TokenKeys before = fresh_keys();
  TokenKeys during = before;
  ASSERT_TRUE(during.add_key());
  TokenKeys after = during;
  after.retire_all_but_newest();
  for (const TokenKeys& other : {before, after}) {
    EXPECT_TRUE(during.is_vouched_for("x", other.vouch_for("x")));
    EXPECT_TRUE(other.is_vouched_for("x", during.vouch_for("x")));
    EXPECT_FALSE(other.is_vouched_for("y", during.vouch_for("x")));
  }
  EXPECT_FALSE(after.is_vouched_for("x", before.vouch_for("x")));
}

}  // namespace
}  // namespace shardkeep
