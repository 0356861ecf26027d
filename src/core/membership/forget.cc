#include "core/membership/forget.h"

#include <fmt/format.h>

#include "core/membership/tuning.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

class Forget : public Operation {
 public:
  Forget(Peers& peers, Catalog& catalog, Membership& membership, std::vector<wire::Rumour> records,
         std::optional<Revision> unless_changed_after, Callback<Ok> done)
      : peers_(peers),
        catalog_(catalog),
        membership_(membership),
        records_(std::move(records)),
        unless_changed_after_(unless_changed_after),
        done_(std::move(done)) {
    summon(0);
  }

 private:
  void summon(size_t index) {
    if (index == records_.size()) return hail();
    const auto edit = [](const Catalog::Item&) { return Catalog::Change{"summoned"}; };
    step_ = catalog_.update(summons_key(NodeId{records_[index].member().node()}), edit,
                            Urgency::kForeground, [this, index](const auto& outcome) {
                              if (!outcome) return end(outcome.error());
                              if (index == 0) summoned_at_ = outcome->item.changed_at;
                              summon(index + 1);
                            });
  }

  // The wait is the same however soon the members answer, because nobody answers for a summons.
  void hail() {
    wire::Request request;
    for (const wire::Rumour& record : records_) {
      request.mutable_hail()->add_nodes(record.member().node());
    }
    for (const auto& [name, known] : membership_.member_list().by_name()) {
      if (known.replaced) continue;
      calls_.push_back(peers_.at(known.member()).call(request, [this, by = name](auto& reply) {
        if (reply.status() != wire::Reply::REFUSED) return;
        refuse(reply.detail(), by == reply.detail() ? "it answers" : by + " hears it");
      }));
    }
    await_silence(kWaitForSignsOfLife, clock_.now() + kLongestWaitForSignsOfLife);
  }

  // A node that has just stopped still counts as up. So do most for a lone survivor, which hardly
  // dares to accuse them, so the wait for that has an end.
  void await_silence(Duration wait, Time latest) {
    step_ = clock_.after(wait, [this, latest] {
      bool is_any_up = false;
      for (const wire::Rumour& record : records_) {
        const KnownMember* known = membership_.find(NodeId{record.member().node()});
        if (!known) continue;
        if (known->rumour.registered_at() > summoned_at_) {
          return refuse(record.member().name(), "it has just registered in etcd");
        }
        if (known->rumour.registered_at() == record.registered_at() &&
            known->rumour.epoch() > record.epoch()) {
          return refuse(record.member().name(), "it has just refuted a suspicion");
        }
        is_any_up |= known->up;
      }
      is_any_up&& clock_.now() < latest ? await_silence(kGossipTick, latest) : mark(0);
    });
  }

  void mark(size_t index) {
    calls_.clear();
    if (index == records_.size()) return end(Ok{});
    const wire::Rumour& record = records_[index];
    const Revision fence =
        std::min(record.registered_at(), unless_changed_after_.value_or(record.registered_at()));
    const auto on_marked = [this, index](const Status& status) {
      const std::string& name = records_[index].member().name();
      const KnownMember& now = *membership_.member_list().find_name(name);
      const bool is_given_up =
          now.member().departed() && !keeps_its_fragments(now.member(), membership_.epoch());
      if (status || is_given_up) return mark(index + 1);
      now.rumour.registered_at() > summoned_at_ ? refuse(name, "it has just registered in etcd")
                                                : end(status);
    };
    step_ = membership_.forget(record.member(), on_marked, fence);
  }

  void refuse(const std::string& name, const std::string& sign) {
    end(Error{
        ErrorCode::kInvalid,
        fmt::format("{} is running, since {}: drain it and switch it off, or mend the network",
                    name, sign)});
  }

  void end(Status status) {
    calls_.clear();
    step_ = nullptr;
    finish(done_, std::move(status));
  }

  Peers& peers_;
  Clock& clock_ = peers_.runtime().clock;
  Catalog& catalog_;
  Membership& membership_;
  const std::vector<wire::Rumour> records_;
  const std::optional<Revision> unless_changed_after_;
  Callback<Ok> done_;
  Revision summoned_at_ = 0;
  std::vector<Pending> calls_;
  Pending step_;
};

}  // namespace

std::string summons_key(NodeId node) { return fmt::format("summons/{:016x}", raw(node)); }

Pending forget_members(Peers& peers, Catalog& catalog, Membership& membership,
                       std::vector<wire::Rumour> records,
                       std::optional<Revision> unless_changed_after, Callback<Ok> done) {
  return std::make_unique<Forget>(peers, catalog, membership, std::move(records),
                                  unless_changed_after, std::move(done));
}

SignsOfLife::SignsOfLife(Peers& peers, Catalog& catalog, Membership& membership)
    : peers_(peers), catalog_(catalog), membership_(membership) {
  watch_for_a_summons();
}

void SignsOfLife::handle(const wire::Hail& hail, Responder respond) {
  const auto hailing = hailing_.insert(hailing_.end(), {std::move(respond)});
  const auto answer = [this, hailing](const wire::Reply& reply) {
    std::list<Hailing> ended;
    ended.splice(ended.end(), hailing_, hailing);
    ended.front().respond(reply, {});
  };
  wire::Request ping;
  ping.mutable_ping();
  for (const uint64_t node : hail.nodes()) {
    const KnownMember* known = membership_.find(NodeId{node});
    if (!known) continue;
    const auto on_reply = [answer, name = known->member().name()](const wire::Reply& reply) {
      if (reply.status() != wire::Reply::UNREACHABLE) answer(reply_of(wire::Reply::REFUSED, name));
    };
    hailing->steps.push_back(peers_.at(known->member()).call(ping, on_reply));
  }
  hailing->steps.push_back(peers_.runtime().clock.after(
      kLongestWaitForSignsOfLife, [answer] { answer(reply_of(wire::Reply::OK)); }));
}

// A node that has lost touch with the others may still serve clients, so it must not pass for off.
// It answers a summons by registering, which makes that forget fail.
void SignsOfLife::watch_for_a_summons() {
  watching_ = peers_.runtime().clock.after(kSummonsPeriod, [this] {
    if (!may_seem_down()) return watch_for_a_summons();
    const std::string key = summons_key(NodeId{membership_.self().node()});
    watching_ = catalog_.get({key}, Consistency::kAnyCopy, [this](const auto& items) {
      if (items && items->front().value) membership_.register_after(items->front().changed_at);
      watch_for_a_summons();
    });
  });
}

bool SignsOfLife::may_seem_down() {
  const MemberList& list = membership_.member_list();
  // The list may be long, and seldom changes.
  if (std::exchange(counted_at_, list.sequence()) != list.sequence()) {
    suspects_ = std::ranges::count_if(list.by_name(), [](const auto& entry) {
      return !entry.second.replaced && entry.second.rumour.accused();
    });
  }
  return membership_.is_off() || membership_.has_lately_missed_most() ||
         suspects_ * kSummonsFromOneIn > list.size();
}

}  // namespace shardkeep
