// What `shardkeep bench` does to one of its sessions. Each session is driven by a thread of its
// own, which makes one call at a time.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "app/cli/commands.h"
#include "app/daemon/fatal_error.h"
#include "base/runtime.h"

namespace shardkeep::cli {

// What all sessions of a run have in common.
struct BenchRun {
  uint32_t blocks = 0;
  uint32_t critical_blocks = 0;
  size_t block_bytes = 0;
  std::atomic<uint64_t> done_bytes = 0;
  std::atomic<bool> stopping = false;  // The steps then return early.
  std::atomic<bool> met_wrong_data = false;
};

class BenchSession {
 public:
  BenchSession(BenchRun& run, std::string name, uint64_t key);

  // The steps, in their order. Those that read check every byte.
  void write(Client& client);   // Creates the session, and times each append.
  void resume(Client& client);  // Times the takeover and the critical blocks together.
  void stream(Client&);         // Times one stream of all blocks.
  void read(Client&);           // Times the read of each block.
  void remove(Client& client);

  std::vector<Duration> take_latencies() { return std::exchange(latencies_, {}); }

 private:
  void check_stream(BlockStream blocks, uint32_t first);
  void check(uint32_t index, const Block& block);
  FatalError wrong(std::string_view what);
  uint64_t key_of(uint32_t index) const;

  BenchRun& run_;
  std::string name_;
  uint64_t key_;
  std::vector<std::byte> buffer_;
  std::optional<Session> handle_;
  std::vector<Duration> latencies_;
};

}  // namespace shardkeep::cli
