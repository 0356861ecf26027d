// shardkeep-spin: keeps every core that it may use busy, for the lab's `busy` event.
//   shardkeep-spin THREADS_PER_CORE
// It prints a line once all threads exist, and ends when its standard input does.
#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <cstdlib>
#include <iostream>
#include <limits>
#include <thread>
#include <vector>

int main(int argc, char** argv) {
  const int threads_per_core = argc == 2 ? std::atoi(argv[1]) : 0;
  cpu_set_t allowed;
  if (threads_per_core <= 0 || sched_getaffinity(0, sizeof allowed, &allowed) != 0) {
    std::cerr << "usage: shardkeep-spin THREADS_PER_CORE\n";
    return 2;
  }

  // No thread spins until all exist, or the first ones would hold up the start of the others.
  std::atomic<bool> started = false;
  std::atomic<bool> stopped = false;
  std::vector<std::jthread> threads;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &allowed)) continue;
    cpu_set_t only;
    CPU_ZERO(&only);
    CPU_SET(core, &only);
    for (int i = 0; i < threads_per_core; ++i) {
      threads.emplace_back([&] {
        started.wait(false);
        while (!stopped.load(std::memory_order_relaxed)) continue;
      });
      pthread_setaffinity_np(threads.back().native_handle(), sizeof only, &only);
    }
  }
  std::cout << "ready" << std::endl;
  started = true;
  started.notify_all();

  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  stopped = true;
}
