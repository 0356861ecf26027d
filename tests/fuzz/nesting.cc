// Whatever a node takes as a part of a request, it must be able to store, read back and pass on.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "wire/inspection.h"
#include "wire/message.pb.h"
#include "wire/stored.pb.h"

namespace shardkeep {
namespace {

bool is_taken(const std::string& request) {
  return inspect_request(std::as_bytes(std::span(request))).may_be_parsed &&
         wire::Request().ParseFromString(request);
}

// Random bytes would never nest a hundred deep, so the input also says how to wrap them.
std::string nested_mark(FuzzedDataProvider& input) {
  const auto groups = input.ConsumeIntegralInRange<size_t>(0, 1) * input.ConsumeIntegral<uint8_t>();
  const int marks = input.ConsumeBool() ? input.ConsumeIntegralInRange(0, 40) : 0;
  std::string bytes = std::string(groups, '\x7b') + std::string(groups, '\x7c');
  bytes += input.ConsumeRemainingBytesAsString();
  for (int i = 0; i < marks; ++i) {
    wire::Mark outer;
    wire::Mark& inner = *outer.mutable_successor()->mutable_extent()->mutable_mark();
    if (!inner.ParseFromString(bytes)) break;
    bytes = outer.SerializeAsString();
  }
  return bytes;
}

void pass_on(const std::string& bytes) {
  wire::Request accept;
  if (!accept.mutable_accept()->mutable_mark()->ParseFromString(bytes)) return;
  if (!is_taken(accept.SerializeAsString())) return;
  const wire::Mark& mark = accept.accept().mark();

  wire::StoredEntry entry;
  *entry.mutable_holding()->mutable_vote()->mutable_mark() = mark;
  check(wire::StoredEntry().ParseFromString(entry.SerializeAsString()), "it can be read back");

  wire::Reply reply;
  *reply.mutable_view()->mutable_manifest()->add_extents()->mutable_mark() = mark;
  check(wire::Reply().ParseFromString(reply.SerializeAsString()), "it can be in a reply");

  wire::Request seal;
  wire::Mark& final_mark = *seal.mutable_seal()->mutable_roll()->mutable_final_mark() = mark;
  check(is_taken(seal.SerializeAsString()), "it can be sealed");

  final_mark.clear_sequel();
  wire::Request hint;
  *hint.mutable_manifest_changed()->mutable_manifest()->add_extents()->mutable_mark() = final_mark;
  check(is_taken(hint.SerializeAsString()), "its manifest can be announced");
}

}  // namespace
}  // namespace shardkeep

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  shardkeep::pass_on(shardkeep::nested_mark(input));
  return 0;
}
