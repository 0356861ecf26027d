// A host's node, through all its restarts: the production server on a FakeStorage.
#pragma once

#include <deque>
#include <optional>

#include "core/server/server.h"
#include "lab/fleet/etcd.h"
#include "lab/fleet/fake_storage.h"

namespace shardkeep::fleet {

class Node {
 public:
  Node(Network& network, Host& host, Etcd& etcd, NodeIdentity identity, ServerSettings settings,
       uint64_t capacity_bytes);

  // Each does nothing if it is so already.
  void start();
  void kill();
  void set_paused(bool paused);
  void wipe();
  void keep_copy() { copy_ = memory_; }
  void roll_back();

  const NodeIdentity& identity() const { return identity_; }
  Host& host() const { return host_; }
  Memory& memory() { return memory_; }
  const Memory& memory() const { return memory_; }
  const Server* server() const { return server_.get(); }
  // Of all its lives.
  std::map<std::string_view, uint64_t> counters() const;
  std::vector<size_t> connected_hosts() const;

  // Only between runs, so that any shard may ask the next two.
  void note_failure() { at_failures_.push_back(memory_); }
  bool has_failed() const { return !at_failures_.empty(); }
  bool has_failed_with(HoldingKey key, RecordId id) const;  // While it held that fragment.

  bool is_failed = false;

 private:
  Network& network_;
  Host& host_;
  Etcd& etcd_;
  const NodeIdentity identity_;
  const ServerSettings settings_;
  IdentityStore disk_;
  Memory memory_;
  Witness witness_;
  std::optional<Memory> copy_;
  std::vector<Memory> at_failures_;
  std::deque<Process> processes_;
  std::vector<std::unique_ptr<Kv>> connections_;
  std::unique_ptr<Server> server_;
};

}  // namespace shardkeep::fleet
