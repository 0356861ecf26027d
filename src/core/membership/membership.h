// Who is in the cluster, who seems to be up, and the cluster's settings.
//
// etcd keeps the member records and the settings, but nodes learn them, and each other's health, by
// gossip. So an outage of etcd changes no hint, and etcd's load does not grow with the square of
// the cluster's size. journal/decisions/membership/membership.md has the reasons and the figures.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/subscribers.h"
#include "core/catalog/catalog.h"
#include "core/flow/peers.h"
#include "core/membership/gossip_poller.h"
#include "core/membership/member_list.h"
#include "core/membership/registrar.h"

namespace shardkeep {

class Membership : LocalMember {
 public:
  Membership(Peers& peers, Catalog& catalog);

  // Registers this node, and retries for as long as it takes. A node that was a member before
  // rejoins without a quorum. Call this once, after the catalog is open and the incarnation is
  // settled. The claimant must outlive this.
  void join(const wire::Member& self, Claimant& claimant);

  // Whether the list has caught up with the member records as they were when this node joined.
  bool ready() const;
  const wire::Member& self() const override { return own_.member(); }
  ClusterId cluster() const { return catalog_.stamp().cluster; }
  uint64_t epoch() const { return catalog_.stamp().epoch; }
  bool has_etcd_gone_back() const { return catalog_.stamp().went_back; }
  std::string alarm() const;  // Empty, or what an operator should look at.

  const MemberList& member_list() const { return member_list_; }
  // For those who have no copy of their own.
  wire::Members list() const;
  const KnownMember* find(NodeId node) const { return member_list().find(node); }
  bool is_up(NodeId node) const;
  bool is_drained(NodeId node) const;  // By its name or by its rack.
  bool has_lately_missed_most() const { return poller_ && poller_->has_lately_missed_most(); }
  int racks_ever() const;  // Those of former members count too.

  // Runs, until the Pending is destroyed, whenever a member joins, changes (its incarnation, say),
  // goes down, comes up or is replaced.
  [[nodiscard]] Pending on_member_change(std::function<void(const KnownMember&)> changed) {
    return member_subscribers_.add(std::move(changed));
  }

  // Runs when this node hears that others have had it as down. They have sent it no hints then.
  [[nodiscard]] Pending on_return(std::function<void()> returned) {
    return return_subscribers_.add(std::move(returned));
  }

  const wire::ClusterSettings& settings() const { return settings_; }
  [[nodiscard]] Pending on_settings_change(std::function<void()> changed) {
    return settings_subscribers_.add(std::move(changed));
  }
  // The edit may run more than once. Other nodes have the result within about a second.
  //
  // This and `forget` change nothing, and fail with kFenced, if the key has changed after the given
  // revision. This node has then learned its new value.
  [[nodiscard]] Pending change_settings(std::function<void(wire::ClusterSettings&)> edit,
                                        Callback<Ok> done,
                                        std::optional<Revision> unless_changed_after = {});

  bool has_registered() const { return registrar_ && registrar_->has_registered(); }
  // Whether it has heard that it has departed, or that another node has its name, and has not
  // registered since.
  bool is_excluded() const { return excluded_at_ > own_.registered_at(); }
  // Runs when etcd has confirmed that. It must end this node's votes, and return its new
  // incarnation.
  // If an operator has forgotten it, it must end its fragments too (R11).
  using Renew = std::function<Incarnation(bool by_an_operator)>;
  void on_exclusion(Renew renew) { renew_ = std::move(renew); }
  // Registers again, unless this node's record is later than that revision.
  void register_after(Revision revision);
  // Tells the others that its disk has turned out to be an old copy (R17).
  void give_up_cold_votes();

  // Takes a member off every list. Its record stays in etcd, marked as departed, so that old
  // gossip cannot bring it back. Only a new incarnation can, by registering. See forget.h.
  [[nodiscard]] Pending forget(const wire::Member& member, Callback<Ok> done,
                               std::optional<Revision> unless_changed_after = {});

  // While that holds, this node polls nobody and refutes nothing, so the others count it as down.
  void count_as_off_while(std::function<bool()> is_off) { is_off_ = std::move(is_off); }
  bool is_off() const override { return is_off_ && is_off_(); }

  // Tells the others how badly this node is kept from a steward's work, and whom it cannot call.
  void set_handicap(uint32_t handicap, const std::vector<uint64_t>& missed = {});

  void handle(const wire::Gossip& gossip, Responder respond);
  // Somebody has just had late bytes from that address. All nodes are told (R11).
  void hear_vouch(const Address& address);

 private:
  struct Waiting {
    uint64_t sequence = 0;
    Revision settings_revision = 0;
    Responder respond;
    Pending timer;
  };

  wire::Gossip greeting() const override;
  void hear(const wire::Rumour& rumour) override;
  void hear(const wire::ClusterSettings& settings, Revision revision) override;
  void before_replacing(const wire::Rumour& record) override;
  bool excludes_us(const wire::Member& record) const;
  void announce_self(Revision registered_at, uint64_t epoch, Revision replaces_before) override;
  void reclaim_address_from(NodeId rival);
  bool has_its_address() const;  // It is a member, and no other has registered there since.
  void replace_a_predecessor();
  Revision vacated_at(const Address& address) const;
  void on_change(const KnownMember& peer);
  Pending mark_departed_if(const wire::Member& member, bool is_replaced,
                           std::function<bool(const wire::Member&)> still_applies,
                           Callback<Ok> done, std::optional<Revision> unless_changed_after = {});
  bool has_updates_for(const Waiting& waiting) const;
  void send_updates();
  void answer(uint64_t number);

  Runtime runtime_;
  Peers& peers_;
  Catalog& catalog_;
  uint64_t process_;
  wire::Rumour own_;  // Not registered, and so ignored by others, while `registered_at` is 0.
  wire::ClusterSettings settings_;
  Revision settings_revision_ = 0;
  Revision excluded_at_ = 0;
  Revision renewed_for_ = 0;
  Renew renew_;
  std::function<bool()> is_off_;
  Subscribers<const KnownMember&> member_subscribers_;
  Subscribers<> settings_subscribers_;
  Subscribers<> return_subscribers_;
  MemberList member_list_;
  std::optional<GossipPoller> poller_;
  std::optional<Registrar> registrar_;
  std::map<uint64_t, Waiting> waiting_;
  uint64_t requests_ = 0;
  Pending spreading_;
  Address twin_;  // Empty, or where another process lately claimed to be this node.
  Pending twin_alarm_;
  bool may_have_predecessor_ = true;       // A member whose record has this node's address.
  std::set<uint64_t> predecessors_tried_;  // By their records' sequence.
  Pending replacing_predecessor_;
};

}  // namespace shardkeep
