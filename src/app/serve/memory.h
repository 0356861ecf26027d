// Counts the memory that the bodies of all requests and answers take, and refuses what exceeds it.
#pragma once

#include <cstddef>

#include "app/serve/refusal.h"

namespace shardkeep::serve {

class Memory {
 public:
  explicit Memory(size_t bytes) : total_(bytes) {}
  size_t free_bytes() const { return total_ - used_; }

  // One request's part, which goes back when this is destroyed.
  class Share {
   public:
    explicit Share(Memory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { memory_.used_ -= bytes_; }

    void grow_to(size_t bytes) {
      if (bytes <= bytes_) return;
      if (bytes > memory_.total_) throw invalid("this needs more than the server's --memory", 413);
      if (bytes - bytes_ > memory_.free_bytes()) {
        throw overloaded("other requests have all of the server's --memory");
      }
      memory_.used_ += bytes - bytes_;
      bytes_ = bytes;
    }

   private:
    Memory& memory_;
    size_t bytes_ = 0;
  };

 private:
  const size_t total_;
  size_t used_ = 0;
};

}  // namespace shardkeep::serve
