// The preload without its appends: sessions are placed by the production rules, and their blocks
// put straight into the nodes' memory.
#pragma once

#include "core/manifests/manifests.h"
#include "lab/fleet/cluster.h"
#include "lab/loadgen/plan.h"

namespace shardkeep::fleet {

struct PreloadedSession {
  load::SessionPlan plan;
  size_t host = 0;
  std::string parent;  // Empty, or the session that it is a fork of. The parent names itself.
  wire::Manifest manifest;
  std::vector<PreloadedExtent> extents;  // The nodes' records point here.
  // The nodes of the slots that got fragments, for each extent in turn.
  std::vector<const Node*> first_holders;

  // A session without traffic gets no handle until it is resumed, since that would send nothing.
  bool is_parked() const;
};

// Every node is ready. Sessions take their turns extent by extent, as if they all grew at once.
void preload(Cluster& cluster, std::deque<PreloadedSession>& sessions);

// Enters preloaded sessions into the catalog, as a gateway would.
class Publisher {
 public:
  Publisher(Cluster& cluster, Process& process, std::function<void()> ready);

  // One at a time.
  void create(wire::Manifest manifest, std::function<void(const ManifestRead&)> done);
  void announce(const wire::Manifest& manifest, Revision revision);

 private:
  const Cluster& cluster_;
  Process& process_;
  std::vector<std::unique_ptr<Kv>> connections_;
  Catalog catalog_;
  Peers peers_;
  Membership empty_membership_;
  Manifests manifests_;
  Pending step_;
};

}  // namespace shardkeep::fleet
