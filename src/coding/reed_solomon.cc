#include "coding/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <string>

#include "base/check.h"
#include "coding/checksum.h"
#include "coding/kernel.h"

namespace shardkeep {
namespace {

// A client meets few combinations of slots at a time: about one for each extent that it is using.
constexpr size_t kMaxCachedTables = 256;

template <typename T>
using BySlot = boost::container::small_vector<T, 16>;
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

// Making the tables takes longer than coding a small block, so each thread keeps those that it has
// used. The result is valid until the next call.
const Kernel::Tables& tables_for(std::span<const KnownPiece> known,
                                 std::span<const WantedPiece> wanted) {
  thread_local std::map<std::string, Kernel::Tables> cache;
  std::string key(1, static_cast<char>(known.size()));
  for (const auto& piece : known) key.push_back(static_cast<char>(piece.slot));
  for (const auto& piece : wanted) key.push_back(static_cast<char>(piece.slot));
  if (const auto found = cache.find(key); found != cache.end()) return found->second;
  if (cache.size() == kMaxCachedTables) cache.clear();
  return cache[key] = fastest_kernel().tables_for(rows_for(known, wanted), known.size());
}

// Returns the checksums of the wanted pieces. Those of the known ones go to `known_checksums`,
// unless that is empty.
std::vector<uint64_t> code(std::span<const KnownPiece> known, std::span<const WantedPiece> wanted,
                           std::span<uint64_t> known_checksums) {
  const size_t size = known.front().bytes.size();
  const auto starts_of = [size](auto pieces) {
    BySlot<decltype(pieces.front().bytes.data())> starts;
    for (const auto& piece : pieces) {
      check(piece.bytes.size() == size, "pieces are of one size");
      starts.push_back(piece.bytes.data());
    }
    return starts;
  };
  std::vector<uint64_t> checksums(wanted.size());
  const auto inputs = starts_of(known);
  const auto outputs = starts_of(wanted);
  fastest_kernel().run({.tables = tables_for(known, wanted),
                        .inputs = {inputs.data(), inputs.size()},
                        .outputs = {outputs.data(), outputs.size()},
                        .bytes = size,
                        .input_checksums = known_checksums,
                        .output_checksums = checksums});
  return checksums;
}

}  // namespace

std::vector<uint64_t> reconstruct(std::span<const KnownPiece> known,
                                  std::span<const WantedPiece> wanted) {
  if (wanted.empty()) return {};
  // In the order of their slots, the same pieces always find the same tables.
  if (std::ranges::is_sorted(known, {}, &KnownPiece::slot)) return code(known, wanted, {});
  std::vector<KnownPiece> sorted(known.begin(), known.end());
  std::ranges::sort(sorted, {}, &KnownPiece::slot);
  return code(sorted, wanted, {});
}

uint64_t write_fragments(ByteView block, int k, std::span<const WantedPiece> wanted,
                         std::span<uint64_t> checksums) {
  const size_t size = fragment_size(block.size(), k);
  const size_t whole = block.size() / size;
  const ByteView tail = block.subspan(whole * size);
  std::vector<std::byte> padded_tail((k - whole) * size);
  copy_bytes(tail, padded_tail);
  BySlot<KnownPiece> data;
  for (size_t slot = 0; slot < static_cast<size_t>(k); ++slot) {
    const std::byte* start =
        slot < whole ? &block[slot * size] : &padded_tail[(slot - whole) * size];
    data.push_back({static_cast<int>(slot), {start, size}});
  }
  BySlot<WantedPiece> parity;
  for (const WantedPiece& piece : wanted) {
    if (piece.slot >= k) parity.push_back(piece);
  }
  BySlot<uint64_t> of_data(k);
  const std::vector<uint64_t> of_parity = code(
      {data.data(), data.size()}, {parity.data(), parity.size()}, {of_data.data(), of_data.size()});
  for (size_t i = 0, next_parity = 0; i < wanted.size(); ++i) {
    const auto [slot, bytes] = wanted[i];
    if (slot < k) copy_bytes(data[slot].bytes, bytes);
    checksums[i] = slot < k ? of_data[slot] : of_parity[next_parity++];
  }
  uint64_t sum = 0;
  for (size_t slot = 0; slot < whole; ++slot) sum = share_of_whole(sum, size) ^ of_data[slot];
  return checksum(tail, sum);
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

// The first pass checksums all data fragments, because the block's checksum needs them anyway.
void Fragments::prepare(std::span<const int> slots) {
  std::vector<WantedPiece> wanted;
  for (const int slot : slots) {
    if (slot >= std::ssize(data_) && !parity_.contains(slot)) {
      wanted.push_back({slot, (parity_[slot] = buffers_.take(size_)).span});
    }
  }
  std::vector<uint64_t> of_data(checksums_.empty() ? data_.size() : 0);
  if (wanted.empty() && of_data.empty()) return;
  const std::vector<uint64_t> of_parity = code(data_, wanted, of_data);
  for (size_t i = 0; i < of_data.size(); ++i) checksums_[data_[i].slot] = of_data[i];
  for (size_t i = 0; i < wanted.size(); ++i) checksums_[wanted[i].slot] = of_parity[i];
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
