#include "core/server/roster.h"

#include "base/hash.h"

namespace shardkeep {
namespace {

constexpr const char* kNote = "members";

// Nothing else knows of a remembered member that has lost its address.
bool is_to_remember(const MemberList& list, const KnownMember& known) {
  return !known.replaced ||
         (list.is_displaced(known) && known.rumour.registered_at() == kRecalledRevision);
}

// It leaves out incarnations, so that a reboot does not have every node rewrite its file.
uint64_t digest_of(const MemberList& list) {
  uint64_t digest = 0;
  for (const auto& [name, known] : list.by_name()) {
    if (is_to_remember(list, known))
      digest ^= mix(known.member().node(), hash_of(known.member().address()));
  }
  return digest;
}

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

void Roster::save() {
  if (!membership_.ready()) return;
  recall();
  const MemberList& list = membership_.member_list();
  if (std::exchange(seen_version_, list.members_version()) == list.members_version()) return;
  const uint64_t digest = digest_of(list);
  if (std::exchange(saved_digest_, digest) == digest) return;
  wire::StoredRoster roster = stored_;
  for (const auto& [name, known] : list.by_name()) {
    if (is_to_remember(list, known)) *roster.add_members() = known.member();
  }
  disk_.write_note(kNote, roster.SerializeAsString());
}

}  // namespace shardkeep
