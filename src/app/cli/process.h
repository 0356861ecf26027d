// The processes of a local cluster.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep::cli {

using Command = std::vector<std::string>;

// Starts `program` with this command line, in a session of its own and with its output in `log`.
pid_t spawn(const std::string& program, const Command& command, const std::filesystem::path& log);

// The processes that run exactly one of these commands. A remembered pid is not enough: the node
// may have been restarted by hand, and the number may have been reused.
std::vector<pid_t> running(const std::vector<Command>& commands);

bool has_exited(pid_t process);
void kill_and_wait(const std::vector<pid_t>& processes);

std::filesystem::path find_etcd();

}  // namespace shardkeep::cli
