// An owner's list vouches only for the writes of which its caller was told (R19).
#include "core/session/tuning.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class OwnersList : public testing::Test {
 protected:
  void SetUp() override {
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(a.append("old").ok());
    s.wait(1s);
  }
  void write_in_doubt(const std::string& text) {
    GatePtr unheard = s.hold(replies(Request::kAccept));
    const Future<uint32_t> written = a.write(1, text);
    ASSERT_TRUE(s.until_held(unheard));
    cancel_the_last_call();
    ASSERT_EQ(written.outcome(), "in_doubt");
    unheard.reset();
    ASSERT_EQ(*a.read(1), text);
  }
  void cancel_the_last_call() {
    a.handle().cancel({a.handle().next_call() - 1, a.handle().next_call()});
  }
  std::vector<bool> has_versions() const {
    std::vector<bool> all(3);
    for (uint32_t index = 0; index < 3; ++index) all[index] = a.handle().info(index).version != 0;
    return all;
  }

  Scenario s;
  ScriptedSession a = s.create("a");
};

TEST_F(OwnersList, HasNoVersionForAWriteInDoubtUntilTheBlockIsWrittenAgain) {
  write_in_doubt("new");
  EXPECT_THAT(has_versions(), ElementsAre(true, false, true));
  ASSERT_TRUE(a.write(1, "new").ok());
  EXPECT_THAT(has_versions(), ElementsAre(true, true, true));
}

TEST_F(OwnersList, NorForTheBlocksThatItHasShifted) {
  write_in_doubt("longer");
  EXPECT_THAT(has_versions(), ElementsAre(true, false, false));
  ASSERT_TRUE(a.write(1, "new").ok());
  EXPECT_THAT(has_versions(), ElementsAre(true, true, true));
}

TEST_F(OwnersList, NorForTheBlocksBehindAnAbandonedTruncationOrAppend) {
  for (const bool abandons_the_append : {false, true}) {
    ASSERT_TRUE(a.truncate(1).ok());
    if (!abandons_the_append) cancel_the_last_call();
    ASSERT_TRUE(a.append("new").ok());
    if (abandons_the_append) cancel_the_last_call();
    ASSERT_TRUE(a.append("new").ok());
    EXPECT_THAT(has_versions(), ElementsAre(true, false, false));
  }
}

TEST_F(OwnersList, NorForAWriteThatWasAbandonedAsItEnded) {
  ASSERT_TRUE(a.write(1, "new").ok());
  cancel_the_last_call();
  EXPECT_THAT(has_versions(), ElementsAre(true, false, true));
}

TEST_F(OwnersList, NorForOneThatWasAbandonedBeforeMoreWritesThanAreRemembered) {
  const uint64_t call = a.handle().next_call();
  ASSERT_TRUE(a.write(1, "new").ok());
  for (size_t i = 0; i <= kRunsOfWritesRemembered; ++i) ASSERT_TRUE(a.write(2, "new").ok());
  cancel_the_last_call();
  EXPECT_THAT(has_versions(), ElementsAre(true, true, false));
  a.handle().cancel({call, call + 1});
  EXPECT_FALSE(has_versions()[1]);
  for (uint32_t index = 0; index < 3; ++index) ASSERT_TRUE(a.write(index, "new").ok());
  EXPECT_THAT(has_versions(), ElementsAre(true, true, true));
}

}  // namespace
}  // namespace shardkeep::sim
