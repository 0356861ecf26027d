#include "history.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <system_error>

namespace shardkeep::load {

History::History(const std::string& path)
    : file_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {
  if (file_ < 0) throw std::system_error(errno, std::generic_category(), "cannot open " + path);
}

History::~History() { close(file_); }

CallId History::call(const char* name, boost::json::object keys) {
  keys["id"] = ++last_id_;
  keys["call"] = name;
  note(Clock::now(), std::move(keys));
  return last_id_;
}

void History::answer(CallId id, Time time, boost::json::object keys) {
  keys["id"] = id;
  note(time, std::move(keys));
}

void History::note(Time time, boost::json::object keys) {
  keys["t"] = to_ns(time);
  const std::string line = boost::json::serialize(keys) + '\n';
  if (write(file_, line.data(), line.size()) != static_cast<ssize_t>(line.size())) {
    throw std::system_error(errno, std::generic_category(), "cannot write the history");
  }
}

}  // namespace shardkeep::load
