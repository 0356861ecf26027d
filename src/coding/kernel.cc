#include "coding/kernel.h"

#include <algorithm>

namespace shardkeep {

void Kernel::run_in_groups(Pass pass, std::span<const Loop> by_outputs) {
  const size_t words_per_row = pass.tables.size() / std::max<size_t>(pass.outputs.size(), 1);
  do {
    const size_t outputs = std::min(pass.outputs.size(), by_outputs.size() - 1);
    by_outputs[outputs](pass);
    pass.tables = pass.tables.subspan(outputs * words_per_row);
    pass.outputs = pass.outputs.subspan(outputs);
    pass.output_checksums = pass.output_checksums.subspan(outputs);
    pass.input_checksums = {};
  } while (!pass.outputs.empty());
}

const Kernel& fastest_kernel() {
  static const Kernel& fastest = avx512_kernel() ? *avx512_kernel()
                                 : avx2_kernel() ? *avx2_kernel()
                                                 : portable_kernel();
  return fastest;
}

}  // namespace shardkeep
