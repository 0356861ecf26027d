// Creations and deletions as etcd sees them, without the nodes, which would need some 80 cores for
// 5,000 pairs a second. The changes go through real catalogs and a few clerks' groups, so their
// reads and the compactions are a cluster's. It prints one line of JSON.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <list>

#include "base/hash.h"
#include "core/catalog/roster.h"
#include "core/catalog/tuning.h"
#include "core/manifests/group_commit.h"
#include "core/manifests/manifest_keys.h"
#include "io/etcd/etcd.h"
#include "io/net/event_loop.h"

namespace shardkeep {
namespace {

constexpr size_t kClerks = 4;           // As among 200 nodes.
constexpr size_t kManifestBytes = 560;  // With one extent of 15 slots.
constexpr int64_t kKeysPerFill = 100;
constexpr size_t kMostUnderWay = 5000;

struct Options {
  std::vector<std::string> etcd;
  std::string prefix;
  // Each has only a few calls in flight, and a read waits behind the groups that etcd is applying.
  size_t gateways = 512;
  int64_t keys = 1'000'000;
  int64_t per_second = 5000;
  int seconds = 600;
};

struct Clerk {
  Clerk(Runtime runtime, std::vector<Kv*> etcd)
      : client(runtime, std::move(etcd)), groups(runtime, client) {}

  KvClient client;
  GroupCommit groups;
};

class Replay {
 public:
  Replay(EventLoop& loop, Kv& etcd, Options options)
      : loop_(loop), etcd_(etcd), options_(std::move(options)) {
    for (size_t i = 0; i < options_.gateways; ++i) {
      if (i < kClerks) clerks_.emplace_back(loop.runtime(), connect());
      Catalog& catalog = gateways_.emplace_back(loop.runtime(), connect(), founding_.name,
                                                CatalogStamp{.cluster = founding_.id});
      sharing_.push_back(catalog.share_writes_by(
          [&clerk = clerks_[i % kClerks]](KvTxn txn, Urgency urgency, Duration patience,
                                          Callback<KvReply> done) {
            return GroupCommit::may_be_a_part(txn)
                       ? clerk.groups.txn(std::move(txn), patience, std::move(done))
                       : clerk.client.txn(std::move(txn), urgency, std::move(done));
          }));
    }
    step_ = etcd.txn(founding_.txn(), [this](const auto& reply) { fill(reply, 0); });
  }

 private:
  Time now() const { return loop_.runtime().clock.now(); }

  std::vector<Kv*> connect() {
    std::vector<Kv*> members;
    members.reserve(options_.etcd.size());
    for (const std::string& member : options_.etcd)
      members.push_back(connections_.emplace_back(*etcd_member(loop_.io(), member)).get());
    return members;
  }

  std::string name_of_number(int64_t number) const {
    return fmt::format("{}{:016x}", options_.prefix, mix(number, 0));
  }

  void fill(const Result<KvReply>& last, int64_t next) {
    if (!last) throw std::runtime_error(last.error().message);
    if (next >= options_.keys) {
      began_ = now();
      return pace();
    }
    KvTxn txn;
    for (int64_t i = next; i < std::min(next + kKeysPerFill, options_.keys); ++i)
      txn.writes.push_back(write_of(gateways_[0].prefix() + key_of(name_of_number(i)), manifest_));
    step_ = etcd_.txn(txn, [this, next](const auto& reply) { fill(reply, next + kKeysPerFill); });
  }

  void pace() {
    const Duration elapsed = now() - began_;
    const bool is_over = elapsed >= options_.seconds * 1s;
    if (is_over && pairs_.empty()) return report(elapsed);
    const int64_t due = elapsed / 1ms * options_.per_second / 1000;
    while (!is_over && begun_ < due && pairs_.size() < kMostUnderWay) begin_pair(begun_++);
    step_ = loop_.runtime().clock.after(1ms, [this] { pace(); });
  }

  // Creates a session, and then deletes the oldest.
  void begin_pair(int64_t number) {
    Catalog& catalog = gateways_[number % options_.gateways];
    const auto pair = pairs_.emplace(pairs_.end());
    const std::string created = name_of_number(options_.keys + number);
    const auto create = [this, created](const Catalog::Item& item) {
      const auto unchanged = [&](std::string key) {
        return KvCondition{std::move(key), KvCondition::Is::kBelow, item.as_of + 1};
      };
      return Catalog::Change{manifest_,
                             {unchanged(tombstone_of(created)), unchanged(kMemberKeyPrefix)}};
    };
    const auto end = [this, pair](const Result<Catalog::Outcome>& outcome) {
      ++(outcome ? done_ : failed_);
      pairs_.erase(pair);
    };
    const auto on_created = [=, this, &catalog](const Result<Catalog::Outcome>& outcome) {
      if (!outcome) return end(outcome);
      conflicts_ += outcome->applied ? 0 : 1;
      const std::string deleted = name_of_number(number);
      const auto remove = [deleted](const Catalog::Item&) {
        return Catalog::Change{.also_write = {burial_of(deleted, std::nullopt)}};
      };
      *pair =
          catalog.update(key_of(deleted), remove, Urgency::kForeground, end, kShortWaitForAGroup);
    };
    *pair = catalog.update(key_of(created), create, Urgency::kForeground, on_created,
                           kShortWaitForAGroup, /*is_likely_absent=*/true);
  }

  void report(Duration elapsed) {
    const auto& counters = loop_.runtime().counters.values();
    const auto compactions = counters.find("catalog.compacted_for_volume");
    fmt::print(R"({{"n":{},"s":{},"failed":{},"conflicts":{},"compactions":{}}})"
               "\n",
               done_, std::chrono::duration<double>(elapsed).count(), failed_, conflicts_,
               compactions == counters.end() ? 0 : compactions->second);
    loop_.stop();
  }

  EventLoop& loop_;
  Kv& etcd_;
  const Options options_;
  const Founding founding_{"replay", ClusterId{1}};
  const std::string manifest_ = std::string(kManifestBytes, 'm');
  std::vector<std::unique_ptr<Kv>> connections_;
  std::deque<Clerk> clerks_;
  std::deque<Catalog> gateways_;
  std::vector<Pending> sharing_;
  std::list<Pending> pairs_;
  Time began_;
  int64_t begun_ = 0;
  int64_t done_ = 0;
  int64_t failed_ = 0;
  int64_t conflicts_ = 0;
  Pending step_;
};

}  // namespace
}  // namespace shardkeep

int main(int argc, char** argv) {
  shardkeep::Options options;
  CLI::App app("Replays a churn of sessions against etcd");
  app.add_option("--etcd", options.etcd)->required()->delimiter(',');
  app.add_option("--prefix", options.prefix, "Of the sessions' names");
  app.add_option("--gateways", options.gateways)->check(CLI::PositiveNumber);
  app.add_option("--keys", options.keys, "The sessions that exist at any time");
  app.add_option("--per-second", options.per_second);
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  shardkeep::EventLoop loop;
  for (const std::string& member : options.etcd) {
    const auto valid = shardkeep::etcd_member(loop.io(), member);
    if (!valid) return app.exit(CLI::ValidationError("--etcd", valid.error().message));
  }
  const auto etcd = shardkeep::etcd_member(loop.io(), options.etcd.front());
  const shardkeep::Replay replay(loop, **etcd, options);
  loop.run();
}
