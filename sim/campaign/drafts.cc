#include "sim/campaign/drafts.h"

#include <list>

#include "core/session/log/log_end.h"
#include "sim/campaign/claim_check.h"
#include "sim/campaign/draft_oracle.h"
#include "sim/cluster/script.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

constexpr const char* kContestedName = "contested";
constexpr int kDraftsInARun = 8;
constexpr std::array<std::byte, 40> kDraftsBlock{};

class DraftRun {
 public:
  DraftRun(uint64_t seed, std::ostream* trace)
      : random_(seed),
        cluster_({.limits = {.extent_records = one_of(random_, {2U, 5U, 100U})}}, seed) {
    if (trace != nullptr) world().trace().write_to(trace);
    cluster_.network().tap([this](const Packet& packet) {
      if (packet.request == nullptr || packet.request->body_case() != etcd_fails_at_) return;
      etcd_fails_at_.reset();
      take_out_etcd();
    });
  }
  ~DraftRun() {
    evictions_.clear();
    for (Client& client : cluster_.clients()) client.crash();
  }

  RunResult run() {
    if (chance(random_, 0.7))
      std::ignore = ScriptedSession::create(cluster_.client("user"), kContestedName).wait();
    for (int number = 0; number < kDraftsInARun && !verdict_.failed(); ++number) {
      write_a_draft(cluster_.client(fmt::format("publisher-{}", number)));
      for (int calls = between(random_, 0, 4); calls > 0; --calls) {
        world().run_for(spread(random_, 1ms, 1s));
        use_the_name();
      }
    }
    world().run_for(30s);
    use_the_name();
    world().run_for(kScriptTimeout);
    RunResult result{verdict_.violation()};
    for (const auto& [name, count] : world().counters().values())
      result.counters[std::string(name)] = count;
    return result;
  }

 private:
  World& world() { return cluster_.world(); }
  void later(Duration pause, std::function<void()> act) {
    timers_.push_back(world().scheduler().after(pause, std::move(act)));
  }
  void keep_for_a_while(std::shared_ptr<void> fault) {
    const auto entry = faults_.insert(faults_.end(), std::move(fault));
    later(spread(random_, 100ms, 10s), [this, entry] { faults_.erase(entry); });
  }

  void take_out_etcd() {
    const Duration length = one_of<Duration>(random_, {3s, 2 * kScriptTimeout});
    etcd_failed_at_ = world().now();
    world().trace().say("FAULT etcd takes no writes");
    if (chance(random_, 0.5)) return cluster_.etcd().hold_election(length);
    cluster_.etcd().fill();
    later(length, [this] { cluster_.etcd().make_room(); });
  }

  void write_a_draft(Client& client) {
    const auto created = ScriptedSession::create(
        client, kContestedName, {.critical_first = 0, .critical_last = 0, .draft = true});
    if (!created.ok()) return;
    ScriptedSession draft = *created;
    for (int blocks = between(random_, 1, 12); blocks > 0; --blocks) {
      if (!draft.append("a block of a draft").ok()) return draft.close();
    }
    if (chance(random_, 0.15)) {
      std::vector<Node*> nodes = holders_of(cluster_, draft.handle().log().manifest().extents(0));
      nodes.resize(between(random_, 2, 3));
      world().trace().say("FAULT {} holders of a draft reboot", nodes.size());
      power_cycle(nodes);
      world().run_for(spread(random_, 10ms, 10s));
    }
    if (chance(random_, 0.5))
      keep_for_a_while(cluster_.network().hold(requests(Request::kManifestChanged)));
    if (chance(random_, 0.3))
      keep_for_a_while(cluster_.network().hold(requests(Request::kPublish) & from(client.host())));
    if (chance(random_, 0.3)) {
      keep_for_a_while(cluster_.network().hold(requests(Request::kPromise) &
                                               ~from(cluster_.client("user").host())));
    }
    for (int member = 0; member < cluster_.etcd().size(); ++member) {
      if (has_lagging_copies_ && chance(random_, 0.4))
        keep_for_a_while(cluster_.etcd().hold_back_copy(member));
    }
    if (chance(random_, 0.2))
      etcd_fails_at_ = one_of(random_, {Request::kPromise, Request::kRemove});
    publish(client, draft.handle());
  }

