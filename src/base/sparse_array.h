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
    if (!last_.page || last_.number != index / kPageSize) {
      const auto page = pages_.find(index / kPageSize);
      if (page == pages_.end()) return nullptr;
      last_.number = page->first;
      last_.page = &page->second;
    }
    return &(*last_.page)[index % kPageSize];
  }
  T& operator[](uint32_t index) {
    if (const T* found = find(index)) return const_cast<T&>(*found);
    return pages_[index / kPageSize][index % kPageSize];
  }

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
    last_.page = nullptr;
    pages_.erase(pages_.upper_bound(from / kPageSize), pages_.end());
    const auto page = pages_.find(from / kPageSize);
    if (page == pages_.end()) return;
    for (uint32_t i = from % kPageSize; i < kPageSize; ++i) page->second[i] = T{};
  }

 private:
  // Most callers go through the indexes in order. This is reset by a copy and by a move.
  struct LastPage {
    LastPage() = default;
    LastPage(const LastPage& other) noexcept { other.page = nullptr; }
    LastPage& operator=(LastPage /*other*/) noexcept {
      page = nullptr;
      return *this;
    }

    uint32_t number = 0;
    mutable const std::array<T, kPageSize>* page = nullptr;
  };

  std::map<uint32_t, std::array<T, kPageSize>> pages_;
  mutable LastPage last_;
};

}  // namespace shardkeep
