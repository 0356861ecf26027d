// Whole simulated clusters with sessions in them, and ways to inspect the results of repair.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "sim/cluster/arena_snapshot.h"
#include "sim/cluster/script.h"

namespace shardkeep::sim {

using Texts = std::vector<std::string>;
using Counts = std::vector<int>;

inline constexpr int kCriticalCopies = 12;
inline constexpr int kBulkCopies = 10;
inline constexpr size_t kBlockBytes = 2048;
inline constexpr size_t kFragmentBytes = kBlockBytes / 8;

std::string text_of(const std::string& word, size_t bytes = kBlockBytes);

class RepairTest : public testing::Test {
 protected:
  void start(Shape shape = {.racks = 20}, uint64_t seed = 1) {
    cluster_.emplace(std::move(shape), seed);
  }
  Cluster& cluster() { return *cluster_; }
  void run_for(Duration span) { cluster().world().run_for(span); }
  // Checks every 100 ms.
  bool within(Duration limit, const std::function<bool()>& holds);
  uint64_t count(std::string_view counter) { return cluster().world().count(counter); }

  // The critical blocks come first.
  ScriptedSession fill(const std::string& session, int critical, int bulk,
                       CreateOptions options = {});
  // As `fill`, and then its client dies.
  void leave(const std::string& session, int critical, int bulk);
  void expect_intact(const std::string& session);
  Texts resume_and_read(const std::string& session);

  wire::Manifest manifest(const std::string& session) { return *cluster().manifest(session); }
  std::vector<Node*> holders(const std::string& session) { return holders_of(cluster(), session); }
  // For each record of the log that has a fragment anywhere: in how many racks it has an intact
  // one, on nodes that are up and that the manifest names.
  Counts copies(const std::string& session);
  // For sessions as `fill` left them: every block has exactly its n, and no move is under way.
  bool is_whole(const std::string& session, bool may_have_a_surplus = false);
  bool all_are_whole();
  bool names(const std::string& session, const Node& node);
  uint64_t fragment_bytes(Node& node);
  uint64_t fragment_bytes();

  wire::Reply ask(Node& node, const wire::Request& request);
  wire::Reply steer(const std::function<void(wire::Steer&)>& set);
  // Summed over the nodes that are up.
  wire::RepairReport status();
  Node& steward(const std::string& session);
  void corrupt(Node& node);

  std::map<std::string, Texts> written_;

 private:
  std::optional<Cluster> cluster_;
  std::map<std::string, Counts> wanted_;
  int clients_ = 0;
};

}  // namespace shardkeep::sim
