#include "core/server/roster.h"

#include <algorithm>

#include "core/catalog/tuning.h"

namespace shardkeep {
namespace {

constexpr const char* kNote = "members";

}  // namespace

Roster::Roster(IdentityStore& disk, const Storage& store, Membership& membership)
    : disk_(disk), store_(store), membership_(membership) {
  if (!stored_.ParseFromString(disk.read_note(kNote))) stored_.Clear();
  if (stored_.cluster() == raw(membership.cluster())) return;
  if (stored_.last_cluster() != 0) stored_.clear_ancestors();  // They were never inherited.
  stored_.set_last_cluster(stored_.cluster());
  stored_.clear_last_members();
  for (const wire::Member& member : stored_.members()) stored_.add_last_members(member.node());
  stored_.clear_members();
  stored_.set_cluster(raw(membership.cluster()));
}

// The last cluster's ancestors count only once it has become one itself.
bool Roster::succeeds(ClusterId cluster) const {
  return stored_.last_cluster() == 0 && cluster != membership_.cluster() &&
         std::ranges::count(stored_.ancestors(), raw(cluster)) > 0;
}

// A node that has moved alone, as to a namesake in another etcd, must not draw clients after it.
void Roster::succeed_last_cluster() {
  const auto here = std::ranges::count_if(
      stored_.last_members(), [this](uint64_t node) { return membership_.find(NodeId{node}); });
  if (2 * here <= stored_.last_members_size()) return;
  auto& ancestors = *stored_.mutable_ancestors();
  if (ancestors.size() >= kMaxAncestorClusters) ancestors.erase(ancestors.begin());
  ancestors.Add(stored_.last_cluster());
  stored_.clear_last_cluster();
  stored_.clear_last_members();
}

void Roster::recall() {
  if (!membership_.ready()) return;
  google::protobuf::RepeatedPtrField<wire::Member> remembered;
  remembered.Swap(stored_.mutable_members());
  if (!store_.anchor().unchecked() && !membership_.has_etcd_gone_back()) return;
  for (const wire::Member& member : remembered) membership_.recall(member);
}

Status Roster::save() {
  recall();
  const MemberList& list = membership_.member_list();
  if (!membership_.ready() || list.members_version() == saved_version_) return Ok{};
  succeed_last_cluster();
  wire::StoredRoster roster = stored_;
  for (const auto& [name, known] : list.by_name()) {
    if (!known.replaced) *roster.add_members() = known.member();
  }
  Status written = disk_.write_note(kNote, roster.SerializeAsString());
  if (written) saved_version_ = list.members_version();
  return written;
}

}  // namespace shardkeep
