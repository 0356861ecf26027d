// A node's log: one JSON object a line, on the standard error.
#pragma once

#include <spdlog/common.h>

#include <map>
#include <set>
#include <string>

#include "base/runtime.h"
#include "wire/status.pb.h"

namespace shardkeep {

// spdlog's default is the standard output, which is for a command's data alone.
void log_to_standard_error();

// From here on, whatever goes to spdlog has this form. Its event is "node".
void start_log(const std::string& node, const std::string& rack, const std::string& level);

// Logs each problem on this node once when it begins, and once when it ends. It polls the node's
// report, so a flood of failures cannot become a flood of log lines.
class AlarmLogger {
 public:
  AlarmLogger(Clock& clock, std::function<wire::NodeReport()> report);

 private:
  void poll();
  void note(const std::string& event, bool holds, const std::string& message);
  void note_alarms(const std::string& alarms);
  // Whether the counter has grown in the last minute.
  bool is_growing(const wire::NodeReport& report, const std::string& name);

  struct Growth {
    uint64_t value = 0;
    Time recent_until = Time::min();
  };

  Clock& clock_;
  std::function<wire::NodeReport()> report_;
  std::set<std::string> open_events_;
  std::string alarms_;
  std::map<std::string, Growth> counters_;
  Pending timer_;
};

}  // namespace shardkeep
