// A stream of a salvaged handle, while the session's owner lives.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::string first_block_after_an_overwrite(bool salvage) {
  Scenario s;
  ScriptedSession owner = s.create("owner");
  EXPECT_TRUE(owner.append("old").ok());
  ScriptedSession reader = *ScriptedSession::open(s.client("reader"), kName, {.salvage = salvage});
  EXPECT_TRUE(owner.write(0, "new").ok());
  s.wait(1min);
  const Future<std::optional<Block>> next(s.world());
  Handle& handle = reader.handle();
  handle.next(handle.open_stream(Blocks::kAll, {}), kScriptTimeout, next.callback());
  return next.outcome();
}

TEST(SalvagedStream, OutlastsAnOverwriteSinceTheOpen) {
  EXPECT_EQ(first_block_after_an_overwrite(true), "ok");
}

TEST(SalvagedStream, OfAPlainOpenIsTheControl) {
  EXPECT_EQ(first_block_after_an_overwrite(false), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
