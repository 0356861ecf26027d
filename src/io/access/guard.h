// Enforces access control and quotas between the connections and a node, so that the core behind it
// need know nothing of tenants.
#pragma once

#include <functional>
#include <memory>

#include "io/access/quotas.h"
#include "io/crypto/token.h"
#include "io/crypto/watched_files.h"
#include "io/net/authenticator.h"

namespace shardkeep {

class Tls;

// Where the member list has a node. It is empty if that does not know the node.
using FindAddress = std::function<Address(NodeId)>;

// Lets through only what each caller may ask. It must outlive its connections.
class Guard final : public Authenticator {
 public:
  // `store` is the one behind `node`. The keys are loaded again whenever their file changes.
  static Result<std::unique_ptr<Guard>> open(Runtime runtime, Service& node, const Storage& store,
                                             FleetSize fleet_size, FindExtents find_extents,
                                             FindAddress find_address,
                                             const std::filesystem::path& keys_file);

  std::unique_ptr<ConnectionService> admit(std::function<bool()> is_node) override;
  bool is_administrator(std::string_view token);
  void report_certificates(Tls& tls) { tls_ = &tls; }  // To surveys. It must outlive the guard.
  // Only tokens state quotas, so this adds that of the last one with which the tenant has
  // connected.
  void add_quota(wire::UsagePage::Entry& tenant) const;

 private:
  class GuardedService;

  Guard(Runtime runtime, Service& node, const Storage& store, FleetSize fleet_size,
        FindExtents find_extents, FindAddress find_address, const std::filesystem::path& keys_file);
  void refresh_keys();

  Runtime runtime_;
  Service& node_;
  const Storage& store_;
  FindAddress find_address_;
  Tls* tls_ = nullptr;
  std::filesystem::path keys_file_;
  WatchedFiles watch_;
  TokenKeys keys_;
  uint64_t keys_version_ = 1;
  Quotas quotas_;
  std::map<std::string, wire::UsagePage::Entry> quotas_seen_;  // By tenant.
};

}  // namespace shardkeep
