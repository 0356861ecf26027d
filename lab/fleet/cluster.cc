#include "lab/fleet/cluster.h"

#include <boost/json/value.hpp>
#include <stdexcept>
#include <variant>

#include "base/hash.h"

namespace shardkeep::fleet {
namespace {

constexpr size_t kHostsPerShard = 20;
// With fewer, threads would do little but wait for each other.
constexpr size_t kFewestHostsToShare = 120;
constexpr Duration kLongestWait = 10min;

// Whole racks to a shard, and one more shard for etcd.
size_t shards_for(const boost::json::object& command) {
  const size_t hosts = command.at("hosts").as_array().size();
  return (hosts < kFewestHostsToShare ? 1 : hosts / kHostsPerShard) + 1;
}

void share_cores(const std::vector<Switch*>& racks) {
  for (size_t i = 0; i < racks.size() && costs.cores_per_machine > 0; ++i) {
    const Switch& first = *racks[i - i % costs.racks_per_machine];
    if (&first.shard != &racks[i]->shard) {
      throw std::runtime_error("racks can share a machine only in a cluster of under 120 nodes");
    }
    racks[i]->cores = first.cores ? first.cores : std::make_shared<Cores>(costs.cores_per_machine);
  }
}

ServerSettings settings_of(const boost::json::object& command) {
  const boost::json::object& given = command.at("repair").as_object();
  ServerSettings settings;
  wire::RepairSettings& repair = *settings.founding.mutable_repair();
  repair.set_paused(given.at("pause").as_bool());
  repair.set_cap_bytes_per_s(number<uint64_t>(given, "cap"));
  repair.set_unpaced(text(given, "pacing") == "off");
  repair.set_eager(text(given, "grace") == "off");
  return settings;
}

}  // namespace

Costs parse_costs(const boost::json::object& given) {
  Costs parsed;
  using Field = std::variant<Duration*, double*, uint32_t*>;
  const std::map<std::string_view, Field> fields{
      {"latency", &parsed.latency},
      {"cores_per_machine", &parsed.cores_per_machine},
      {"racks_per_machine", &parsed.racks_per_machine},
      {"node_weight", &parsed.node_weight},
      {"threads", &parsed.threads},
      {"per_wake_up", &parsed.per_wake_up},
      {"longest_stall", &parsed.longest_stall},
      {"per_message", &parsed.per_message},
      {"per_connection", &parsed.per_connection},
      {"handshake_round_trips", &parsed.handshake_round_trips},
      {"ns_per_sent_byte", &parsed.ns_per_sent_byte},
      {"ns_per_received_byte", &parsed.ns_per_received_byte},
      {"ns_per_header_byte", &parsed.ns_per_header_byte},
      {"ns_per_checksum_byte", &parsed.ns_per_checksum_byte},
      {"ns_per_coded_byte", &parsed.ns_per_coded_byte},
      {"etcd_per_transaction", &parsed.etcd_per_transaction},
      {"etcd_leader_per_write", &parsed.etcd_leader_per_write},
      {"etcd_consensus", &parsed.etcd_consensus},
  };
  for (const auto& entry : given) {
    const auto field = fields.find(entry.key());
    if (field == fields.end()) {
      throw std::runtime_error("lab/fleet/costs.h has no cost named " + std::string(entry.key()));
    }
    const auto set = [&]<typename T>(T* place) {
      if constexpr (std::is_same_v<T, Duration>) {
        *place = from_seconds(entry.value().to_number<double>());
      } else {
        *place = entry.value().to_number<T>();
      }
    };
    std::visit(set, field->second);
  }
  if (parsed.latency <= 0s || parsed.latency > kLatencyInPreload || parsed.threads == 0 ||
      parsed.racks_per_machine == 0 || parsed.node_weight == 0) {
    throw std::runtime_error(
        "the costs need a latency of up to 3 ms, a client thread, a weight, and a rack on each "
        "machine");
  }
  return parsed;
}

Cluster::Cluster(const boost::json::object& command)
    : seed(number<uint64_t>(command, "seed")),
      calls_per_sample(number<uint64_t>(command, "calls_per_sample")),
      engine(shards_for(command),
             std::min(number<size_t>(command, "threads"), shards_for(command) - 1),
             kLatencyInPreload),
      network({.queue = from_seconds(number<double>(command, "queue_s")),
               .priorities = command.at("priorities").as_bool(),
               .zone_round_trip = from_seconds(number<double>(command, "zone_round_trip_s"))}) {
  const size_t shards = shards_for(command) - 1;
  std::vector<Switch*> racks(number<size_t>(command, "racks"));
  const auto& hosts = command.at("hosts").as_array();
  for (const auto& host : hosts) {
    const auto rack = number<size_t>(host.as_object(), "rack");
    if (!racks.at(rack)) {
      racks[rack] =
          &network.add_rack(engine.shard(rack * shards / racks.size()),
                            number<double>(command, "rack_uplink"), text(host.as_object(), "zone"));
    }
    network.add_host(*racks[rack], number<double>(command, "link"));
  }
  share_cores(racks);
  std::vector<Host*> members;
  for (const auto& index : command.at("member_hosts").as_array()) {
    members.push_back(&network.host(index.to_number<size_t>()));
  }
  etcd.emplace(network, network.add_host(network.add_rack(engine.shard(shards), 0, "etcd"), 0),
               members);
  etcd->found({NodeIdentity().cluster, kId, settings_of(command).founding});

  for (size_t i = 0; i < hosts.size(); ++i) {
    const boost::json::object& host = hosts[i].as_object();
    const NodeIdentity identity{.node = NodeId{mix(seed, i) | 1},
                                .name = text(host, "name"),
                                .address = Network::address_of(network.host(i)),
                                .rack = "rack" + std::to_string(number<size_t>(host, "rack")),
                                .zone = text(host, "zone"),
                                .cluster_id = kId};
    by_id_[raw(identity.node)] =
        &nodes.emplace_back(network, network.host(i), *etcd, identity, settings_of(command),
                            number<uint64_t>(command, "node_memory"));
  }
}

void Cluster::await(std::string_view what, const std::function<bool()>& is_so) {
  for (const Time limit = engine.now() + kLongestWait; !is_so();) {
    if (engine.now() > limit) throw std::runtime_error("gave up waiting for " + std::string(what));
    engine.run_until(engine.now() + 100ms);
  }
}

}  // namespace shardkeep::fleet
