#include "io/monitor/report_json.h"

#include <fmt/core.h>

#include <boost/json.hpp>

#include "base/printable.h"
#include "core/placement/code.h"
#include "core/repair/context/time_to_live.h"
#include "core/repair/steward/safety.h"
#include "io/monitor/repair_totals.h"

namespace shardkeep {
namespace {

namespace json = boost::json;

std::string hex(uint64_t id) { return fmt::format("{:016x}", id); }

json::object to_json(const wire::MemoryUse& memory) {
  return {{"capacity_bytes", memory.capacity_bytes()},
          {"used_bytes", used_bytes(memory)},
          {"free_bytes", memory.free_bytes()},
          {"fragment_bytes", memory.fragment_bytes()},
          {"header_bytes", memory.header_bytes()},
          {"index_bytes", memory.index_bytes()},
          {"fragments", memory.fragments()}};
}

json::object to_json(const ClusterReport::Node& node) {
  json::object counters;
  for (const auto& counter : node.report.counters()) counters[counter.name()] = counter.value();
  return {{"name", node.member.name()},
          {"rack", node.member.rack()},
          {"zone", node.member.zone()},
          {"address", node.member.address()},
          {"id", hex(node.member.node())},
          {"incarnation", hex(node.member.incarnation())},
          {"state", node.state},
          {"memory", to_json(node.report.memory())},
          {"version", node.report.version()},
          {"counters", counters}};
}

json::object to_json(const RepairTotals& totals, const wire::RepairSettings& settings) {
  json::object margins;
  for (const auto& [margin, blocks] : totals.blocks_by_margin)
    margins[std::to_string(margin)] = blocks;
  json::object draining;
  for (const auto& [name, drain] : totals.drains) {
    const bool is_known = drain.nodes > 0 && drain.silent_nodes == 0;
    draining[name] = {{"slots_left", is_known ? json::value(drain.slots_left) : nullptr}};
  }
  return {{"idle", totals.is_idle()},
          {"paused", settings.paused()},
          {"cap_bytes_per_s", settings.cap_bytes_per_s()},
          {"sessions", totals.sessions},
          {"busy_sessions", totals.busy_sessions},
          {"waiting_sessions", totals.waiting_sessions},
          {"cold_sessions", totals.cold_sessions},
          {"forks", totals.forks},
          {"retired_sessions", totals.retired_sessions},
          {"troubled_sessions", totals.troubled_sessions},
          {"degraded_blocks", totals.degraded_blocks},
          {"lost_blocks", totals.lost_blocks},
          {"blocks_by_margin", margins},
          {"bytes_left", totals.bytes_left},
          {"bytes_per_s", totals.bytes_per_s},
          {"seconds_left", totals.seconds_left() ? json::value(*totals.seconds_left()) : nullptr},
          {"drained", draining}};
}

json::object eviction_json(const RepairTotals& totals, const wire::RepairSettings& settings) {
  return {{"min_idle_ms", repair::min_idle_ms(settings)},
          {"evictable_sessions", totals.evictable_sessions},
          {"idle_sessions", totals.idle_sessions},
          {"evicted_sessions", totals.evicted_sessions}};
}

json::object summary_of(const ClusterReport& cluster) {
  const RepairTotals totals(cluster);
  const wire::Safety& safety = cluster.safety;
  const bool has_margin = is_certain(cluster) && safety.has_margin();
  return {{"cluster", hex(cluster.cluster_id)},
          {"headline", headline_of(cluster)},
          {"racks_that_may_fail", has_margin ? json::value(safety.margin()) : nullptr},
          {"ok_to_stop_any", repair::is_safe(safety)},
          {"nodes_with_disks", nodes_with_disks(cluster)},
          {"outlives_a_power_cut", outlives_a_power_cut(cluster)},
          {"tolerance", tolerance_of(cluster.settings)},
          {"catalog", cluster.catalog_answers ? "available" : "unavailable"},
          {"nodes_up", cluster.nodes_up},
          {"racks", cluster.racks},
          {"racks_up", cluster.racks_up},
          {"flapping_racks", json::value_from(cluster.flapping_racks)},
          {"memory", to_json(cluster.memory)},
          {"room", json::object{{"bulk_bytes", cluster.room.bulk_bytes},
                                {"critical_bytes", cluster.room.critical_bytes}}},
          {"repair", to_json(totals, cluster.settings.repair())},
          {"eviction", eviction_json(totals, cluster.settings.repair())},
          {"alarms", json::value_from(cluster.alarms)}};
}

}  // namespace

json::object status_json(const ClusterReport& cluster) {
  json::object status = summary_of(cluster);
  status["repair"].as_object()["troubles"] = troubles_json(cluster);
  json::array& nodes = status["nodes"].emplace_array();
  for (const auto& node : cluster.nodes) nodes.push_back(to_json(node));
  return status;
}

json::object overview_json(const ClusterReport& cluster) {
  json::object overview = summary_of(cluster);
  json::array& nodes = overview["nodes"].emplace_array();
  for (const auto& [member, state, report] : cluster.nodes) {
    nodes.push_back({{"name", member.name()},
                     {"rack", member.rack()},
                     {"state", state},
                     {"used_bytes", used_bytes(report.memory())},
                     {"capacity_bytes", report.memory().capacity_bytes()}});
  }
  return overview;
}

json::array troubles_json(const ClusterReport& cluster) {
  const RepairTotals totals(cluster);
  json::array troubles;
  for (const auto& [session, trouble] : totals.troubles) {
    troubles.push_back({{"session", printable(session)},
                        {"lost_blocks", trouble.lost_blocks()},
                        {"may_return", trouble.may_return()},
                        {"why", trouble.why()}});
  }
  return troubles;
}

json::object session_json(const wire::SessionView& view, const wire::Members& members) {
  std::map<uint64_t, const wire::Members::Entry*> by_id;
  for (const auto& entry : members.entries()) by_id[entry.member().node()] = &entry;
  const auto describe = [&](const wire::Holder& holder) -> json::object {
    const auto known = by_id.find(holder.node());
    if (known == by_id.end()) {
      return {{"node", hex(holder.node())}, {"rack", true_rack_of(holder)}, {"state", "gone"}};
    }
    return {{"node", known->second->member().name()},
            {"rack", true_rack_of(holder)},
            {"state", known->second->up() ? "up" : "down"}};
  };

  json::array extents;
  for (const wire::Extent& extent : view.manifest().extents()) {
    json::array slots;
    for (const wire::Slot& slot : extent.slots()) {
      json::object described = describe(slot.holder());
      if (is_guest(slot)) described["guest"] = true;
      if (slot.has_incoming()) described["moving_to"] = describe(slot.incoming());
      slots.push_back(std::move(described));
    }
    extents.push_back({{"position", extent.position()},
                       {"k", extent.code().k()},
                       {"critical_parity", extent.code().critical_parity()},
                       {"bulk_parity", extent.code().bulk_parity()},
                       {"slots", slots}});
  }
  return {{"session", printable(view.manifest().name())},
          {"evictable", view.manifest().evictable()},
          {"extents", extents}};
}

}  // namespace shardkeep
