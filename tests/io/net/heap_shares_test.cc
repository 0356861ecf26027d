#include "io/net/heap_shares.h"

#include <gtest/gtest.h>

#include <list>

#include "io/net/limits.h"

namespace shardkeep::net {
namespace {

TEST(HeapShares, AChargeOutlastsTheConnectionsOfItsTenant) {
  HeapShares shares;
  {
    HeapCharge charge;
    charge.set(shares.account_of("mallory"), kMaxHeapOfATenantBytes);
    EXPECT_FALSE(shares.account_of("mallory")->has_room_for(1));
    EXPECT_TRUE(shares.account_of("acme")->has_room_for(kMaxHeapOfATenantBytes));
  }
  EXPECT_TRUE(shares.account_of("mallory")->has_room_for(kMaxHeapOfATenantBytes));
}

TEST(HeapShares, ManyTenantsTogetherAreBoundedAndLeaveRoomForAnother) {
  HeapShares shares;
  std::list<HeapCharge> charges;
  for (int tenant = 0; tenant < 100; ++tenant) {
    const auto account = shares.account_of(std::to_string(tenant));
    while (account->has_room_for(kMiB)) charges.emplace_back().set(account, kMiB);
  }
  EXPECT_LE(charges.size() * kMiB, 2 * kMaxHeapOfAllTenantsBytes);
  EXPECT_TRUE(shares.account_of("acme")->has_room_for(kMiB));
}

}  // namespace
}  // namespace shardkeep::net
