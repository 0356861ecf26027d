// An array that allocates only the pages that are in use.
#pragma once

#include <array>
#include <cstdint>
#include <map>

namespace shardkeep {

// An array whose memory and loops go by what has been put into it, not by its highest index, which
// may be anything that a client claims. A default T stands for nothing.
template <typename T, uint32_t kPageSize = 16>
class SparseArray {
 public:
  // If nothing was stored at the index, returns null or a default T.
  const T* find(uint32_t index) const {
    const auto page = pages_.find(index / kPageSize);
    return page == pages_.end() ? nullptr : &page->second[index % kPageSize];
  }
  T& operator[](uint32_t index) { return pages_[index / kPageSize][index % kPageSize]; }

  // Calls `see(index, element)` in order, for each index from `from` on where `find` is not null.
  template <typename See>
  void for_each(uint32_t from, See see) const {
    for (auto page = pages_.lower_bound(from / kPageSize); page != pages_.end(); ++page) {
      for (uint32_t i = 0; i < kPageSize; ++i) {
        const uint32_t index = page->first * kPageSize + i;
        if (index >= from) see(index, page->second[i]);
      }
    }
  }

  void erase_from(uint32_t from) {
    pages_.erase(pages_.upper_bound(from / kPageSize), pages_.end());
    const auto page = pages_.find(from / kPageSize);
    if (page == pages_.end()) return;
    for (uint32_t i = from % kPageSize; i < kPageSize; ++i) page->second[i] = T{};
  }

 private:
  std::map<uint32_t, std::array<T, kPageSize>> pages_;
};

}  // namespace shardkeep
