#include "core/membership/membership.h"

#include <fmt/format.h>

#include "base/check.h"
#include "core/catalog/tuning.h"
#include "core/membership/tuning.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

bool is_newer(const Catalog::Item& item, std::optional<Revision> than) {
  return than && item.changed_at > *than;
}

Error overtaken() { return {ErrorCode::kFenced, "a later change has overtaken this one"}; }

}  // namespace

Membership::Membership(Peers& peers, Catalog& catalog)
    : runtime_(peers.runtime()),
      peers_(peers),
      catalog_(catalog),
      process_(runtime_.random.next()),
      member_list_(peers, [this](const KnownMember& peer) { on_change(peer); }) {}

void Membership::join(const wire::Member& self, Claimant& claimant) {
  check(!poller_, "a node joins once");
  *own_.mutable_member() = self;
  peers_.set_cluster(cluster());
  LocalMember& node = *this;
  poller_.emplace(peers_, member_list_, node);
  if (!is_well_formed(self)) return;
  registrar_.emplace(peers_, catalog_, member_list_, node, claimant);
}

wire::Gossip Membership::greeting() const {
  wire::Gossip gossip;
  gossip.set_cluster(raw(catalog_.stamp().cluster));
  gossip.set_settings_revision(settings_revision_);
  gossip.set_digest(member_list_.digest());
  *gossip.mutable_sender() = own_;
  return gossip;
}

void Membership::hear(const wire::Rumour& rumour) {
  const bool about_us =
      rumour.member().node() == self().node() && rumour.member().name() == self().name();
  if (excludes_us(rumour.member())) excluded_at_ = std::max(excluded_at_, rumour.registered_at());
  if (about_us && is_off_the_list(rumour.member())) return register_after(rumour.registered_at());
  if (about_us && member_list_.merge_vouches(rumour)) send_updates();
  if (!about_us) {
    if (!member_list_.merge(rumour)) return;
    const Address& address = rumour.member().address();
    may_have_predecessor_ |= address == self().address() || vacated_at(address) > 0;
    send_updates();
  } else if (supersedes(rumour, own_)) {
    // This is a suspicion, or a record from an earlier run of this node. Refute it.
    if (rumour.accused()) {
      runtime_.counters.add("membership.refuted");
      if (own_.registered_at() > 0) peers_.take_blame();  // Others found this node late.
      return_subscribers_.notify();
    }
    // If this node has had its say and is answered from another address, then a second process
    // has a copy of its folder, and the two are refuting each other.
    if (own_.registered_at() > 0 && rumour.member().address() != self().address()) {
      twin_ = rumour.member().address();
      twin_alarm_ = runtime_.clock.after(kTwinAlarmDuration, [this] { twin_.clear(); });
    }
    own_.set_moved(rumour.moved() || rumour.member().address() != self().address());
    announce_self(rumour.registered_at(), rumour.epoch() + 1,
                  replaces_before(rumour, self().address()));
  }
}

bool Membership::excludes_us(const wire::Member& record) const {
  return record.name() == self().name() &&
         (is_off_the_list(record) || record.node() != self().node());
}

void Membership::register_after(Revision revision) {
  if (registrar_ && revision > own_.registered_at()) registrar_->register_again();
}

void Membership::give_up_cold_votes() {
  if (self().cold_incarnations().empty()) return;
  own_.mutable_member()->clear_cold_incarnations();
  if (registrar_) registrar_->register_again();
}

void Membership::before_replacing(const wire::Rumour& record) {
  if (!excludes_us(record.member()) || record.registered_at() <= renewed_for_) return;
  renewed_for_ = record.registered_at();
  excluded_at_ = std::max(excluded_at_, renewed_for_);
  const wire::Member& member = record.member();
  if (member.node() == self().node() && !member.departed()) return;  // It was only displaced.
  runtime_.counters.add("membership.renewed");
  const bool by_an_operator =
      member.node() == self().node() && !keeps_its_fragments(member, epoch());
  own_.mutable_member()->clear_cold_incarnations();
  if (renew_) own_.mutable_member()->set_incarnation(raw(renew_(by_an_operator)));
}

void Membership::hear(const wire::ClusterSettings& settings, Revision revision) {
  if (revision <= settings_revision_) return;
  settings_ = settings;
  settings_revision_ = revision;
  send_updates();
  settings_subscribers_.notify();
}

