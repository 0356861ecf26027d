// A node starts on a disk whose index has false entries, which RocksDB's checksums have let pass.
// Only bad memory or a bug writes those, so the store may refuse them. It must not stop at an
// assertion, hang, misuse memory, or give a wrong byte.
#include "base/check.h"
#include "sim/cluster/drive.h"
#include "tests/fuzz/tamper.h"
#include "tests/fuzz/used_disk.h"

namespace shardkeep::fuzz {
namespace {

constexpr size_t kDiskBytes = 4 * kMiB;

struct Machine {
  StartedDisk start() { return {process.runtime(), drive.open(process, {}), witness}; }

  sim::World world;
  sim::Process& process = world.spawn("node");
  sim::Drive drive{world, kDiskBytes};
  Witness witness;
};

sim::DiskImage used_image() {
  Machine machine;
  const StartedDisk node = machine.start();
  for (uint32_t commit = 0; commit < kCommits; ++commit) {
    check(commit_changes(*node.store, commit), "the fuzzer starts from a disk with data");
  }
  return machine.drive.image();
}

template <typename Message>
void tamper_as(std::string& value, FuzzedDataProvider& input) {
  Message message;
  if (!message.ParseFromString(value)) return;
  tamper(message, input);
  value = message.SerializeAsString();
}

void splice(std::string& text, FuzzedDataProvider& input) {
  const auto at = input.ConsumeIntegralInRange<size_t>(0, text.size());
  const std::string added = input.ConsumeBytesAsString(input.ConsumeIntegralInRange(0, 8));
  text.replace(at, input.ConsumeBool() ? added.size() : input.ConsumeIntegral<uint8_t>(), added);
}

void forge_entry(decltype(sim::DiskImage::index)& index, FuzzedDataProvider& input) {
  const auto chosen = input.ConsumeIntegralInRange<ptrdiff_t>(0, std::ssize(index) - 1);
  const auto entry = std::next(index.begin(), chosen);
  auto& [key, value] = *entry;
  switch (input.ConsumeIntegralInRange(0, 5)) {
    case 1:
      return splice(value, input);
    case 2:
      index.erase(entry);
      return;
    case 3: {
      std::string other = key;
      splice(other, input);
      index[other] = value;
      return;
    }
    default:
      if (key == disk::kLabelKey) return tamper_as<wire::DiskLabel>(value, input);
      if (key.starts_with(disk::kHoldingPrefix)) return tamper_as<wire::DiskHolding>(value, input);
      return tamper_as<wire::DiskRecord>(value, input);
  }
}

void use(Machine& machine) {
  for (const uint32_t commit : {kCommits + 1, kCommits + 2}) {
    const StartedDisk node = machine.start();
    if (!node.store) return;
    commit_changes(*node.store, commit);
    read_all(*node.store);
    if (const auto key = node.store->holding_from({})) node.store->erase(*key);
    node.store->flush();
  }
}

void start(FuzzedDataProvider& input) {
  static const sim::DiskImage original = used_image();
  sim::DiskImage image = original;
  for (int count = input.ConsumeIntegralInRange(0, 4); count > 0; --count) {
    forge_entry(image.index, input);
  }
  Machine machine;
  machine.drive.set_image(std::move(image));
  if (input.ConsumeBool()) machine.drive.rot(input.ConsumeIntegralInRange({}, kUsedFileBytes));
  use(machine);
}

}  // namespace
}  // namespace shardkeep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  shardkeep::fuzz::start(input);
  return 0;
}
