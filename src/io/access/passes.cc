#include "io/access/passes.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/paxos/mark.h"
#include "wire/extent.h"
#include "wire/relay.h"

namespace shardkeep {
namespace {

// No voucher's statement begins with a word.
std::string statement_of(uint64_t extent, const wire::Pass& pass) {
  return fmt::format("pass.{:x}.{}.{}", extent, pass.records(), pass.session());
}

}  // namespace

void add_passes(const TokenKeys& keys, wire::SessionView& view) {
  for (wire::SessionView& ancestor : *view.mutable_ancestors()) {
    if (ancestor.manifest().forkable().snapshots().empty()) continue;
    const wire::Snapshot& snapshot = ancestor.manifest().forkable().snapshots(0);
    for (wire::Extent& extent : *ancestor.mutable_manifest()->mutable_extents()) {
      if (std::ranges::count(snapshot.extents(), extent.id()) == 0) continue;
      wire::Pass& pass = *extent.mutable_pass();
      pass.set_session(view.manifest().name());
      const bool is_the_last = extent.position() == snapshot.at().position();
      pass.set_records(length_of(is_the_last ? snapshot.at().mark() : extent.mark()));
      pass.set_signature(keys.vouch_for(statement_of(extent.id(), pass)));
    }
  }
}

const std::string* heir_in(const TokenKeys& keys, const wire::Request& request) {
  const wire::SlotRef& slot = slot_with_pass(request);
  const wire::Pass& pass = slot.pass();
  const auto is_covered = [&](uint32_t number) { return number < pass.records(); };
  const bool is_valid =
      slot.has_pass() && std::ranges::all_of(request.load().numbers(), is_covered) &&
      (!request.has_get() || (is_covered(request.get().number()) &&
                              std::ranges::all_of(request.get().further(), is_covered))) &&
      keys.is_vouched_for(statement_of(slot.extent(), pass), pass.signature());
  return is_valid ? &pass.session() : nullptr;
}

wire::Request within_its_pass(wire::Request list) {
  const wire::List& asked = list.list();
  const RangeSet numbers =
      asked.has_only() ? numbers_in(asked.only()) : RangeSet(asked.from(), UINT32_MAX);
  *list.mutable_list()->mutable_only() = ranges_of(numbers.below(asked.slot().pass().records()));
  return list;
}

}  // namespace shardkeep
