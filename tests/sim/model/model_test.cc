// The simulator's model must be able to reject a history.
#include "sim/model/model.h"

#include <gtest/gtest.h>

namespace shardkeep::sim {
namespace {

using Kind = Edit::Kind;
using Contents = std::vector<CallNumber>;

Model::Test holds(const Contents& expected) {
  return [expected](const State& state) {
    Contents contents;
    for (const BlockState& block : state.blocks) contents.push_back(block.bytes);
    return state.exists() && contents == expected;
  };
}

struct SessionModel : testing::Test {
  CallNumber done(const Edit& change) {
    const CallNumber call = model.begin(change);
    EXPECT_TRUE(model.acknowledged(call));
    model.end(call);
    return call;
  }
  CallNumber in_doubt(const Edit& change) {
    const CallNumber call = model.begin(change);
    model.end(call);
    return call;
  }
  bool reads(const Contents& contents) { return model.saw(model.begin_read(), holds(contents)); }
  bool resumes_with(const Contents& contents) {
    return model.resumed(model.begin_read(), holds(contents));
  }

  Model model;
  const CallNumber owner = done({.kind = Kind::kCreate, .window = {.last = 1}});
  const Edit append{.kind = Kind::kAppend, .handle = owner};
  const Edit overwrite{.kind = Kind::kOverwrite, .handle = owner};
  const CallNumber first = done(append);
};

TEST_F(SessionModel, ACommitInDoubtShowsWholeOrNotAtAll) {
  const CallNumber last =
      in_doubt({.kind = Kind::kCommit, .handle = owner, .parts = {overwrite, append}});
  EXPECT_FALSE(reads({last - 1}));
  EXPECT_FALSE(reads({first, last}));
  EXPECT_TRUE(reads({first}));
  EXPECT_TRUE(reads({last - 1, last}));
}

TEST_F(SessionModel, AReadMayBeOldOnlyIfItBeganBeforeTheAcknowledgement) {
  const CallNumber early = model.begin_read();
  const CallNumber second = done(overwrite);
  EXPECT_FALSE(reads({first}));
  EXPECT_TRUE(reads({second}));
  EXPECT_TRUE(model.saw(early, holds({first})));
}

TEST_F(SessionModel, AWriteInDoubtMayAppearLateButNeverDisappears) {
  const CallNumber second = in_doubt(overwrite);
  EXPECT_TRUE(reads({first}));
  EXPECT_TRUE(reads({second}));
  EXPECT_FALSE(reads({first}));
  EXPECT_FALSE(resumes_with({first}));
}

TEST_F(SessionModel, AWriteInDoubtCannotAppearAfterAResume) {
  const CallNumber second = in_doubt(append);
  EXPECT_TRUE(resumes_with({first}));
  EXPECT_FALSE(reads({first, second}));
}

TEST_F(SessionModel, ARefusedWriteIsNeverSeen) {
  const CallNumber refused_first = model.begin(append);
  EXPECT_TRUE(model.refused(refused_first));
  EXPECT_FALSE(reads({first, refused_first}));

  const CallNumber seen_first = model.begin(append);
  EXPECT_TRUE(reads({first, seen_first}));
  EXPECT_FALSE(model.refused(seen_first));
}

TEST_F(SessionModel, WritesKeepTheOrderOfTheirCalls) {
  const CallNumber second = model.begin(append);
  const CallNumber third = model.begin(append);
  EXPECT_FALSE(reads({first, third, second}));
  EXPECT_TRUE(model.acknowledged(third, 3));
  EXPECT_FALSE(model.acknowledged(second, 3));
  EXPECT_TRUE(model.acknowledged(second, 2));
}

TEST_F(SessionModel, ADeposedOwnerIsAcknowledgedOnlyWhatItsSuccessorSaw) {
  const CallNumber second = model.begin(append);
  const CallNumber third = model.begin(append);
  EXPECT_TRUE(resumes_with({first, second}));
  EXPECT_TRUE(model.acknowledged(second));
  EXPECT_FALSE(model.acknowledged(third));
}

TEST_F(SessionModel, OfTwoRacingResumersEitherMayWinButNotBoth) {
  const CallNumber b = model.begin_read();
  const CallNumber c = model.begin_read();
  EXPECT_TRUE(model.resumed(b, holds({first})));
  EXPECT_TRUE(model.resumed(c, holds({first})));
  done({.kind = Kind::kAppend, .handle = b});
  EXPECT_FALSE(model.acknowledged(model.begin({.kind = Kind::kAppend, .handle = c})));
}

TEST_F(SessionModel, AnyOfFortyRacingResumersMayWin) {
  std::vector<CallNumber> resumers(40);
  for (CallNumber& resumer : resumers) resumer = model.begin_read();
  for (const CallNumber resumer : resumers) {
    ASSERT_TRUE(model.resumed(resumer, holds({first})));
    model.end(resumer);
  }
  done({.kind = Kind::kAppend, .handle = resumers[17]});
  EXPECT_FALSE(model.acknowledged(model.begin({.kind = Kind::kAppend, .handle = resumers[39]})));
}

TEST_F(SessionModel, AReadSeesItsOwnersTimeOnlyIfItBeganInIt) {
  const auto resume = [&] {
    const CallNumber call = model.begin_read();
    EXPECT_TRUE(model.resumed(call, holds({first})));
    model.end(call);
    return call;
  };
  model.begin_read();  // Keeps the history from being pruned.
  const CallNumber b = resume();
  const CallNumber early = model.begin_read();
  resume();
  const CallNumber late = model.begin_read();
  resume();
  const auto owned_by_b = [b](const State& state) { return state.owner == b; };
  EXPECT_FALSE(model.saw(late, owned_by_b));
  EXPECT_TRUE(model.saw(early, owned_by_b));
}

TEST_F(SessionModel, ALateRemovalCannotHitTheNextSessionOfThatName) {
  in_doubt({.kind = Kind::kRemove});
  done({.kind = Kind::kRemove});
  done({.kind = Kind::kCreate});
  EXPECT_FALSE(model.saw(model.begin_read(), [](const State& state) { return !state.exists(); }));
}

TEST_F(SessionModel, ABlockIsCriticalWhileItIsPinnedOrInTheWindow) {
  done({.kind = Kind::kAppend, .handle = owner, .critical = true});
  done(append);
  const auto& blocks = model.some_state().blocks;
  EXPECT_FALSE(blocks[0].critical);
  EXPECT_TRUE(blocks[1].critical);
  EXPECT_TRUE(blocks[2].critical);
}

}  // namespace
}  // namespace shardkeep::sim
