#include "core/gateway/damaged_session.h"

#include <map>
#include <set>

#include "core/catalog/tuning.h"
#include "core/placement/code.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

class FindRemains : public Operation {
 public:
  FindRemains(Peers& peers, Manifests& manifests, const Membership& membership, std::string session,
              wire::Reply otherwise, std::function<void(wire::Reply)> done)
      : peers_(peers),
        manifests_(manifests),
        membership_(membership),
        session_(std::move(session)),
        otherwise_(std::move(otherwise)),
        done_(std::move(done)) {
    step_ = manifests_.find_damage(session_, [this](const Result<Revision>& damage) {
      if (!damage || *damage == 0) return finish(done_, std::move(otherwise_));
      remains_.set_damaged_at(*damage);
      ask_the_members();
    });
  }

 private:
  void ask_the_members() {
    wire::Request request;
    request.mutable_find_slots()->set_session(session_);
    for (const auto& [name, known] : membership_.member_list().by_name()) {
      if (known.replaced) continue;
      if (membership_.is_given_up(known)) {
        silent_racks_.insert(known.member().rack());
        continue;
      }
      unheard_[known.id()] = known.member().rack();
      calls_[known.id()] =
          peers_.at(known.member()).call(request, [this, member = known.member()](auto& reply) {
            on_reply(member, reply);
          });
    }
    step_ = peers_.runtime().clock.after(kFindSlotsTimeout, [this] { confirm(); });
  }

  void on_reply(const wire::Member& member, const wire::Reply& reply) {
    const auto call = calls_.extract(NodeId{member.node()});
    if (reply.status() == wire::Reply::OK) unheard_.erase(NodeId{member.node()});
    for (const wire::Remains::Voter& found : reply.remains().voters()) {
      wire::Remains::Voter& voter = *remains_.add_voters() = found;
      voter.mutable_contact()->set_node(member.node());
      voter.mutable_contact()->set_address(member.address());
    }
    if (calls_.empty()) confirm();
  }

  // Silent nodes may be serving the owner, but not without others while they are in no more racks
  // than the tolerance. If more are presumed dead, no member of etcd may have the last good value.
  void confirm() {
    calls_.clear();
    std::set<std::string> racks;
    for (const auto& [node, rack] : unheard_) racks.insert(rack);
    if (racks.size() > tolerance_of(membership_.settings())) {
      step_ = nullptr;
      return finish(done_,
                    reply_of(wire::Reply::UNAVAILABLE,
                             "the manifest is damaged in etcd, and too many nodes do not say "
                             "whether they hold the session: see `shardkeep status`"));
    }
    silent_racks_.merge(racks);
    if (silent_racks_.size() <= tolerance_of(membership_.settings())) return read_again();
    step_ = manifests_.await_every_copy(remains_.damaged_at(), [this](const Status& status) {
      if (status) return read_again();
      finish(done_, reply_of(wire::Reply::UNAVAILABLE, kMayLiveOnElsewhere));
    });
  }

  // This shows that no slot is of a later session of that name.
  void read_again() {
    step_ = manifests_.find_damage(session_, [this](const Result<Revision>& damage) {
      if (!damage || *damage != remains_.damaged_at()) return finish(done_, std::move(otherwise_));
      wire::Reply reply = reply_of(wire::Reply::CORRUPT);
      *reply.mutable_remains() = std::move(remains_);
      finish(done_, std::move(reply));
    });
  }

  Peers& peers_;
  Manifests& manifests_;
  const Membership& membership_;
  const std::string session_;
  wire::Reply otherwise_;
  std::function<void(wire::Reply)> done_;
  wire::Remains remains_;
  std::map<NodeId, std::string> unheard_;  // With their racks.
  std::set<std::string> silent_racks_;
  std::map<NodeId, Pending> calls_;
  Pending step_;
};

}  // namespace

Pending find_remains(Peers& peers, Manifests& manifests, const Membership& membership,
                     const std::string& session, wire::Reply otherwise,
                     std::function<void(wire::Reply)> done) {
  return std::make_unique<FindRemains>(peers, manifests, membership, session, std::move(otherwise),
                                       std::move(done));
}

}  // namespace shardkeep
