#include "io/monitor/log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>

namespace shardkeep {
namespace {

class QuotedMessage : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    line.append(boost::json::serialize(
        boost::json::string_view(entry.payload.data(), entry.payload.size())));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

}  // namespace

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

void log_event(spdlog::level::level_enum level, const std::string& event,
               const std::string& message) {
  spdlog::default_logger()->clone(event)->log(level, "{}", message);
}

}  // namespace shardkeep
