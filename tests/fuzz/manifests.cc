// Whatever passes for a manifest, a mark and a listing must be safe to build a session's table
// from.
#include "base/check.h"
#include "core/session/log/log_end.h"
#include "core/session/records/log.h"
#include "tests/fuzz/tamper.h"
#include "wire/extent.h"
#include "wire/joined_headers.h"

namespace shardkeep::fuzz {
namespace {

wire::Manifest two_extents() {
  wire::Manifest manifest;
  manifest.set_name("s");
  manifest.set_id(1);
  for (uint64_t position = 0; position < 2; ++position) {
    wire::Extent& extent = *manifest.add_extents();
    extent.set_id(position + 1);
    extent.set_position(position);
    extent.mutable_code()->set_k(1);
    extent.mutable_code()->set_tolerance(1);
    extent.mutable_code()->set_critical_parity(2);
    extent.mutable_code()->set_bulk_parity(1);
    for (uint64_t node = 1; node <= 3; ++node) {
      wire::Holder& holder = *extent.add_slots()->mutable_holder();
      holder.set_node(node);
      holder.set_incarnation(1);
      holder.set_rack(std::to_string(node));
    }
    extent.mutable_mark()->set_owner(1);
    extent.mutable_mark()->set_blocks(2);
  }
  wire::Mark& final_mark = *manifest.mutable_extents(0)->mutable_mark();
  final_mark.set_closed(true);
  final_mark.mutable_last_run()->set_end(2);
  check(is_well_formed(manifest), "the fuzzer starts from a good manifest");
  return manifest;
}

void build_table(FuzzedDataProvider& input) {
  static const wire::Manifest original = two_extents();
  wire::Manifest manifest = original;
  wire::Mark mark = open_extent(manifest).mark();
  wire::Listing listing;
  for (uint32_t number = 0; number < 2; ++number) {
    wire::RecordHeader& header = *listing.add_entries()->mutable_header();
    header.set_number(number);
    header.mutable_block()->set_index(number);
  }
  while (input.remaining_bytes() > 0) {
    tamper(*input.PickValueInArray<google::protobuf::Message*>({&manifest, &mark, &listing}),
           input);
  }
  if (!is_well_formed(manifest) || !is_well_formed(mark)) return;

  for (const auto& entry : listing.entries()) {
    join_header(*listing.mutable_headers(), entry.header());
    listing.add_held(entry.held());
  }
  LogEnd end;
  *end.view.mutable_manifest() = manifest;
  end.mark = mark;
  Log log;
  log.advance(end);
  for (const wire::Extent& extent : manifest.extents()) {
    log.learn(ExtentId{extent.id()}, extent.slots_size() - 1, listing);
  }
  std::ignore = log.last_gap();
  for (uint32_t index = 0; index < std::min(mark.blocks(), 4U); ++index) {
    if (const Version* version = log.certain_version(index)) log.likely_holders(*version);
  }
}

}  // namespace
}  // namespace shardkeep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  shardkeep::fuzz::build_table(input);
  return 0;
}
