#include "core/server/admission.h"

#include <algorithm>
#include <set>

#include "core/catalog/forget.h"
#include "core/catalog/tuning.h"
#include "core/placement/code.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using wire::Reply;

constexpr const char* kNote = "peers";

uint64_t node_of(const wire::Members::Entry& entry) { return entry.member().node(); }

}  // namespace

Admission::Admission(Peers& peers, Catalog& catalog, Membership& membership, IdentityStore& disk)
    : peers_(peers),
      clock_(peers.runtime().clock),
      catalog_(catalog),
      membership_(membership),
      disk_(disk) {
  if (!remembered_.ParseFromString(disk.read_note(kNote))) remembered_.Clear();
  ask_members_after(kAskMembersPeriod);
  ask_etcd_after(kAskEtcdForAdmissionPeriod);
}

bool Admission::may_vote() const { return !is_waiting() && !membership_.is_excluded(); }

std::string Admission::alarm() const {
  if (may_vote() || clock_.now() - started_ < kAdmissionAlarmAfter) return "";
  return "this node does not vote until it has registered in etcd, since it may have been "
         "forgotten";
}

// An etcd that is full takes no registration.
void Admission::ask_etcd_after(Duration pause) {
  asking_etcd_ = clock_.after(pause, [this] {
    if (!is_waiting()) return;
    const wire::Member& self = membership_.self();
    const auto on_read = [this, &self](const Result<std::vector<Catalog::Item>>& items) {
      wire::Member record;
      is_admitted_ |= items && record.ParseFromString(items->front().value.value_or("")) &&
                      record.node() == self.node() && !record.forgotten() &&
                      items->back().changed_at < items->front().changed_at;
      ask_etcd_after(kAskEtcdForAdmissionPeriod);
    };
    asking_etcd_ = catalog_.get({member_key(self.name()), summons_key(NodeId{self.node()})},
                                Consistency::kLogged, on_read);
  });
}

void Admission::ask_members_after(Duration pause) {
  asking_members_ = clock_.after(pause, [this] {
    questions_.clear();
    if (!is_waiting()) return;
    ask_members();
    // The pause is also how long the answers may take, so it grows for the sake of slow links.
    const Duration grown = (clock_.now() - started_) / 8;
    ask_members_after(std::clamp(grown, kAskMembersPeriod, flow::kPatience));
  });
}

// Members that seem down are in the sample too, or a few nodes behind a partition would do.
void Admission::ask_members() {
  std::map<uint64_t, const wire::Member*> by_id;
  for (const auto& entry : remembered_.entries()) by_id[node_of(entry)] = &entry.member();
  for (const auto& [name, known] : membership_.member_list().by_name()) {
    if (!known.replaced) by_id[known.member().node()] = &known.member();
  }
  by_id.erase(membership_.self().node());
  const bool remembers_all = std::cmp_equal(by_id.size(), remembered_.entries_size());
  std::vector<const wire::Member*> members;
  for (const auto& [node, member] : by_id) members.push_back(member);
  std::ranges::shuffle(members, peers_.runtime().random.engine());

  std::set<std::string_view> racks;
  for (const wire::Member* member : members) {
    const bool is_sampled =
        racks.size() < kRacksAskedForAdmission && racks.insert(member->rack()).second;
    if (is_sampled || remembers_all) ask(*member, is_sampled, remembers_all);
  }
  // The list may be far from complete, but no cluster with sessions has fewer racks than this.
  const int others = fewest_racks(membership_.settings()) - 1;
  voters_needed_ = std::max(static_cast<int>(racks.size()), others) / 2 + 1;
  remembered_needed_ = remembered_.entries_size();
}

void Admission::ask(const wire::Member& member, bool is_sampled, bool is_remembered) {
  wire::Request request;
  request.mutable_is_member()->set_node(membership_.self().node());
  questions_.push_back(peers_.at(member).call(request, [=, this](const Reply& reply) {
    if (reply.status() != Reply::OK || is_admitted_) return;
    is_admitted_ = (is_sampled && !reply.partial() && --voters_needed_ == 0) ||
                   (is_remembered && --remembered_needed_ == 0);
    if (is_admitted_) peers_.runtime().counters.add("admission.without_etcd");
  }));
}

Reply Admission::answer(const wire::IsMember& request) const {
  const KnownMember* known = membership_.find(NodeId{request.node()});
  const auto noted = std::ranges::find(remembered_.entries(), request.node(), node_of);
  const bool is_noted = noted != remembered_.entries().end();
  const KnownMember* namesake =
      is_noted ? membership_.member_list().find_name(noted->member().name()) : nullptr;
  if (membership_.is_excluded() || (known && was_hailed(*known)) || (namesake && !known)) {
    return reply_of(Reply::REFUSED);
  }
  if (may_vote() && known) return reply_of(Reply::OK);
  Reply reply = reply_of(is_noted && noted->up() ? Reply::OK : Reply::REFUSED);
  reply.set_partial(true);
  return reply;
}

bool Admission::was_hailed(const KnownMember& known) const {
  const auto hailed = hailed_.find(known.id());
  return hailed != hailed_.end() && hailed->second >= known.rumour.registered_at();
}

void Admission::note(const wire::Hail& hail) {
  std::erase_if(hailed_, [this](const auto& entry) { return !membership_.find(entry.first); });
  for (const uint64_t node : hail.nodes()) {
    if (const KnownMember* known = membership_.find(NodeId{node})) {
      hailed_[known->id()] = known->rumour.registered_at();
    }
  }
  remembered_version_ = 0;
  remember_members();
}

void Admission::remember_members() {
  if (!membership_.ready() || !may_vote()) return;
  const MemberList& list = membership_.member_list();
  if (std::exchange(remembered_version_, list.members_version()) == list.members_version()) return;
  wire::Members members;
  for (const auto& [name, known] : list.by_name()) {
    if (list.size() > kMostMembersRemembered) break;
    if (known.replaced || name == membership_.self().name()) continue;
    wire::Members::Entry& entry = *members.add_entries();
    entry.set_up(!was_hailed(known));
    wire::Member& member = *entry.mutable_member();
    member.set_node(known.member().node());
    member.set_name(name);
    member.set_address(known.member().address());
    member.set_rack(known.member().rack());
  }
  std::string bytes = members.SerializeAsString();
  if (bytes == remembered_.SerializeAsString()) return;
  remembered_ = std::move(members);
  disk_.write_note(kNote, std::move(bytes));
}

}  // namespace shardkeep