  void publish(Client& client, Handle& draft) {
    const uint64_t id = draft.log().manifest().id();
    const bool replaces = chance(random_, 0.9);
    const Duration timeout = chance(random_, 0.4) ? spread(random_, 1ms, 100ms) : kScriptTimeout;
    oracle_.on_publishing(draft.log());
    draft.publish({.kind = Change::Kind::kNothing}, replaces, timeout,
                  [this, id, &draft](const Status& outcome) {
                    say(fmt::format("publish {:x}", id), outcome);
                    oracle_.on_publisher_ended(id);
                    if (outcome) return oracle_.on_called_published(id);
                    if (!outcome.is(ErrorCode::kInDoubt)) return oracle_.on_refused(id);
                    if (chance(random_, 0.5)) discard(draft, id);
                  });
    if (!chance(random_, 0.4)) return;
    later(spread(random_, 1ms, 100ms), [this, id, &client] {
      world().trace().say("FAULT the publisher of {:x} dies", id);
      client.crash();
      oracle_.on_publisher_ended(id);
    });
  }

  void discard(Handle& draft, uint64_t id) {
    draft.discard(kScriptTimeout, [this, id](const Status& outcome) {
      say(fmt::format("discard {:x}", id), outcome);
      if (outcome.is(ErrorCode::kInvalid)) oracle_.on_called_published(id);
    });
  }

  void use_the_name() {
    Client& client = cluster_.client("user");
    const Duration began = world().now();
    const auto on_handle = [this, began, call = claims_.begin("")](const Result<HandlePtr>& found) {
      if (found.is(ErrorCode::kNotFound)) oracle_.on_not_found(began);
      // A call that has read an older manifest knows of no heir to go to.
      const bool has_read_the_latest = !has_lagging_copies_ && began > etcd_failed_at_;
      if (found.is(ErrorCode::kUnavailable) && has_read_the_latest) oracle_.on_timed_out(began);
      if (!found) return say("resume or open", found.error());
      Handle& handle = **found;
      const uint64_t id = handle.log().manifest().id();
      say(fmt::format("{} {:x}", handle.is_read_only() ? "open" : "resume", id), Ok{});
      oracle_.on_found(id, !handle.is_read_only(), began);
      const std::string wrong = handle.is_read_only() ? claims_.saw(call, handle.generation(), "")
                                                      : claims_.won(call, handle.generation(), "");
      if (!wrong.empty()) verdict_.violation("of a resume or an open, " + wrong);
      if (chance(random_, 0.1)) return evict(handle.log().view());
      handle.change({.data = kDraftsBlock}, kScriptTimeout, [](const auto&) {});
    };
    if (chance(random_, 0.6)) return client.resume(kContestedName, kScriptTimeout, on_handle);
    if (chance(random_, 0.6)) return client.open(kContestedName, {}, kScriptTimeout, on_handle);
    oracle_.on_deleting();
    client.remove(kContestedName, {}, kScriptTimeout, [this, began](const Status& outcome) {
      say("remove", outcome);
      oracle_.on_deletion_ended(outcome.ok(), began);
    });
  }

  // Unlike a user's deletion, an eviction or an expiry looks for no heir.
  void evict(const wire::SessionView& view) {
    oracle_.on_deleting();
    const auto on_end = [this](const auto&) {
      say("evict", Ok{});
      oracle_.on_deletion_ended(/*succeeded=*/false, {});
    };
    evictions_.push_back(
        find_log_end(cluster_.client("user").context(), view, log_end::Delete{}, on_end));
  }

  void say(const std::string& call, const Status& outcome) {
    world().trace().say("CALL {}: {}", call, outcome ? "OK" : outcome.error().message);
  }

  Random random_;
  Cluster cluster_;
  const bool has_lagging_copies_ = chance(random_, 0.6);
  Duration etcd_failed_at_{};
  Verdict verdict_{cluster_.world().trace()};
  DraftOracle oracle_{cluster_, verdict_};
  ClaimCheck claims_;
  std::list<std::shared_ptr<void>> faults_;
  std::vector<Pending> timers_;
  std::vector<Pending> evictions_;
  std::optional<Request::BodyCase> etcd_fails_at_;  // When such a request is next sent.
};

}  // namespace

RunResult run_drafts(uint64_t seed, std::ostream* trace) { return DraftRun(seed, trace).run(); }

}  // namespace shardkeep::sim
