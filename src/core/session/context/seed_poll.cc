#include "core/session/context/seed_poll.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "core/session/tuning.h"

namespace shardkeep {

SeedPoll::SeedPoll(Peers& peers, std::vector<Address> seeds)
    : peers_(peers), clock_(peers.runtime().clock), seeds_(std::move(seeds)) {}

bool SeedPoll::accepts(const wire::ClusterLabel& cluster) const {
  if (is_decided()) return ClusterId{cluster.id()} == peers_.cluster();
  return cluster.id() != 0 && (name_.empty() || cluster.name() == name_);
}

std::string SeedPoll::objection_to(const wire::ClusterLabel& cluster) const {
  return fmt::format(
      "a seed is in the cluster '{}', which {}: mend the seeds, or SHARDKEEP_CLUSTER",
      cluster.name(), accepts(cluster) ? "the other seeds have not confirmed" : "is another one");
}

void SeedPoll::begin() {
  // The only seed has its say with its first reply.
  if (!is_decided() && seeds_.size() > 1 && !std::exchange(has_begun_, true)) begin_round();
}

void SeedPoll::begin_round() {
  timer_ = nullptr;
  pings_.clear();
  answered_ = 0;
  ask_up_to(kSeedsPolledFirst);
  count_votes(/*is_final=*/false);
}

// A cluster that is down or new gives no vote, and its clients need not try all of a long list.
size_t SeedPoll::seeds_to_ask() const {
  return votes_.empty() ? std::min(seeds_.size(), kSeedsPolledNext) : seeds_.size();
}

void SeedPoll::ask_up_to(size_t count) {
  wire::Request ping;
  ping.mutable_ping();
  while (pings_.size() < std::min(count, seeds_to_ask())) {
    const Address& seed = seeds_[pings_.size()];
    const auto on_reply = [this, &seed](const wire::Reply& reply) {
      ++answered_;
      if (!accepts(reply.cluster())) ask_up_to(pings_.size() + 1);
      hear(seed, reply);
    };
    // A peer's ping stays out when it is dropped, and so would keep a descriptor for each seed.
    pings_.push_back(pings_.size() < kSeedsPolledNext
                         ? peers_.at(seed).call(ping, on_reply)
                         : peers_.transport().call(seed, ping, {}, on_reply));
  }
}

void SeedPoll::hear(const Address& seed, const wire::Reply& reply) {
  if (is_decided()) return;
  if (accepts(reply.cluster())) votes_[seed] = ClusterId{reply.cluster().id()};
  count_votes(/*is_final=*/has_begun_ && answered_ == seeds_to_ask());
}

void SeedPoll::follow(const wire::ClusterLabel& cluster) {
  if (has_chosen_ && cluster.id() != 0 && ClusterId{cluster.succeeds()} == peers_.cluster())
    peers_.set_cluster(ClusterId{cluster.id()});
}

// A cluster wins at once with most of the seeds or with a clear lead. Otherwise more seeds are
// asked, and once all have been, any lead will do, because the rest may be dead.
void SeedPoll::count_votes(bool is_final) {
  if (votes_.empty()) {
    if (is_final) has_begun_ = false;  // By the time that a seed answers, the others may too.
    return;
  }
  std::map<ClusterId, size_t> counts;
  for (const auto& [seed, cluster] : votes_) ++counts[cluster];
  const auto [leader, most] =
      *std::ranges::max_element(counts, {}, [](auto& c) { return c.second; });
  const size_t others = votes_.size() - most;
  if (2 * most > seeds_.size() || most >= others + (is_final ? 1 : kClearLeadOfSeeds)) {
    peers_.set_cluster(leader);
    has_chosen_ = true;
    return end_round();
  }
  if (is_final) return end_round();
  if (timer_ || !has_begun_) return;
  timer_ = clock_.after(peers_.silence_timeout(), [this] { widen(kSeedsPolledNext); });
}

void SeedPoll::widen(size_t count) {
  ask_up_to(count);
  timer_ = clock_.after(kSeedPollPatience, [this, asked = pings_.size()] {
    if (asked == seeds_to_ask()) return count_votes(/*is_final=*/true);
    for (size_t i = kSeedsPolledNext; i < asked; ++i) pings_[i] = nullptr;
    widen(pings_.size() + kSeedsPolledLater);
  });
}

void SeedPoll::end_round() {
  pings_.clear();
  answered_ = 0;
  timer_ = nullptr;
  if (is_decided()) {
    for (Waiter& waiter : waiters_) waiter.timer = clock_.after({}, std::move(waiter.done));
    return waiters_.clear();
  }
  timer_ = clock_.after(kSeedPollPause, [this] {
    votes_.clear();
    timer_ = nullptr;
    has_begun_ = false;
    if (!waiters_.empty()) begin();
  });
}

Pending SeedPoll::await(std::function<void()> done) {
  auto waiter = std::make_unique<Waiter>();
  waiter->done = std::move(done);
  waiters_.push_back(*waiter);
  begin();
  return waiter;
}

}  // namespace shardkeep
