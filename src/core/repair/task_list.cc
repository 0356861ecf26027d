#include "core/repair/task_list.h"

namespace shardkeep::repair {
namespace {

template <typename Order>
NodeId node_of(const Order& order) {
  return order.cast->keepers[order.slot]->node;
}

void set_site(wire::Restore::Site& site, const Stock& stock) {
  site.set_slot(stock.slot);
  site.set_node(raw(stock.node));
}

Errand errand_for(const AdoptOrder& order, const wire::Manifest& manifest) {
  Errand errand{node_of(order), adopt_request(manifest, order.cast->state.extent, order.slot)};
  errand.request.set_priority(wire::REPAIR_NO_MARGIN);
  for (const uint32_t index : order.records) {
    order.cast->state.stock.at(index).copy_header_to(
        *errand.request.mutable_adopt()->add_headers());
  }
  return errand;
}

Errand errand_for(const RestoreOrder& order, wire::Priority priority) {
  const ExtentState& state = order.cast->state;
  const ListedRecord record = state.stock.at(order.record);
  Errand errand{node_of(order)};
  errand.request.set_priority(priority);
  wire::Restore& restore = *errand.request.mutable_restore();
  restore.set_extent(raw(state.id));
  restore.set_slot(order.slot);
  restore.set_k(state.k());
  record.copy_header_to(*restore.mutable_header());
  if (record.fragments()[order.slot]) {
    set_site(*restore.add_sources(), state.stock.slots[order.slot].holder);
    return errand;
  }
  for (int slot = 0; slot < state.width(); ++slot) {
    const Stock* keeper = order.cast->keepers[slot];
    if (order.others[slot]) set_site(*restore.add_others(), *keeper);
    if (!record.fragments()[slot]) continue;
    const auto& [holder, incoming] = state.stock.slots[slot];
    set_site(*restore.add_sources(), holder.has_fragment(record) ? holder : *incoming);
    errand.helpers[slot] = state.staying[slot] && keeper;
  }
  return errand;
}

}  // namespace

Errands adoptions_of(const Orders& orders, const wire::Manifest& manifest) {
  return [&, next = size_t{0}](const std::set<NodeId>& failing) mutable -> std::optional<Errand> {
    while (next < orders.adoptions.size()) {
      const AdoptOrder& order = orders.adoptions[next++];
      if (!failing.contains(node_of(order))) return errand_for(order, manifest);
    }
    return std::nullopt;
  };
}

Errands restores_of(const Orders& orders) {
  return [&orders, queue = orders.restores.begin(),
          next = size_t{0}](const std::set<NodeId>& failing) mutable -> std::optional<Errand> {
    for (; queue != orders.restores.end(); ++queue, next = 0) {
      while (next < queue->second.size()) {
        const RestoreOrder& order = queue->second[next++];
        if (!failing.contains(node_of(order))) return errand_for(order, queue->first);
      }
    }
    return std::nullopt;
  };
}

}  // namespace shardkeep::repair
