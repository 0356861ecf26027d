// A yes of `ok-to-stop` holds its rack's *place*, so that two callers cannot both spend one margin.
// No other rack then gets a yes until the nodes that may stop have done so, or kPlaceIsHeldFor has
// passed. From their stop on, the survey's own objections last until their sessions are whole
// again.
//
// The first few members by name, each in another rack, remember the place. Callers ask those in
// that order, so the first decides between them, and every survey hears of it from any that is
// left.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "core/membership/membership.h"
#include "wire/transport.h"

namespace shardkeep::repair {

// As survey_safety, and if that says yes, the place is held before `done` runs.
[[nodiscard]] Pending ask_for_a_place(Runtime runtime, Transport& transport,
                                      const wire::Members& members, const std::string& name,
                                      std::function<void(wire::Safety)> done);

// The places that one member remembers.
class Places {
 public:
  Places(Clock& clock, const Membership& membership) : clock_(clock), membership_(membership) {}

  // Objects if a place is held in a rack that has none of these nodes.
  void judge(const std::set<NodeId>& stopping, wire::Safety& safety) const;
  wire::Safety hold(const wire::NodeStatus& question);

 private:
  struct Place {
    Revision registered_at = 0;  // Of the run that may stop.
    Time ends{};
  };

  Clock& clock_;
  const Membership& membership_;
  std::map<NodeId, Place> places_;
};

}  // namespace shardkeep::repair
