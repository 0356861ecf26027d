// The numbers that relays and their callers agree on (F8).
#pragma once

#include <cstdint>
#include <string_view>

#include "wire/message.pb.h"

namespace shardkeep {

// A lane is an eighth of each block's bytes, as a data fragment would be under a code with that k.
inline constexpr uint32_t kLanes = 8;
// In place of a lane: whole blocks, which the reader's own host shares among its readers.
inline constexpr uint32_t kAllLanes = kLanes;
// That of a relay which reads whole blocks from their holders.
inline constexpr uint32_t kRootRank = 0;

inline bool is_for_a_relay(const wire::Request& request) {
  return request.has_load() || request.get().relayed();
}

// The slot of a request that may be for an inherited extent. It has no pass if it is not.
inline const wire::SlotRef& slot_with_pass(const wire::Request& request) {
  if (request.has_load()) return request.load().slot();
  return request.has_get() ? request.get().slot() : request.list().slot();
}

// The host of "host:port" or "[::1]:port".
inline std::string_view host_in(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

// Whether the transport that receives it must fill in `from_host`.
inline bool needs_its_host(const wire::Request& request) {
  return slot_with_pass(request).has_pass() && !is_for_a_relay(request);
}

}  // namespace shardkeep
