// Predicates that select packets for a gate, and operators that combine them. An example is
// `requests(wire::Request::kAccept) & to(host)`.
#pragma once

#include <algorithm>
#include <vector>

#include "sim/world/network.h"

namespace shardkeep::sim {

inline Match requests(wire::Request::BodyCase kind) {
  return [kind](const Packet& packet) {
    return packet.request != nullptr && packet.reply == nullptr &&
           packet.request->body_case() == kind;
  };
}

inline Match replies(wire::Request::BodyCase kind) {
  return [kind](const Packet& packet) {
    return packet.reply != nullptr && packet.request->body_case() == kind;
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
