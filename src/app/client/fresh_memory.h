// Prepares a caller's memory that has never been touched, while a read begins to fill it.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "base/bytes.h"

namespace shardkeep {

// A fault for every 4 KiB takes longer than all the rest of a read. So this asks for huge pages
// wherever the read fills one, which costs no more memory, and the system may decline. A few
// threads then fault those pages in ahead of the read, whose own threads would all wait for the
// same page (journal/cold-start.md). It changes no byte, and leaves memory alone that is in use.
class FreshMemory {
 public:
  // Every byte of `places` is about to be written. Places that follow each other count as one.
  explicit FreshMemory(std::span<const ByteSpan> places);
  // Destroy it before the caller gets the memory back. That waits for at most one page's fault.
  ~FreshMemory();

 private:
  void take_if_fresh(ByteSpan run);
  void start_threads();
  void fault_pages_in();

  std::vector<std::byte*> pages_;
  std::atomic<size_t> next_page_ = 0;
  std::vector<std::thread> threads_;
};

}  // namespace shardkeep
