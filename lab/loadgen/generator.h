// One client process of a run. It obeys orders, which docs/lab.md lists.
#pragma once

#include <deque>
#include <map>

#include "tenant.h"

namespace shardkeep::load {

class Generator {
 public:
  explicit Generator(Context& context) : context_(context) {}

  // Carries the order out, now or at its `at_s`.
  void obey(boost::json::object order);
  // There will be no more orders: stops the event loop once the timed part and all calls are over.
  void finish();

 private:
  void carry_out(const boost::json::object& order);
  void connect(const boost::json::object& order);
  void preload(const boost::json::object& order);
  void start(const boost::json::object& order);
  void resume(const boost::json::object& order);
  void read_back_next();
  void note_counters();
  void keep_noting_counters();  // Until every session has left, which ends the process.

  Context& context_;
  std::map<std::string, Tenant> tenants_;
  std::deque<std::string> to_read_back_;
  size_t preloading_ = 0;
};

}  // namespace shardkeep::load
