// An owner's calls in the simulator, made directly on the production session core.
//
// A fleet makes millions of calls a second, so only a sample of them goes into the history. The
// others are recorded if they fail, and count in no latency.
#pragma once

#include "core/session/handle.h"
#include "lab/loadgen/backend.h"

namespace shardkeep::fleet {

inline constexpr Duration kCallTimeout = 30s;

class Client;

class SimulatedSession final : public load::OwnedSession {
 public:
  SimulatedSession(Client& client, std::unique_ptr<Handle> handle);

  void append(load::Payload block, bool pinned, load::Reason reason,
              Callback<uint32_t> done) override;
  void overwrite(uint32_t index, load::Payload block, load::Reason reason,
                 Callback<Ok> done) override;
  void truncate(uint32_t blocks, load::Reason reason, Callback<Ok> done) override;
  void read(uint32_t index, load::Reason reason, ReadCallback done) override;
  StreamRunner open_stream(Blocks which) override;
  std::vector<uint32_t> block_sizes() const override;
  void close() override { handle_ = nullptr; }

  const std::string& name() const { return name_; }
  const Log& log() const { return handle_->log(); }
  bool is_streaming() const { return open_streams_ > 0; }

 private:
  struct Call {
    const char* kind;
    Time due;
    size_t bytes = 0;
    uint64_t id = 0;  // In the history, or 0 if it is not in the sample.
  };

  void submit(const char* kind, Change change, load::Reason reason, Callback<uint32_t> done);
  void read_to_end(StreamId stream, uint64_t call, std::function<void()> done);
  void note_lost(uint32_t index);

  Call begin(const char* kind, load::Reason reason, size_t bytes);
  void record(Call& call, const char* reason);
  void end(Call call, const Status& status, const std::string& keys);

  Client& client_;
  std::unique_ptr<Handle> handle_;
  const std::string name_;
  const uint64_t sampling_seed_;
  size_t open_streams_ = 0;
};

}  // namespace shardkeep::fleet
