#include "fleet.h"

#include <fmt/format.h>

#include <deque>
#include <list>

#include "core/catalog/fleet_pace.h"
#include "core/catalog/registrar.h"
#include "io/etcd/etcd.h"
#include "io/net/event_loop.h"
#include "sessions.h"

namespace shardkeep::catalogbench {
namespace {

constexpr Duration kPollGap = 2ms;
constexpr Duration kRetryGap = 200ms;
constexpr Duration kAppendGap = 2500ms;  // An owner notices a dead slot at its next append.
constexpr Duration kDownHint = 4s;
constexpr Duration kSecondStorm = 6s;

using Done = std::function<void(bool ok)>;
using Try = std::function<Pending(Done)>;

class CountedKv : public Kv {
 public:
  CountedKv(std::unique_ptr<Kv> member, Tally& tally) : member_(std::move(member)), tally_(tally) {}

  Pending txn(const KvTxn& txn, Callback<KvReply> done) override {
    if (const Phase phase = tally_.phase; phase != kEnd) ++tally_.requests[phase];
    return member_->txn(txn, std::move(done));
  }
  Pending compact(Revision before, Callback<Ok> done) override {
    return member_->compact(before, std::move(done));
  }

 private:
  std::unique_ptr<Kv> member_;
  Tally& tally_;
};

class Node {
 public:
  Node(EventLoop& loop, const Share& share, int number, MemberList& member_list, Tally& tally)
      : runtime_(loop.runtime()),
        share_(share),
        number_(number),
        member_list_(member_list),
        tally_(tally),
        catalog_(runtime_, connect(loop), "bench"),
        peers_(runtime_, loop.transport()),
        membership_(peers_, catalog_),
        manifests_(runtime_, loop.transport(), catalog_, membership_) {}

  void begin(Phase phase, Node& steward) {
    phase_ = phase;
    if (phase == kColdStart || phase == kRestart) return sign_in();
    if (phase == kFill) return create(first_session());
    look_up(kLookUp, 0s);
    if (phase == kCalmStorm) return;
    look_up(kLateLookUp, kSecondStorm);
    for (int session = first_session(); session < end_session(); ++session) {
      if (runtime_.random.below(kOneHitIn) == 0) mend(session, steward);
    }
  }

 private:
  std::vector<Kv*> connect(EventLoop& loop) {
    std::vector<Kv*> members;
    for (const std::string& endpoint : share_.endpoints) {
      members.push_back(&members_.emplace_back(*etcd_member(loop.io(), endpoint), tally_));
    }
    return members;
  }

  int first_session() const { return number_ * share_.sessions_per_node; }
  int end_session() const { return first_session() + share_.sessions_per_node; }

  // Tries the steps in turn, each until it succeeds, and tallies the time that all of them took.
  void run(
      Job job, Duration delay, std::vector<Try> steps, std::function<void()> then = [] {}) {
    Tally::Times& times = tally_.times[phase_][job];
    ++times.begun;
    Running& running = running_.emplace_back(
        Running{times, runtime_.clock.now() + delay, std::move(steps), std::move(then)});
    running.pending = runtime_.clock.after(delay, [this, &running] { attempt(running); });
  }

  struct Running {
    Tally::Times& times;
    Time due;
    std::vector<Try> steps;
    std::function<void()> then;
    size_t next = 0;
    Pending pending = nullptr;
  };

  void attempt(Running& running) {
    running.pending = running.steps[running.next]([this, &running](bool ok) {
      if (!ok) {
        ++running.times.failed_tries;
        running.pending = runtime_.clock.after(runtime_.random.around(kRetryGap),
                                               [this, &running] { attempt(running); });
        return;
      }
      if (++running.next < running.steps.size()) return attempt(running);
      const int64_t taken_ms = (runtime_.clock.now() - running.due) / 1ms;
      ++running.times.by_ms[std::min<int64_t>(taken_ms, Tally::kLongestMs - 1)];
      running.then();
      ++running.times.ended;
    });
  }

