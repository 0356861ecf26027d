#include "core/membership/registrar.h"

#include <fmt/format.h>

#include <limits>

#include "base/backoff.h"
#include "base/hash.h"
#include "core/membership/tuning.h"

namespace shardkeep {
namespace {

constexpr const char* kPrefix = "members/";

// Keys are in the order of a hash, so any page is a fair sample of the racks.
std::string key_at(uint64_t hash) { return fmt::format("{}{:016x}/", kPrefix, hash); }

std::string key_of(NodeId node) { return fmt::format("stops/{:016x}", raw(node)); }

// A member that was replaced at an address is known to be so only from its successor's record. So
// a record that moves keeps the address, until that member is marked as departed.
void keep_addresses_of(const wire::Rumour& last, wire::Member& record) {
  auto& vacated = *record.mutable_vacated() = last.member().vacated();
  const Revision taken_at = replaces_before(last.member(), last.registered_at());
  if (last.member().address() == record.address() || last.member().departed() || taken_at == 0)
    return;
  if (vacated.size() >= kMaxVacatedAddresses) vacated.DeleteSubrange(0, 1);
  wire::Member::Vacated& entry = *vacated.Add();
  entry.set_address(last.member().address());
  entry.set_taken_at(taken_at);
}

// A new id in another folder may also be that member's machine, which was given a wrong path.
bool lacks_the_volume_of(const wire::Member& other, const wire::Member& self) {
  if (self.moved_at_ms() > other.moved_at_ms() || other.departed()) return false;
  if (other.folder() == self.folder())
    return other.volume() != 0 && other.volume() != self.volume();
  return other.folder() != 0 && self.folder() != 0 && other.node() != self.node();
}

}  // namespace

std::string member_key(const std::string& name) { return key_at(hash_of(name)) + name; }

Pending read_member_records(Catalog& catalog, Callback<MemberRecords> done) {
  return catalog.scan({.prefix = kPrefix}, Consistency::kLinearizable, [done](const auto& page) {
    if (!page) return done(page.error());
    MemberRecords all;
    for (const Catalog::Item& item : page->items) {
      all.as_of = item.as_of;
      if (!all.members.emplace_back().ParseFromString(*item.value)) {
        return done(Error{ErrorCode::kUnavailable, item.key + " is damaged in etcd"});
      }
    }
    done(std::move(all));
  });
}

Registrar::Registrar(Peers& peers, Catalog& catalog, const MemberList& member_list,
                     LocalMember& node)
    : runtime_(peers.runtime()),
      peers_(peers),
      catalog_(catalog),
      member_list_(member_list),
      node_(node),
      next_page_(runtime_.random.next()) {
  register_self();
}

bool Registrar::register_again() {
  if (!std::exchange(is_registered_, false)) return false;
  register_self();
  return true;
}

Revision Registrar::has_vacated(const Address& address) const {
  Revision latest = 0;
  for (const wire::Member::Vacated& entry : record_.vacated()) {
    if (entry.address() == address) latest = std::max(latest, entry.taken_at());
  }
  return latest;
}

void Registrar::register_self() {
  const auto edit = [this](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    if (item.value) {
      predecessor_.emplace().set_registered_at(item.changed_at);
      std::ignore = predecessor_->mutable_member()->ParseFromString(*item.value);
      const wire::Member& other = predecessor_->member();
      const bool may_be_running = other.node() != node_.self().node() && !other.departed() &&
                                  other.address() != node_.self().address();
      const bool is_silent =
          other.node() == silent_namesake_.node() && other.address() == silent_namesake_.address();
      if (may_be_running && !is_silent) return std::nullopt;
      lacks_its_volume_ = !has_registered_ && lacks_the_volume_of(other, node_.self());
      if (lacks_its_volume_) return std::nullopt;
      node_.before_replacing(*predecessor_);
    }
    record_ = node_.self();
    record_.clear_replaces_before();
    if (item.value) keep_addresses_of(*predecessor_, record_);
    is_new_ |= !item.value || predecessor_->member().node() != record_.node();
    if (!is_new_) record_.set_replaces_before(replaces_before(*predecessor_, record_.address()));
    return Catalog::Change{record_.SerializeAsString()};
  };
  const auto on_outcome = [this](const Result<Catalog::Outcome>& outcome) {
    if (lacks_its_volume_) return;
    if (outcome && !outcome->applied && predecessor_) return ask_namesake(predecessor_->member());
    if (outcome) {
      is_registered_ = has_registered_ = true;
      // The member list then has that node as replaced, so that this node's stewards do not wait
      // for it.
      if (predecessor_ && predecessor_->member().node() != node_.self().node()) {
        node_.hear(*predecessor_);
      }
      // Another node of the same name may already have overwritten this registration.
      const bool ours = outcome->item.value == record_.SerializeAsString();
      const Revision registered_at = outcome->item.changed_at - (ours ? 0 : 1);
      node_.announce_self(registered_at, 0, replaces_before(record_, registered_at));
      return expected_ ? read_settings(Consistency::kLinearizable)
                       : count(Consistency::kLinearizable);
    }
    if (!reading_) count(Consistency::kAnyCopy);
    registering_ =
        runtime_.clock.after(runtime_.random.around(back_off()), [this] { register_self(); });
  };
  registering_ =
      catalog_.update(member_key(node_.self().name()), edit, Urgency::kForeground, on_outcome);
}

// A member that is replaced counts as gone for good, with all its data. So a node takes over a name
// only if its holder has not answered for a while (R15). A refused connection is asked again, since
// that member may be restarting.
void Registrar::ask_namesake(const wire::Member& member) {
  Peer& peer = peers_.at(member);
  const Time began = runtime_.clock.now();
  peer.ping();
  registering_ = runtime_.clock.after(kNamesakePatience, [this, &peer, member, began] {
    if (peer.last_heard() >= began) {
      runtime_.counters.add("membership.name_refused");
      namesake_ = member.address();
      return;
    }
    silent_namesake_ = member;
    register_self();
  });
}

// This is the only read whose cost to etcd grows with the cluster.
void Registrar::count(Consistency consistency) {
  const Catalog::Scan scan{.prefix = kPrefix, .limit = 1, .keys_only = true};
  reading_ = catalog_.scan(scan, consistency, [this, consistency](const auto& page) {
    if (!page) return read_again_after(back_off());
    expected_ = page->count;
    read_settings(consistency);
  });
}

void Registrar::read_settings(Consistency consistency) {
  catalog_.set_fleet_size(records());
  reading_ = catalog_.get({std::string(kSettingsKey)}, consistency, [=, this](const auto& items) {
    if (!items) return read_again_after(back_off());
    const Catalog::Item& item = items->front();
    wire::ClusterSettings settings;
    if (item.value && settings.ParseFromString(*item.value)) {
      node_.hear(settings, item.changed_at);
    }
    read_page(consistency);
  });
}

// A page is the share of the hashes that holds about kMembersPerPage records. A node that is
// catching up counts only present members, or a small cluster with a long past would take minutes
// to start.
void Registrar::read_page(Consistency consistency) {
  const uint64_t pages = 1 + std::max((caught_up() ? records() : members()) / kMembersPerPage,
                                      records() / kRecordsPerLargePage);
  const uint64_t page = next_page_++ % pages;
  const uint64_t span = std::numeric_limits<uint64_t>::max() / pages;
  const Catalog::Scan scan{
      .prefix = kPrefix,
      .after = key_at(page * span),
      .limit = 4 * std::max(kMembersPerPage, static_cast<uint32_t>(records() / pages)),
      .before = page + 1 < pages ? key_at((page + 1) * span) : ""};
  reading_ = catalog_.scan(scan, consistency, [this](const auto& read) {
    if (!read) return read_again_after(back_off());
    for (const Catalog::Item& item : read->items) {
      wire::Rumour rumour;
      rumour.set_registered_at(item.changed_at);
      if (rumour.mutable_member()->ParseFromString(*item.value)) node_.hear(rumour);
    }
    // The pause grows with the cluster, so that all nodes together read at most 500 pages a second
    // while they start, and 40 once they have caught up.
    const auto count = static_cast<int64_t>(members());
    read_again_after(caught_up() ? 5s + 25ms * count : 250ms + 2ms * count);
  });
}

void Registrar::read_again_after(Duration mean) {
  reading_ = runtime_.clock.after(runtime_.random.around(mean), [this] {
    expected_ ? read_settings(Consistency::kAnyCopy) : count(Consistency::kAnyCopy);
  });
}

uint64_t Registrar::records() const {
  return std::max<uint64_t>(member_list_.by_name().size(), expected_.value_or(0));
}

// An estimate without the former members. The records that are known are a fair sample of all.
uint64_t Registrar::members() const {
  const uint64_t known = member_list_.by_name().size();
  return known == 0 ? records() : records() * member_list_.size() / known;
}

Duration Registrar::back_off() { return kRegistrarBackoff.delay(retries_++); }

Pending leave_stop_notice(Catalog& catalog, NodeId node, Callback<Ok> done) {
  const auto edit = [](const Catalog::Item&) { return Catalog::Change{"stopped"}; };
  return catalog.update(key_of(node), edit, Urgency::kForeground, [done](const auto& outcome) {
    done(outcome ? Status(Ok{}) : outcome.error());
  });
}

Pending find_stop_notices(Catalog& catalog, const std::vector<NodeId>& nodes,
                          Callback<std::vector<Revision>> done) {
  std::vector<std::string> keys;
  keys.reserve(nodes.size());
  for (const NodeId node : nodes) keys.push_back(key_of(node));
  return catalog.get(std::move(keys), Consistency::kAnyCopy, [done](const auto& items) {
    if (!items) return done(items.error());
    std::vector<Revision> found;
    for (const auto& item : *items) found.push_back(item.value ? item.changed_at : 0);
    done(std::move(found));
  });
}

}  // namespace shardkeep
