// An export decodes to what was encoded, however its bytes are cut into pieces, and no other input
// does. The input chooses the blocks, the pieces and the damage.
#include <fuzzer/FuzzedDataProvider.h>

#include "app/client/export_format.h"
#include "base/check.h"
#include "coding/checksum.h"

namespace {

using namespace shardkeep;
using namespace shardkeep::export_format;
using Memory = std::vector<std::byte>;

// Decodes and encodes again. The result is empty if the input is refused.
Memory recoded(ByteView input, size_t piece_bytes) {
  Decoder decoder;
  std::vector<Entry> entries;
  while (!input.empty()) {
    ByteView piece = input.first(std::min(piece_bytes, input.size()));
    input = input.subspan(piece.size());
    while (!piece.empty()) {
      const auto entry = decoder.next(piece);
      if (!entry) return {};
      if (*entry) entries.push_back(**entry);
    }
  }
  if (!decoder.check_end()) return {};
  Encoder encoder;
  encoder.begin(*decoder.options());
  for (const auto& [block, owner] : entries) {
    encoder.announce(block.data.size(), checksum(block.data), *block.critical, block.name);
    encoder.add(block.data);
  }
  encoder.end();
  return encoder.take();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const size_t piece_bytes = input.ConsumeIntegralInRange(1, 256);
  Encoder encoder;
  encoder.begin({input.ConsumeIntegral<uint32_t>(), input.ConsumeIntegral<uint32_t>(),
                 std::chrono::milliseconds(input.ConsumeIntegral<uint32_t>()),
                 input.ConsumeBool()});
  bool is_honest = true;
  while (input.ConsumeBool()) {
    const Memory block = input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange(0, 40));
    // A frame with a right checksum may still claim any size.
    const uint32_t claimed = input.ConsumeBool() ? input.ConsumeIntegral<uint32_t>() : block.size();
    is_honest &= claimed == block.size();
    encoder.announce(claimed, checksum(block), input.ConsumeBool(),
                     input.ConsumeRandomLengthString(kMaxNameBytes));
    encoder.add(block);
  }
  encoder.end();
  const Memory sound = encoder.take();
  check((recoded(sound, piece_bytes) == sound) == is_honest, "an export is read as it was written");

  Memory damaged = sound;
  const auto at = input.ConsumeIntegralInRange<ptrdiff_t>(0, std::ssize(sound));
  const auto cut = input.ConsumeIntegralInRange<ptrdiff_t>(0, std::ssize(sound) - at);
  const Memory added = input.ConsumeRemainingBytes<std::byte>();
  damaged.insert(damaged.erase(damaged.begin() + at, damaged.begin() + at + cut), added.begin(),
                 added.end());
  check(damaged == sound || recoded(damaged, piece_bytes).empty(), "a damaged export is refused");
  return 0;
}
