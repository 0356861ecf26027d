// An array that allocates only the pages that are in use.
#pragma once

#include <array>
#include <cstdint>
#include <map>

namespace shardkeep {

// Memory and iteration time depend on the number of elements, not on the highest index. That
// matters because an index may come from a client, and be arbitrarily large. A default-constructed
// T means that there is no element.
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
