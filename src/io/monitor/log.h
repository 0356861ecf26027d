// A node's log: one JSON object a line, on the standard error.
#pragma once

#include <spdlog/common.h>

#include <string>

namespace shardkeep {

// From here on, whatever goes to spdlog has this form. Its event is "node".
void start_log(const std::string& node, const std::string& rack, const std::string& level);

void log_event(spdlog::level::level_enum level, const std::string& event,
               const std::string& message);

}  // namespace shardkeep
