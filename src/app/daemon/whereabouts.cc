#include "app/daemon/whereabouts.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/hash.h"

namespace shardkeep {
namespace {

// The same under any path that leads there. It is one constant for all that cannot be examined.
std::string inode_of(const std::filesystem::path& path) {
  struct stat about {};
  return stat(path.c_str(), &about) == 0 ? fmt::format("{}:{}", about.st_dev, about.st_ino) : "";
}

}  // namespace

// The witness is in the IPC namespace, so that is a part of the arena's place.
Whereabouts whereabouts_of(const NodeConfig& config) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  const auto arena = std::filesystem::absolute(config.arena);
  return {.disk = config.disk_bytes > 0 ? std::filesystem::absolute(config.disk_dir) : "",
          .arena = arena,
          .boot = hash_of(boot) | 1,
          .place_of_arena =
              hash_of(fmt::format("{} {} {}", inode_of("/proc/self/ns/ipc"),
                                  inode_of(arena.parent_path()), arena.filename().string()))};
}

}  // namespace shardkeep
