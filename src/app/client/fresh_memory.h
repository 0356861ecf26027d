// Prepares a caller's buffer that has never been touched for being filled.
#pragma once

#include "base/bytes.h"

namespace shardkeep {

// A fault for every 4 KiB takes twice as long as all the rest of a read. So this asks for huge
// pages wherever the places that it is given fill one, which costs no more memory. It leaves memory
// alone that is in use already, and the system may decline (journal/cold-start.md).
class FreshMemory {
 public:
  FreshMemory() = default;
  FreshMemory(const FreshMemory&) = delete;
  ~FreshMemory() { advise(); }

  // Every byte of `place` is about to be written. Places that follow each other count as one.
  void will_fill(ByteSpan place);

 private:
  void advise() const;

  ByteSpan run_;
};

}  // namespace shardkeep
