// A manifest that no honest node writes must not crash the client that reads it.
#include <gtest/gtest.h>

#include "core/session/records/log.h"

namespace shardkeep {
namespace {

TEST(ForgedManifest, WithOneIdForTwoExtentsCrashesNoReader) {
  LogEnd end;
  for (const uint32_t position : {0, 1, 2}) {
    wire::Extent& extent = *end.view.mutable_manifest()->add_extents();
    extent.set_id(position < 2 ? 7 : 8);
    extent.set_position(position);
    extent.mutable_mark()->set_closed(position < 2);
    if (position == 1) extent.mutable_mark()->mutable_last_run()->set_end(2);
  }
  Log log;
  log.advance(end);
  EXPECT_FALSE(log.last_gap().has_value());
}

}  // namespace
}  // namespace shardkeep
