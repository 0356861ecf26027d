// Makes the calls of a session's owner, and keeps track of the blocks that the session has, or will
// have once the writes in flight are done. Traffic chooses its reads and writes by that.
#pragma once

#include <set>

#include "backend.h"

namespace shardkeep::load {

// Must outlive its calls.
class Owner {
 public:
  using Done = std::function<void(const Status&)>;

  explicit Owner(std::unique_ptr<OwnedSession> session);

  void append(Payload block, bool pinned, Reason reason, Done done = {});
  void overwrite(uint32_t index, Payload block, Reason reason, Done done = {});
  void truncate(uint32_t blocks, Reason reason);
  void read(uint32_t index, Reason reason, Done done);

  // The size of each block, and their sum, once all writes in flight have succeeded.
  const std::vector<uint32_t>& sizes() const { return planned_sizes_; }
  uint64_t bytes() const { return planned_bytes_; }
  // How many blocks are acknowledged, and not about to be cut off.
  uint32_t settled_blocks() const;

  OwnedSession& session() const { return *session_; }
  bool idle() const { return writes_in_flight_ == 0 && reads_in_flight_ == 0; }
  bool fenced() const { return fenced_; }

 private:
  void end_write(const Status& status, const Done& done);
  void reload_sizes();

  const std::unique_ptr<OwnedSession> session_;
  std::vector<uint32_t> planned_sizes_;
  uint64_t planned_bytes_ = 0;
  uint32_t acknowledged_blocks_ = 0;
  std::multiset<uint32_t> truncations_in_flight_;
  uint64_t truncations_begun_ = 0;
  size_t writes_in_flight_ = 0;
  size_t reads_in_flight_ = 0;
  bool sizes_are_stale_ = false;
  bool fenced_ = false;
};

}  // namespace shardkeep::load
