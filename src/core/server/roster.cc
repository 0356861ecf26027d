#include "core/server/roster.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "core/catalog/tuning.h"
#include "core/placement/code.h"

namespace shardkeep {
namespace {

constexpr const char* kNote = "members";

uint64_t origin_in(const wire::StoredRoster& last) {
  uint64_t digest = 0;
  for (const wire::Member& member : last.members()) digest ^= mix(last.cluster(), member.node());
  return digest;
}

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

bool could_be_a_majority(const std::set<std::string_view>& racks, size_t fewest_racks) {
  return 2 * racks.size() > fewest_racks;
}

}  // namespace

Roster::Roster(IdentityStore& disk, const Storage& store, Membership& membership)
    : disk_(disk), store_(store), membership_(membership) {
  if (!stored_.ParseFromString(disk.read_note(kNote))) stored_.Clear();
  if (stored_.cluster() == raw(membership.cluster())) return;
  wire::StoredRoster last = std::exchange(stored_, {});
  stored_.set_cluster(raw(membership.cluster()));
  if (last.members().empty()) return;
  last.clear_last();
  stored_.set_origin(origin_in(last));
  *stored_.mutable_last() = std::move(last);
}

bool Roster::lists(const IdentityStore& disk, NodeId node) {
  wire::StoredRoster stored;
  return stored.ParseFromString(disk.read_note(kNote)) &&
         std::ranges::count(stored.members(), raw(node), &wire::Member::node) > 0;
}

bool Roster::succeeds(ClusterId cluster) const {
  return std::ranges::count(stored_.ancestors(), raw(cluster)) > 0;
}

// A client that follows is told that its sessions do not exist, and may find others of their names.
// So neither the members that are missing nor those that have come from elsewhere may be enough to
// open a session. A member that left with another list counts as both: the last cluster was still
// changing then, and may have members of which this node has never heard.
bool Roster::has_last_cluster_come_here() const {
  std::set<std::string_view> missing;
  int here = 0;
  for (const wire::Member& member : stored_.last().members()) {
    const KnownMember* known = membership_.find(NodeId{member.node()});
    if (known && known->member().origin() == origin()) {
      ++here;
    } else {
      missing.insert(member.rack());
    }
  }
  std::set<std::string_view> foreign;
  for (const auto& [name, known] : membership_.member_list().by_name()) {
    if (known.member().origin() != origin()) foreign.insert(known.member().rack());
  }
  return 2 * here > stored_.last().members_size() &&
         !could_be_a_majority(missing, stored_.last().fewest_racks()) &&
         !could_be_a_majority(foreign, fewest_racks(membership_.settings()));
}

void Roster::succeed_last_cluster() {
  auto& ancestors = *stored_.mutable_ancestors() = stored_.last().ancestors();
  if (ancestors.size() >= kMaxAncestorClusters) ancestors.erase(ancestors.begin());
  ancestors.Add(stored_.last().cluster());
  stored_.clear_last();
  saved_digest_ = 0;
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
  if (stored_.has_last() && has_last_cluster_come_here()) succeed_last_cluster();
  const uint64_t digest = digest_of(list);
  if (std::exchange(saved_digest_, digest) == digest) return;
  wire::StoredRoster roster = stored_;
  roster.set_fewest_racks(fewest_racks(membership_.settings()));
  for (const auto& [name, known] : list.by_name()) {
    if (is_to_remember(list, known)) *roster.add_members() = known.member();
  }
  disk_.write_note(kNote, roster.SerializeAsString());
}

}  // namespace shardkeep
