// The calls that a session's owner makes, each recorded with the time at which it was due.
#pragma once

#include <set>

#include "context.h"

namespace shardkeep::load {

// A block's worth of bytes that nobody has written yet.
struct Fresh {
  ContentId id = 0;
  Buffer bytes;
  uint64_t checksum = 0;  // By which its fragments are known in the arenas.
};
Fresh make_fresh(Context& context, size_t bytes);

// Must outlive its calls.
class Owner {
 public:
  using Done = std::function<void(bool ok)>;

  // Why a call is made ("preload", "load" or "resume"), and when it was due.
  struct Reason {
    const char* name;
    Time due;
  };

  Owner(Context& context, Handle handle, uint32_t largest_block_bytes);

  void append(Fresh block, bool pinned, Reason reason, Done done = {});
  void overwrite(uint32_t index, Fresh block, Reason reason, Done done = {});
  void truncate(uint32_t blocks, Reason reason);
  void read(uint32_t index, Reason reason, Done done = {});

  // The size of each block, once all writes under way have succeeded.
  const std::vector<uint32_t>& sizes() const { return planned_sizes_; }
  // How many blocks are acknowledged, and not about to be cut off.
  uint32_t settled_blocks() const;

  const Handle& handle() const { return handle_; }
  bool idle() const { return writes_in_flight_ == 0 && reads_in_flight_ == 0; }
  bool fenced() const { return fenced_; }
  void close();

 private:
  CallId begin(const char* call, Reason reason, boost::json::object keys);
  template <typename T>
  void end_write(CallId call, const Result<T>& result, Time time, boost::json::object keys);
  void adopt_the_handles_view();

  Context& context_;
  Handle handle_;
  const uint32_t largest_block_bytes_;
  std::vector<uint32_t> planned_sizes_;
  uint32_t acknowledged_blocks_ = 0;
  std::multiset<uint32_t> truncations_in_flight_;
  uint64_t truncations_begun_ = 0;
  size_t writes_in_flight_ = 0;
  size_t reads_in_flight_ = 0;
  bool plan_is_off_ = false;
  bool fenced_ = false;
};

}  // namespace shardkeep::load
