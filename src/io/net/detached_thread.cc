#include "io/net/detached_thread.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <memory>
#include <system_error>
#include <thread>
#include <tuple>
#include <utility>

namespace shardkeep::net {
namespace {

// From the end of a thread's body to its own, which takes microseconds once it has a core.
constexpr Duration kLongestEnd = 2s;
constexpr Duration kPauseBetweenLooks = 20us;

struct ThreadStart {
  std::function<void()> body;
  std::promise<pid_t> id_once_done;
};

void* run_body(void* given) noexcept {
  const std::unique_ptr<ThreadStart> start(static_cast<ThreadStart*>(given));
  std::exchange(start->body, nullptr)();
  start->id_once_done.set_value(gettid());
  return nullptr;
}

}  // namespace

DetachedThread::DetachedThread(std::function<void()> body) {
  auto start = std::make_unique<ThreadStart>(ThreadStart{std::move(body), {}});
  id_once_done_ = start->id_once_done.get_future();
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  const int error = pthread_create(&handle_, &attributes, run_body, start.get());
  pthread_attr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category());
  std::ignore = start.release();
}

void DetachedThread::await_end() {
  if (!id_once_done_.valid()) return;
  const pid_t id = id_once_done_.get();
  await_end_of_thread(id, Time::clock::now() + kLongestEnd);
}

bool has_thread_ended(pid_t id) { return tgkill(getpid(), id, 0) != 0; }

void await_end_of_thread(pid_t id, Time until) {
  for (Duration pause = kPauseBetweenLooks; !has_thread_ended(id) && Time::clock::now() < until;
       pause = std::min<Duration>(2 * pause, 1ms)) {
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace shardkeep::net
