// Runs an owner of the session "s" in a process of its own, so that a test can kill it.
#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <optional>

#include "tests/rig/cluster.h"

namespace shardkeep::rig {

// The program is writer/main.cc.
class Writer {
 public:
  Writer(const Cluster& cluster, uint64_t life) {
    const std::string seeds = cluster.seeds();
    const std::string number = std::to_string(life);
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0 || (pid_ = fork()) < 0) {
      throw std::runtime_error("cannot start a writer");
    }
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(ends[1], STDOUT_FILENO);
      execl(CLUSTER_WRITER, CLUSTER_WRITER, seeds.c_str(), "s", number.c_str(), nullptr);
      _exit(1);
    }
    close(ends[1]);
    output_ = fdopen(ends[0], "r");
  }
  Writer(const Writer&) = delete;
  ~Writer() {
    send(SIGKILL);
    waitpid(pid_, nullptr, 0);
    fclose(output_);
  }

  void send(int signal) const { kill(pid_, signal); }

  // Reads its next line. False once it has ended.
  bool listen() {
    std::array<char, 32> word{};
    if (fscanf(output_, "%31s", word.data()) != 1) return false;
    if (std::isdigit(word[0]) != 0) {
      acknowledged.push_back(std::stoul(word.data()));
    } else {
      errors.insert(word.data());
    }
    return true;
  }
  void await_acknowledgements(size_t count) {
    while (acknowledged.size() < count) {
      if (!listen()) throw std::runtime_error("the writer ended early");
    }
  }
  void await_end() {
    while (listen()) continue;
  }

  std::vector<uint32_t> acknowledged;
  std::set<std::string> errors;

 private:
  pid_t pid_ = 0;
  FILE* output_ = nullptr;
};

}  // namespace shardkeep::rig
