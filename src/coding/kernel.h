// The inner loop that codes and checksums, in one variant for each kind of processor.
// All variants give the same bytes and the same checksums.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace shardkeep {

class Kernel {
 public:
  // A matrix over GF(256), in the form that one kernel needs.
  using Tables = std::vector<uint64_t>;

  // Output i is the sum of the inputs, each multiplied by its entry in row i of the matrix.
  struct Pass {
    std::span<const uint64_t> tables;
    std::span<const std::byte* const> inputs;
    std::span<std::byte* const> outputs;
    size_t bytes = 0;                     // Of each input and output.
    std::span<uint64_t> input_checksums;  // Empty if they are not wanted.
    std::span<uint64_t> output_checksums;
  };

  virtual std::string_view name() const = 0;
  virtual uint64_t checksum(ByteView bytes, uint64_t seed) const = 0;
  // `matrix` is given row by row.
  virtual Tables tables_for(std::span<const uint8_t> matrix, size_t columns) const = 0;
  // Computes the outputs and the checksums while loading each byte from memory once.
  virtual void run(const Pass& pass) const = 0;

 protected:
  // `by_outputs[n]` computes the first n outputs of a pass. Any further outputs take another pass.
  using Loop = void (*)(Pass);
  static void run_in_groups(Pass pass, std::span<const Loop> by_outputs);

  ~Kernel() = default;  // Kernels are constants, which threads may use while the process exits.
};

// ISA-L, which runs on any processor.
const Kernel& portable_kernel();
// Null unless the processor has AVX-512, GFNI and VPCLMULQDQ.
const Kernel* avx512_kernel();
// Null unless the processor has AVX2 and VPCLMULQDQ.
const Kernel* avx2_kernel();

const Kernel& fastest_kernel();

}  // namespace shardkeep
