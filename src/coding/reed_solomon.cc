#include "coding/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/check.h"
#include "coding/checksum.h"

namespace shardkeep {
namespace {

// Fragments are processed in ranges of this size, so that one range of each fits in a core's cache.
constexpr size_t kStrideBytes = 16 * kKiB;

using Matrix = std::vector<unsigned char>;

// Row `slot` of the generator: of the identity, or of gf_gen_cauchy1_matrix below it.
unsigned char coefficient(int slot, int column, int k) {
  if (slot < k) return slot == column ? 1 : 0;
  return gf_inv(static_cast<unsigned char>(slot ^ column));
}

// The rows that turn the known pieces into the data pieces.
Matrix invert(std::span<const KnownPiece> known) {
  const int k = static_cast<int>(known.size());
  Matrix rows(known.size() * known.size());
  for (int row = 0; row < k; ++row) {
    for (int column = 0; column < k; ++column) {
      rows[row * k + column] = coefficient(known[row].slot, column, k);
    }
  }
  Matrix inverse(rows.size());
  check(gf_invert_matrix(rows.data(), inverse.data(), k) == 0, "any k distinct slots decode");
  return inverse;
}

Matrix rows_for(std::span<const KnownPiece> known, std::span<const WantedPiece> wanted) {
  const int k = static_cast<int>(known.size());
  const Matrix inverse = invert(known);
  Matrix rows(wanted.size() * k);
  for (size_t row = 0; row < wanted.size(); ++row) {
    for (int via = 0; via < k; ++via) {
      const unsigned char factor = coefficient(wanted[row].slot, via, k);
      for (int column = 0; factor != 0 && column < k; ++column) {
        rows[row * k + column] ^= gf_mul(factor, inverse[via * k + column]);
      }
    }
  }
  return rows;
}

// ISA-L takes its inputs without const.
unsigned char* pointer_to(ByteView bytes) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
}

// Computes the wanted pieces from the known ones, a range at a time.
class Coder {
 public:
  Coder(std::span<const KnownPiece> known, std::span<const WantedPiece> wanted)
      : k_(static_cast<int>(known.size())), count_(static_cast<int>(wanted.size())) {
    if (wanted.empty()) return;
    const auto add = [&](ByteView bytes) {
      check(bytes.size() == known.front().bytes.size(), "pieces are of one size");
      pieces_.push_back(pointer_to(bytes));
    };
    for (const auto& piece : known) add(piece.bytes);
    for (const auto& piece : wanted) add(piece.bytes);
    Matrix rows = rows_for(known, wanted);
    tables_.resize(rows.size() * 32);
    ec_init_tables(k_, count_, rows.data(), tables_.data());
  }

  void do_next(size_t bytes) {
    if (count_ == 0 || bytes == 0) return;
    ec_encode_data(static_cast<int>(bytes), k_, count_, tables_.data(), pieces_.data(),
                   pieces_.data() + k_);
    for (auto& piece : pieces_) piece += bytes;
  }

 private:
  int k_;
  int count_;
  Matrix tables_;
  std::vector<unsigned char*> pieces_;  // What is left of the known ones, then of the wanted.
};

}  // namespace

void reconstruct(std::span<const KnownPiece> known, std::span<const WantedPiece> wanted) {
  Coder(known, wanted).do_next(known.front().bytes.size());
}

Fragments::Fragments(ByteView block, int k, BufferPool& buffers)
    : block_(block), size_(fragment_size(block.size(), k)), buffers_(buffers) {
  const size_t whole = size_ == 0 ? k : block.size() / size_;
  if (whole < static_cast<size_t>(k)) {
    padded_tail_ = buffers.take((k - whole) * size_);
    const ByteView tail = block.subspan(whole * size_);
    copy_bytes(tail, padded_tail_.span);
    std::fill(padded_tail_.span.begin() + std::ssize(tail), padded_tail_.span.end(), std::byte{0});
  }
  for (size_t slot = 0; slot < static_cast<size_t>(k); ++slot) {
    const ByteView bytes = slot < whole ? block.subspan(slot * size_, size_)
                                        : padded_tail_.span.subspan((slot - whole) * size_, size_);
    data_.push_back({static_cast<int>(slot), bytes});
  }
}

void Fragments::prepare(std::span<const int> slots) {
  std::vector<WantedPiece> wanted;
  std::vector<KnownPiece> to_sum;
  for (const int slot : slots) {
    if (slot >= std::ssize(data_) && !parity_.contains(slot)) {
      wanted.push_back({slot, (parity_[slot] = buffers_.take(size_)).span});
    }
    if (checksums_.emplace(slot, 0).second) to_sum.push_back({slot, of(slot)});
  }
  Coder coder(data_, wanted);
  for (size_t at = 0; at < size_; at += kStrideBytes) {
    const size_t bytes = std::min(kStrideBytes, size_ - at);
    coder.do_next(bytes);
    for (const KnownPiece& piece : to_sum) {
      uint64_t& sum = checksums_[piece.slot];
      sum = checksum(piece.bytes.subspan(at, bytes), sum);
    }
  }
}

ByteView Fragments::of(int slot) {
  if (slot < std::ssize(data_)) return data_[slot].bytes;
  if (!parity_.contains(slot)) prepare({&slot, 1});
  return parity_.at(slot).span;
}

uint64_t Fragments::checksum_of(int slot) {
  if (!checksums_.contains(slot)) prepare({&slot, 1});
  return checksums_.at(slot);
}

// Combines the checksums of the full data fragments. The rest of the block is checksummed directly,
// because its fragment's checksum includes the padding.
uint64_t Fragments::block_checksum() {
  uint64_t sum = 0;
  ByteView rest = block_;
  for (int slot = 0; !rest.empty() && rest.size() >= size_; ++slot) {
    rest = rest.subspan(size_);
    sum ^= share_of_whole(checksum_of(slot), rest.size());
  }
  return sum ^ checksum(rest);
}

}  // namespace shardkeep
