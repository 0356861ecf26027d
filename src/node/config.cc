#include "node/config.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "net/address.h"
#include "placement/code.h"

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
           validate(config.server_settings().founding),
       }) {
    if (!checked) return checked.error();
  }
  if (config.dir.empty()) return bad("dir", "it is required");
  if (config.etcd.empty()) return bad("etcd", "it is required");
  if (config.memory_bytes < kMinArenaBytes) return bad("memory", "give at least 1MiB");
  return config;
}

}  // namespace shardkeep
