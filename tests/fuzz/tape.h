// Records what real nodes answered to one client, so that the answers can be replayed without any
// nodes.
#pragma once

#include <map>
#include <vector>

#include "sim/cluster/cluster.h"

namespace shardkeep::fuzz {

class Tape {
 public:
  struct Answer {
    wire::Reply reply;
    std::vector<std::byte> payload;
  };
  // A node, and a kind of request.
  using Track = std::pair<Address, wire::Request::BodyCase>;

  // Asks the node, runs its cluster until it has answered, and keeps that.
  const Answer& record(sim::Cluster& cluster, const Address& to, const wire::Request& request,
                       CallBuffers buffers);
  // The answer to the track's request of that number. Beyond its end the last one repeats.
  const Answer& play(const Track& track, size_t number) const;

 private:
  std::map<Track, std::vector<Answer>> tracks_;
  Answer unreachable_ = make_unreachable();

  static Answer make_unreachable();
};

}  // namespace shardkeep::fuzz
