// Predicates that select packets for a gate, and operators that combine them. An example is
// `requests(wire::Request::kAccept) & to(host)`.
#pragma once

#include <algorithm>
#include <vector>

#include "sim/world/network.h"

namespace shardkeep::sim {

// A batch counts as being of the kind of its parts too.
inline bool is_of_kind(const wire::Request& request, wire::Request::BodyCase kind) {
  return request.body_case() == kind ||
         (kind == wire::Request::kPut && !request.batch().puts().empty());
}

// Calls `see(slot, put, reply)` for each Put that the packet answers, alone or in a batch.
template <typename See>
void for_each_answered_put(const Packet& packet, See see) {
  if (packet.reply == nullptr) return;
  const wire::Request& request = *packet.request;
  if (request.has_put()) see(request.put().slot(), request.put(), *packet.reply);
  const wire::Batch& batch = request.batch();
  for (int i = 0; i < std::min(batch.puts_size(), packet.reply->parts_size()); ++i) {
    see(batch.slot(), batch.puts(i), packet.reply->parts(i));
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
