// Reads the body of a request into memory that is counted, and finds the changes in that of a
// commit.
#pragma once

#include <cstdlib>
#include <memory>

#include "app/serve/request.h"
#include "shardkeep/commit.h"

namespace shardkeep::serve {

class Body {
 public:
  explicit Body(Request& request) : exchange_(request.exchange), share_(request.memory) {}

  // Both replace what was read before. This one stops after `most` bytes.
  Piece read_part(size_t most);
  // Refuses a longer body, and does so unread if its length is stated.
  Piece read_all(size_t most);

 private:
  HttpExchange& exchange_;
  Memory::Share share_;
  std::unique_ptr<std::byte, decltype(&std::free)> bytes_{nullptr, &std::free};
  size_t capacity_ = 0;
};

// A frame is a line of JSON with a `size`, and then so many bytes. One with an `index` overwrites
// that block, and any other is an append. The result refers to `frames`.
Commit changes_in(Piece frames);

}  // namespace shardkeep::serve
