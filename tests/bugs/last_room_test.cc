// Repair fills a cluster's reserves while two racks are out, and those then return empty.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class LastRoom : public Operated {
 protected:
  void fill_up() {
    bool is_full = false;
    for (int number = 0; !is_full; ++number) {
      const auto created =
          ScriptedSession::create(cluster().client("a"), fmt::format("s{}", number));
      if (!created.ok()) return;
      ScriptedSession session = *created;
      for (int i = 0; i < 40 && !is_full; ++i)
        is_full = !session.append(std::string(50'000, 'x')).ok();
      session.close();
    }
  }
};

// About one seed in two hundred shows it.
TEST_F(LastRoom, MakesEveryBlockWhole) {
  KNOWN_BUG_MAY_PASS("H907", "too full to take its fragments|are up and have room");
  start({.racks = 14, .arena_bytes = 4 * kMiB}, /*seed=*/177);
  steer([](wire::Steer& settings) { settings.set_eager(true); });
  fill_up();
  auto& nodes = cluster().nodes();
  for (const int index : {3, 4}) nodes[index].power_off();
  cluster().add_node(nodes[5].rack());
  run_for(40s);
  for (const int index : {3, 4}) nodes[index].power_on();
  run_for(5s);
  for (int i = 0; i < 120 && !may_stop(nodes[6]); ++i) run_for(5s);
  EXPECT_TRUE(may_stop(nodes[6])) << status().ShortDebugString();
}

}  // namespace
}  // namespace shardkeep::sim
