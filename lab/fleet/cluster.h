// The simulated machines of a run: the engine, the network, etcd and the nodes.
#pragma once

#include <boost/json/object.hpp>
#include <unordered_map>

#include "lab/fleet/costs.h"
#include "lab/fleet/node.h"

namespace shardkeep::fleet {

class Cluster {
 public:
  static constexpr ClusterId kId{1};

  // See lab/backends/simulated/run.py for the command.
  explicit Cluster(const boost::json::object& command);

  const Node& node_of(const wire::Holder& holder) const { return *by_id_.at(holder.node()); }
  // Runs until it is so. Throws if that takes unreasonably long.
  void await(std::string_view what, const std::function<bool()>& is_so);

  const uint64_t seed;
  // The timed part.
  Time start = Time::max();
  Time end = Time::max();
  uint64_t calls_per_sample = 1;

  Engine engine;
  Network network;
  std::optional<Etcd> etcd;
  std::deque<Node> nodes;

 private:
  std::unordered_map<uint64_t, const Node*> by_id_;
};

// The default costs, with those that are given in their place. Durations are in seconds.
Costs parse_costs(const boost::json::object& given);

template <typename T>
T number(const boost::json::object& object, const char* key) {
  return object.at(key).to_number<T>();
}

inline std::string text(const boost::json::object& object, const char* key) {
  return std::string(object.at(key).as_string());
}

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace shardkeep::fleet
