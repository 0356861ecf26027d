// Finds what a slow call has waited for. No step of a call reports anything: this notes every
// request that is awaited for long, and sorts them out by session only once a call has turned out
// slow.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>

#include "core/flow/peers.h"
#include "shardkeep/slow_call.h"

namespace shardkeep {

class SlowCalls {
 public:
  // It must outlive the requests that it watches.
  SlowCalls(Clock& clock, Duration slow_after) : clock_(clock), slow_after_(slow_after) {}

  std::unique_ptr<RequestWatch> watch(const Address& node, const wire::Request& request);

  // The phases and the nodes of a call that ends now, if it is slow. `session` is its public name
  // in the cluster, and `manifest` that of its handle, if it has one.
  std::optional<SlowCall> explain(Time began, std::string_view session,
                                  const wire::Manifest* manifest) const;

 private:
  struct Awaited {
    const char* phase = nullptr;
    const Address* node = nullptr;  // A Peer's, which lasts as long as the client.
    uint64_t extent = 0;            // Of a request for a slot. Any other has a session, or neither.
    std::string session;
    Time from;
    Time until = Time::max();
  };
  struct Watch;
  struct Listed : Awaited, boost::intrusive::list_base_hook<> {};

  void note_extents(const wire::Manifest& manifest);

  Clock& clock_;
  const Duration slow_after_;
  boost::intrusive::list<Listed> open_;
  std::deque<Awaited> ended_;                             // The latest last.
  std::deque<std::pair<uint64_t, std::string>> extents_;  // Of the sessions last looked up.
};

}  // namespace shardkeep