void Membership::handle(const wire::Gossip& gossip, Responder respond) {
  const bool is_our_cluster = poller_ && gossip.cluster() == raw(catalog_.stamp().cluster);
  if (is_our_cluster && gossip.to() != self().node()) reclaim_address_from(NodeId{gossip.to()});
  if (!is_our_cluster || gossip.to() != self().node()) return respond(not_the_addressee(), {});
  if (waiting_.size() >= kMaxWaitingPolls) return respond(reply_of(wire::Reply::UNAVAILABLE), {});
  poller_->heard_from(gossip.sender().member());
  for (const wire::Rumour* rumour : {&gossip.sender(), &gossip.about_you()})
    poller_->note_from_poller(*rumour, NodeId{gossip.sender().member().node()});
  hear(gossip.sender());
  // A poll that does not refute an old suspicion has itself waited in the queue of a flooded link.
  const KnownMember* sender = find(NodeId{gossip.sender().member().node()});
  if (sender && sender->rumour.accused() &&
      sender->accused_at <= runtime_.clock.now() - flow::kVouchAfter) {
    hear_vouch(sender->member().address());
  }
  if (gossip.has_about_you()) hear(gossip.about_you());
  replace_a_predecessor();

  const uint64_t number = ++requests_;
  Waiting& waiting = waiting_[number];
  waiting.sequence = gossip.cursor().process() == process_ ? gossip.cursor().sequence() : 0;
  if (gossip.digest() == member_list_.digest()) waiting.sequence = member_list_.sequence();
  waiting.settings_revision = gossip.settings_revision();
  waiting.respond = std::move(respond);
  waiting.timer =
      runtime_.clock.after(has_updates_for(waiting) ? kGossipBatchDelay : kGossipHeartbeat,
                           [this, number] { answer(number); });
}

void Membership::hear_vouch(const Address& address) {
  const KnownMember* peer = member_list_.find_address(address);
  if (!peer || !member_list_.needs_a_vouch(*peer)) return;
  runtime_.counters.add("membership.vouched");
  wire::Rumour rumour = peer->rumour;
  rumour.set_vouches(rumour.vouches() + 1);
  hear(rumour);
}

void Membership::announce_self(Revision registered_at, uint64_t epoch, Revision replaces_before) {
  if (std::pair(registered_at, epoch) <= std::pair(own_.registered_at(), own_.epoch())) return;
  may_have_predecessor_ |= registered_at > own_.registered_at();
  own_.set_registered_at(registered_at);
  own_.set_epoch(epoch);
  if (epoch == 0) own_.clear_moved();  // It has just registered.
  own_.mutable_member()->clear_replaces_before();
  if (replaces_before < registered_at) own_.mutable_member()->set_replaces_before(replaces_before);
  if (member_list_.merge(own_)) send_updates();
}

void Membership::set_handicap(uint32_t handicap, const std::vector<uint64_t>& missed) {
  if (is_off()) return;  // A later record would hide from this node that it was taken for down.
  if (handicap == own_.handicap() && std::ranges::equal(missed, own_.missed())) return;
  if (handicap != own_.handicap()) runtime_.counters.add("membership.handicap_changed");
  own_.set_handicap(handicap);
  own_.mutable_missed()->Assign(missed.begin(), missed.end());
  if (own_.registered_at() == 0) return;
  announce_self(own_.registered_at(), own_.epoch() + 1, replaces_before(own_, self().address()));
}

// An address belongs to the latest registration. But that of a dead node can commit after that of
// its successor, and a live node can be given another's address by mistake. A poll that was meant
// for the rival and has arrived here proves whose address it is, so only one node registers
// again.
void Membership::reclaim_address_from(NodeId rival) {
  const KnownMember* known = member_list_.find(rival);
  const KnownMember* own = member_list_.find_name(self().name());
  if (!known || known->member().address() != self().address()) return;
  if (!own || own->id() != NodeId{self().node()} || !registrar_ || has_its_address()) return;
  if (registrar_->register_again()) runtime_.counters.add("membership.address_reclaimed");
}

bool Membership::has_its_address() const {
  const KnownMember* own = find(NodeId{self().node()});
  return own && member_list_.find_address(own->member().address()) == own;
}

