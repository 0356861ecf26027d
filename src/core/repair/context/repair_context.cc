#include "core/repair/context/repair_context.h"

#include "core/manifests/share.h"
#include "core/repair/context/stewardship.h"
#include "wire/extent.h"

namespace shardkeep::repair {

wire::SessionView view_of(const RepairContext& ctx, const ManifestRead& read) {
  wire::SessionView view;
  *view.mutable_manifest() = *read.manifest;
  view.set_revision(read.changed_at);
  for (const NodeId node : nodes_of(*read.manifest)) {
    wire::Contact& contact = *view.add_contacts();
    contact.set_node(raw(node));
    contact.set_address(ctx.address_of(node));
  }
  return view;
}

const HoldingView* own_slot_if_unused(const RepairContext& ctx, const wire::Extent& open) {
  const HoldingView* own = nullptr;
  for (int slot = 0; slot < open.slots_size(); ++slot) {
    const NodeId node{open.slots(slot).holder().node()};
    if (ctx.health.is_drained(node)) return nullptr;
    if (node == ctx.self())
      own = ctx.store.find({ExtentId{open.id()}, static_cast<uint32_t>(slot)});
  }
  const bool is_unused = own && !own->state.has_vote();
  return is_unused && votes_by_kind(open, ctx.membership).warm == open.slots_size() ? own : nullptr;
}

void learn(RepairContext& ctx, const wire::SessionView& view) {
  ctx.cache.learn(view.manifest().name(),
                  {share(view.manifest(), view.revision()), view.revision(), view.revision()});
}

}  // namespace shardkeep::repair
