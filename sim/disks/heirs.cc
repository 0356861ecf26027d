#include "sim/disks/heirs.h"

#include <fmt/format.h>

#include <list>

#include "core/session/log/log_end.h"
#include "sim/campaign/draft_oracle.h"
#include "sim/cluster/script.h"
#include "sim/world/random.h"

namespace shardkeep::sim::disks {
namespace {

using wire::Request;

constexpr const char* kReplacedName = "replaced";
constexpr int kBlocksOfEach = 3;
constexpr Duration kNotYet = Duration::max();
// R20 allows 5 s between the check of an heir and the decision. Replies take a little longer.
constexpr Duration kCheckMayBeThisOld = 6s;

Shape draw_heirs_shape(Random random) {
  Shape shape{.nodes_per_rack = between(random, 1, 2), .disk_bytes = 64 * kMiB};
  const int tolerance = between(random, 2, 3);
  const int k = between(random, 2, 3);
  shape.server.founding.set_tolerance(tolerance);
  shape.server.founding.set_max_k(k);
  shape.racks = k + 2 * tolerance + between(random, 0, 1);
  return shape;
}

// The old session is critical, and no more disks are lost than it tolerates. So it can always be
// resumed. The draft is bulk, and those disks are too many for it.
class HeirRun {
 public:
  HeirRun(uint64_t seed, std::ostream* trace)
      : random_(~seed), cluster_(draw_heirs_shape(Random(seed)), seed) {
    world_.trace().write_to(trace);
  }
  ~HeirRun() {
    eviction_ = nullptr;
    for (Client& client : cluster_.clients()) client.crash();
  }

  RunResult run() {
    old_ = write(cluster_.client("owner"), "old", {}).handle().log().manifest();
    Handle& draft =
        write(publisher_, "new", {.critical_first = 0, .critical_last = 0, .draft = true}).handle();
    draft_ = draft.log().manifest();
    watch_the_decision();
    if (chance(random_, 0.15)) {
      let_it_lapse(draft);
    } else {
      plan_faults();
      const Duration timeout = chance(random_, 0.3) ? spread(random_, 10ms, 10s) : kScriptTimeout;
      later(spread(random_, 1ms, 1s), [&, timeout] { publish(draft, timeout); });
    }
    for (int calls = between(random_, 0, 6); calls > 0; --calls)
      later(some_time(), [this] { use_the_name(); });
    world_.run_for(5min);
    judge_what_has_the_name();

    RunResult result{verdict_.violation()};
    for (const auto& [name, count] : world_.counters().values())
      result.counters[std::string(name)] = count;
    result.counters["sim.seconds"] = world_.now() / 1s;
    return result;
  }

 private:
  ScriptedSession write(Client& client, const std::string& text, const CreateOptions& options) {
    ScriptedSession session = *ScriptedSession::create(client, kReplacedName, options);
    for (int i = 0; i < kBlocksOfEach; ++i) *session.append(text, {.critical = !options.draft});
    return session;
  }

