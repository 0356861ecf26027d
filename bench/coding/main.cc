// Prints how many GB of a block each kernel encodes and decodes, with checksums, in a second of one
// core, both for a block that is in the core's cache and for blocks that come from memory.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <functional>
#include <numeric>

#include "coding/kernel.h"

namespace shardkeep {
namespace {

constexpr size_t kInputs = 8;
constexpr size_t kMemoryBytes = 1024 * kMiB;

double gb_per_s(ByteView memory, size_t block_bytes, const std::function<void(ByteView)>& work) {
  const std::clock_t start = std::clock();
  for (size_t done = 0; done < 2 * kMemoryBytes; done += block_bytes) {
    work(memory.subspan(done % memory.size(), block_bytes));
  }
  return 2e-9 * kMemoryBytes * CLOCKS_PER_SEC / static_cast<double>(std::clock() - start);
}

void measure(const Kernel& kernel, const char* place, ByteView memory, size_t block_bytes) {
  const size_t size = block_bytes / kInputs;
  const auto coding = [&](size_t rows, bool sums_inputs) {
    std::vector<uint8_t> matrix(rows * kInputs);
    std::iota(matrix.begin(), matrix.end(), 2);
    const Kernel::Tables tables = kernel.tables_for(matrix, kInputs);
    std::vector<std::byte> parity(rows * size);
    std::vector<std::byte*> outputs;
    for (size_t row = 0; row < rows; ++row) outputs.push_back(&parity[row * size]);
    std::vector<uint64_t> input_sums(sums_inputs ? kInputs : 0);
    std::vector<uint64_t> output_sums(rows);
    return gb_per_s(memory, block_bytes, [&](ByteView block) {
      std::array<const std::byte*, kInputs> inputs{};
      for (size_t i = 0; i < kInputs; ++i) inputs[i] = &block[i * size];
      kernel.run({tables, inputs, outputs, size, input_sums, output_sums});
    });
  };
  const double checksum =
      gb_per_s(memory, block_bytes, [&](ByteView block) { kernel.checksum(block, 0); });
  fmt::print("{:9}{:7} checksum {:5.1f}  encode 8+2 {:5.1f}  8+4 {:5.1f}  decode 2 {:5.1f}\n",
             kernel.name(), place, checksum, coding(2, true), coding(4, true), coding(2, false));
}

}  // namespace
}  // namespace shardkeep

int main() {
  using namespace shardkeep;
  const std::vector memory(kMemoryBytes, std::byte{1});
  for (const Kernel* kernel : {&portable_kernel(), avx2_kernel(), avx512_kernel()}) {
    if (kernel == nullptr) continue;
    measure(*kernel, "cache", ByteView(memory).first(256 * kKiB), 256 * kKiB);
    measure(*kernel, "memory", memory, 2 * kMiB);
  }
}
