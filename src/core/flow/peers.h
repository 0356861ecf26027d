// What this process has learned about the nodes that it talks to, from its own traffic. It is
// shared by all sessions, so a dead or crawling node costs a process one hedge, not one per
// request. Everything here is a hint: it decides whom to ask first, never what to believe.
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "base/runtime.h"
#include "core/flow/latency.h"
#include "wire/transport.h"

namespace shardkeep {

// From best to worst.
enum class Standing : uint8_t { kGood, kUntried, kOnProbation, kCrawling, kSilent };

class Peers;

class Peer {
 public:
  Peer(Peers& peers, Address address) : peers_(peers), address_(std::move(address)) {}

  [[nodiscard]] Pending call(const wire::Request& request, ReplyHandler on_reply,
                             CallBuffers buffers = {});
  // For hints: nobody waits for the answer, and it may be dropped.
  void tell(const wire::Request& request);
  // Makes sure that a question is out, so that silence will show.
  void ping();

  Standing standing(Time now);
  // For how long it has owed us an answer without giving any.
  Duration silence(Time now) const { return waiting_since_ ? now - *waiting_since_ : Duration{}; }
  // The part of it during which we kept asking, and heard from others: so the fault was not ours.
  Duration witnessed_silence(Time now) const;
  Time last_heard() const { return last_heard_; }

  // It answers, but too slowly. An offence soon after the last earns a longer term.
  void put_on_probation();

  // By its own word, which rests on the complaints of many.
  bool is_crawling() const { return said_crawling_; }

  // Pieces that it still owes although their readers have stopped counting on them, or any pieces
  // if it is crawling. Asking for more would only bury it, until even its signs of life no longer
  // get through.
  [[nodiscard]] std::shared_ptr<void> count_overdue() const { return overdue_; }
  bool is_swamped() const { return overdue_.use_count() - 1 >= kMaxOverduePieces; }

  // An overdue piece has come at last. If it crawled, traffic that can wait leaves the peer's link
  // to others for `rests` times as long as that took.
  void on_overdue_arrived(Duration latency, Time now);
  bool is_resting(int rests, Time now) const { return crawled_at_ > now - rests * crawled_for_; }

  // How long a piece of a fragment would take now; empty if we have not fetched any lately.
  std::optional<Duration> piece_latency(Time now) const;
  void add_piece_latency(Duration latency, Time now);

 private:
  friend class Peers;
  class Call;
  static constexpr long kMaxOverduePieces = 2;

  void on_reply(const wire::Reply& reply);
  void keep(Pending call);
  void send_ping();
  void complain(Time now);
  void on_unattended_reply();
  void start_watching();
  bool watch(Time now);

  Peers& peers_;
  const Address address_;
  int prompt_calls_ = 0;
  std::optional<Time> waiting_since_;
  Time last_heard_ = Time::min();
  Time last_wanted_{};
  Time last_pinged_{};
  std::optional<Duration> pinged_since_;  // On the witnesses' clock.
  bool unreachable_ = false;
  bool said_crawling_ = false;
  bool watched_ = false;
  Time probation_ends_ = Time::min();
  Duration probation_term_{};
  Time last_complaint_ = Time::min();
  Duration piece_latency_{};
  const std::shared_ptr<void> overdue_ = std::make_shared<int>();
  Time crawled_at_ = Time::min();
  Duration crawled_for_{};
  Time last_piece_ = Time::min();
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
  // The silence after which a peer is passed over.
  Duration patience() const { return latency_.patience(); }

 private:
  friend class Peer;
  void watch_silent_peers();

  Runtime& runtime_;
  Transport& transport_;
  Latency latency_{20ms};
  Time last_heard_any_{};
  Duration witnessed_{};  // A clock that runs only while some peer is answering.
  std::unordered_map<Address, Peer> peers_;
  std::vector<Peer*> watched_;  // A node of a large fleet knows thousands, and waits for few.
  Pending watch_;
};

}  // namespace shardkeep
