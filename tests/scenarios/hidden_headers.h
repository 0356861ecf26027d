// A gap in the log that only one client has, and that can be closed again.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

// Until the result is destroyed, every holder answers that client's listings with "no such slot",
// because they are made to name an extent that does not exist.
inline GatePtr hide_headers(Scenario& s, const std::string& client) {
  return s.hold(requests(Request::kList) & from(s.client(client).host()) & [](const Packet& sent) {
    const_cast<Request*>(sent.request)->mutable_list()->mutable_slot()->set_extent(UINT64_MAX);
    return false;
  });
}

}  // namespace shardkeep::sim
