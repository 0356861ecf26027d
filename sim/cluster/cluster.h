// etcd, nodes and clients in one world.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "sim/cluster/client.h"
#include "sim/cluster/node.h"

namespace shardkeep::sim {

struct Shape {
  int racks = 18;
  int nodes_per_rack = 1;
  int zones = 0;
  int etcd_members = 3;
  size_t arena_bytes = 256 * kKiB;
  int small_nodes = 0;  // This many of the first nodes have the smallest possible arena.
  ServerSettings server;
  Limits limits;
  size_t disk_bytes = 0;  // 0 is none.
};

class Cluster {
 public:
  // Returns once every node is ready and knows all the others.
  explicit Cluster(Shape shape = {}, uint64_t seed = 1);

  // Does what `shardkeep found` does: for this cluster, as after etcd was lost, or for another.
  void found();
  ClusterId found_another(const std::string& name, const wire::ClusterSettings& settings);
  ClusterId id() const { return id_; }

  // It has been started, but is not ready yet.
  Node& add_node(const std::string& rack, const std::string& zone = "");
  // Made on first use.
  Client& client(const std::string& name);

  const Shape& shape() const { return shape_; }
  World& world() { return world_; }
  Network& network() { return world_.network(); }
  Etcd& etcd() { return etcd_; }
  std::deque<Node>& nodes() { return nodes_; }
  std::deque<Client>& clients() { return clients_; }
  Node* find_node(NodeId id);

  // As they truly are in etcd.
  uint64_t epoch() const;
  wire::ClusterSettings settings() const;
  std::optional<wire::Member> member(const std::string& name) const;
  std::optional<wire::Manifest> manifest(const std::string& session) const;
  // The same, but it follows the link to a draft that has the name.
  std::optional<wire::Manifest> session(const std::string& name) const;
  // Every manifest but the links, with those of drafts and of retired sessions.
  std::vector<wire::Manifest> sessions() const;
  std::vector<std::string> keys_with(std::string_view part) const;
  // Shows every manifest as it is committed, until the run ends.
  void tap_manifests(std::function<void(const wire::Manifest&)> see);
  // The same without the links. Each manifest has the name by which callers know it.
  void tap_sessions(std::function<void(const wire::Manifest&)> see);

  // Whether all nodes that are up are ready.
  bool is_ready();

 private:
  const Shape shape_;
  World world_;
  Etcd etcd_;
  const ClusterId id_;
  std::deque<Node> nodes_;
  std::deque<Client> clients_;
};

}  // namespace shardkeep::sim
