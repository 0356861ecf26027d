// Whether a successor's mark continues a closed one.
#include <gtest/gtest.h>

#include "core/paxos/mark.h"
#include "core/paxos/roll.h"

namespace shardkeep {
namespace {

TEST(Entrance, IsProvedOnlyByARecordAndNamesTheBallotAsWellAsTheLength) {
  wire::Mark in_successor;
  EXPECT_FALSE(continues(in_successor, {}));
  add_record(in_successor);
  EXPECT_TRUE(continues(in_successor, {}));

  wire::Mark chosen;
  add_record(chosen);
  *in_successor.mutable_entrance() = chosen.last_run();
  EXPECT_TRUE(continues(in_successor, chosen));
  wire::Mark as_long;
  as_long.set_ballot(1);
  add_record(as_long);
  EXPECT_FALSE(continues(in_successor, as_long));
}

}  // namespace
}  // namespace shardkeep
