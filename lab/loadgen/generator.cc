#include "generator.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <boost/json/value.hpp>
#include <iostream>
#include <stdexcept>

#include "read_back.h"

namespace shardkeep::load {
namespace {

constexpr std::chrono::milliseconds kCounterGap{1000};  // A killed process loses no more than this.
constexpr std::chrono::milliseconds kFinishGap{10};
constexpr int kReadBacksAtOnce = 2;

std::string text(const boost::json::object& order, const char* key) {
  return std::string(order.at(key).as_string());
}

double number(const boost::json::object& order, const char* key) {
  return order.at(key).to_number<double>();
}

// Threads that start later, the client's among them, inherit the namespace.
void enter_namespace(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0 || setns(file, CLONE_NEWNET) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot enter " + path);
  }
  close(file);
}

}  // namespace

void Generator::obey(boost::json::object order) {
  if (!order.contains("at_s")) return carry_out(order);
  const Time due = context_.time_at(number(order, "at_s"));
  context_.at(due, [this, order = std::move(order)] { carry_out(order); });
}

void Generator::carry_out(const boost::json::object& order) {
  const std::string what = text(order, "do");
  if (what == "preload") {
    preload(order);
  } else if (what == "start") {
    start(order);
  } else if (what == "resume") {
    resume(order);
  } else if (what == "depose") {
    tenants_.at(text(order, "session")).depose(order.at("zombie").as_bool());
  } else if (what == "read_back") {
    connect(order);
    for (const auto& name : order.at("sessions").as_array()) {
      to_read_back_.emplace_back(name.as_string());
    }
    for (int i = 0; i < kReadBacksAtOnce; ++i) read_back_next();
  } else {
    throw std::runtime_error("unknown order: " + what);
  }
}

// A standby learns its host only with its order, so that faults can be drawn at the last moment.
void Generator::connect(const boost::json::object& order) {
  if (order.contains("namespace")) enter_namespace(text(order, "namespace"));
  Result<Client> client = Client::connect({.seeds = text(order, "seeds")});
  if (!client) throw std::runtime_error(client.error().message);
  context_.client = *client;
  context_.history.note(Clock::now(), {{"host", order.at("host")}});
}

void Generator::preload(const boost::json::object& order) {
  connect(order);
  for (const auto& json : order.at("sessions").as_array()) {
    const SessionPlan plan = parse_plan(json.as_object());
    ++preloading_;
    tenants_.try_emplace(plan.name, context_, plan).first->second.preload([this] {
      if (--preloading_ == 0) std::cout << "preloaded" << std::endl;
    });
  }
}

void Generator::start(const boost::json::object& order) {
  context_.start = Time(std::chrono::nanoseconds(order.at("start_ns").to_number<int64_t>()));
  context_.end = context_.time_at(number(order, "duration_s"));
  if (tenants_.empty()) return;
  context_.at(context_.start, [this] {
    if (preloading_ > 0) throw std::runtime_error("the preload was not over at the start time");
    note_counters();
    keep_noting_counters();
    for (auto& [name, tenant] : tenants_) tenant.start();
  });
}

void Generator::resume(const boost::json::object& order) {
  const Time due = context_.time_at(number(order, "at_s"));
  const SessionPlan plan = parse_plan(order.at("session").as_object());
  connect(order);
  context_.history.note(Clock::now(), {{"counters", boost::json::object{}}});
  keep_noting_counters();
  tenants_.try_emplace(plan.name, context_, plan)
      .first->second.resume(due, order.at("read_all").as_bool());
}

void Generator::read_back_next() {
  if (to_read_back_.empty()) return;
  read_back(context_, to_read_back_.front(), [this] { read_back_next(); });
  to_read_back_.pop_front();
}

void Generator::note_counters() {
  boost::json::object counters;
  for (const auto& [name, value] : context_.client->counters()) counters[name] = value;
  counters["load.bytes_read"] = context_.bytes_read;
  context_.history.note(Clock::now(), {{"counters", std::move(counters)}});
}

void Generator::keep_noting_counters() {
  context_.at(Clock::now() + kCounterGap, [this] {
    note_counters();
    const auto has_left = [](const auto& entry) { return entry.second.has_left(); };
    if (context_.calls_in_flight == 0 && std::ranges::all_of(tenants_, has_left))
      context_.io.stop();
    keep_noting_counters();
  });
}

void Generator::finish() {
  if (Clock::now() < context_.end || context_.calls_in_flight > 0) {
    return context_.at(std::max(context_.end, Clock::now() + kFinishGap), [this] { finish(); });
  }
  if (context_.client) note_counters();
  context_.io.stop();
}

}  // namespace shardkeep::load