// That a member was replaced at its address follows only from its successor's record. Once that had
// moved on, a node that restarts would take the old member for a present one. So the successor
// marks it as displaced, when a poll has just proved whose address it is. If it has moved on before
// etcd took that write, it makes up for it, unless the old member has registered since.
void Membership::replace_a_predecessor() {
  if (!may_have_predecessor_ || replacing_predecessor_ || !find(NodeId{self().node()})) return;
  for (const auto& [name, known] : member_list_.by_name()) {
    const wire::Member& member = known.member();
    const bool is_here = known.replaced && member.address() == self().address();
    const Revision taken_at = vacated_at(member.address());
    if ((!is_here && known.rumour.registered_at() >= taken_at) || is_off_the_list(member) ||
        member.node() == self().node() || predecessors_tried_.contains(known.sequence)) {
      continue;
    }
    predecessors_tried_.insert(known.sequence);
    // It may only be restarting at another address.
    const auto has_stayed = [address = member.address()](const wire::Member& now) {
      return now.address() == address;
    };
    const auto on_done = [this, tried = known.sequence](const Status& status) {
      const bool is_settled = status || status.is(ErrorCode::kFenced);
      if (!is_settled) predecessors_tried_.erase(tried);
      replacing_predecessor_ = runtime_.clock.after(is_settled ? 0s : kEtcdDeadline,
                                                    [this] { replacing_predecessor_ = nullptr; });
    };
    replacing_predecessor_ = mark_departed_if(member, /*is_replaced=*/true, has_stayed, on_done,
                                              is_here ? std::nullopt : std::optional(taken_at));
    return;
  }
  may_have_predecessor_ = false;
  predecessors_tried_.clear();
}

Revision Membership::vacated_at(const Address& address) const {
  return registrar_ ? registrar_->has_vacated(address) : 0;
}

void Membership::on_change(const KnownMember& peer) {
  if (!peer.up && !peer.replaced) runtime_.counters.add("membership.down");
  // Our own verdict on a member that has returned is out of date.
  Peer* met = peer.up ? peers_.find(peer.member()) : nullptr;
  if (met && met->health(runtime_.clock.now()) == PeerHealth::kSilent) met->ping();
  poller_->on_member_list_change();
  member_subscribers_.notify(peer);
}

bool Membership::has_updates_for(const Waiting& waiting) const {
  return waiting.sequence < member_list_.sequence() ||
         waiting.settings_revision < settings_revision_;
}

void Membership::send_updates() {
  if (spreading_) return;
  spreading_ = runtime_.clock.after(kGossipBatchDelay, [this] {
    spreading_ = nullptr;
    for (auto it = waiting_.begin(); it != waiting_.end();) {
      const auto& [number, waiting] = *it++;
      if (has_updates_for(waiting)) answer(number);
    }
  });
}

void Membership::answer(uint64_t number) {
  const Waiting waiting = std::move(waiting_.extract(number).mapped());
  wire::Reply reply;
  wire::News& news = *reply.mutable_news();
  const uint64_t sequence = member_list_.collect(waiting.sequence, kMembersPerGossipReply, news);
  news.mutable_cursor()->set_process(process_);
  news.mutable_cursor()->set_sequence(sequence);
  if (waiting.settings_revision < settings_revision_) {
    *news.mutable_settings() = settings_;
    news.set_settings_revision(settings_revision_);
  }
  runtime_.counters.add("membership.rumours_sent", news.rumours_size());
  waiting.respond(reply, {});
}

bool Membership::ready() const {
  return registrar_ && registrar_->caught_up() && settings_revision_ > 0 &&
         own_.registered_at() > 0;
}

int Membership::racks_ever() const {
  std::set<std::string_view> racks;
  for (const auto& [name, known] : member_list().by_name()) racks.insert(known.member().rack());
  return static_cast<int>(racks.size());
}

wire::Members Membership::list() const {
  wire::Members members;
  members.set_cluster(raw(cluster()));
  *members.mutable_settings() = settings();
  members.set_settings_revision(settings_revision_);
  members.set_racks_ever(racks_ever());
  for (const auto& [name, peer] : member_list().by_name()) {
    if (peer.replaced && !keeps_its_fragments(peer.member(), epoch())) continue;
    wire::Members::Entry& entry = peer.replaced ? *members.add_former() : *members.add_entries();
    *entry.mutable_member() = peer.member();
    entry.set_up(peer.up);
    entry.set_registered_at(peer.rumour.registered_at());
  }
  return members;
}

