// A program may exit while its client is alive. Under a sanitizer, any report changes its status.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <regex>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

// The program and its stories are in leaver/main.cc.
class AProgramExits : public ClusterTest, public testing::WithParamInterface<const char*> {
 protected:
  static int status_of_leaver(const std::string& seeds) {
    const char* story = GetParam();
    const pid_t child = fork();
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execl(CLUSTER_LEAVER, CLUSTER_LEAVER, seeds.c_str(), story, nullptr);
      _exit(1);
    }
    int status = -1;
    if (child > 0) waitpid(child, &status, 0);
    return status;
  }
};

TEST_P(AProgramExits, Cleanly) {
  start({.racks = 3, .memory_mib = 128, .tolerance = 1});
  const std::string numbers = cluster->seeds();
  const std::string names = std::regex_replace(numbers, std::regex(R"(127\.0\.0\.1)"), "localhost");
  ASSERT_NE(names, numbers);
  EXPECT_EQ(status_of_leaver(numbers), 0);
  EXPECT_EQ(status_of_leaver(names), 0);
}

INSTANTIATE_TEST_SUITE_P(, AProgramExits,
                         testing::Values("BeforeItsFirstCallHasEnded",
                                         "WithAClientThatItNeverDestroys", "DuringASmallWrite",
                                         "DuringLargeWrites"),
                         [](const auto& story) { return story.param; });

}  // namespace
}  // namespace shardkeep::rig
