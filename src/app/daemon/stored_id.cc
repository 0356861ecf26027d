#include "app/daemon/stored_id.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <charconv>
#include <fstream>

#include "app/daemon/disk.h"

namespace shardkeep {
namespace {

std::string text_of(NodeId node) { return fmt::format("{:016x}\n", raw(node)); }

Result<NodeId> read_id(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return file_error("read", path);
  std::string line;
  std::getline(file, line);
  uint64_t id = 0;
  std::from_chars(line.data(), line.data() + line.size(), id, 16);
  if (id != 0 && text_of(NodeId{id}) == line + "\n") return NodeId{id};
  return Error{ErrorCode::kInvalid,
               fmt::format("{} is damaged: restore it, or delete it and the arena to join as a "
                           "new, empty node",
                           path.string())};
}

}  // namespace

Result<StoredId> StoredId::open(const std::filesystem::path& path, Random& random) {
  if (auto made = make_directories(path); !made) return made.error();
  auto lock = File::open(path, O_RDONLY | O_DIRECTORY);
  if (!lock) return lock.error();
  if (!lock->try_lock()) {
    return Error{ErrorCode::kExists,
                 fmt::format("another process is using {}: stop it, or give this node a --dir of "
                             "its own",
                             path.string())};
  }

  const auto id_file = path / "node-id";
  if (access(id_file.c_str(), F_OK) != 0 && errno == ENOENT) {
    auto written = write_durably(id_file, text_of(random.id<NodeId>()));
    if (!written) return written.error();
  }
  const auto node = read_id(id_file);
  if (!node) return node.error();
  return StoredId{std::move(*lock), *node};
}

}  // namespace shardkeep
