#include "io/monitor/log.h"

#include <fmt/format.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "io/monitor/json_text.h"
#include "io/monitor/limits.h"

namespace shardkeep {
namespace {

class QuotedMessage : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    line.append(json_text(boost::json::string_view(entry.payload.data(), entry.payload.size())));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

void log_event(spdlog::level::level_enum level, const std::string& event,
               const std::string& message) {
  spdlog::default_logger()->clone(event)->log(level, "{}", message);
}

}  // namespace

void log_to_standard_error() { spdlog::set_default_logger(spdlog::stderr_logger_mt("shardkeep")); }

void start_log(const std::string& node, const std::string& rack, const std::string& level) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  // Names of nodes and racks need no escaping: see app/daemon/config.cc.
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","node":")" + node + R"(","rack":")" + rack +
      R"(","event":"%n","message":%*})");
  spdlog::set_default_logger(spdlog::stderr_logger_mt("node"));
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::from_str(level));
}

AlarmLogger::AlarmLogger(Clock& clock, std::function<wire::NodeReport()> report)
    : clock_(clock),
      report_(std::move(report)),
      timer_(clock.after(kAlarmCheckPeriod, [this] { poll(); })) {}

void AlarmLogger::poll() {
  timer_ = clock_.after(kAlarmCheckPeriod, [this] { poll(); });
  const wire::NodeReport report = report_();
  note_alarms(fmt::format("{}", fmt::join(report.alarms(), "; ")));
  if (!report.serving()) return;
  const wire::RepairReport& repair = report.repair();
  note("blocks_lost", repair.lost_blocks() > 0,
       fmt::format("{} blocks are lost; `shardkeep status` names the sessions, and says whether "
                   "nodes that are down could bring them back",
                   repair.lost_blocks()));
  note("blocks_degraded", repair.degraded_blocks() > 0,
       fmt::format("{} blocks of the sessions that this node looks after are short of fragments",
                   repair.degraded_blocks()));
  note("etcd_out_of_reach", report.etcd_out_of_reach(),
       "etcd does not answer this node: check its members, the network and the certificates");
  note("full", is_growing(report, "holder.full"), "this node refuses data for lack of memory");
  note("corrupt_fragments", is_growing(report, "store.corrupt_fragments"),
       "fragments have failed their checksums and were dropped; check this machine's memory and "
       "disk");
  note("old_disk", is_growing(report, "disk.doubted"),
       "the disk is an old copy, so it serves its fragments but its earlier votes no longer count");
  note("version_mismatch", is_growing(report, "net.version_mismatches"),
       "a client or a node speaks another version of the protocol, and is refused");
}

void AlarmLogger::note(const std::string& event, bool holds, const std::string& message) {
  if (holds) {
    if (open_events_.insert(event).second) log_event(spdlog::level::warn, event, message);
  } else if (open_events_.erase(event) > 0) {
    log_event(spdlog::level::info, event, "over");
  }
}

// A new alarm is logged even while another is still active.
void AlarmLogger::note_alarms(const std::string& alarms) {
  if (std::exchange(alarms_, alarms) != alarms && !alarms.empty()) open_events_.erase("alarm");
  note("alarm", !alarms.empty(), alarms);
}

bool AlarmLogger::is_growing(const wire::NodeReport& report, const std::string& name) {
  Growth& growth = counters_[name];
  for (const auto& counter : report.counters()) {
    if (counter.name() == name && counter.value() > growth.value) {
      growth = {counter.value(), clock_.now() + kCounterAlarmDuration};
    }
  }
  return clock_.now() < growth.recent_until;
}

}  // namespace shardkeep
