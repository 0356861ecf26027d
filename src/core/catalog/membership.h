// Who is in the cluster, who seems to be up, and the cluster's settings.
//
// etcd keeps the member records and the settings, but nodes learn them, and each other's health, by
// gossip. So an outage of etcd changes no hint, and etcd's load does not grow with the square of
// the cluster's size. journal/membership.md has the reasons and the figures.
#pragma once

#include <functional>
#include <memory>

#include "core/catalog/catalog.h"
#include "core/catalog/member_list.h"
#include "core/flow/peers.h"

namespace shardkeep {

class Membership {
 public:
  Membership(Peers& peers, Catalog& catalog);
  ~Membership();

  // Registers this node, and retries for as long as it takes. A node that was a member before
  // rejoins without a quorum. Call this once, after the catalog is open and the incarnation is
  // settled.
  void join(const wire::Member& self);

  // Whether the list has caught up with the member records as they were when this node joined.
  bool ready() const;
  const wire::Member& self() const;
  ClusterId cluster() const;
  std::string alarm() const;  // Empty, or what an operator should look at.

  const MemberList& member_list() const;
  wire::Members list() const;  // For those who have no copy of their own.
  const KnownMember* find(NodeId node) const { return member_list().find(node); }
  bool is_up(NodeId node) const;
  bool is_drained(NodeId node) const;  // By its name or by its rack.

  // Runs, until the Pending is destroyed, whenever a member joins, changes (its incarnation, say),
  // goes down, comes up or is replaced.
  [[nodiscard]] Pending on_member_change(std::function<void(const KnownMember&)> changed);

  const wire::ClusterSettings& settings() const;
  [[nodiscard]] Pending on_settings_change(std::function<void()> changed);
  // The edit may run more than once. Other nodes have the result within about a second.
  [[nodiscard]] Pending change_settings(std::function<void(wire::ClusterSettings&)> edit,
                                        Callback<Ok> done);

  // Takes a member off every list. Its record stays in etcd, marked as forgotten, so that old
  // gossip cannot bring it back. If it is alive after all, it refutes that and is a member again.
  [[nodiscard]] Pending forget(const wire::Member& member, Callback<Ok> done);

  void handle(const wire::Gossip& gossip, Responder respond);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shardkeep
