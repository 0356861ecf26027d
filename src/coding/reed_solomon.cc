#include "coding/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/check.h"

namespace shardkeep {
namespace {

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

}  // namespace

void reconstruct(std::span<const KnownPiece> known, std::span<const WantedPiece> wanted) {
  const size_t size = known.front().bytes.size();
  if (wanted.empty() || size == 0) return;
  std::vector<unsigned char*> inputs;
  std::vector<unsigned char*> outputs;
  for (const auto& piece : known) {
    check(piece.bytes.size() == size, "pieces are of one size");
    inputs.push_back(pointer_to(piece.bytes));
  }
  for (const auto& piece : wanted) {
    check(piece.bytes.size() == size, "pieces are of one size");
    outputs.push_back(pointer_to(piece.bytes));
  }
  const int k = static_cast<int>(known.size());
  const int count = static_cast<int>(wanted.size());
  Matrix rows = rows_for(known, wanted);
  Matrix tables(rows.size() * 32);
  ec_init_tables(k, count, rows.data(), tables.data());
  ec_encode_data(static_cast<int>(size), k, count, tables.data(), inputs.data(), outputs.data());
}

Fragments::Fragments(ByteView block, int k, BufferPool& buffers)
    : size_(fragment_size(block.size(), k)), buffers_(buffers) {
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
  for (const int slot : slots) {
    if (slot < std::ssize(data_)) continue;
    const size_t index = slot - data_.size();
    if (index >= parity_.size()) parity_.resize(index + 1);
    if (parity_[index].owner) continue;
    parity_[index] = buffers_.take(size_);
    wanted.push_back({slot, parity_[index].span});
  }
  reconstruct(data_, wanted);
}

ByteView Fragments::of(int slot) {
  if (slot < std::ssize(data_)) return data_[slot].bytes;
  prepare({&slot, 1});
  return parity_[slot - data_.size()].span;
}

}  // namespace shardkeep
