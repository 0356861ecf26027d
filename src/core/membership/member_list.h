// One node's copy of the member list. Copies that have merged the same records agree, whatever the
// order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "core/flow/peers.h"
#include "wire/cluster.pb.h"

namespace shardkeep {

struct KnownMember {
  wire::Rumour rumour;
  bool up = true;                 // A hint. Confirm it with a probe before acting on it.
  bool presumed_dead = false;     // It is down, and no refutation can be expected any more.
  bool replaced = false;          // It has departed, or a new member has its address, id or name.
  uint64_t sequence = 0;          // When this copy last changed it.
  Time emptied_at = Time::min();  // When this copy saw its incarnation change.
  Time accused_at = Time::min();  // When this copy heard of the present suspicion.
  Time down_since = Time::max();  // While it is down. That may be before this process began.
  Time vouched_at = Time::min();  // When it last heard that somebody gets the member's bytes.

  const wire::Member& member() const { return rumour.member(); }
  NodeId id() const { return NodeId{member().node()}; }
};

bool is_well_formed(const wire::Member& member);

inline bool is_off_the_list(const wire::Member& member) {
  return member.departed() || member.displaced();
}

// Whether it is off the list, but would return with its fragments (R11). An operator's word holds
// only in its own epoch: one from a snapshot may have been carried out, and new data stored since.
bool keeps_its_fragments(const wire::Member& member, uint64_t epoch);
bool supersedes(const wire::Rumour& a, const wire::Rumour& b);

// The record replaces the members that registered at its address before this revision (R15).
int64_t replaces_before(const wire::Member& member, int64_t registered_at);
// The same for the record that follows `last`, of the same node, at that address.
int64_t replaces_before(const wire::Rumour& last, const Address& address);

class MemberList {
 public:
  // `on_change` runs when a member joins, changes, goes down, comes up or is replaced.
  MemberList(Peers& peers, std::function<void(const KnownMember&)> on_change)
      : verdicts_(peers), clock_(peers.runtime().clock), on_change_(std::move(on_change)) {}

  bool merge(const wire::Rumour& rumour);          // Returns whether the record was new.
  bool merge_vouches(const wire::Rumour& rumour);  // The same for its count of vouches alone.

  // Pointers stay valid, but a name may pass to another node.
  const KnownMember* find(NodeId node) const;  // Null if unknown or replaced.
  // Null unless it has only lost its address, and so may return with its votes.
  const KnownMember* find_displaced(NodeId node) const;
  const KnownMember* find_name(const std::string& name) const;
  const KnownMember* find_address(const Address& address) const;  // The last to register there.
  // The others have lost the address to a member that moved, and may yet start at another.
  const std::vector<KnownMember*>& all_at(const Address& address) const;
  // Includes replaced members.
  const std::map<std::string, KnownMember>& by_name() const { return peers_; }
  // How many members there are, up or down, without those that are replaced.
  size_t size() const { return by_id_.size(); }

  // Whether a member's silence may well mean overload: this node blames itself, or a suspicion has
  // lately proved wrong. Accusations and suspicions then take longer.
  bool doubts_silence() const;

  // Whether somebody has lately vouched for it. Clients then do not give it up (R11).
  bool still_sends(const KnownMember& peer) const;
  // Whether the others need to be told that this member has been heard from.
  bool needs_a_vouch(const KnownMember& peer) const;

  uint64_t sequence() const { return sequence_; }
  uint64_t digest() const { return digest_; }                    // Equal in copies that agree.
  uint64_t members_version() const { return members_version_; }  // Ignores up and down.

  // Adds what changed after `sequence`, oldest first, and returns the sequence that it got to.
  uint64_t collect(uint64_t sequence, int limit, wire::News& news) const;

 private:
  bool merge_record(const wire::Rumour& rumour);
  void note_change(KnownMember& peer);
  void take_age_of_outage(KnownMember& peer, const wire::Rumour& rumour);
  void take_over(KnownMember& peer, const wire::Rumour& rumour);
  void retire(KnownMember& peer);
  void unindex(const KnownMember& peer);
  void suspect(KnownMember& peer, Duration waited = {});
  void presume_dead_when_calm(KnownMember& peer, Duration wait, Time latest);

  Peers& verdicts_;
  Clock& clock_;
  const Time started_ = clock_.now();
  std::function<void(const KnownMember&)> on_change_;
  std::map<std::string, KnownMember> peers_;
  boost::unordered_flat_map<NodeId, KnownMember*> by_id_;
  boost::unordered_flat_map<NodeId, const KnownMember*> latest_by_id_;  // Replaced ones too.
  std::unordered_map<Address, std::vector<KnownMember*>> by_address_;
  std::map<uint64_t, const KnownMember*> by_sequence_;
  std::unordered_map<const KnownMember*, Pending> suspicion_timers_;
  Time last_false_alarm_ = Time::min();  // When a suspicion of any member proved wrong.
  Time vouches_paid_at_ = Time::min();   // Each vouch for any member puts this off.
  uint64_t sequence_ = 0;
  uint64_t digest_ = 0;
  uint64_t members_version_ = 0;
};

// This node, as the poller of gossip and the registrar see it. Both tell it what they learn.
class LocalMember {
 public:
  virtual ~LocalMember() = default;
  virtual const wire::Member& self() const = 0;
  virtual bool is_off() const = 0;
  virtual wire::Gossip greeting() const = 0;  // The fields that are the same for all sources.
  virtual void hear(const wire::Rumour& rumour) = 0;
  virtual void hear(const wire::ClusterSettings& settings, int64_t revision) = 0;
  // The registration is about to overwrite this record, which may be the only sign of a forget.
  virtual void before_replacing(const wire::Rumour& record) = 0;
  virtual void announce_self(int64_t registered_at, uint64_t epoch, int64_t replaces_before) = 0;
};

}  // namespace shardkeep
