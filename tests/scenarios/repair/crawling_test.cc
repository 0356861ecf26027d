// Repair that crawls, so that a later failure destroys blocks.
#include <gmock/gmock.h>

#include <deque>

#include "sim/cluster/script.h"

namespace shardkeep::sim {
namespace {

constexpr int kSessions = 8;

class CrawlingRepair : public testing::Test {
 protected:
  void start(Shape shape, int blocks, WriteOptions options) {
    cluster_.emplace(shape, seed_);
    for (int session = 0; session < kSessions; ++session) {
      ScriptedSession owner = create("s" + std::to_string(session));
      for (int i = 0; i < blocks; ++i) ASSERT_TRUE(owner.append(block_, options).ok());
      owner.client().crash();
    }
  }

  ScriptedSession create(const std::string& name) {
    return *ScriptedSession::create(cluster_->client("owner of " + name), name);
  }

  static void set_link(Node& node, uint64_t bytes_per_s) {
    node.host().in.set_rate(bytes_per_s);
    node.host().out.set_rate(bytes_per_s);
  }

  void power_off(int first_rack, int racks) {
    for (int i = 0; i < racks; ++i) cluster_->nodes()[first_rack + i].power_off();
  }

  int unreadable_blocks() {
    for (Node& node : cluster_->nodes()) set_link(node, 0);
    int unreadable = 0;
    for (int session = 0; session < kSessions; ++session) {
      const std::string name = "s" + std::to_string(session);
      ScriptedSession heir = *ScriptedSession::resume(cluster_->client("heir of " + name), name);
      for (const std::string& text : heir.blocks()) unreadable += text != block_;
    }
    return unreadable;
  }

  // Two racks fail, which leaves some bulk blocks with no margin, and a third fails 90 s later.
  int unreadable_after_two_racks_and_one(int reader_count) {
    start({.racks = 16, .arena_bytes = 32 * kMiB}, 16, {});
    std::deque<ScriptedSession> readers;
    for (int i = 0; i < reader_count; ++i) {
      readers.push_back(create("reader " + std::to_string(i)));
      EXPECT_TRUE(readers.back().append(block_, {.critical = true}).ok());
    }
    for (Node& node : cluster_->nodes()) set_link(node, 4'000'000);
    std::function<void(ScriptedSession&)> keep_reading = [&](ScriptedSession& reader) {
      reader.handle().read(0, {}, 30s, [&](const Result<Block>&) { keep_reading(reader); });
    };
    for (ScriptedSession& reader : readers) keep_reading(reader);
    cluster_->world().run_for(2s);

    const std::vector<Node*> holders = holders_of(*cluster_, "s0");
    holders[0]->power_off();
    holders[1]->power_off();
    cluster_->world().run_for(90s);
    holders[2]->power_off();
    for (ScriptedSession& reader : readers) reader.client().crash();
    return unreadable_blocks();
  }

  // Every block is critical.
  void lose_three_racks_beside_a_newcomer(const std::function<void(Node&)>& afflict) {
    start({.racks = 20, .arena_bytes = 64 * kMiB}, 40, {.critical = true});
    Node& newcomer = cluster_->add_node("new");
    cluster_->world().run_for(3s);
    for (Node& node : cluster_->nodes()) set_link(node, 125'000'000);
    afflict(newcomer);
    power_off(0, 3);
  }

  // Three more fail a minute later.
  int unreadable_after_three_racks_and_three(const std::function<void(Node&)>& afflict) {
    lose_three_racks_beside_a_newcomer(afflict);
    cluster_->world().run_for(1min);
    power_off(3, 3);
    return unreadable_blocks();
  }

  const std::string block_ = std::string(kMiB, 'b');
  uint64_t seed_ = 1;
  std::optional<Cluster> cluster_;
};

// Repair's flow has weight 1/8 against 4 for each reading process, however urgent its blocks are.
TEST_F(CrawlingRepair, BlocksWithNoMarginAreRebuiltWhileReadersFillTheLinks) {
  EXPECT_EQ(unreadable_after_two_racks_and_one(64), 0);
}

TEST_F(CrawlingRepair, ControlBlocksWithNoMarginAreRebuiltOnIdleLinks) {
  EXPECT_EQ(unreadable_after_two_racks_and_one(0), 0);
}

// One new holder is slow. The healthy ones must not get their fragments at its pace.
TEST_F(CrawlingRepair, OneSlowNewHolderDoesNotHoldBackTheOthers) {
  EXPECT_EQ(unreadable_after_three_racks_and_three([](Node& node) { set_link(node, 125'000); }), 0);
}

// So low a cap could explain any wait that a steward sees.
TEST_F(CrawlingRepair, NorDoesItUnderAVeryLowCap) {
  const auto afflict = [this](Node& node) {
    wire::Request request;
    request.mutable_steer()->set_cap_bytes_per_s(4'000'000);
    ASSERT_EQ(ask(cluster_->client("operator"), node, request).status(), wire::Reply::OK);
    set_link(node, 125'000);
  };
  for (seed_ = 1; seed_ <= 4; ++seed_)
    EXPECT_EQ(unreadable_after_three_racks_and_three(afflict), 0) << seed_;
}

// The slow node is a new holder of several sessions, and fetches for only one at a time.
TEST_F(CrawlingRepair, NorDoesItHoldBackTheSessionsThatWaitInItsQueue) {
  for (seed_ = 1; seed_ <= 3; ++seed_) {
    lose_three_racks_beside_a_newcomer([this](Node& node) {
      wire::Request request;
      request.mutable_steer()->set_cap_bytes_per_s(4'000'000);
      ASSERT_EQ(ask(cluster_->client("operator"), node, request).status(), wire::Reply::OK);
      set_link(node, 125'000);
    });
    cluster_->world().run_for(30s);
    uint64_t safe_from_three_racks = 0;
    for (Node& node : cluster_->nodes()) {
      if (!node.is_up()) continue;
      const wire::RepairReport report = node.server().report().repair();
      for (const auto& entry : report.margins())
        safe_from_three_racks += entry.margin() >= 3 ? entry.blocks() : 0;
    }
    EXPECT_EQ(safe_from_three_racks, kSessions * 40) << seed_;
  }
}

TEST_F(CrawlingRepair, NorDoesItUnderAnOperatorsCap) {
  const auto afflict = [this](Node& node) {
    wire::Request request;
    request.mutable_steer()->set_cap_bytes_per_s(10'000'000);
    ASSERT_EQ(ask(cluster_->client("operator"), node, request).status(), wire::Reply::OK);
    set_link(node, 125'000);
  };
  for (seed_ = 1; seed_ <= 4; ++seed_)
    EXPECT_EQ(unreadable_after_three_racks_and_three(afflict), 0) << seed_;
}

TEST_F(CrawlingRepair, ACapMakesNoNodePassForSlow) {
  start({.racks = 20, .arena_bytes = 64 * kMiB}, 40, {});
  wire::Request request;
  request.mutable_steer()->set_cap_bytes_per_s(5'000'000);
  ASSERT_EQ(ask(cluster_->client("operator"), cluster_->nodes()[5], request).status(),
            wire::Reply::OK);
  power_off(0, 2);
  cluster_->world().run_for(2min);
  EXPECT_EQ(cluster_->world().count("repair.slow_nodes"), 0);
}

// A dead node does less harm than a slow one.
TEST_F(CrawlingRepair, ControlOneDeadNodeDoesNotHoldBackTheNewHolders) {
  EXPECT_EQ(unreadable_after_three_racks_and_three([](Node& node) { node.power_off(); }), 0);
}

}  // namespace
}  // namespace shardkeep::sim
