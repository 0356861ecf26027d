// A simulated cluster with a real guard in front of each node. Every client is the tenant "acme".
#pragma once

#include "io/access/guard.h"
#include "sim/cluster/script.h"
#include "tests/io/access/folder.h"

namespace shardkeep::sim {

class SecureCluster : public Cluster {
 public:
  SecureCluster(Shape shape, uint64_t quota_bytes) : Cluster(std::move(shape)) {
    check(keys_.add_key().ok() && keys_.save(folder_.path / "keys").ok(), "keys can be made");
    set_quota(quota_bytes);
    for (Node& node : nodes()) guard(node);
  }

  // A node that has started again needs this.
  void guard(Node& node) {
    std::erase_if(services_, [&](const auto& entry) { return entry.first.first == node.name(); });
    Guard& guard = *guards_.emplace_back(*Guard::open(
        node.process().runtime(), node.server(), node.server().store(),
        [&node] { return node.server().fleet_size(); },
        std::bind_front(&Server::cached_extents, &node.server()),
        std::bind_front(&Server::address_of_member, &node.server()), folder_.path / "keys"));
    node.process().serve_by_caller([this, &node, &guard](const Host& caller) -> Service& {
      auto& service = services_[{node.name(), caller.name}];
      if (!service) service = admit(guard, caller.name.starts_with("node-"));
      return *service;
    });
  }

  // For the clients that are new from now on.
  void set_quota(uint64_t bytes, uint64_t etcd_bytes = kDefaultEtcdQuotaBytes) {
    token_ = *keys_.issue({.tenant = "acme", .quota_bytes = bytes, .etcd_quota_bytes = etcd_bytes});
  }

  // What a tenant does that speaks the protocol by hand.
  wire::Reply ask(Node& node, const wire::Request& request) {
    return sim::ask(client("by-hand"), node, request);
  }
  wire::Reply ask(const wire::Request& request) {
    return ask(nodes()[asked_++ % nodes().size()], request);
  }

  size_t most_slots_on_a_node() {
    size_t most = 0;
    for (Node& node : nodes())
      most = std::max<size_t>(most, node.server().store().memory_use().holdings());
    return most;
  }

 private:
  std::unique_ptr<ConnectionService> admit(Guard& guard, bool is_node) {
    auto service = guard.admit([is_node] { return is_node; });
    wire::Request hello;
    hello.mutable_hello()->set_token(is_node ? "" : token_);
    service->handle(hello, {}, [](const wire::Reply&, const Bytes&) {});
    return service;
  }

  TemporaryFolder folder_;
  TokenKeys keys_;
  std::string token_;
  std::vector<std::unique_ptr<Guard>> guards_;
  std::map<std::pair<std::string, std::string>, std::unique_ptr<ConnectionService>> services_;
  size_t asked_ = 0;
};

}  // namespace shardkeep::sim