std::string Membership::alarm() const {
  if (poller_ && !registrar_) {
    return "this node cannot join: give it a name, an address and a rack of 1 to 255 bytes each";
  }
  if (registrar_ && !registrar_->namesake().empty()) {
    return fmt::format(
        "this node does not join, because the member {0} is running at {1}. Delete this node's "
        "folder and its arena, and give it a name or a cluster of its own. To replace that member, "
        "stop it, run `shardkeep forget {0}`, and then restart this node",
        self().name(), registrar_->namesake());
  }
  if (!twin_.empty()) {
    return fmt::format(
        "a process at {} has this node's id, so one of the two has a copy of the other's --dir; "
        "stop the copy, delete its folder and its arena, and give it a name of its own",
        twin_);
  }
  if (own_.registered_at() == 0 || has_its_address()) return "";
  if (own_.moved() && find(NodeId{self().node()})) return "";  // Its registration will settle it.
  return fmt::format(
      "another node has joined under the name {} or at the address {}, and has replaced this one; "
      "give each node its own",
      self().name(), self().address());
}

bool Membership::is_up(NodeId node) const {
  const KnownMember* peer = find(node);
  return peer != nullptr && peer->up;
}

bool Membership::is_drained(NodeId node) const {
  const auto& names = settings().repair().drained();
  const KnownMember* known = names.empty() ? nullptr : find(node);
  return known && (std::ranges::binary_search(names, known->member().name()) ||
                   std::ranges::binary_search(names, known->member().rack()));
}

Pending Membership::change_settings(std::function<void(wire::ClusterSettings&)> edit,
                                    Callback<Ok> done,
                                    std::optional<Revision> unless_changed_after) {
  auto edit_item = [=](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    if (is_newer(item, unless_changed_after)) return std::nullopt;
    wire::ClusterSettings settings;
    if (!item.value || !settings.ParseFromString(*item.value)) return std::nullopt;
    edit(settings);
    return Catalog::Change{settings.SerializeAsString()};
  };
  auto on_outcome = [=, this](const Result<Catalog::Outcome>& outcome) {
    if (!outcome) return done(outcome.error());
    wire::ClusterSettings settings;
    if (!(outcome->applied || is_newer(outcome->item, unless_changed_after)) ||
        !settings.ParseFromString(outcome->item.value.value_or(""))) {
      return done(Error{ErrorCode::kUnavailable, "the cluster's settings are damaged in etcd"});
    }
    hear(settings, outcome->item.changed_at);
    done(outcome->applied ? Status(Ok{}) : overtaken());
  };
  return catalog_.update(std::string(kSettingsKey), edit_item, Urgency::kForeground, on_outcome);
}

Pending Membership::forget(const wire::Member& member, Callback<Ok> done,
                           std::optional<Revision> unless_changed_after) {
  return mark_departed_if(
      member, /*is_replaced=*/false, [](const wire::Member&) { return true; }, std::move(done),
      unless_changed_after);
}

Pending Membership::mark_departed_if(const wire::Member& member, bool is_replaced,
                                     std::function<bool(const wire::Member&)> still_applies,
                                     Callback<Ok> done,
                                     std::optional<Revision> unless_changed_after) {
  auto mark = [member, is_replaced, epoch = epoch(), still_applies = std::move(still_applies),
               unless_changed_after](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    if (is_newer(item, unless_changed_after)) return std::nullopt;
    wire::Member registered = member;
    if ((item.value && !registered.ParseFromString(*item.value)) ||
        registered.node() != member.node()) {
      return std::nullopt;  // A new node has taken the name, which has the same effect.
    }
    if (!still_applies(registered)) return std::nullopt;
    if (is_off_the_list(registered) && is_replaced) return std::nullopt;
    registered.set_displaced(is_replaced);
    registered.set_departed(!is_replaced);
    if (!is_replaced) registered.set_given_up_in(epoch);
    // If it returns, it must not pass for a machine that was new at this write.
    registered.set_replaces_before(replaces_before(registered, item.changed_at));
    return Catalog::Change{registered.SerializeAsString()};
  };
  auto on_outcome = [=, this](const Result<Catalog::Outcome>& outcome) {
    if (!outcome) return done(outcome.error());
    wire::Rumour rumour;
    rumour.set_registered_at(outcome->item.changed_at);
    if (rumour.mutable_member()->ParseFromString(outcome->item.value.value_or(""))) {
      hear(rumour);
    }
    const bool is_late = !outcome->applied && is_newer(outcome->item, unless_changed_after);
    done(is_late ? Status(overtaken()) : Ok{});
  };
  return catalog_.update(member_key(member.name()), mark, Urgency::kForeground, on_outcome);
}

}  // namespace shardkeep
