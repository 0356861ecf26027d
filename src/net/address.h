#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "shardkeep/result.h"

namespace shardkeep {

struct HostPort {
  std::string host;  // A name or a number, without brackets.
  uint16_t port = 0;
};

// "host:port" or "[::1]:port". Looks nothing up.
Result<HostPort> parse_address(std::string_view address);

// One address or more, with commas between them, that could be dialled.
Result<std::vector<Address>> parse_address_list(std::string_view list);

// Whether only this machine can reach it. Of names, only "localhost" counts.
bool is_loopback(const std::string& host);

}  // namespace shardkeep
