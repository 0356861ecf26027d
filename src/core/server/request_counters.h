// Names the counter of each kind of request, such as `requests.put`.
#pragma once

#include <string_view>

#include "wire/message.pb.h"

namespace shardkeep {

std::string_view counter_of(const wire::Request& request);

}  // namespace shardkeep
