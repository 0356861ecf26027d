// In place of src/base/bytes.cc: a buffer is only a size. All begin at one address, so that copying
// one to another takes no time, and nobody reads them.
#include "base/bytes.h"

#include "base/check.h"
#include "shardkeep/types.h"

namespace shardkeep {

BufferPool::BufferPool(Allocate /*allocate*/) {}

Bytes BufferPool::take(size_t size) {
  static std::byte scratch[2 * kMaxBlockBytes];
  check(size <= sizeof scratch, "a buffer holds about a block at most");
  return {{scratch, size}, std::shared_ptr<void>(std::shared_ptr<void>(), scratch)};
}

Bytes BufferPool::copy(ByteView bytes) { return take(bytes.size()); }

}  // namespace shardkeep
