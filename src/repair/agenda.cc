#include "repair/agenda.h"

#include <algorithm>

#include "coding/reed_solomon.h"
#include "repair/casting.h"
#include "repair/tidy.h"
#include "repair/trim.h"

namespace shardkeep::repair {
namespace {

constexpr int kHeadersPerMessage = 256;

constexpr const char* kNoSlots =
    "too few of an extent's slots are on nodes that are up and have room: add racks or memory, or "
    "bring nodes back";

// Finds what the keepers of one extent lack.
class Stocking {
 public:
  Stocking(Workshop& shop, const Findings& findings, const ExtentState& state, const Cast& cast,
           Agenda& agenda)
      : shop_(shop), findings_(findings), state_(state), cast_(cast), agenda_(agenda) {}

  void plan() {
    plan_headers();
    for (const LiveRecord& record : state_.live) {
      const int missing = record.wanted - static_cast<int>(record.held.count());
      // Without a surplus, which this very visit may free.
      const int margin = std::min(record.margin, record.wanted - state_.k());
      agenda_.blocks.emplace_back(record.header->block().index(),
                                  BlockState{.margin = static_cast<int8_t>(margin),
                                             .degraded = record.margin >= 0 && missing > 0,
                                             .seen = true});
      plan_copies(record);
      if (record.margin < 0 || missing <= 0) continue;
      agenda_.bytes_left += missing * size_of(record);
      plan_rebuild(record, missing - static_cast<int>((cast_.awaited & ~record.held).count()));
    }
  }

 private:
  // A slot that changes hands gets every header, superseded or not (R9). The others get those that
  // have grown scarce.
  void plan_headers() {
    const wire::Code& code = state_.extent.code();
    const size_t enough = std::max(code.k() + code.bulk_parity(), code.tolerance() + 1);
    std::vector<const wire::RecordHeader*> scarce;
    for (const wire::RecordHeader* header : state_.logged) {
      const size_t copies = state_.header_copies(id_of(*header)) + cast_.awaited.count();
      if (copies < enough) scarce.push_back(header);
    }
    for (int slot = 0; slot < state_.width(); ++slot) {
      const Stock* keeper = cast_.keepers[slot];
      if (!keeper) continue;
      const bool changes_hands = state_.stock.slots[slot].incoming || !keeper->is_listed();
      send_headers(slot, *keeper, changes_hands ? state_.logged : scarce);
    }
  }

  void send_headers(int slot, const Stock& keeper,
                    const std::vector<const wire::RecordHeader*>& headers) {
    wire::Adopt* page = nullptr;
    const auto turn_page = [&] {
      agenda_.adoptions.push_back(
          {keeper.node, adopt_request(findings_.manifest, state_.extent, slot)});
      agenda_.adoptions.back().request.set_priority(wire::REPAIR_NO_MARGIN);
      page = agenda_.adoptions.back().request.mutable_adopt();
    };
    if (!keeper.is_listed()) turn_page();
    for (const wire::RecordHeader* header : headers) {
      if (keeper.has_header(id_of(*header))) continue;
      if (!page || page->headers_size() == kHeadersPerMessage) turn_page();
      *page->add_headers() = *header;
    }
  }

  // What a holder that is up hands over needs no decoding. That goes for lost blocks too.
  void plan_copies(const LiveRecord& record) {
    for (int slot = 0; slot < state_.width(); ++slot) {
      const Stock* keeper = cast_.keepers[slot];
      if (!keeper || !record.held[slot] || keeper->has_fragment(record.id)) continue;
      if (surplus_of(record.held, record.wanted, cast_.staying)[slot]) continue;
      agenda_.bytes_left += size_of(record);
      wire::Restore& restore = add_restore(record, slot, wire::MAINTENANCE);
      add_site(*restore.add_sources(), slot, state_.stock.slots[slot].holder);
    }
  }

  void plan_rebuild(const LiveRecord& record, int count) {
    if (count <= 0) return;
    std::vector<int> slots = slots_for(record);
    if (std::ssize(slots) < count && agenda_.obstacle.empty()) agenda_.obstacle = kNoSlots;
    slots.resize(std::min<size_t>(slots.size(), count));
    if (slots.empty()) return;
    wire::Restore& restore = add_restore(record, slots[0], priority_of(record));
    for (size_t i = 1; i < slots.size(); ++i) {
      add_site(*restore.add_others(), slots[i], *cast_.keepers[slots[i]]);
    }
    for (int slot = 0; slot < state_.width(); ++slot) {
      if (!record.held[slot]) continue;
      const auto& [holder, incoming] = state_.stock.slots[slot];
      add_site(*restore.add_sources(), slot, holder.has_fragment(record.id) ? holder : *incoming);
      agenda_.restores.back().helpers[slot] = cast_.staying[slot] && cast_.keepers[slot];
    }
  }

  // Low slots first: reads from them need no decoding, and trimming keeps them.
  std::vector<int> slots_for(const LiveRecord& record) const {
    std::vector<int> slots;
    for (int slot = 0; slot < state_.width(); ++slot) {
      const Stock* keeper = cast_.keepers[slot];
      if (keeper && !record.held[slot] && !shop_.health.is_shunned(keeper->node)) {
        slots.push_back(slot);
      }
    }
    std::ranges::stable_sort(
        slots, {}, [&](int slot) { return shop_.health.fitness(cast_.keepers[slot]->node); });
    return slots;
  }

  wire::Priority priority_of(const LiveRecord& record) const {
    if (record.margin == 0) return wire::REPAIR_NO_MARGIN;
    if (!record.critical) return wire::REPAIR_BULK;
    const wire::Extent& open = open_extent(findings_.manifest);
    const bool resumed = open.after_resume() || open.mark().owner() != findings_.mark.owner();
    return resumed ? wire::REPAIR_RESUMED : wire::REPAIR_CRITICAL;
  }

  wire::Restore& add_restore(const LiveRecord& record, int slot, wire::Priority priority) {
    Errand& errand = agenda_.restores.emplace_back(Errand{cast_.keepers[slot]->node});
    errand.request.set_priority(shop_.settings().unpaced() ? wire::REPAIR_BULK : priority);
    wire::Restore& restore = *errand.request.mutable_restore();
    restore.set_extent(raw(state_.id));
    restore.set_slot(slot);
    restore.set_k(state_.k());
    *restore.mutable_header() = *record.header;
    return restore;
  }

  static void add_site(wire::Restore::Site& site, int slot, const Stock& stock) {
    site.set_slot(slot);
    site.set_node(raw(stock.node));
  }

  uint64_t size_of(const LiveRecord& record) const {
    return fragment_size(record.header->block().size(), state_.k());
  }

  Workshop& shop_;
  const Findings& findings_;
  const ExtentState& state_;
  const Cast& cast_;
  Agenda& agenda_;
};

}  // namespace

Agenda draw_up_agenda(Workshop& shop, const Findings& findings) {
  Agenda agenda;
  for (const wire::Extent& extent : findings.manifest.extents()) {
    const auto stock = findings.census.extents.find(ExtentId{extent.id()});
    if (stock == findings.census.extents.end()) continue;
    const ExtentState state(findings, extent, stock->second);
    const Cast cast = cast_slots(shop, findings, state, agenda);
    plan_releases(findings, state, cast.staying, agenda);
    Stocking(shop, findings, state, cast, agenda).plan();
  }
  std::ranges::stable_sort(agenda.restores, {},
                           [](const Errand& errand) { return errand.request.priority(); });
  return agenda;
}

}  // namespace shardkeep::repair
