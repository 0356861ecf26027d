// Describes a memory-mapped file from which payloads can be sent without a copy.
#pragma once

#include "base/bytes.h"

namespace shardkeep::net {

// A whole file, mapped shared. A large payload inside it is sent with sendfile, so the kernel may
// read the bytes after the frame has released them. If they have changed by then, the receiver gets
// the new bytes, so it must verify what it receives (journal/decisions/network/zero-copy.md). A
// process that sends from such a file must ignore SIGPIPE.
struct MappedFile {
  int descriptor = -1;
  ByteView memory;
};

}  // namespace shardkeep::net
