#include "io/net/address.h"

#include <gmock/gmock.h>

namespace shardkeep {
namespace {

TEST(Address, TakesNamesAndBothKindsOfNumber) {
  EXPECT_EQ(parse_address("node-1.example:7000")->host, "node-1.example");
  EXPECT_EQ(parse_address("10.0.0.1:65535")->port, 65535);
  EXPECT_EQ(parse_address("[::1]:1")->host, "::1");
  EXPECT_THAT(*parse_address_list("a:1, b:2"), testing::ElementsAre("a:1", "b:2"));
}

TEST(Address, RefusesWhatCannotBeDialled) {
  for (const char* bad :
       {"", "a", "a:", ":1", "a:0", "a:65536", "a:1x", "a:-1", "::1:1", "http://a:1", "a:1,"}) {
    EXPECT_TRUE(parse_address_list(bad).is(ErrorCode::kInvalid)) << bad;
  }
}

}  // namespace
}  // namespace shardkeep
