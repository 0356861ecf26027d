#include "core/holder/partial_fragments.h"

#include <algorithm>

#include "core/holder/tuning.h"

namespace shardkeep {

PartialFragments::Progress PartialFragments::add(const Name& name, size_t fragment_bytes,
                                                 size_t offset, Bytes piece) {
  const auto known = partials_.find(name);
  if (known != partials_.end() && known->second.fragment_bytes != fragment_bytes) {
    end(known, Progress::kDropped);
  }
  const auto [entry, is_new] = partials_.try_emplace(name, Partial{fragment_bytes});
  Partial& partial = entry->second;
  if (is_new) {
    const std::string& session = store_.find(name.first)->state.session();
    partial.tenant = session.substr(0, session.find('/') + 1);  // Empty if there is no tenant.
    by_tenant_[partial.tenant].insert(name);
  }
  partial.last_piece = clock_.now();
  partial.received.add(offset, offset + piece.size());
  if (!make_room_for(partial.tenant) || partial.received.ranges().size() > kMaxPartialRanges) {
    return end(entry, Progress::kDropped);
  }
  if (!sweep_) drop_idle_later();

  const bool is_whole = partial.received == RangeSet(0, fragment_bytes);
  const size_t charge = std::max(piece.size(), kLeastPieceCharge);
  if (partial.in_arena.size() == 0 && !is_whole && heap_bytes_ + charge <= kMaxPartialBytes) {
    partial.on_heap.emplace_back(offset, std::move(piece));
    partial.heap_bytes += charge;
    heap_bytes_ += charge;
    return {};
  }
  if (partial.in_arena.size() == 0 && !move_to_arena(partial)) return end(entry, Progress::kFull);
  copy_bytes(piece.span, partial.in_arena.span.subspan(offset));
  if (is_whole) return end(entry, Progress::kWhole);
  if (!partial.counted) {
    partial.counted = store_.unlisted().add(store_.find(name.first)->state.session(),
                                            std::max(fragment_bytes, kLeastPieceCharge));
  }
  return {};
}

// A full table costs the tenant that has the most in it, so that none can keep the others out.
bool PartialFragments::make_room_for(const std::string& tenant) {
  if (partials_.size() <= kMaxPartials) return true;
  const auto count = [](const auto& entry) { return entry.second.size(); };
  const std::set<Name>& most = std::ranges::max_element(by_tenant_, {}, count)->second;
  if (most.size() == by_tenant_.at(tenant).size()) return false;
  end(partials_.find(*most.begin()), Progress::kDropped);
  return true;
}

bool PartialFragments::move_to_arena(Partial& partial) {
  partial.in_arena = store_.receive_buffer(partial.fragment_bytes, Purpose::kNewData);
  if (partial.in_arena.size() == 0) return false;
  for (const auto& [offset, piece] : std::exchange(partial.on_heap, {})) {
    copy_bytes(piece.span, partial.in_arena.span.subspan(offset));
  }
  heap_bytes_ -= std::exchange(partial.heap_bytes, 0);
  return true;
}

PartialFragments::Progress PartialFragments::end(Partials::iterator partial,
                                                 Progress::State state) {
  heap_bytes_ -= partial->second.heap_bytes;
  const auto names = by_tenant_.find(partial->second.tenant);
  names->second.erase(partial->first);
  if (names->second.empty()) by_tenant_.erase(names);
  const auto ended = partials_.extract(partial);
  return {state, state == Progress::kWhole ? ended.mapped().in_arena : Bytes{}};
}

void PartialFragments::drop_idle_later() {
  sweep_ = clock_.after(kPartialLifetime, [this] {
    sweep_ = nullptr;
    for (auto next = partials_.begin(); next != partials_.end();) {
      const auto partial = next++;
      if (clock_.now() - partial->second.last_piece >= kPartialLifetime) {
        end(partial, Progress::kDropped);
      }
    }
    if (!partials_.empty()) drop_idle_later();
  });
}

}  // namespace shardkeep
