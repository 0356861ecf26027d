// An owner for the tests to kill: cluster_writer SEEDS SESSION LIFE
//
// Resumes the session and appends without a pause, many blocks at a time. Prints a line for each
// outcome: the index of a block that was acknowledged, or the name of an error.
#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <semaphore>

#include "shardkeep/client.h"
#include "tests/cluster/writer/blocks.h"

namespace shardkeep::rig {
namespace {

constexpr int kPipelineDepth = 16;

void say(const std::string& line) {
  if (write(STDOUT_FILENO, line.data(), line.size()) != std::ssize(line)) _exit(1);
}

void append_until_refused(Session session, uint64_t life) {
  std::counting_semaphore<> room(kPipelineDepth);
  std::atomic<bool> refused = false;
  for (uint32_t index = session.size(); !refused; ++index) {
    room.acquire();
    const auto data =
        std::make_shared<Content>(content(writer_seed(life, index), writer_size(index)));
    session.append_async(*data, {.critical = index % 3 == 0}, [&, data](Result<uint32_t> done) {
      say(done ? fmt::format("{}\n", *done) : fmt::format("{}\n", name_of(done.error().code)));
      if (!done) refused = true;
      room.release();
    });
  }
  for (int i = 0; i < kPipelineDepth; ++i) room.acquire();
  _exit(0);
}

}  // namespace
}  // namespace shardkeep::rig

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  auto client = shardkeep::Client::connect({.seeds = argv[1]});
  shardkeep::rig::append_until_refused(*client->resume(argv[2]), std::stoull(argv[3]));
}
