#include "core/membership/registrar.h"

#include <fmt/format.h>

#include <limits>

#include "base/backoff.h"
#include "base/hash.h"
#include "core/catalog/roster.h"
#include "core/membership/tuning.h"

namespace shardkeep {
namespace {

// Keys are in the order of a hash, so any page is a fair sample of the racks.
std::string key_at(uint64_t hash) { return fmt::format("{}{:016x}/", kMemberKeyPrefix, hash); }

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

}  // namespace

std::string member_key(const std::string& name) { return key_at(hash_of(name)) + name; }

KvRange some_member_keys(const std::string& prefix, uint32_t limit) {
  return {
      .key = prefix + kMemberKeyPrefix, .end = prefix + kMemberKeyPrefix + '\xff', .limit = limit};
}

Pending read_member_records(Catalog& catalog, Callback<MemberRecords> done) {
  return catalog.scan(
      {.prefix = kMemberKeyPrefix}, Consistency::kLinearizable, [done](const auto& page) {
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
                     LocalMember& node, Claimant& claimant)
    : runtime_(peers.runtime()),
      peers_(peers),
      catalog_(catalog),
      member_list_(member_list),
      node_(node),
      claimant_(claimant),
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

// Only this node writes its stamp, so that need not be read with the record.
void Registrar::register_self() {
  if (has_registered_ || !node_.self().has_disk()) return swap_record({});
  registering_ =
      catalog_.get({DiskStamp::key_of(NodeId{node_.self().node()})}, Consistency::kLogged,
                   [this](const auto& items) {
                     items ? swap_record(DiskStamp::parse(items->front().value)) : register_later();
                   });
}

std::optional<Catalog::Change> Registrar::edit_record(const Catalog::Item& item, DiskStamp stamp) {
  const wire::Claim claim = claimant_.claim();
  Catalog::Change change;
  uint64_t handovers = 1;
  objection_.clear();
  if (item.value) {
    predecessor_.emplace().set_registered_at(item.changed_at);
    std::ignore = predecessor_->mutable_member()->ParseFromString(*item.value);
    const wire::Member& other = predecessor_->member();
    const bool is_another = other.node() != claim.node();
    const bool may_be_running =
        is_another && !other.departed() && other.address() != node_.self().address();
    const bool is_silent =
        other.node() == silent_namesake_.node() && other.address() == silent_namesake_.address();
    if (may_be_running && !is_silent) return std::nullopt;
    if (!claimant_.may_replace()) objection_ = objection_to(claim, other, stamp);
    if (!objection_.empty()) return std::nullopt;
    node_.before_replacing(*predecessor_);
    const bool drops_its_disk = !is_another && other.has_disk() && !claim.has_disk();
    if (drops_its_disk || is_another || other.departed()) {
      wire::Stored renounced;
      renounced.set_value(claimant_.renounce(stamp).text());
      change.also_write = {
          {DiskStamp::key_of(NodeId{claim.node()}), renounced.SerializeAsString()}};
    }
    handovers = std::max(handovers, other.handovers() + (is_another || drops_its_disk ? 1 : 0));
  }
  if (change.also_write.empty() && is_behind(claim, stamp)) claimant_.overtake(stamp);
  record_ = node_.self();
  record_.set_handovers(std::max(handovers, claim.handovers()));
  record_.clear_replaces_before();
  if (item.value) keep_addresses_of(*predecessor_, record_);
  is_new_ |= !item.value || predecessor_->member().node() != record_.node();
  if (!is_new_) record_.set_replaces_before(replaces_before(*predecessor_, record_.address()));
  change.value = record_.SerializeAsString();
  return change;
}

void Registrar::swap_record(DiskStamp stamp) {
  const auto edit = [this, stamp](const Catalog::Item& item) { return edit_record(item, stamp); };
  const auto on_outcome = [this](const Result<Catalog::Outcome>& outcome) {
    if (outcome && !objection_.empty())
      return claimant_.on_refusal(refusal_of(node_.self().name(), objection_));
    if (outcome && !outcome->applied && predecessor_) return ask_namesake(predecessor_->member());
    if (outcome && record_.cold_incarnations_size() != node_.self().cold_incarnations_size())
      return register_later();
    if (outcome) {
      is_registered_ = has_registered_ = true;
      claimant_.on_registration(record_.handovers());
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
    register_later();
  };
  registering_ =
      catalog_.update(member_key(node_.self().name()), edit, Urgency::kForeground, on_outcome);
}

void Registrar::register_later() {
  if (!reading_) count(Consistency::kAnyCopy);
  registering_ =
      runtime_.clock.after(runtime_.random.around(back_off()), [this] { register_self(); });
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
  const Catalog::Scan scan{.prefix = kMemberKeyPrefix, .limit = 1, .keys_only = true};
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
      .prefix = kMemberKeyPrefix,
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
