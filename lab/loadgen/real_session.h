// An owner's calls on the public client library. Each is recorded in the history with the time at
// which it was due, and every byte that is read is checked.
#pragma once

#include "real_backend.h"

namespace shardkeep::load {

// Must outlive its calls.
class RealSession final : public OwnedSession {
 public:
  RealSession(RealBackend& backend, OpenSession handle, uint32_t largest_block_bytes)
      : backend_(backend), handle_(std::move(handle)), largest_block_bytes_(largest_block_bytes) {}

  void append(Payload block, bool pinned, Reason reason, Callback<uint32_t> done) override;
  void overwrite(uint32_t index, Payload block, Reason reason, Callback<Ok> done) override;
  void truncate(uint32_t blocks, Reason reason, Callback<Ok> done) override;
  void read(uint32_t index, Reason reason, ReadCallback done) override;
  StreamRunner open_stream(Blocks which) override;
  std::vector<uint32_t> block_sizes() const override;
  void close() override;

 private:
  CallId begin(const char* call, Reason reason, boost::json::object keys);

  RealBackend& backend_;
  OpenSession handle_;
  const uint32_t largest_block_bytes_;
};

}  // namespace shardkeep::load
