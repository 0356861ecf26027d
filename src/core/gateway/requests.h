// What a gateway checks of a request before it does any work, and which session that request is
// about.
#pragma once

#include "wire/message.pb.h"

namespace shardkeep {

bool is_well_formed_for_a_gateway(const wire::Request& request);
const std::string& session_in(const wire::Request& request);
// It is 0 if the request is about whichever session has the name.
uint64_t session_id_in(const wire::Request& request);
// Whether it is one of those by which a retired session is kept up (F4).
bool may_be_retired(const wire::Request& request);

}  // namespace shardkeep
