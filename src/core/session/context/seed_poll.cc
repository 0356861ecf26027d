#include "core/session/context/seed_poll.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/session/tuning.h"
#include "wire/cluster_id.h"

namespace shardkeep {

bool WantedCluster::matches(const wire::ClusterLabel& cluster) const {
  return cluster.id() != 0 && (id == ClusterId{} || cluster.id() == raw(id)) &&
         (name.empty() || cluster.name() == name);
}

std::string WantedCluster::objection_to(const wire::ClusterLabel& cluster) const {
  return fmt::format(
      "a seed is in the cluster '{}' with the id {}, which {}: mend the seeds, or "
      "SHARDKEEP_CLUSTER",
      cluster.name(), text_of(ClusterId{cluster.id()}),
      matches(cluster) ? "the other seeds have not confirmed" : "is another one");
}

// Pings a few seeds, and another for each that is of no use. Once widened, it goes through the
// whole list in groups. The callbacks may destroy it.
class SeedPoll::Sweep {
 public:
  using OnReply = std::function<void(size_t seed, const wire::Reply&)>;

  // `on_time_up` runs if the last group has had its time and some seeds are still silent.
  Sweep(SeedPoll& poll, OnReply on_reply, std::function<void()> on_time_up)
      : poll_(poll), on_reply_(std::move(on_reply)), on_time_up_(std::move(on_time_up)) {
    ask_up_to(kSeedsPolledFirst);
  }

  bool is_over() const { return is_time_up_ || answered_ == poll_.seeds_.size(); }

  void widen_soon() {
    if (timer_) return;
    timer_ =
        poll_.clock_.after(poll_.peers_.silence_timeout(), [this] { widen(kSeedsPolledNext); });
  }

 private:
  void ask_up_to(size_t count) {
    wire::Request ping;
    ping.mutable_ping();
    while (pings_.size() < std::min(count, poll_.seeds_.size())) {
      const size_t seed = pings_.size();
      const auto on_reply = [this, seed, tell = on_reply_](const wire::Reply& reply) {
        ++answered_;
        if (!poll_.wanted_.matches(reply.cluster())) ask_up_to(pings_.size() + 1);
        tell(seed, reply);
      };
      // A peer's ping stays out when it is dropped, and so would keep a descriptor for each seed.
      const Address& address = poll_.seeds_[seed];
      pings_.push_back(seed < kSeedsPolledNext && !poll_.is_decided()
                           ? poll_.peers_.at(address).call(ping, on_reply)
                           : poll_.peers_.transport().call(address, ping, {}, on_reply));
    }
  }

  void widen(size_t count) {
    ask_up_to(count);
    timer_ =
        poll_.clock_.after(kSeedPollPatience, [this, asked = pings_.size(), end = on_time_up_] {
          is_time_up_ = asked == poll_.seeds_.size();
          if (is_time_up_) return end();
          for (size_t i = kSeedsPolledNext; i < asked; ++i) pings_[i] = nullptr;
          widen(pings_.size() + kSeedsPolledLater);
        });
  }

  SeedPoll& poll_;
  OnReply on_reply_;
  std::function<void()> on_time_up_;
  std::vector<Pending> pings_;  // In the order of the seeds.
  size_t answered_ = 0;
  bool is_time_up_ = false;
  Pending timer_;
};

SeedPoll::SeedPoll(Peers& peers, std::vector<Address> seeds)
    : peers_(peers), clock_(peers.runtime().clock), seeds_(std::move(seeds)) {}

SeedPoll::~SeedPoll() = default;

void SeedPoll::insist_on(WantedCluster wanted) {
  wanted_ = std::move(wanted);
  // With a name as well, one seed must confirm that the two belong together.
  if (wanted_.id != ClusterId{} && wanted_.name.empty()) decide(wanted_.id);
}

void SeedPoll::begin() {
  // The only seed has its say with its first reply.
  if (is_decided() || seeds_.size() == 1 || voting_ || pause_) return;
  voting_ = std::make_unique<Sweep>(
      *this, [this](size_t seed, const wire::Reply& reply) { hear(seeds_[seed], reply); },
      [this] { count_votes(); });
  count_votes();
}

void SeedPoll::hear(const Address& seed, const wire::Reply& reply) {
  if (is_decided()) return;
  if (wanted_.matches(reply.cluster())) votes_[seed] = ClusterId{reply.cluster().id()};
  count_votes();
}

// A cluster wins at once with most of the seeds or with a clear lead. Otherwise more seeds are
// asked, and once all have been, any lead will do, because the rest may be dead.
void SeedPoll::count_votes() {
  const bool is_final = voting_ && voting_->is_over();
  if (is_final) voting_ = nullptr;
  if (votes_.empty()) return;
  std::map<ClusterId, size_t> counts;
  for (const auto& [seed, cluster] : votes_) ++counts[cluster];
  const auto [leader, most] =
      *std::ranges::max_element(counts, {}, [](auto& c) { return c.second; });
  const size_t others = votes_.size() - most;
  if (leader == wanted_.id || 2 * most > seeds_.size() ||
      most >= others + (is_final ? 1 : kClearLeadOfSeeds)) {
    return decide(leader);
  }
  if (voting_) voting_->widen_soon();
  if (!is_final) return;
  pause_ = clock_.after(kSeedPollPause, [this] {
    votes_.clear();
    pause_ = nullptr;
    if (!waiters_.empty()) begin();
  });
}

void SeedPoll::decide(ClusterId cluster) {
  wanted_.id = cluster;
  peers_.set_cluster(cluster);
  voting_ = nullptr;
  pause_ = nullptr;
  for (Waiter& waiter : waiters_) waiter.timer = clock_.after({}, std::move(waiter.done));
  waiters_.clear();
}

Pending SeedPoll::await(std::function<void()> done) {
  auto waiter = std::make_unique<Waiter>();
  waiter->done = std::move(done);
  waiters_.push_back(*waiter);
  begin();
  return waiter;
}

std::optional<size_t> SeedPoll::find_live_seed() {
  if (searching_ || clock_.now() < next_search_) return live_seed_;
  live_seed_.reset();
  const auto on_reply = [this](size_t seed, const wire::Reply& reply) {
    // A seed that denies the token is alive too, and the caller should hear that.
    if (wanted_.matches(reply.cluster()) || reply.status() == wire::Reply::DENIED)
      return end_search(seed);
    if (searching_->is_over()) end_search({});
  };
  searching_ = std::make_unique<Sweep>(*this, on_reply, [this] { end_search({}); });
  searching_->widen_soon();
  return std::nullopt;
}

void SeedPoll::end_search(std::optional<size_t> found) {
  live_seed_ = found;
  next_search_ = clock_.now() + kSeedPollPause + kSeedSearchPausePerSeed * std::ssize(seeds_);
  searching_ = nullptr;
}

}  // namespace shardkeep
