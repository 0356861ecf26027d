#include "sim/cluster/cluster.h"

#include <algorithm>

#include "base/check.h"
#include "core/catalog/epoch_record.h"
#include "core/membership/registrar.h"
#include "core/store/format.h"
#include "wire/cluster.pb.h"
#include "wire/draft.h"
#include "wire/packed.h"

namespace shardkeep::sim {
namespace {

constexpr std::string_view kSessionsInKey = "/sessions/";
// Long enough for gossip about the last member to have reached all others.
constexpr Duration kSettling = 2s;

template <typename Message>
Message unwrap(const std::string& value) {
  wire::Stored stored;
  Message message;
  check(stored.ParseFromString(value) && message.ParseFromString(stored.value()),
        "a value in etcd can be parsed");
  if constexpr (std::is_same_v<Message, wire::Manifest>) unpack(message);
  return message;
}

bool is_a_link(const wire::Manifest& manifest) { return manifest.extents().empty(); }

std::vector<KvEntry> all_keys(const KeySpace& keys) {
  const KvRange all{.key = "shardkeep/", .end = "shardkeep0", .keys_only = true};
  return keys.range(all, keys.revision()).entries;
}

template <typename Message>
std::optional<Message> find_by_suffix(const KeySpace& keys, const std::string& suffix) {
  for (const KvEntry& entry : all_keys(keys)) {
    if (!entry.key.ends_with(suffix)) continue;
    return unwrap<Message>(keys.range({entry.key}, keys.revision()).entries[0].value);
  }
  return std::nullopt;
}

}  // namespace

Cluster::Cluster(Shape shape, uint64_t seed)
    : shape_(std::move(shape)),
      world_(seed),
      etcd_(world_, shape_.etcd_members),
      id_(world_.random().id<ClusterId>()) {
  found();
  for (int rack = 0; rack < shape_.racks; ++rack) {
    const std::string zone = shape_.zones == 0 ? "" : fmt::format("zone-{}", rack % shape_.zones);
    for (int i = 0; i < shape_.nodes_per_rack; ++i) add_node(fmt::format("rack-{}", rack), zone);
  }
  check(world_.run_until([this] { return is_ready(); }), "a healthy cluster starts");
  world_.run_for(kSettling);
}

void Cluster::found() {
  etcd_.commit(Founding{NodeIdentity().cluster, id_, shape_.server.founding}.txn());
}

ClusterId Cluster::found_another(const std::string& name, const wire::ClusterSettings& settings) {
  const Founding founding{name, world_.random().id<ClusterId>(), settings};
  return cluster_in(etcd_.commit(founding.txn()).pages[0]);
}

Node& Cluster::add_node(const std::string& rack, const std::string& zone) {
  const NodeIdentity identity{
      .name = fmt::format("node-{}", nodes_.size()), .rack = rack, .zone = zone, .cluster_id = id_};
  const size_t arena_bytes =
      std::ssize(nodes_) < shape_.small_nodes ? kMinArenaBytes : shape_.arena_bytes;
  Node& node = nodes_.emplace_back(world_, etcd_, identity, shape_.server, arena_bytes);
  if (shape_.disk_bytes > 0) node.add_disk(shape_.disk_bytes);
  node.start();
  return node;
}

Client& Cluster::client(const std::string& name) {
  for (Client& client : clients_) {
    if (client.host().name == name) return client;
  }
  std::vector<Address> seeds;
  for (const Node& node : nodes_) seeds.push_back(node.host().address);
  return clients_.emplace_back(world_, name, std::move(seeds), shape_.limits);
}

Node* Cluster::find_node(NodeId id) {
  const auto found = std::ranges::find(nodes_, id, &Node::id);
  return found == nodes_.end() ? nullptr : &*found;
}

std::optional<wire::Manifest> Cluster::manifest(const std::string& session) const {
  return find_by_suffix<wire::Manifest>(etcd_.keys(), std::string(kSessionsInKey) + session);
}

std::optional<wire::Manifest> Cluster::session(const std::string& name) const {
  std::optional<wire::Manifest> found = manifest(name);
  return found && is_a_link(*found) ? manifest(draft_name(name, found->heir())) : found;
}

std::vector<wire::Manifest> Cluster::sessions() const {
  const KeySpace& keys = etcd_.keys();
  std::vector<wire::Manifest> manifests;
  for (const std::string& key : keys_with(kSessionsInKey))
    manifests.push_back(
        unwrap<wire::Manifest>(keys.range({key}, keys.revision()).entries[0].value));
  std::erase_if(manifests, is_a_link);
  return manifests;
}

std::vector<std::string> Cluster::keys_with(std::string_view part) const {
  std::vector<std::string> found;
  for (const KvEntry& entry : all_keys(etcd_.keys())) {
    if (entry.key.find(part) != std::string::npos) found.push_back(entry.key);
  }
  return found;
}

std::optional<wire::Member> Cluster::member(const std::string& name) const {
  return find_by_suffix<wire::Member>(etcd_.keys(), member_key(name));
}

uint64_t Cluster::epoch() const {
  const KeySpace& keys = etcd_.keys();
  return epoch_in(keys.range({id_key(NodeIdentity().cluster)}, keys.revision())).number;
}

wire::ClusterSettings Cluster::settings() const {
  return find_by_suffix<wire::ClusterSettings>(etcd_.keys(), "/settings").value();
}

void Cluster::tap_manifests(std::function<void(const wire::Manifest&)> see) {
  etcd_.tap([see = std::move(see)](const KvTxn& txn) {
    for (const KvWrite& write : txn.writes) {
      if (write.value && write.key.find(kSessionsInKey) != std::string::npos) {
        see(unwrap<wire::Manifest>(*write.value));
      }
    }
  });
}

void Cluster::tap_sessions(std::function<void(const wire::Manifest&)> see) {
  tap_manifests([see = std::move(see)](wire::Manifest manifest) {
    if (is_a_link(manifest)) return;
    manifest.set_name(std::string(public_name(manifest.name())));
    see(manifest);
  });
}

bool Cluster::is_ready() {
  return std::ranges::all_of(nodes_,
                             [](Node& node) { return !node.is_up() || node.server().ready(); });
}

}  // namespace shardkeep::sim
