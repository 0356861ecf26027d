// A node's real disk: a folder with one preallocated file for the fragments, and RocksDB for the
// index. Threads of its own wait for the device.
#pragma once

#include <filesystem>
#include <memory>

#include "core/disk/disk.h"
#include "io/net/event_loop.h"

namespace shardkeep {

inline constexpr uint64_t kMinDiskBytes = 32 * kMiB;

// Makes what is missing, and locks the folder, which is to take about `bytes` in all. An index that
// is damaged, or whose file is gone, is replaced by a blank one. Callbacks run in the loop, which
// must outlive the disk.
Result<std::unique_ptr<Disk>> open_drive(EventLoop& loop, const std::filesystem::path& folder,
                                         uint64_t bytes);

}  // namespace shardkeep
