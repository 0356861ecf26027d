// Predicates that select packets for a gate, and operators that combine them. An example is
// `requests(wire::Request::kAccept) & to(host)`.
#pragma once

#include <algorithm>
#include <vector>

#include "sim/world/network.h"
#include "wire/joined_headers.h"

namespace shardkeep::sim {

// A batch counts as being of the kind of its parts too.
inline bool is_of_kind(const wire::Request& request, wire::Request::BodyCase kind) {
  return request.body_case() == kind || (kind == wire::Request::kPut && request.has_batch());
}

// Those that a Put or a Batch writes.
inline std::vector<wire::RecordHeader> headers_in(const wire::Request& request) {
  if (request.has_put()) return {request.put().header()};
  std::vector<wire::RecordHeader> headers;
  for_each_header(request.batch().headers(), request.batch().put_bytes_size(),
                  [&](int, const wire::RecordHeader& header) {
                    headers.push_back(header);
                    return true;
                  });
  return headers;
}

// Calls `see(slot, header, reply)` for each record whose Put or Batch the packet answers.
template <typename See>
void for_each_answered_put(const Packet& packet, See see) {
  if (packet.reply == nullptr) return;
  const wire::Request& request = *packet.request;
  if (!is_of_kind(request, wire::Request::kPut)) return;
  for (const wire::RecordHeader& header : headers_in(request)) {
    see(request.has_put() ? request.put().slot() : request.batch().slot(), header, *packet.reply);
  }
}

inline Match requests(wire::Request::BodyCase kind) {
  return [kind](const Packet& packet) {
    return packet.request != nullptr && packet.reply == nullptr &&
           is_of_kind(*packet.request, kind);
  };
}

inline Match replies(wire::Request::BodyCase kind) {
  return [kind](const Packet& packet) {
    return packet.reply != nullptr && is_of_kind(*packet.request, kind);
  };
}

inline Match from(std::vector<Host*> hosts) {
  return [hosts = std::move(hosts)](const Packet& packet) {
    return std::ranges::count(hosts, packet.from) != 0;
  };
}

inline Match to(std::vector<Host*> hosts) {
  return [hosts = std::move(hosts)](const Packet& packet) {
    return std::ranges::count(hosts, packet.to) != 0;
  };
}

inline Match from(Host& host) { return from(std::vector{&host}); }
inline Match to(Host& host) { return to(std::vector{&host}); }

inline Match operator&(Match a, Match b) {
  return
      [a = std::move(a), b = std::move(b)](const Packet& packet) { return a(packet) && b(packet); };
}

inline Match operator|(Match a, Match b) {
  return
      [a = std::move(a), b = std::move(b)](const Packet& packet) { return a(packet) || b(packet); };
}

inline Match operator~(Match a) {
  return [a = std::move(a)](const Packet& packet) { return !a(packet); };
}

}  // namespace shardkeep::sim
