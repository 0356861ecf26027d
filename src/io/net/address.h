// Parses and classifies network addresses.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "shardkeep/result.h"

namespace shardkeep {

struct HostPort {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;
};

// Parses "host:port" or "[::1]:port". It does not resolve names.
Result<HostPort> parse_address(std::string_view address);

// Parses a comma-separated list of one or more addresses that can be dialled.
Result<std::vector<Address>> parse_address_list(std::string_view list);

// Whether only this machine can reach the host. The only name that counts is "localhost".
bool is_loopback(const std::string& host);

}  // namespace shardkeep
