// A cluster whose nodes are asked whether they are ready, and whether another may stop.
#pragma once

#include "core/repair/steward/safety.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {

class Readiness : public RepairTest {
 protected:
  void leave_many() {
    for (int i = 0; i < 30; ++i) leave("s" + std::to_string(i), 1, 2);
  }
  void expect_all_intact() {
    for (const auto& [session, texts] : written_) expect_intact(session);
  }
  static void reboot(Node& node) {
    node.power_off();
    node.power_on();
  }
  bool gets_ready(Node& node, Duration limit = 1min) {
    return cluster().world().run_until([&] { return node.is_caught_up(); }, limit);
  }
  // Whether nothing holds it up but what is left of sessions whose end is lost.
  bool awaits_only_recoveries(Node& node, Duration limit) {
    return within(limit, [&] {
      const wire::NodeReport report = node.server().report();
      const wire::Safety& refusal = report.held_up_by();
      return repair::is_whole(refusal) && refusal.sessions_on_last_hope() == 0 &&
             refusal.sparing_nodes() == 0 && refusal.nodes_with_remains() > 0;
    });
  }
  void recover(const std::string& session) {
    Future<Recovery> recovery(cluster().world());
    cluster().client("operator").recover(session, {}, kScriptTimeout, recovery.callback());
    ASSERT_TRUE(recovery.ok());
  }
  void remove(const std::string& session) {
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("operator"), session).ok());
  }
  void pause_repair(bool paused) {
    ASSERT_EQ(steer([=](wire::Steer& s) { s.set_paused(paused); }).status(), wire::Reply::OK);
    run_for(2s);
  }
  wire::Safety ask_to_stop(const std::string& name) {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(name);
    const auto is_ready = [](Node& node) { return node.is_answering() && node.server().ready(); };
    const wire::Reply reply = ask(*std::ranges::find_if(cluster().nodes(), is_ready), request);
    EXPECT_TRUE(reply.has_safety()) << reply.detail();
    return reply.safety();
  }
  bool may_stop(const std::string& name) { return repair::is_safe(ask_to_stop(name)); }
  std::string refusal_to_stop(const std::string& name) {
    return repair::why_not_safe(ask_to_stop(name), /*with_names=*/true);
  }
  Node& a_node_without(const std::string& session) {
    return *std::ranges::find_if(cluster().nodes(), [&](Node& n) { return !names(session, n); });
  }
};

}  // namespace shardkeep::sim
