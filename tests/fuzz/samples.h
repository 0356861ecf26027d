// Real requests, recorded in a simulated cluster, for the fuzzers to alter.
#pragma once

#include <vector>

#include "wire/message.pb.h"

namespace shardkeep::fuzz {

struct Sample {
  size_t node = 0;  // Whom it was sent to.
  wire::Request request;
};

// What the nodes of the small cluster are asked while a session is left, resumed, repaired and
// deleted. The ids are those of any such cluster. There is a list for each kind of request, so that
// the rare get their share, and none is empty.
std::vector<std::vector<Sample>> sample_requests();

}  // namespace shardkeep::fuzz
