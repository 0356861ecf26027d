// The arena of a node that has a disk: buffers for fragments, and copies of those that were used
// lately. Nothing in it outlives the process.
#pragma once

#include <map>
#include <memory>

#include "core/disk/index.h"

namespace shardkeep::disk {

class Cache {
 public:
  Cache(ByteSpan memory, BufferPool& heap);

  // Evicts what is in the way, unless it has another owner. Failing that, the buffer is on the
  // heap, up to a bound, and beyond it there is none. Owners must be dropped on the cache's thread.
  Bytes allocate(size_t size);
  static bool is_a_buffer(const Bytes& bytes);  // A whole one from `allocate`.

  // A hand goes round the memory, and evicts the fragment after passing it `worth` times. A use
  // begins that anew, with one more round.
  void keep(const FragmentName& name, const Bytes& buffer, int worth);
  // For one that is probably read only once. Beyond a share of the cache, the oldest of those go
  // first.
  void keep_in_passing(const FragmentName& name, const Bytes& buffer);
  const Bytes* use(const FragmentName& name);
  const Bytes* find(const FragmentName& name) const;
  void erase(const FragmentName& name);

  uint64_t capacity_bytes() const { return memory_.size(); }
  uint64_t used_bytes() const;
  size_t fragments() const { return entries_.size(); }

 private:
  struct Space;
  struct Return;
  struct Entry {
    Bytes bytes;
    uint64_t start = 0;
    int worth = 0;
    int rounds_left = 0;
    uint64_t turn = 0;  // Among those that are kept in passing.
  };
  using Entries = std::map<FragmentName, Entry>;

  std::optional<uint64_t> make_room(uint64_t cell_bytes);

  ByteSpan memory_;
  BufferPool* heap_;
  std::shared_ptr<Space> space_;  // Shared with the owners of buffers.
  Entries entries_;
  std::map<uint64_t, Entries::iterator> by_start_;
  uint64_t hand_ = 0;
  std::map<uint64_t, FragmentName> passing_;  // By turn.
  uint64_t passing_bytes_ = 0;
  uint64_t turns_ = 0;
};

}  // namespace shardkeep::disk
