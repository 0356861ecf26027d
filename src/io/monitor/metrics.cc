#include "io/monitor/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <map>

#include "base/printable.h"
#include "core/placement/code.h"
#include "core/placement/room.h"
#include "core/placement/topology.h"

namespace shardkeep {
namespace {

// These are exported from the start, because an alerting rule cannot see the first increment of a
// counter that did not exist before.
constexpr std::string_view kCountersWithAlerts[] = {
    "net.version_mismatches", "store.corrupt_fragments", "store.corrupt_headers"};

class MetricsBuilder {
 public:
  prometheus::Family<prometheus::Gauge>& family(const std::string& name, const std::string& help) {
    return prometheus::BuildGauge().Name("shardkeep_" + name).Help(help).Register(registry_);
  }

  void gauge(const std::string& name, const std::string& help, uint64_t value,
             const prometheus::Labels& labels = {}) {
    family(name, help).Add(labels).Set(static_cast<double>(value));
  }

  void counter(std::string_view dotted, uint64_t value) {
    std::string name(dotted);
    std::ranges::replace(name, '.', '_');
    prometheus::BuildCounter()
        .Name("shardkeep_" + name + "_total")
        .Help("The counter " + std::string(dotted) + ", since the node started.")
        .Register(registry_)
        .Add({})
        .Increment(static_cast<double>(value));
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void add_memory(MetricsBuilder& metrics, const wire::MemoryUse& memory) {
  metrics.gauge("memory_capacity_bytes", "The size of the arena, or of the disk if there is one.",
                memory.capacity_bytes());
  metrics.gauge("memory_free_bytes", "Room for new data, without the reserves.",
                memory.free_bytes());
  const char* help = "Memory in use, by what it holds.";
  metrics.gauge("memory_used_bytes", help, memory.fragment_bytes(), {{"by", "fragments"}});
  metrics.gauge("memory_used_bytes", help, memory.header_bytes(), {{"by", "headers"}});
  metrics.gauge("memory_used_bytes", help, memory.index_bytes(), {{"by", "indexes"}});
  metrics.gauge("fragments", "Fragments held.", memory.fragments());
  metrics.gauge("slots", "Slots of extents held. None are left once a drain is done.",
                memory.holdings());
  if (memory.cache_capacity_bytes() == 0) return;
  metrics.gauge("cache_capacity_bytes", "The size of the arena, beside a disk.",
                memory.cache_capacity_bytes());
  metrics.gauge("cache_used_bytes", "Fragments that are in memory too.", memory.cached_bytes());
  metrics.gauge("disk_uncommitted_bytes", "Fragments that wait for the disk.",
                memory.uncommitted_bytes());
}

// Only a few racks of each zone count, so the alerts on racks would miss a lack of zones.
void add_zones(MetricsBuilder& metrics, const std::string& rack, bool takes_data,
               const wire::Members& members) {
  std::vector<const wire::Member*> all;
  std::string zone;
  for (const auto& entry : members.entries()) {
    all.push_back(&entry.member());
    if (entry.member().rack() == rack) zone = std::max(zone, entry.member().zone());
  }
  const Topology topology(all);
  const bool has_zones = topology.must_tolerate_a_zone();
  metrics.gauge("zone_takes_data", "1 unless this node is full or drained, by its zone.",
                takes_data ? 1 : 0,
                {{"rack", rack}, {"zone", zone.empty() ? "rack " + rack : zone}});
  metrics.gauge("zone_racks_counted", "The most racks of one zone that count for new data.",
                has_zones ? racks_counted_in_a_zone(members.settings(), topology.zones()) : 0);
  metrics.gauge("zone_racks_needed", "The fewest racks, counted so, that new data needs.",
                has_zones ? fewest_racks(with_narrowest_code(members.settings())) : 0);
}

// New data needs room in many racks at once, so the sum of free memory does not show a full
// cluster.
void add_room(MetricsBuilder& metrics, const wire::NodeReport& report,
              const wire::Members& members) {
  const wire::RepairSettings& settings = members.settings().repair();
  const wire::Member& self = report.member();
  const bool is_drained = std::ranges::any_of(settings.drained(), [&](const std::string& name) {
    return name == self.name() || name == self.rack();
  });
  const bool is_full = !has_room(report.memory().free_bytes(), report.memory().capacity_bytes());
  metrics.gauge("takes_data", "1 unless this node is full or drained.",
                is_drained || is_full ? 0 : 1, {{"rack", self.rack()}});
  add_zones(metrics, self.rack(), !is_drained && !is_full, members);
}

// Each session has one steward, so these add up over the nodes.
void add_repair(MetricsBuilder& metrics, const wire::RepairReport& repair) {
  metrics.gauge("sessions", "Sessions that this node is the steward of.", repair.sessions());
  metrics.gauge("sessions_in_repair", "Of those, being repaired or moved.", repair.busy_sessions());
  metrics.gauge("sessions_waiting", "Of those, waiting for a node to return.",
                repair.waiting_sessions());
  metrics.gauge("sessions_cold", "Of those, yet to be rolled after a reboot of their nodes.",
                repair.cold_sessions());
  metrics.gauge("sessions_forked", "Of those, forks.", repair.forks());
  metrics.gauge("sessions_retired", "Of those, deleted, and kept for their forks.",
                repair.retired_sessions());
  metrics.gauge("sessions_in_trouble", "Of those, beyond what repair can do.",
                repair.troubled_sessions());
  metrics.gauge("sessions_evictable", "Of those, created as evictable.",
                repair.evictable_sessions());
  metrics.gauge("sessions_idle", "Of the evictable ones, idle for long enough to be evicted.",
                repair.idle_sessions());
  for (const auto& entry : repair.margins()) {
    metrics.gauge("blocks", "Their blocks, by how many more racks they can lose.", entry.blocks(),
                  {{"margin", std::to_string(entry.margin())}});
  }
  metrics.gauge("blocks_degraded", "Readable, but short of full redundancy.",
                repair.degraded_blocks());
  metrics.gauge("blocks_lost", "Unreadable, for now or for good.", repair.lost_blocks());
  metrics.gauge("repair_backlog_bytes", "Fragments yet to be written.", repair.bytes_left());
  for (const std::string& rack : repair.flapping_racks()) {
    metrics.gauge("rack_flapping", "Racks that this node sees come and go.", 1, {{"rack", rack}});
  }
}

// Every node has nearly the same member list, so each exports only totals, and no series for each
// member.
void add_members(MetricsBuilder& metrics, const wire::Members& members) {
  std::map<std::string_view, bool> racks;
  uint64_t up = 0;
  for (const auto& entry : members.entries()) {
    racks[entry.member().rack()] |= entry.up();
    up += entry.up() ? 1 : 0;
  }
  const uint64_t racks_up = std::ranges::count_if(racks, [](auto& rack) { return rack.second; });
  const char* help = "Members of the cluster, as this node sees them.";
  metrics.gauge("members", help, up, {{"state", "up"}});
  metrics.gauge("members", help, members.entries_size() - up, {{"state", "down"}});
  help = "Racks, as this node sees them. One is up while any of its nodes is.";
  metrics.gauge("racks", help, racks_up, {{"state", "up"}});
  metrics.gauge("racks", help, racks.size() - racks_up, {{"state", "down"}});
  metrics.gauge("racks_needed", "The fewest racks that new data needs.",
                fewest_racks(settings_for_extents(members)));
  metrics.gauge("repair_paused", "1 after `shardkeep repair --pause`.",
                members.settings().repair().paused() ? 1 : 0);
}

}  // namespace

std::string tenant_metrics_text(const wire::UsagePage& tenants) {
  MetricsBuilder metrics;
  metrics.gauge("tenant_uncounted_nodes", "Members whose data is missing from these figures.",
                tenants.silent_nodes());
  for (const wire::UsagePage::Entry& tenant : tenants.entries()) {
    const prometheus::Labels labels{{"tenant", printable(tenant.name())}};
    metrics.gauge("tenant_used_bytes", "What the tenant's sessions take on all nodes.",
                  tenant.bytes(), labels);
    if (tenant.quota_bytes() == 0) continue;
    metrics.gauge("tenant_quota_bytes", "The quota in the token that it has last connected with.",
                  tenant.quota_bytes(), labels);
  }
  return metrics.text();
}

std::string metrics_text(const wire::NodeReport& report, const wire::Members& members,
                         Duration longest_turn) {
  MetricsBuilder metrics;
  metrics.gauge("node_info", "Which node this is.", 1,
                {{"node", report.member().name()},
                 {"rack", report.member().rack()},
                 {"version", report.version()}});
  metrics.gauge("ready", "1 if the node serves and knows the members.", report.ready() ? 1 : 0);
  metrics.gauge("catching_up", "1 from the node's start until it is safe to stop the next node.",
                report.has_held_up_by() ? 1 : 0);
  metrics.gauge("alarms", "Alarms, which `shardkeep status` spells out.", report.alarms_size());
  metrics.gauge("etcd_refuses_writes", "1 if etcd is full, or fails writes for another reason.",
                report.etcd_refuses_writes() ? 1 : 0);
  metrics.gauge("etcd_out_of_reach", "1 if this node gets no answer from etcd's leader.",
                report.etcd_out_of_reach() ? 1 : 0);
  metrics
      .family("longest_turn_seconds",
              "The most processor time that one event has taken in the last minute or two.")
      .Add({})
      .Set(std::chrono::duration<double>(longest_turn).count());
  add_memory(metrics, report.memory());
  add_repair(metrics, report.repair());
  if (report.ready()) {
    add_members(metrics, members);
    add_room(metrics, report, members);
  }
  for (const std::string_view name : kCountersWithAlerts) metrics.counter(name, 0);
  for (const auto& counter : report.counters()) metrics.counter(counter.name(), counter.value());
  return metrics.text();
}

}  // namespace shardkeep
