// What `shardkeep bench` does to one of its sessions. Each session is driven by a thread of its
// own, which makes one call at a time.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "app/cli/commands.h"
#include "base/runtime.h"

namespace shardkeep::cli {

// What all sessions of a run have in common.
struct BenchRun {
  uint32_t blocks = 0;
  uint32_t critical_blocks = 0;
  size_t block_bytes = 0;
  std::atomic<uint64_t> done_bytes = 0;
  std::atomic<bool> stopping = false;  // The steps then return early, with success.
  std::atomic<bool> met_wrong_data = false;
};

class BenchSession {
 public:
  BenchSession(BenchRun& run, std::string name, uint64_t key);

  // The steps, in their order. Those that read check every byte.
  Status write(Client& client);   // Creates the session, and times each append.
  Status resume(Client& client);  // Times the takeover and the critical blocks together.
  Status stream(Client&);         // Times one stream of all blocks.
  Status read(Client&);           // Times the read of each block.
  Status remove(Client& client);

  std::vector<Duration> take_latencies() { return std::exchange(latencies_, {}); }

 private:
  Status check_stream(BlockStream blocks, uint32_t first);
  Status check(uint32_t index, const Block& block);
  Error wrong(std::string_view what);
  uint64_t key_of(uint32_t index) const;

  BenchRun& run_;
  std::string name_;
  uint64_t key_;
  std::vector<std::byte> buffer_;
  std::optional<Session> handle_;
  std::vector<Duration> latencies_;
};

}  // namespace shardkeep::cli
