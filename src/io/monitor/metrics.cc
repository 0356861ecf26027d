#include "io/monitor/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <map>

#include "core/placement/code.h"

namespace shardkeep {
namespace {

// A rule cannot see the first step of a counter that did not exist before it.
constexpr std::string_view kCountersWithAlerts[] = {
    "net.version_mismatches", "store.corrupt_fragments", "store.corrupt_headers"};

class Sheet {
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

void add_memory(Sheet& sheet, const wire::MemoryUse& memory) {
  sheet.gauge("memory_capacity_bytes", "The size of the arena.", memory.capacity_bytes());
  sheet.gauge("memory_free_bytes", "Room for new data, without the reserves.", memory.free_bytes());
  const char* help = "Memory in use, by what it holds.";
  sheet.gauge("memory_used_bytes", help, memory.fragment_bytes(), {{"by", "fragments"}});
  sheet.gauge("memory_used_bytes", help, memory.header_bytes(), {{"by", "headers"}});
  sheet.gauge("memory_used_bytes", help, memory.index_bytes(), {{"by", "indexes"}});
  sheet.gauge("fragments", "Fragments held.", memory.fragments());
  sheet.gauge("slots", "Slots of extents held. None are left once a drain is done.",
              memory.holdings());
}

// Each session has one steward, so these add up over the nodes.
void add_repair(Sheet& sheet, const wire::RepairReport& repair) {
  sheet.gauge("sessions", "Sessions that this node is the steward of.", repair.sessions());
  sheet.gauge("sessions_in_repair", "Of those, being repaired or moved.", repair.busy_sessions());
  sheet.gauge("sessions_waiting", "Of those, waiting for a node to return.",
              repair.waiting_sessions());
  sheet.gauge("sessions_in_trouble", "Of those, beyond what repair can do.",
              repair.troubled_sessions());
  for (const auto& entry : repair.margins()) {
    sheet.gauge("blocks", "Their blocks, by how many more racks they can lose.", entry.blocks(),
                {{"margin", std::to_string(entry.margin())}});
  }
  sheet.gauge("blocks_degraded", "Readable, but short of full redundancy.",
              repair.degraded_blocks());
  sheet.gauge("blocks_lost", "Unreadable, for now or for good.", repair.lost_blocks());
  sheet.gauge("repair_backlog_bytes", "Fragments yet to be written.", repair.bytes_left());
  for (const std::string& rack : repair.flapping_racks()) {
    sheet.gauge("rack_flapping", "Racks that this node sees come and go.", 1, {{"rack", rack}});
  }
}

// Every node has the same view, more or less. So it gives totals, and no series for each member.
void add_members(Sheet& sheet, const wire::Members& members) {
  std::map<std::string_view, bool> racks;
  uint64_t up = 0;
  for (const auto& entry : members.entries()) {
    racks[entry.member().rack()] |= entry.up();
    up += entry.up() ? 1 : 0;
  }
  const uint64_t racks_up = std::ranges::count_if(racks, [](auto& rack) { return rack.second; });
  const char* help = "Members of the cluster, as this node sees them.";
  sheet.gauge("members", help, up, {{"state", "up"}});
  sheet.gauge("members", help, members.entries_size() - up, {{"state", "down"}});
  help = "Racks, as this node sees them. One is up while any of its nodes is.";
  sheet.gauge("racks", help, racks_up, {{"state", "up"}});
  sheet.gauge("racks", help, racks.size() - racks_up, {{"state", "down"}});
  sheet.gauge("racks_needed", "The fewest racks that new data needs.",
              fewest_racks(members.settings()));
  sheet.gauge("repair_paused", "1 after `shardkeep repair --pause`.",
              members.settings().repair().paused() ? 1 : 0);
}

}  // namespace

std::string metrics_text(const wire::NodeReport& report, const wire::Members& members,
                         Duration longest_turn) {
  Sheet sheet;
  sheet.gauge("node_info", "Which node this is.", 1,
              {{"node", report.member().name()}, {"rack", report.member().rack()}});
  sheet.gauge("ready", "1 if the node serves and knows the members.", report.ready() ? 1 : 0);
  sheet.gauge("catching_up", "1 while repair makes up for the votes or memory that the node lost.",
              report.waiting_for().empty() ? 0 : 1);
  sheet.gauge("alarms", "Alarms, which `shardkeep status` spells out.", report.alarms_size());
  sheet.gauge("etcd_refuses_writes", "1 if etcd is full, or fails writes for another reason.",
              report.etcd_refuses_writes() ? 1 : 0);
  sheet
      .family("longest_turn_seconds",
              "The most processor time that one event has taken in the last minute or two.")
      .Add({})
      .Set(std::chrono::duration<double>(longest_turn).count());
  add_memory(sheet, report.memory());
  add_repair(sheet, report.repair());
  if (report.ready()) add_members(sheet, members);
  for (const std::string_view name : kCountersWithAlerts) sheet.counter(name, 0);
  for (const auto& counter : report.counters()) sheet.counter(counter.name(), counter.value());
  return sheet.text();
}

}  // namespace shardkeep
