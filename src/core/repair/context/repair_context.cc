#include "core/repair/context/repair_context.h"

#include "core/catalog/share.h"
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

void learn(RepairContext& ctx, const wire::SessionView& view) {
  ctx.cache.learn(view.manifest().name(),
                  {share(view.manifest(), view.revision()), view.revision(), view.revision()});
}

}  // namespace shardkeep::repair
