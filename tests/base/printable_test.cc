#include "base/printable.h"

#include <gtest/gtest.h>

namespace shardkeep {
namespace {

TEST(Printable, KeepsTextInAnyScript) {
  EXPECT_EQ(printable("café-会话-🙂"), "café-会话-🙂");
}

TEST(Printable, HidesWhatCouldSteerATerminal) {
  EXPECT_EQ(printable("a\n\x1b[\x7f\xc2\x9b\xe2\x80\xa8z"), "a?\?[?\?\?z");
}

TEST(Printable, HidesWhatIsNotUtf8) {
  EXPECT_EQ(printable("\xff-\xc0\xaf-\xed\xa0\x80-\xe4z\xe4\xbc"), "?-?\?-?\?\?-?z?\?");
}

}  // namespace
}  // namespace shardkeep
