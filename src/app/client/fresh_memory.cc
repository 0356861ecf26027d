#include "app/client/fresh_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <system_error>

#include "io/net/thread_limits.h"

namespace shardkeep {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
constexpr int kPopulateWrite = 23;  // Linux 5.14 has it, and our headers may not.
// Starting a thread costs about as much as clearing one page.
constexpr size_t kLeastPagesPerThread = 8;
// One thread clears huge pages faster than any link fills them. More are for small pages, and for
// virtual machines whose host has to find the memory first.
constexpr size_t kMostThreadsPerRead = 8;

std::atomic<size_t> threads_in_process = 0;

}  // namespace

FreshMemory::FreshMemory(std::span<const ByteSpan> places) {
  ByteSpan run;
  for (const ByteSpan place : places) {
    if (place.data() == run.data() + run.size()) {
      run = {run.data(), run.size() + place.size()};
    } else {
      take_if_fresh(run);
      run = place;
    }
  }
  take_if_fresh(run);
  if (pages_.size() >= kLeastPagesPerThread) start_threads();
}

FreshMemory::~FreshMemory() {
  next_page_ = pages_.size();
  for (std::thread& thread : threads_) thread.join();
}

void FreshMemory::take_if_fresh(ByteSpan run) {
  void* start = run.data();
  size_t bytes = run.size();
  if (std::align(kHugePageBytes, kHugePageBytes, start, bytes) == nullptr) return;
  const ByteSpan whole(static_cast<std::byte*>(start), bytes - bytes % kHugePageBytes);
  // A buffer that has served for less is fresh at its end.
  unsigned char is_resident = 0;
  if (mincore(whole.last(kHugePageBytes).data(), 1, &is_resident) != 0 || (is_resident & 1) != 0) {
    return;
  }
  madvise(whole.data(), whole.size(), MADV_HUGEPAGE);
  for (size_t at = 0; at < whole.size(); at += kHugePageBytes) pages_.push_back(&whole[at]);
}

void FreshMemory::start_threads() {
  const size_t wanted = std::min(kMostThreadsPerRead, pages_.size() / kLeastPagesPerThread);
  const size_t spare_cores = net::usable_cores() - 1;
  try {
    while (threads_.size() < wanted && threads_in_process < spare_cores) {
      ++threads_in_process;
      threads_.emplace_back([this] { fault_pages_in(); });
    }
  } catch (const std::system_error&) {  // The read then takes the faults itself.
    --threads_in_process;
  }
}

void FreshMemory::fault_pages_in() {
  for (size_t page = next_page_++; page < pages_.size(); page = next_page_++) {
    if (madvise(pages_[page], kHugePageBytes, kPopulateWrite) != 0) break;
  }
  --threads_in_process;
}

}  // namespace shardkeep
