#include "app/daemon/config.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "app/daemon/fatal_error.h"
#include "core/placement/code.h"
#include "io/drive/drive.h"
#include "io/etcd/etcd.h"
#include "io/net/address.h"
#include "wire/traffic_class.h"

namespace shardkeep {
namespace {

constexpr size_t kMaxLabelBytes = 64;

FatalError bad(std::string_view setting, std::string_view why) {
  return {ErrorCode::kInvalid, fmt::format("--{}: {}", setting, why)};
}

std::string host_name() {
  std::array<char, kMaxLabelBytes + 1> name{};
  gethostname(name.data(), kMaxLabelBytes);
  return name.data();
}

void check_label(std::string_view setting, std::string_view label) {
  if (label.empty()) throw bad(setting, "it is required");
  const bool plain = std::ranges::all_of(label, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  });
  if (plain && label.size() <= kMaxLabelBytes) return;
  throw bad(setting,
            fmt::format("use at most {} letters, digits, '-', '_' and '.'", kMaxLabelBytes));
}

void check_address(std::string_view setting, const Address& address) {
  const auto parsed = parse_address(address);
  if (!parsed) throw bad(setting, parsed.error().message);
  if (parsed->port == 0) throw bad(setting, "the port cannot be 0");
  if (setting == "advertise" && (parsed->host == "0.0.0.0" || parsed->host == "::")) {
    throw bad(setting,
              fmt::format("others cannot dial {}: say where they find this node", address));
  }
}

void check_exposure(const NodeConfig& config) {
  if (config.allow_insecure) return;
  const auto listen = parse_address(config.listen);
  if (config.tls.empty() && listen && !is_loopback(listen->host)) {
    throw bad("listen", fmt::format("anyone who reaches {} could read and delete every session. "
                                    "Give --tls (see `shardkeep certs`), or --allow-insecure",
                                    config.listen));
  }
  if (config.tls.empty()) return;
  for (std::string_view endpoint : config.etcd) {
    const auto member = parse_etcd_endpoint(endpoint);
    if (!member) throw bad("etcd", member.error().message);
    if (endpoint.starts_with("https://") || is_loopback(member->host)) continue;
    if (endpoint.starts_with("http://")) endpoint.remove_prefix(7);
    throw bad("etcd", fmt::format("write https://{}, or give --allow-insecure", endpoint));
  }
}

}  // namespace

ServerSettings NodeConfig::server_settings() const {
  ServerSettings settings{.repair_reserve = repair_reserve};
  settings.founding.set_tolerance(tolerance);
  settings.founding.set_max_k(max_k);
  settings.founding.set_critical_parity(critical_parity);
  return settings;
}

void check_cluster_settings(const NodeConfig& config) {
  check_label("cluster", config.cluster);
  or_throw(validate(config.server_settings().founding));
  if (config.etcd.empty()) throw bad("etcd", "it is required");
}

NodeConfig complete(NodeConfig config) {
  if (config.name.empty()) config.name = host_name();
  if (config.advertise.empty()) config.advertise = config.listen;

  check_cluster_settings(config);
  check_label("name", config.name);
  check_label("rack", config.rack);
  if (!config.zone.empty()) check_label("zone", config.zone);
  check_address("listen", config.listen);
  check_address("advertise", config.advertise);
  if (!config.http.empty()) check_address("http", config.http);
  check_exposure(config);
  if (const auto marks = parse_dscp(config.dscp); !marks) throw bad("dscp", marks.error().message);
  if (config.dir.empty()) throw bad("dir", "it is required");
  if (config.memory_bytes < kMinMemoryBytes) throw bad("memory", "give at least 1MiB");
  if (config.disk_bytes == 0 && !config.disk_dir.empty()) {
    throw bad("disk", "--disk-dir needs a size too, such as 100GiB");
  }
  if (config.disk_bytes > 0 && config.disk_bytes < kMinDiskBytes)
    throw bad("disk", "give at least 32MiB");
  if (config.disk_bytes > 0 && config.disk_dir.empty()) config.disk_dir = config.dir + "/disk";
  return config;
}

}  // namespace shardkeep
