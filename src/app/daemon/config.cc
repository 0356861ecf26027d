#include "app/daemon/config.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "core/placement/code.h"
#include "io/net/address.h"
#include "wire/traffic_class.h"

namespace shardkeep {
namespace {

constexpr size_t kMaxLabelBytes = 64;

Error bad(std::string_view setting, std::string_view why) {
  return {ErrorCode::kInvalid, fmt::format("--{}: {}", setting, why)};
}

std::string host_name() {
  std::array<char, kMaxLabelBytes + 1> name{};
  gethostname(name.data(), kMaxLabelBytes);
  return name.data();
}

Status check_label(std::string_view setting, std::string_view label) {
  if (label.empty()) return bad(setting, "it is required");
  const bool plain = std::ranges::all_of(label, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  });
  if (plain && label.size() <= kMaxLabelBytes) return Ok{};
  return bad(setting,
             fmt::format("use at most {} letters, digits, '-', '_' and '.'", kMaxLabelBytes));
}

Status check_address(std::string_view setting, const Address& address) {
  const auto parsed = parse_address(address);
  if (!parsed) return bad(setting, parsed.error().message);
  if (parsed->port == 0) return bad(setting, "the port cannot be 0");
  if (setting == "advertise" && (parsed->host == "0.0.0.0" || parsed->host == "::")) {
    return bad(setting,
               fmt::format("others cannot dial {}: say where they find this node", address));
  }
  return Ok{};
}

Status check_exposure(const NodeConfig& config) {
  if (config.allow_insecure) return Ok{};
  const auto listen = parse_address(config.listen);
  if (config.tls.empty() && listen && !is_loopback(listen->host)) {
    return bad("listen", fmt::format("anyone who reaches {} could read and delete every session. "
                                     "Give --tls (see `shardkeep certs`), or --allow-insecure",
                                     config.listen));
  }
  if (config.tls.empty()) return Ok{};
  for (std::string_view endpoint : config.etcd) {
    if (endpoint.starts_with("https://")) continue;
    if (endpoint.starts_with("http://")) endpoint.remove_prefix(7);
    if (endpoint.ends_with('/')) endpoint.remove_suffix(1);
    const auto member = parse_address(endpoint);
    if (member && is_loopback(member->host)) continue;
    return bad("etcd", fmt::format("write https://{}, or give --allow-insecure", endpoint));
  }
  return Ok{};
}

}  // namespace

ServerSettings NodeConfig::server_settings() const {
  ServerSettings settings{.repair_reserve = repair_reserve, .trust_catalog = trust_catalog};
  settings.founding.set_tolerance(tolerance);
  settings.founding.set_max_k(max_k);
  settings.founding.set_critical_parity(critical_parity);
  return settings;
}

Result<NodeConfig> complete(NodeConfig config) {
  if (config.name.empty()) config.name = host_name();
  if (config.advertise.empty()) config.advertise = config.listen;

  for (const Status& checked : {
           check_label("cluster", config.cluster),
           check_label("name", config.name),
           check_label("rack", config.rack),
           config.zone.empty() ? Ok{} : check_label("zone", config.zone),
           check_address("listen", config.listen),
           check_address("advertise", config.advertise),
           config.http.empty() ? Ok{} : check_address("http", config.http),
           check_exposure(config),
           validate(config.server_settings().founding),
       }) {
    if (!checked) return checked.error();
  }
  if (const auto marks = parse_dscp(config.dscp); !marks) return bad("dscp", marks.error().message);
  if (config.dir.empty()) return bad("dir", "it is required");
  if (config.etcd.empty()) return bad("etcd", "it is required");
  if (config.memory_bytes < kMinMemoryBytes) return bad("memory", "give at least 1MiB");
  return config;
}

}  // namespace shardkeep
