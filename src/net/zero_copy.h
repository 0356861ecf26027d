// An experiment: two ways to send large pieces without copying them. SHARDKEEP_SEND picks one.
// Neither keeps the memory from being used again while the kernel refers to it; a block's checksum
// would notice.
#pragma once

#include <cstdint>

#include "net/stream.h"

namespace shardkeep::net {

class ZeroCopy {
 public:
  explicit ZeroCopy(int socket);

  bool is_on() const { return way_ != Way::kCopy; }
  ssize_t send(std::span<iovec> pieces);
  void drain_completions();

 private:
  enum class Way : uint8_t { kCopy, kFlag, kSplice };

  ssize_t send_large(iovec piece, bool more);

  int socket_;
  Way way_ = Way::kCopy;
  bool owed_completions_ = false;
};

}  // namespace shardkeep::net
