#pragma once

#include "base/bytes.h"

namespace shardkeep::net {

// A whole file, mapped shared. A large payload that lies in it is sent without a copy, so the
// kernel may look at those bytes after the frame has let go of them. If they have changed by then,
// the receiver gets the new ones: it must verify what it is sent (journal/zero-copy.md).
// A process that sends from one must ignore SIGPIPE.
struct MappedFile {
  int descriptor = -1;
  ByteView memory;
};

}  // namespace shardkeep::net
