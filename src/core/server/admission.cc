#include "core/server/admission.h"

#include "core/membership/forget.h"
#include "core/server/tuning.h"
#include "wire/reply.h"

namespace shardkeep {

Admission::Admission(Peers& peers, Catalog& catalog, const Membership& membership,
                     const Claimant& claimant)
    : peers_(peers), catalog_(catalog), membership_(membership), claimant_(claimant) {
  ask_etcd_later();
  ask_a_member_later();
}

bool Admission::may_vote() const { return is_admitted() && !membership_.is_excluded(); }

std::string Admission::alarm() const {
  if (may_vote() || clock_.now() - started_ < kAdmissionAlarmAfter) return "";
  return "this node does not vote until it has registered in etcd, since it may have been "
         "forgotten";
}

void Admission::handle(const wire::Claim& other, Responder respond) {
  const auto place = reads_for_others_.emplace(reads_for_others_.end());
  *place = ask_etcd(other, [this, place, respond = std::move(respond)](const Result<bool>& admits) {
    const Pending finished = std::move(*place);
    reads_for_others_.erase(place);
    if (!admits) return respond(reply_of(wire::Reply::UNAVAILABLE), {});
    respond(reply_of(*admits ? wire::Reply::OK : wire::Reply::REFUSED), {});
  });
}

Pending Admission::ask_etcd(const wire::Claim& who, Callback<bool> done) {
  auto on_read = [who, done = std::move(done)](const Result<std::vector<Catalog::Item>>& items) {
    if (!items) return done(items.error());
    const Catalog::Item& member = items->at(0);
    wire::Member record;
    done(record.ParseFromString(member.value.value_or("")) && record.node() == who.node() &&
         !is_off_the_list(record) && items->at(1).changed_at < member.changed_at &&
         objection_to(who, record, DiskStamp::parse(items->at(2).value)).empty());
  };
  const NodeId node{who.node()};
  return catalog_.get({member_key(who.name()), summons_key(node), DiskStamp::key_of(node)},
                      Consistency::kLogged, std::move(on_read));
}

// An etcd that is full takes no registration.
void Admission::ask_etcd_later() {
  asking_etcd_ = clock_.after(kAskEtcdForAdmissionPeriod, [this] {
    if (!is_waiting()) return;
    asking_etcd_ = ask_etcd(claimant_.claim(), [this](const Result<bool>& admits) {
      is_admitted_ |= admits && *admits;
      ask_etcd_later();
    });
  });
}

// The node knows the members that have polled it.
void Admission::ask_a_member_later() {
  next_member_ = clock_.after(kAskAMemberForAdmissionPeriod, [this] {
    if (!is_waiting() || is_admitted_through_a_member_) return;
    std::vector<const KnownMember*> others;
    for (const auto& [name, member] : membership_.member_list().by_name()) {
      if (member.up && name != membership_.self().name()) others.push_back(&member);
    }
    if (!others.empty()) {
      wire::Request request;
      *request.mutable_admit() = claimant_.claim();
      Peer& other = peers_.at(others[peers_.runtime().random.below(others.size())]->member());
      asking_a_member_ = other.call(request, [this](const wire::Reply& reply) {
        is_admitted_through_a_member_ |= reply.status() == wire::Reply::OK;
      });
    }
    ask_a_member_later();
  });
}

}  // namespace shardkeep
