#include "tests/fuzz/small_cluster.h"

#include <spdlog/spdlog.h>

namespace shardkeep::fuzz {

sim::Shape small_shape() {
  spdlog::set_level(spdlog::level::off);
  sim::Shape shape{.racks = 4, .etcd_members = 1, .arena_bytes = 64 * kKiB};
  shape.server.founding.set_tolerance(1);
  shape.limits.extent_records = 3;
  return shape;
}

void leave_a_session(sim::Cluster& cluster) {
  sim::Client& client = cluster.client("first");
  sim::ScriptedSession owner = *sim::ScriptedSession::create(client, kSession);
  check(owner.append("critical", {.critical = true}).ok() && owner.append("bulk").ok() &&
            owner.append("more").ok(),
        "a healthy cluster takes writes");
  cluster.world().run_for(100ms);
  check(owner.write(1, "newer").ok(), "a block can be overwritten");
  check(cluster.manifest(kSession)->extents_size() == 2, "the session has rolled once");
  client.crash();
}

}  // namespace shardkeep::fuzz
