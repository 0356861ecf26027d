#include <isa-l/crc64.h>
#include <isa-l/erasure_code.h>

#include <algorithm>

#include "coding/kernel.h"

namespace shardkeep {
namespace {

// ISA-L codes and checksums in separate loops. They take turns on ranges of this size, so that the
// second finds in the core's cache what the first has loaded.
constexpr size_t kStrideBytes = 16 * kKiB;
constexpr size_t kTableBytesPerEntry = 32;

// ISA-L takes its inputs without const.
unsigned char* for_isal(const void* bytes) {
  return static_cast<unsigned char*>(const_cast<void*>(bytes));
}

class PortableKernel final : public Kernel {
 public:
  std::string_view name() const override { return "portable"; }

  uint64_t checksum(ByteView bytes, uint64_t seed) const override {
    return bytes.empty() ? seed : crc64_ecma_refl(seed, for_isal(bytes.data()), bytes.size());
  }

  Tables tables_for(std::span<const uint8_t> matrix, size_t columns) const override {
    Tables tables(matrix.size() * kTableBytesPerEntry / sizeof(uint64_t));
    ec_init_tables(static_cast<int>(columns), static_cast<int>(matrix.size() / columns),
                   for_isal(matrix.data()), for_isal(tables.data()));
    return tables;
  }

  void run(const Pass& pass) const override {
    std::vector<unsigned char*> inputs(pass.inputs.size());
    std::vector<unsigned char*> outputs(pass.outputs.size());
    std::ranges::transform(pass.inputs, inputs.begin(), for_isal);
    std::ranges::transform(pass.outputs, outputs.begin(), for_isal);
    std::ranges::fill(pass.input_checksums, 0);
    std::ranges::fill(pass.output_checksums, 0);
    for (size_t at = 0; at < pass.bytes; at += kStrideBytes) {
      const size_t bytes = std::min(kStrideBytes, pass.bytes - at);
      if (!outputs.empty()) {
        ec_encode_data(static_cast<int>(bytes), static_cast<int>(inputs.size()),
                       static_cast<int>(outputs.size()), for_isal(pass.tables.data()),
                       inputs.data(), outputs.data());
      }
      advance(inputs, pass.input_checksums, bytes);
      advance(outputs, pass.output_checksums, bytes);
    }
  }

 private:
  static void advance(std::span<unsigned char*> pieces, std::span<uint64_t> sums, size_t bytes) {
    for (size_t i = 0; i < sums.size(); ++i) sums[i] = crc64_ecma_refl(sums[i], pieces[i], bytes);
    for (auto& piece : pieces) piece += bytes;
  }
};

}  // namespace

const Kernel& portable_kernel() {
  static constexpr PortableKernel kKernel;
  return kKernel;
}

}  // namespace shardkeep
