#include "app/cli/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "app/daemon/fatal_error.h"
#include "base/runtime.h"
#include "io/file/file.h"

namespace shardkeep::cli {
namespace {

constexpr Duration kExitTimeout = 60s;

Command command_of(const std::filesystem::path& process) {
  std::ifstream file(process / "cmdline");
  Command command;
  for (std::string word; std::getline(file, word, '\0');) command.push_back(word);
  return command;
}

}  // namespace

pid_t spawn(const std::string& program, const Command& command, const std::filesystem::path& log) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(),
                                   O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  pid_t process = 0;
  const int error =
      posix_spawnp(&process, program.c_str(), &files, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return process;
  errno = error;
  throw FatalError(file_error("start", command[0]));
}

std::vector<pid_t> running(const std::vector<Command>& commands) {
  std::vector<pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto process =
        static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (process <= 0) continue;
    const Command command = command_of(entry.path());
    if (!command.empty() && std::ranges::count(commands, command) > 0) found.push_back(process);
  }
  return found;
}

// A zombie counts as exited once its other threads have gone too, because it then holds no
// resources.
bool has_exited(pid_t process) {
  std::ifstream file(fmt::format("/proc/{}/status", process));
  bool is_zombie = false;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("State:\tZ")) is_zombie = true;
    if (line.starts_with("Threads:")) return is_zombie && line == "Threads:\t1";
  }
  return true;
}

void kill_and_wait(const std::vector<pid_t>& processes) {
  for (const pid_t process : processes) {
    if (kill(process, SIGKILL) != 0 && errno == EPERM) {
      throw FatalError(ErrorCode::kDenied, fmt::format("process {} is another user's", process));
    }
  }
  const Time deadline = Time::clock::now() + kExitTimeout;
  while (!std::ranges::all_of(processes, has_exited)) {
    if (Time::clock::now() > deadline) {
      throw FatalError(ErrorCode::kUnavailable, "a process of the cluster will not exit");
    }
    std::this_thread::sleep_for(10ms);
  }
}

std::filesystem::path find_etcd() {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path == nullptr ? "/usr/bin" : path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    const auto program = std::filesystem::path(folder) / "etcd";
    if (access(program.c_str(), X_OK) == 0 && is_regular_file(program)) return absolute(program);
  }
  throw FatalError(ErrorCode::kNotFound,
                   "etcd is not on the PATH: run tools/setup, or `apt-get install etcd-server`");
}

}  // namespace shardkeep::cli
