// What `shardkeep up` started, as it is written to cluster.json.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "app/cli/process.h"
#include "base/ids.h"

namespace shardkeep::cli {

struct LocalProcess {
  bool is_running() const { return !running({command}).empty(); }

  std::string name;
  std::string rack;  // Of a node.
  Address address;
  Address http;  // Of a node.
  pid_t pid = 0;
  std::string arena;  // Of a node.
  std::string log;
  Command command;
};

struct LocalCluster {
  static LocalCluster load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  std::vector<Address> seeds() const;
  std::string seeds_with_id() const;

  // Where `up` made it. All its paths lead there, even if the record has been moved or copied.
  std::filesystem::path home() const { return std::filesystem::path(data).parent_path(); }

  // Whether a process still runs, or an arena or a disk still holds data.
  bool has_remains() const;
  bool has_disks() const;
  // Whether no process runs, and the disks are there to start from.
  bool is_switched_off() const;
  void switch_off() const;
  // Kills the processes, and deletes all but the logs.
  void destroy() const;

  ClusterId id{};    // Zero if the file has none.
  std::string data;  // A folder of our own making, with etcd's data and the nodes' ids.
  std::vector<LocalProcess> etcd;
  std::vector<LocalProcess> nodes;
};

}  // namespace shardkeep::cli