  void sign_in() {
    self_.set_node(number_ + 1);
    self_.set_name(fmt::format("node-{}", number_));
    self_.set_address(self_.name());
    self_.set_rack(fmt::format("rack{}", number_ / 20));
    const Try open = [this](Done done) { return catalog_.open({}, [done] { done(true); }); };
    const Try join = [this](Done done) {
      const Registrar::Listener listener{[done](Revision) { done(true); },
                                         [this](const auto& rumour) { member_list_.merge(rumour); },
                                         [](const wire::ClusterSettings&, Revision) {}};
      registrar_.emplace(runtime_, catalog_, member_list_, self_, listener);
      return Pending();
    };
    run(kSignIn, 0s, {open, join});
  }

  void create(int session) {
    if (session == end_session()) return;
    const Try step = [this, manifest = draw_manifest(session, runtime_.random)](Done done) {
      return manifests_.create(manifest, catalog_.stamp().revision, [done](const auto& outcome) {
        done(outcome && outcome->now.manifest);
      });
    };
    run(kCreate, 0s, {step}, [this, session] { create(session + 1); });
  }

  void look_up(Job job, Duration delay) {
    const auto sessions = uint64_t(share_.fleet_nodes) * share_.sessions_per_node;
    run(job, delay, {getting(runtime_.random.below(sessions), Consistency::kAnyCopy)});
  }

  // A roll prepares and seals. Then another node swaps twice, with no time for copying in between.
  void mend(int session, Node& steward) {
    const Duration turn =
        share_.spread ? owners_stagger(share_.fleet_nodes, runtime_.random.next()) : 0s;
    const Time hinted = runtime_.clock.now() + kDownHint + turn;
    const Try seal = updating(session, rolling(runtime_.random), Urgency::kForeground);
    run(kRoll, Duration(runtime_.random.below(kAppendGap.count())) + turn,
        {getting(session, Consistency::kLinearizable), seal},
        [&steward, session, hinted] { steward.repair(session, hinted); });
  }

  void repair(int session, Time hinted) {
    run(kRepair, std::max<Duration>(0s, hinted - runtime_.clock.now()),
        {updating(session, name_incoming, Urgency::kBackground),
         updating(session, retire_holder, Urgency::kBackground)});
  }

  Try getting(int session, Consistency consistency) {
    return [=, this](Done done) {
      return manifests_.get(session_name(session), consistency,
                            [done](const auto& read) { done(read && read->manifest); });
    };
  }

  Try updating(int session, const Manifests::Edit& edit, Urgency urgency) {
    return [=, this](Done done) {
      return manifests_.update(session_name(session), session_id(session), edit, urgency,
                               [done](const auto& outcome) { done(outcome.ok()); });
    };
  }

  Runtime runtime_;
  const Share& share_;
  const int number_;
  MemberList& member_list_;
  Tally& tally_;
  Phase phase_ = kWait;
  wire::Member self_;
  std::deque<CountedKv> members_;
  Catalog catalog_;
  Peers peers_;
  Membership membership_;  // It never joins, so changes are announced to nobody.
  Manifests manifests_;
  std::optional<Registrar> registrar_;
  std::list<Running> running_;
};

}  // namespace

void play(const Share& share, Tally& tally) {
  EventLoop loop;
  std::optional<Peers> peers;
  std::optional<MemberList> member_list;  // Shared by these nodes, as if they gossiped.
  std::deque<Node> nodes;
  for (Phase played = kWait; tally.phase != kEnd;) {
    if (const Phase phase = tally.phase; phase != played && phase != kEnd) {
      if (phase == kColdStart || phase == kRestart) {
        nodes.clear();
        member_list.emplace(peers.emplace(loop.runtime(), loop.transport()), [](const auto&) {});
        for (int i = 0; i < share.nodes; ++i) {
          nodes.emplace_back(loop, share, share.first_node + i, *member_list, tally);
        }
      }
      for (size_t i = 0; i < nodes.size(); ++i)
        nodes[i].begin(phase, nodes[(i + 1) % nodes.size()]);
      ++tally.processes_begun[played = phase];
    }
    const Pending poll = loop.runtime().clock.after(kPollGap, [&] { loop.stop(); });
    loop.run();
  }
}

}  // namespace shardkeep::catalogbench
