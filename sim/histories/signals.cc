// Compares what `status` and `ok-to-stop` say with the arenas.
#include "core/repair/steward/safety.h"
#include "io/monitor/repair_totals.h"
#include "sim/histories/history.h"

namespace shardkeep::sim::histories {

void History::check_status() {
  const Duration quiet_since = last_change_;
  if (now() - last_corruption_ < 2min || partial_cuts_ > 0) return;
  std::string first = false_claim();
  for (int i = 0; i < 3 && !first.empty(); ++i) {
    wait(2s);
    if (false_claim().empty() || last_change_ != quiet_since) return;
  }
  if (!first.empty()) fail("status", "{}", first);
}

Holdings History::on_reachable_nodes(Session& session) {
  return {cluster_, *session.manifest,
          [&](Node& node) { return node.is_answering() && health_[&node.host()].cuts == 0; }};
}

void History::check_ok_to_stop() {
  Node* asked = a_calm_node();
  Node* stopping = a_calm_node();
  if (!asked || now() - last_corruption_ < 2min || partial_cuts_ > 0) return;
  const auto weakness = [&]() -> std::string {
    for (Session& session : sessions_) {
      if (!session.manifest || session.is_rolled_back) continue;
      const Holdings held = on_reachable_nodes(session);
      const Holdings without(cluster_, *session.manifest, [&](Node& node) {
        return &node != stopping && node.is_answering() && health_[&node.host()].cuts == 0;
      });
      if (held.spare_votes < 0) continue;
      if (without.spare_votes < 0) return session.name + " needs its vote";
      for (uint32_t i = 0; i < session.shortest; ++i) {
        const int margin = margin_of(held, session, i);
        if (margin >= 0 &&
            margin_of(without, session, i) <
                std::min<int>(margin, std::max<int>(cluster_.settings().tolerance() - 2, 0)))
          return fmt::format("block {} of {} has a margin of {}", i, session.name, margin);
      }
    }
    return "";
  };
  const std::string before = weakness();
  if (before.empty()) return;
  const Duration changed = last_change_;
  Request request;
  request.mutable_ok_to_stop()->set_name(stopping->name());
  std::optional<wire::Reply> reply;
  const Pending call =
      cluster_.client("operator")
          .process()
          .call(asked->host().address, request, {}, [&](auto& got) { reply = got; });
  cluster_.world().run_until([&] { return reply.has_value(); }, 10s);
  if (reply && reply->has_safety() && repair::is_safe(reply->safety()) && changed == last_change_ &&
      !weakness().empty())
    fail("stop", "{} may stop, says {}, but {}", stopping->name(), asked->name(), weakness());
}

std::string History::false_claim() {
  Request request;
  request.mutable_list_members();
  std::optional<ClusterReport> report;
  Pending collecting;
  Process& process = cluster_.client("operator").process();
  Node* asked = a_calm_node();
  if (!asked) return "";
  const Pending call =
      process.call(asked->host().address, request, {}, [&](const wire::Reply& reply) {
        if (reply.status() != wire::Reply::OK) return;
        collecting =
            collect_report(process.runtime(), process.transport(), reply.members(),
                           [&](ClusterReport collected) { report = std::move(collected); });
      });
  if (!cluster_.world().run_until([&] { return report.has_value(); }, 15s)) return "";
  const std::string headline = headline_of(*report);
  say("status: {}", headline);
  if (!repair::is_certain(report->safety)) return "";
  const bool has_etcd = is_calm(cluster_.etcd().host(0), now() - 20s);
  const bool all_is_well = headline.starts_with("Everything");
  const int claimed = report->safety.unreachable_sessions() > 0 ? 0 : report->safety.margin();
  bool is_anything_lost = false;
  for (Session& session : sessions_) {
    is_anything_lost |= session.is_rolled_back;
    if (!session.manifest || session.is_rolled_back) continue;
    const Holdings held = on_reachable_nodes(session);
    const auto but = [&](std::string truth) {
      return fmt::format("'{}', but {} {}", headline, session.name, truth);
    };
    is_anything_lost |=
        held.least_spare_votes < 0 || session.recovered || session.shortest < session.blocks.size();
    if (held.spare_votes < 0 && all_is_well && has_etcd) return but("has no majority");
    if (held.spare_votes < 0) continue;
    if (held.spare_votes < claimed) return but(fmt::format("has {} spare votes", held.spare_votes));
    for (uint32_t i = 0; i < session.shortest; ++i) {
      const int margin = margin_of(held, session, i);
      is_anything_lost |= margin < 0;
      if (session.blocks[i].texts.size() == 1 && margin < claimed && (margin >= 0 || all_is_well))
        return but(fmt::format("has block {} at a margin of {}", i, margin));
    }
  }
  return all_is_well || is_anything_lost || !has_etcd
             ? ""
             : fmt::format("'{}', but all can be read", headline);
}

}  // namespace shardkeep::sim::histories
