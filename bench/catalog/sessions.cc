#include "sessions.h"

#include <fmt/format.h>

#include <cmath>

namespace shardkeep::catalogbench {
namespace {

using EditAction = Manifests::EditAction;

constexpr int kWidth = 14;

void add_extent(wire::Manifest& manifest, uint64_t id, Random& random) {
  if (const int count = manifest.extents_size(); count > 0) {
    wire::Mark& mark = *manifest.mutable_extents(count - 1)->mutable_mark();
    mark.set_closed(true);
    mark.mutable_last_run()->set_end(256);
  }
  wire::Extent& extent = *manifest.add_extents();
  extent.set_id(id);
  extent.set_position(manifest.extents_size() - 1);
  extent.mutable_mark()->set_owner(random.next());
  wire::Code& code = *extent.mutable_code();
  code.set_k(8);
  code.set_tolerance(3);
  code.set_critical_parity(4);
  code.set_bulk_parity(2);
  for (int slot = 0; slot < kWidth; ++slot) {
    wire::Holder& holder = *extent.add_slots()->mutable_holder();
    holder.set_node(random.next());
    holder.set_incarnation(random.next());
    holder.set_rack(fmt::format("rack{}", 100 + slot));
  }
}

EditAction change_sealed_slots(wire::Manifest& manifest, bool with_incoming,
                               void (*change)(wire::Slot&)) {
  if (manifest.extents(0).slots(0).has_incoming() != with_incoming) return EditAction::kLeave;
  for (wire::Extent& extent : *manifest.mutable_extents()) {
    if (extent.mark().closed()) change(*extent.mutable_slots(0));
  }
  return EditAction::kSwap;
}

}  // namespace

std::string session_name(int session) { return fmt::format("agent-session-{}", session); }

SessionId session_id(int session) { return SessionId(session + 1); }

// 1 to 8 GiB as in the workloads (Pareto, shape 1.2), in extents of 512 MiB.
wire::Manifest draw_manifest(int session, Random& random) {
  const double share = static_cast<double>(random.below(1000)) / 1000 * (1 - std::pow(8, -1.2));
  const double extents = 2 * std::pow(1 - share, -1 / 1.2);
  wire::Manifest manifest;
  manifest.set_name(session_name(session));
  manifest.set_id(raw(session_id(session)));
  while (manifest.extents_size() < extents) add_extent(manifest, random.next(), random);
  return manifest;
}

Manifests::Edit rolling(Random& random) {
  return [&random, id = random.next()](wire::Manifest& manifest) {
    if (manifest.extents().rbegin()->id() == id) return EditAction::kLeave;
    add_extent(manifest, id, random);
    return EditAction::kSwap;
  };
}

EditAction name_incoming(wire::Manifest& manifest) {
  return change_sealed_slots(manifest, false, [](wire::Slot& slot) {
    *slot.mutable_incoming() = slot.holder();
    slot.mutable_incoming()->set_rack("rack200");
  });
}

EditAction retire_holder(wire::Manifest& manifest) {
  return change_sealed_slots(manifest, true, [](wire::Slot& slot) {
    *slot.mutable_holder() = slot.incoming();
    slot.clear_incoming();
  });
}

}  // namespace shardkeep::catalogbench
