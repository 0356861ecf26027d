#include "coding/known_answer.h"

#include <numeric>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace shardkeep {
namespace {

constexpr int kData = 8;
constexpr int kParity = 4;
// Enough for the widest loop of each kernel, and a rest.
constexpr size_t kPieceBytes = 601;
// Of the data pieces, followed by the parity pieces.
constexpr uint64_t kKnownChecksum = 0x822e7e93a47a7493;

// Computes the last pieces from the first, and then the first from the last.
bool gives_the_known_answer() {
  std::vector<uint8_t> bytes((kData + kParity) * kPieceBytes);
  std::iota(bytes.begin(), bytes.end(), 0);
  const ByteSpan all = std::as_writable_bytes(std::span(bytes));
  for (const int first_wanted : {kData, 0}) {
    std::vector<KnownPiece> known;
    std::vector<WantedPiece> wanted;
    for (int slot = 0; slot < kData + kParity; ++slot) {
      const ByteSpan piece = all.subspan(slot * kPieceBytes, kPieceBytes);
      if (slot < first_wanted || slot >= first_wanted + kParity) {
        known.push_back({slot, piece});
      } else {
        std::ranges::fill(piece, std::byte{0});
        wanted.push_back({slot, piece});
      }
    }
    const std::vector<uint64_t> sums = reconstruct(known, wanted);
    if (checksum(all) != kKnownChecksum || sums[0] != checksum(wanted[0].bytes)) return false;
  }
  return true;
}

}  // namespace

Status check_coding() {
  static const bool is_right = gives_the_known_answer();
  if (is_right) return Ok{};
  return Error{ErrorCode::kInvalid,
               "the erasure code gives a wrong answer in this process: another library may have "
               "replaced a function of ISA-L, such as gf_mul"};
}

}  // namespace shardkeep
