#include "app/client/process_id.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

namespace shardkeep {
namespace {

// A child finds this memory zeroed, before any handler of the fork runs. Null if the kernel cannot.
pid_t* map_cache() noexcept {
  void* page =
      mmap(nullptr, sizeof(pid_t), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool is_wiped = page != MAP_FAILED && madvise(page, sizeof(pid_t), MADV_WIPEONFORK) == 0;
  return is_wiped ? static_cast<pid_t*>(page) : nullptr;
}

pid_t* const cache = map_cache();

}  // namespace

pid_t process_id() {
  if (cache == nullptr) return getpid();
  const std::atomic_ref known(*cache);
  if (known == 0) known = getpid();
  return known;
}

}  // namespace shardkeep
