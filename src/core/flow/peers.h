// What this process has learned about the nodes that it talks to, from its own traffic. It is
// shared by all sessions, so a dead or slow node costs a process one hedge, not one per
// request. Everything here is a hint: it decides whom to ask first, never what to believe.
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "base/runtime.h"
#include "core/flow/base_delay.h"
#include "core/flow/batcher.h"
#include "core/flow/rtt.h"
#include "wire/transport.h"

namespace shardkeep {

// From best to worst.
enum class PeerHealth : uint8_t {
  kGood,
  kUntried,  // It has never answered this process.
  kSlow,     // A piece of it has lost to a hedge.
  // A probe, such as a ping or a vote, has drawn no sign of life for longer than usual, while
  // another peer has answered a later request. This shows a failure within a few round trips, but
  // is often wrong on busy hosts, so only cheap decisions may rest on it.
  kOverdue,
  kSilent,  // It has owed an answer for the silence timeout, or cannot be reached.
};

class Peers;

class Peer {
 public:
  Peer(Peers& peers, Address address) : peers_(peers), address_(std::move(address)) {}

  [[nodiscard]] Pending call(const wire::Request& request, ReplyHandler on_reply,
                             CallBuffers buffers = {});
  // For hints: nobody waits for the answer, and it may be dropped.
  void tell(const wire::Request& request);
  // Makes sure that a probe is out, so that silence will show.
  void ping();

  PeerHealth health(Time now);
  // For how long it has owed us an answer without giving any.
  Duration silence(Time now) const { return waiting_since_ ? now - *waiting_since_ : Duration{}; }
  // The part of it during which we kept asking, and heard from others: so the fault was not ours.
  Duration witnessed_silence(Time now) const;
  Time last_heard() const { return last_heard_; }

  // A piece that was asked for at `since` has lost to a hedge. The peer is slow until it has
  // answered a ping behind that piece, and then for a multiple of how long that took.
  void suspect_slow(wire::Priority priority, Time since);

  // The ways from and to the peer, as of its latest reply.
  const BaseDelay& inbound() const { return inbound_; }
  const BaseDelay& outbound() const { return outbound_; }

 private:
  friend class Peers;
  class Call;

  bool is_overdue(Time now) const;
  void on_reply(const wire::Reply& reply, Time sent);
  void keep(Pending call);
  void send_ping();
  void on_unattended_reply();
  void start_watching();
  bool watch(Time now);

  Peers& peers_;
  const Address address_;
  int prompt_calls_ = 0;
  std::optional<Time> waiting_since_;
  std::optional<Time> probed_at_;  // Of the first probe since it was last heard.
  Time last_heard_ = Time::min();
  Time last_wanted_{};
  Time last_pinged_{};
  std::optional<Duration> pinged_since_;  // On the witnesses' clock.
  bool unreachable_ = false;
  bool watched_ = false;
  bool in_use_ = false;
  Time slow_until_ = Time::min();
  Pending slow_probe_;
  BaseDelay inbound_;
  BaseDelay outbound_;
  std::vector<Pending>
      unattended_;  // Calls that nobody waits for. Their answers are signs of life.
  size_t unattended_answers_ = 0;
};

class Peers {
 public:
  Peers(Runtime& runtime, Transport& transport) : runtime_(runtime), transport_(transport) {}

  // The reference stays valid for as long as this object.
  Peer& at(const Address& address);

  Runtime& runtime() { return runtime_; }
  Batcher& batcher() { return batcher_; }
  // The silence after which a peer is passed over.
  Duration silence_timeout() const { return std::max(rtt_.timeout(), flow::kLeastSilence); }
  // The time after a probe from which a peer may be overdue.
  Duration probe_timeout() const {
    return probe_rtt_.has_samples() ? probe_rtt_.timeout() : silence_timeout();
  }
  const RttEstimator& rtt() const { return rtt_; }

  // Nodes fail together, by rack or by power feed. So when one has gone quiet, the others are asked
  // at once, and later calls need not find them dead one by one. There is at most one such ping for
  // each call that was made anyway.
  void ping_peers_in_use(Time unless_heard_since);
  // Pings the peer that is likeliest to answer, which shows that others' silence is not our fault.
  void ping_last_heard() {
    if (last_heard_peer_) last_heard_peer_->ping();
  }

 private:
  friend class Peer;
  void watch_silent_peers();

  Runtime& runtime_;
  Transport& transport_;
  Batcher batcher_{runtime_};
  RttEstimator rtt_;
  RttEstimator probe_rtt_;  // From a probe to the next sign of life.
  Time last_heard_any_{};
  Peer* last_heard_peer_ = nullptr;
  Time newest_answered_{};  // When the newest request that has been answered was sent.
  Duration witnessed_{};    // A clock that runs only while some peer is answering.
  std::unordered_map<Address, Peer> peers_;
  std::vector<Peer*> watched_;  // A node of a large fleet knows thousands, and waits for few.
  std::vector<Peer*> in_use_;   // Called in the foreground since they were last pinged together.
  Pending watch_;
};

}  // namespace shardkeep
