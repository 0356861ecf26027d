#include "app/daemon/identity_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <iomanip>
#include <sstream>

#include "app/daemon/fatal_error.h"
#include "base/hash.h"
#include "io/file/output_file.h"

namespace shardkeep {
namespace {

// A stream would end early at a read that fails, and the file would seem damaged.
std::string contents_of(const std::filesystem::path& path) {
  const File file = or_throw(File::open(path, O_RDONLY));
  std::string text;
  for (std::array<char, 4 * kKiB> part{};;) {
    const ssize_t bytes = TEMP_FAILURE_RETRY(read(file.descriptor(), part.data(), part.size()));
    if (bytes < 0) throw FatalError(file_error("read", path));
    if (bytes == 0) return text;
    text.append(part.data(), bytes);
  }
}

// The checksum is there for edits too, since a rack that is changed by hand is as harmful as one
// that is changed by a flag.
std::string text_of(const IdentityRecord& record) {
  std::string text = fmt::format("{:016x}\n", raw(record.node));
  if (record.is_blank()) return text;
  text += fmt::format("{}\n{}\n{}\n{:016x}\n", record.name, record.rack, record.cluster,
                      raw(record.cluster_id));
  return text + fmt::format("{:016x}\n", hash_of(text));
}

IdentityRecord read_record(const std::filesystem::path& path) {
  std::stringstream text(contents_of(path));
  IdentityRecord record;
  uint64_t node = 0;
  uint64_t cluster_id = 0;
  text >> std::hex >> node >> record.name >> record.rack >> record.cluster >> cluster_id;
  record.node = NodeId{node};
  record.cluster_id = ClusterId{cluster_id};
  if (node != 0 && text_of(record) == text.str()) return record;
  throw FatalError(
      ErrorCode::kInvalid,
      fmt::format("{} is damaged or has been edited: put it back, or delete it and the "
                  "arena to join as a new, empty node",
                  path.string()));
}

std::string text_of_id(uint64_t id) { return fmt::format("{:016x}\n", id); }

// The file is missing until the node has reached etcd.
uint64_t read_etcd_id(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return 0;
  std::stringstream text(contents_of(path));
  uint64_t id = 0;
  text >> std::hex >> id;
  if (text_of_id(id) == text.str()) return id;
  throw FatalError(
      ErrorCode::kInvalid,
      fmt::format("{} is damaged: delete it, and the node takes etcd's present id", path.string()));
}

std::string text_of(const LastStart& last) {
  std::ostringstream text;
  text << std::quoted(last.where.disk) << '\n'
       << std::quoted(last.where.arena) << '\n'
       << fmt::format("{:016x}\n{:016x}\n{:016x}\n{:x}\n", last.where.boot,
                      last.where.place_of_arena, raw(last.incarnation), last.handovers);
  return text.str() + text_of_id(hash_of(text.str()));
}

// Releases up to 0.3 did not write it.
std::optional<LastStart> read_last_start(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return std::nullopt;
  std::stringstream text(contents_of(path));
  LastStart last;
  uint64_t incarnation = 0;
  text >> std::quoted(last.where.disk) >> std::quoted(last.where.arena) >> std::hex >>
      last.where.boot >> last.where.place_of_arena >> incarnation >> last.handovers;
  last.incarnation = Incarnation{incarnation};
  if (text_of(last) == text.str()) return last;
  throw FatalError(ErrorCode::kInvalid,
                   fmt::format("{} is damaged: delete it, and start the node with its usual "
                               "--arena and --disk-dir",
                               path.string()));
}

File locked(const std::filesystem::path& folder) {
  or_throw(make_directories(folder));
  File lock = or_throw(File::open(folder, O_RDONLY | O_DIRECTORY));
  if (!lock.try_lock()) {
    if (errno != EWOULDBLOCK) throw FatalError(file_error("lock", folder));
    throw FatalError(
        ErrorCode::kExists,
        fmt::format("another process is using {}: stop it, or give this node a --dir of "
                    "its own",
                    folder.string()));
  }
  return lock;
}

}  // namespace

IdentityFile::IdentityFile(const std::filesystem::path& folder, Random& random)
    : lock_(locked(folder)), path_(folder / "node-id") {
  // The id is stored before the arena is made, because the arena's default name contains it.
  if (access(path_.c_str(), F_OK) != 0 && errno == ENOENT)
    or_throw(save({.node = random.id<NodeId>()}));
  record_ = read_record(path_);
  // Files that have outlived their node-id belong to an earlier node.
  if (!record_.is_blank()) record_.last_start = read_last_start(folder / "last-start");
  if (record_.cluster_id != ClusterId{}) record_.etcd_id = read_etcd_id(folder / "etcd-id");
}

bool IdentityFile::is_in_place() const {
  return lock_.is_at(path_.parent_path()) && access(path_.c_str(), F_OK) == 0;
}

Status IdentityFile::write(const IdentityRecord& record) {
  if (!lock_.is_at(path_.parent_path())) {
    return Error{ErrorCode::kInvalid,
                 path_.parent_path().string() + " is no longer this node's folder"};
  }
  if (record.etcd_id != record_.etcd_id) {
    const auto path = path_.parent_path() / "etcd-id";
    if (Status written = replace_file(path, text_of_id(record.etcd_id), kPrivateIfNew); !written)
      return written;
  }
  if (record.last_start != record_.last_start) {
    const auto path = path_.parent_path() / "last-start";
    if (Status written = replace_file(path, text_of(*record.last_start), kPrivateIfNew); !written)
      return written;
  }
  if (text_of(record) == text_of(record_)) return Ok{};
  return replace_file(path_, text_of(record), kPrivateIfNew);
}

}  // namespace shardkeep
