#include "app/client/pipelines.h"

#include <utility>

namespace shardkeep {
namespace {

uint64_t number_of_this_thread() {
  static std::atomic<uint64_t> threads = 0;
  thread_local const uint64_t number = ++threads;
  return number;
}

}  // namespace

Pipelines::Visit::Visit(Pipelines& pipelines, uint64_t pipeline)
    : pipelines_(pipelines), before_(pipelines.replace({number_of_this_thread(), pipeline})) {}

Pipelines::Visit::~Visit() { pipelines_.replace(before_); }

uint64_t Pipelines::begin(const std::atomic<uint64_t>& failures_reported) {
  const std::lock_guard lock(mutex_);
  latest_ = failures_reported;
  by_thread_[std::this_thread::get_id()] = {number_of_this_thread(), latest_};
  return latest_;
}

uint64_t Pipelines::current() {
  const std::lock_guard lock(mutex_);
  const auto own = by_thread_.find(std::this_thread::get_id());
  const bool has_one = own != by_thread_.end() && own->second.thread == number_of_this_thread();
  return has_one ? own->second.pipeline : latest_;
}

Pipelines::Own Pipelines::replace(Own own) {
  const std::lock_guard lock(mutex_);
  return std::exchange(by_thread_[std::this_thread::get_id()], own);
}

}  // namespace shardkeep
