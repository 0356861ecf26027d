#include "io/drive/page_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <memory>

namespace shardkeep {
namespace {

struct alignas(kDiskPageBytes) Page {
  std::array<std::byte, kDiskPageBytes> bytes;
};

std::error_code last_error() { return {errno, std::generic_category()}; }

// btrfs would otherwise need new space for every overwrite. Only an empty file can be changed so,
// and other file systems refuse.
void ask_for_writes_in_place(int descriptor) {
  int flags = 0;
  if (ioctl(descriptor, FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(descriptor, FS_IOC_SETFLAGS, &flags);
}

std::error_code change_space(int descriptor, int mode, uint64_t offset, uint64_t bytes) {
  const auto result =
      TEMP_FAILURE_RETRY(fallocate(descriptor, mode | FALLOC_FL_KEEP_SIZE,
                                   static_cast<off_t>(offset), static_cast<off_t>(bytes)));
  return result == 0 ? std::error_code() : last_error();
}

// How much of it the device can use where it is.
size_t direct_bytes(const DiskPiece& piece) {
  const auto address = reinterpret_cast<uintptr_t>(piece.bytes.span.data());
  const bool is_aligned = (address | piece.offset) % kDiskPageBytes == 0;
  return is_aligned ? piece.bytes.size() / kDiskPageBytes * kDiskPageBytes : 0;
}

// Consecutive pages of the file, and the memory that they come from or go to.
class PageTransfer {
 public:
  explicit PageTransfer(uint64_t start) : start_(start), end_(start) {}

  uint64_t end() const { return end_; }
  bool is_full() const { return parts_.size() + 2 > IOV_MAX; }

  void add(ByteSpan pages) {
    if (!pages.empty()) parts_.push_back({pages.data(), pages.size()});
    end_ += pages.size();
  }

  ByteSpan add_own_pages(size_t least_bytes) {
    const size_t count = (least_bytes + kDiskPageBytes - 1) / kDiskPageBytes;
    const ByteSpan pages = std::as_writable_bytes(std::span(own_.emplace_back(count)));
    add(pages);
    return pages;
  }

  std::error_code run(int descriptor, decltype(&preadv) call) {
    for (std::span left(parts_); !left.empty();) {
      const ssize_t result =
          call(descriptor, left.data(), static_cast<int>(left.size()), static_cast<off_t>(start_));
      if (result < 0 && errno == EINTR) continue;
      if (result <= 0) return result < 0 ? last_error() : make_error_code(std::errc::io_error);
      start_ += result;
      for (size_t moved = result; moved > 0;) {
        iovec& first = left.front();
        const size_t part = std::min(moved, first.iov_len);
        first = {static_cast<std::byte*>(first.iov_base) + part, first.iov_len - part};
        moved -= part;
        if (first.iov_len == 0) left = left.subspan(1);
      }
    }
    return {};
  }

 private:
  uint64_t start_;
  uint64_t end_;
  std::vector<iovec> parts_;
  std::vector<std::vector<Page>> own_;
};

}  // namespace

PageFile::~PageFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::error_code PageFile::open(const std::filesystem::path& path) {
  descriptor_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  return descriptor_ < 0 ? last_error() : std::error_code();
}

// A file system without O_DIRECT only makes it slower.
std::error_code PageFile::extend(uint64_t bytes) const {
  const off_t present = lseek(descriptor_, 0, SEEK_END);
  if (present < 0) return last_error();
  if (present == 0) ask_for_writes_in_place(descriptor_);
  // XFS demands free space even for a range that is allocated already.
  if (const off_t missing = static_cast<off_t>(bytes) - present; missing > 0) {
    if (const int error = posix_fallocate(descriptor_, present, missing); error != 0) {
      std::ignore = ftruncate(descriptor_, present);
      return {error, std::generic_category()};
    }
  }
  fcntl(descriptor_, F_SETFL, O_DIRECT);
  return fsync(descriptor_) == 0 ? std::error_code() : last_error();
}

std::error_code PageFile::free_pages(uint64_t offset, uint64_t bytes) const {
  return change_space(descriptor_, FALLOC_FL_PUNCH_HOLE, offset, bytes);
}

std::error_code PageFile::allocate_pages(uint64_t offset, uint64_t bytes) const {
  return change_space(descriptor_, 0, offset, bytes);
}

std::error_code PageFile::write_and_flush(std::span<const DiskPiece> pieces) const {
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    PageTransfer transfer(piece->offset);
    for (; piece != pieces.end() && piece->offset == transfer.end() && !transfer.is_full();
         ++piece) {
      const ByteSpan rest = piece->bytes.span.subspan(direct_bytes(*piece));
      transfer.add(piece->bytes.span.first(direct_bytes(*piece)));
      copy_bytes(rest, transfer.add_own_pages(rest.size()));
    }
    if (const std::error_code error = transfer.run(descriptor_, pwritev)) return error;
  }
  return fdatasync(descriptor_) == 0 ? std::error_code() : last_error();
}

std::error_code PageFile::read(std::span<const DiskPiece> pieces) const {
  const auto are_apart = [](const DiskPiece& one, const DiskPiece& next) {
    return !one.key.empty() || !next.key.empty() ||
           next.offset - (one.offset + one.bytes.size()) >= kDiskPageBytes;
  };
  std::error_code last;
  while (!pieces.empty()) {
    const size_t before_gap = std::ranges::adjacent_find(pieces, are_apart) - pieces.begin();
    const size_t count = std::min(before_gap + 1, pieces.size());
    if (pieces.front().key.empty()) {
      if (const std::error_code error = read_neighbours(pieces.first(count))) last = error;
    }
    pieces = pieces.subspan(count);
  }
  return last;
}

std::error_code PageFile::read_neighbours(std::span<const DiskPiece> pieces) const {
  const DiskPiece& first = pieces.front();
  PageTransfer transfer(first.offset / kDiskPageBytes * kDiskPageBytes);
  transfer.add(first.bytes.span.first(direct_bytes(first)));
  const uint64_t own_start = transfer.end();
  const ByteView own =
      transfer.add_own_pages(pieces.back().offset + pieces.back().bytes.size() - own_start);
  if (const std::error_code error = transfer.run(descriptor_, preadv)) return error;
  for (const DiskPiece& piece : pieces) {
    const size_t skipped = &piece == &first ? direct_bytes(first) : 0;
    const ByteSpan rest = piece.bytes.span.subspan(skipped);
    copy_bytes(own.subspan(piece.offset + skipped - own_start, rest.size()), rest);
  }
  return {};
}

}  // namespace shardkeep
