#include "core/server/roster.h"

namespace shardkeep {
namespace {

constexpr const char* kNote = "members";

}  // namespace

Roster::Roster(IdentityStore& disk, const Storage& store, Membership& membership)
    : disk_(disk), store_(store), membership_(membership) {
  if (!stored_.ParseFromString(disk.read_note(kNote))) stored_.Clear();
  if (stored_.cluster() != raw(membership.cluster())) stored_.Clear();
  stored_.set_cluster(raw(membership.cluster()));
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
  wire::StoredRoster roster = stored_;
  for (const auto& [name, known] : list.by_name()) {
    if (!known.replaced) *roster.add_members() = known.member();
  }
  Status written = disk_.write_note(kNote, roster.SerializeAsString());
  if (written) saved_version_ = list.members_version();
  return written;
}

}  // namespace shardkeep
