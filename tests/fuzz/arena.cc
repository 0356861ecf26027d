// A node starts on an arena with damaged bytes, and with false entries whose checksums are right.
#include "base/check.h"
#include "coding/checksum.h"
#include "core/store/store.h"
#include "sim/world/world.h"
#include "tests/fuzz/tamper.h"

namespace shardkeep::fuzz {
namespace {

using Memory = std::vector<std::byte>;
constexpr size_t kTableBytes = 2 * kKiB;

Result<std::unique_ptr<Store>> open(Memory& memory) {
  static sim::World world;
  static const Runtime runtime = world.spawn("node").runtime();
  static Witness witness;
  return Store::open(runtime, memory, witness, {NodeId{1}, "cluster"}, 0.05);
}

void fill(Store& store, HoldingKey key) {
  wire::StoredHolding state;
  state.set_session("s");
  if (!store.adopt(key, state)) return;
  for (uint32_t number = 0; number < 2; ++number) {
    wire::RecordHeader header;
    header.set_number(number);
    header.mutable_block()->set_size(100);
    const Bytes bytes = store.receive_buffer(100, Purpose::kNewData);
    const auto sum = fragment_checksum(key.extent, 0, {number}, bytes.span);
    std::ignore = store.put(key, header, bytes, sum, Purpose::kNewData);
  }
}

Memory used_arena() {
  Memory memory(kMinArenaBytes);
  const auto store = *open(memory);
  fill(*store, {ExtentId{1}, 0});
  check(store->memory_use().fragments() == 2, "the fuzzer starts from an arena with data");
  return memory;
}

void forge_entry(Memory& memory, FuzzedDataProvider& input) {
  std::vector<std::pair<Place, wire::StoredEntry>> entries;
  scan_entries(memory, [&](Place place, auto& entry) { entries.emplace_back(place, entry); });
  if (entries.empty()) return;
  auto [place, entry] = entries[input.ConsumeIntegralInRange<size_t>(0, entries.size() - 1)];
  tamper(entry, input);
  const bool in_place = input.ConsumeBool();
  const Place last = entries.back().first;
  const uint64_t offset =
      in_place ? place.offset() : round_up(last.offset() + last.size(), kEntryAlignment);
  if (offset + bytes_for(entry) > kTableBytes) return;
  set_table_bytes(memory, kTableBytes);
  Witness unused;
  write_entry(memory, unused, {offset, bytes_for(entry)}, entry);
}

void start(FuzzedDataProvider& input) {
  static const Memory original = used_arena();
  Memory memory = original;
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) {
    forge_entry(memory, input);
  }
  while (input.remaining_bytes() > 0) {
    memory[input.ConsumeIntegralInRange<size_t>(0, kTableBytes)] ^=
        std::byte{input.ConsumeIntegral<uint8_t>()};
  }
  auto opened = open(memory);
  if (!opened) return;
  Store& store = **opened;
  fill(store, {ExtentId{2}, 0});
  while (!store.holdings().empty()) {
    const auto [key, holding] = *store.holdings().begin();
    for (const auto& [id, record] : holding.records) {
      if (store.header(key, id)) store.verify(key, id);
    }
    store.erase(key);
  }
  check(store.memory_use().fragments() == 0, "an empty store has no fragments");
}

}  // namespace
}  // namespace shardkeep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  shardkeep::fuzz::start(input);
  return 0;
}