  void later(Duration pause, std::function<void()> act) {
    timers_.push_back(world_.scheduler().after(pause, std::move(act)));
  }
  Duration some_time() {
    return chance(random_, 0.3) ? spread(random_, 1ms, 3s) : between(random_, 0, 40'000) * 1ms;
  }

  // The first request that could end the old session decides, since anybody may complete it.
  void watch_the_decision() {
    cluster_.network().tap([this](const Packet& packet) {
      if (packet.request == nullptr || packet.reply != nullptr) return;
      const Request& request = *packet.request;
      if (request.accept().mark().deletion() || request.remove().session_id() == old_.id())
        decided_at_ = std::min(decided_at_, world_.now());
      if (trigger_ && is_of_kind(request, *trigger_) && world_.now() >= published_at_) {
        trigger_.reset();
        later(spread(random_, 10us, 5ms), [this] { cut_power(); });
      }
    });
    cluster_.tap_manifests([this](const wire::Manifest& manifest) {
      if (manifest.id() != old_.id() || decided_at_ != kNotYet) return;
      const std::pair heir{manifest.heir(), manifest.heir_of_tenure()};
      if (std::exchange(heir_, heir) != heir && manifest.heir() != 0) named_at_ = world_.now();
    });
  }

  void hold(Match step, Duration length) {
    const auto gate = gates_.insert(gates_.end(), cluster_.network().hold(std::move(step)));
    later(length, [this, gate] { gates_.erase(gate); });
  }

  // Its request arrives after a resume, and the heir is not withdrawn before the session is
  // evicted.
  void let_it_lapse(Handle& draft) {
    hold(requests(Request::kPublish) & from(publisher_.host()), 2s);
    hold(requests(Request::kPublish) & ~from(publisher_.host()), 1min);
    publish(draft, 1s);
    later(1500ms, [this] {
      user_.resume(kReplacedName, kScriptTimeout, [this, began = world_.now()](const auto& found) {
        if (!found) return;
        oracle_.on_found((*found)->log().manifest().id(), /*is_a_resume=*/true, began);
        later(spread(random_, 1s, 10s), [this, view = (*found)->log().view()] { evict(view); });
      });
    });
  }

  void plan_faults() {
    if (chance(random_, 0.1)) {
      cut_power();
    } else if (chance(random_, 0.9)) {
      trigger_ = chance(random_, 0.7) ? Request::kPublish
                                      : one_of(random_, {Request::kPromise, Request::kRemove});
    }
    if (chance(random_, 0.3)) later(some_time(), [this] { cut_power(); });
    if (chance(random_, 0.7))
      later(spread(random_, 10ms, 20s), [this] { lose_the_drafts_disks(); });
    const Match by_publisher = from(publisher_.host());
    const Match by_a_node = ~by_publisher & ~from(user_.host());
    for (const Match& step :
         {requests(Request::kManifestChanged), requests(Request::kPublish) & by_publisher,
          requests(Request::kPromise) & by_publisher, requests(Request::kPublish) & by_a_node,
          requests(Request::kEnd) & by_a_node}) {
      if (chance(random_, 0.3)) hold(step, some_time());
    }
  }

  void take_down(Node& node, Duration length) {
    if (outages_[&node]++ == 0) node.power_off();
    later(length, [this, &node] {
      if (--outages_[&node] == 0) node.power_on();
    });
  }

  void cut_power() {
    std::vector<Node*> nodes = holders_of(cluster_, open_extent(old_));
    if (chance(random_, 0.3)) {
      nodes.clear();
      for (Node& node : cluster_.nodes()) nodes.push_back(&node);
    }
    const Duration length = spread(random_, 100ms, 30s);
    const Duration stagger = one_of<Duration>(random_, {2ms, 1s, 10s});
    world_.counters().add("sim.power_cuts");
    world_.trace().say("FAULT {} nodes lose power", nodes.size());
    for (Node* node : nodes) take_down(*node, length + spread(random_, 1ms, stagger));
    if (chance(random_, 0.2)) cluster_.etcd().hold_election(length);
  }

  void lose_the_drafts_disks() {
    std::vector<Node*> nodes = holders_of(cluster_, draft_.extents(0));
    nodes.resize(cluster_.settings().tolerance());
    world_.trace().say("FAULT {} of the draft's disks are lost", nodes.size());
    harmed_at_ = world_.now();
    const Duration length = spread(random_, 1ms, 60s);
    for (Node* node : nodes) {
      take_down(*node, length);
      node->drive().set_image({});
    }
  }

  void publish(Handle& draft, Duration timeout) {
    published_at_ = world_.now();
    draft.publish({.kind = Change::Kind::kNothing}, /*replaces=*/true, timeout,
                  [this, &draft](const Status& outcome) { on_published(draft, outcome); });
    if (!chance(random_, 0.3)) return;
    later(spread(random_, 1ms, 10s), [this] {
      world_.trace().say("FAULT the publisher dies");
      publisher_.crash();
      oracle_.on_publisher_ended(draft_.id());
    });
  }

  void on_published(Handle& draft, const Status& outcome) {
    say("publish", outcome);
    oracle_.on_publisher_ended(draft_.id());
    if (outcome) return oracle_.on_called_published(draft_.id());
    if (!outcome.is(ErrorCode::kInDoubt)) return oracle_.on_refused(draft_.id());
    if (!chance(random_, 0.3)) return;
    draft.discard(kScriptTimeout, [this](const Status& discarded) {
      say("discard", discarded);
      if (discarded.is(ErrorCode::kInvalid)) oracle_.on_called_published(draft_.id());
    });
  }

  void use_the_name() {
    const auto on_handle = [this, began = world_.now()](const Result<HandlePtr>& found) {
      if (found.is(ErrorCode::kNotFound)) oracle_.on_not_found(began);
      if (!found) return say("resume or open", found.error());
      const Handle& handle = **found;
      const uint64_t id = handle.log().manifest().id();
      say(fmt::format("{} {:x}", handle.is_read_only() ? "open" : "resume", id), Ok{});
      oracle_.on_found(id, !handle.is_read_only(), began);
      if (id == old_.id() && chance(random_, 0.2)) evict(handle.log().view());
    };
    chance(random_, 0.5) ? user_.resume(kReplacedName, kScriptTimeout, on_handle)
                         : user_.open(kReplacedName, {}, kScriptTimeout, on_handle);
  }

  // Like an expiry, it looks for no heir. Its node may lose power before it has told etcd.
  void evict(const wire::SessionView& view) {
    if (eviction_) return;
    Client& evictor = cluster_.client("evictor");
    oracle_.on_deleting();
    if (chance(random_, 0.7)) {
      hold(requests(Request::kRemove) & from(evictor.host()), 1min);
      trigger_ = Request::kRemove;
    }
    world_.trace().say("CALL evict");
    eviction_ = find_log_end(evictor.context(), view, log_end::Delete{}, [](const auto&) {});
  }

  void judge_what_has_the_name() {
    const Duration began = world_.now();
    const Future<ScriptedSession> opened = ScriptedSession::open(user_, kReplacedName);
    if (eviction_ && opened.wait().is(ErrorCode::kNotFound)) return;
    if (!opened.ok()) return verdict_.violation("in the end, an open ends " + opened.outcome());
    ScriptedSession session = *opened;
    const uint64_t id = session.handle().log().manifest().id();
    oracle_.on_found(id, /*is_a_resume=*/false, began);
    const bool is_old = id == old_.id();
    world_.counters().add(is_old ? "audit.targets_spared" : "audit.targets_replaced");
    if (session.blocks() == std::vector<std::string>(kBlocksOfEach, is_old ? "old" : "new")) return;
    if (is_old || harmed_at_ == kNotYet) return verdict_.violation("a session has lost a block");
    if (eviction_) return;  // The old session was not given up for the draft.
    if (harmed_at_ < named_at_ || harmed_at_ + kCheckMayBeThisOld < decided_at_)
      verdict_.violation("an intact session was given up for a draft that had lost a block");
  }

  void say(const std::string& call, const Status& outcome) {
    world_.trace().say("CALL {}: {}", call, outcome ? "OK" : outcome.error().message);
  }

  Random random_;
  Cluster cluster_;
  World& world_ = cluster_.world();
  Client& publisher_ = cluster_.client("publisher");
  Client& user_ = cluster_.client("user");
  Verdict verdict_{world_.trace()};
  DraftOracle oracle_{cluster_, verdict_};
  wire::Manifest old_;
  wire::Manifest draft_;
  std::pair<uint64_t, uint64_t> heir_;  // With its tenure, as etcd has it.
  Duration published_at_ = kNotYet;
  Duration named_at_{};  // The last time before the decision. A renewal counts.
  Duration harmed_at_ = kNotYet;
  Duration decided_at_ = kNotYet;
  std::optional<Request::BodyCase> trigger_;  // The power fails when such a request is next sent.
  std::map<Node*, int> outages_;
  std::list<GatePtr> gates_;
  std::vector<Pending> timers_;
  Pending eviction_;
};

}  // namespace

RunResult run_heir(uint64_t seed, std::ostream* trace) { return HeirRun(seed, trace).run(); }

}  // namespace shardkeep::sim::disks
