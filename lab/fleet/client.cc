#include "lab/fleet/client.h"

#include "base/hash.h"
#include "lab/fleet/tenant.h"

namespace shardkeep::fleet {
namespace {

constexpr size_t kSeeds = 64;

std::vector<Address> draw_seeds(const Cluster& cluster, Random& random) {
  std::set<Address> seeds;
  while (seeds.size() < std::min(kSeeds, cluster.nodes.size())) {
    seeds.insert(cluster.nodes[random.below(cluster.nodes.size())].identity().address);
  }
  return {seeds.begin(), seeds.end()};
}

}  // namespace

Client::Client(Cluster& cluster, size_t host, const std::string& name)
    : cluster(cluster),
      process(cluster.network, cluster.network.host(host), mix(cluster.seed, hash_of(name))),
      history(name, cluster.nodes[host].identity().name),
      context(std::in_place, process.runtime(), process,
              draw_seeds(cluster, process.runtime().random)),
      cluster_(cluster) {}

Client::~Client() = default;

void Client::take_up(std::vector<PreloadedSession*> sessions, Duration over) {
  to_take_up_ = std::move(sessions);
  publisher_.emplace(cluster_, process,
                     [this, gap = over / to_take_up_.size()] { publish_from(0, gap); });
}

// Without delay, or the nodes would take what they hold for garbage.
void Client::publish_from(size_t next, Duration gap) {
  if (next == to_take_up_.size()) return take_up_next(gap);
  publisher_->create(std::exchange(to_take_up_[next]->manifest, {}),
                     [=, this] { publish_from(next + 1, gap); });
}

void Client::take_up_next(Duration gap) {
  if (to_take_up_.empty()) return;
  step_ = process.after(Duration(process.runtime().random.below(2 * gap.count() + 1)), [=, this] {
    const load::SessionPlan& plan = to_take_up_.back()->plan;
    Tenant& tenant = *(tenants_[plan.name] = std::make_unique<Tenant>(*this, plan));
    tenant.take_up([this, gap](const wire::SessionView& view) {
      publisher_->announce(view);
      to_take_up_.pop_back();
      take_up_next(gap);
    });
  });
}

void Client::start() {
  publisher_.reset();
  history.counters(now(), process.counters());
  for (auto& [name, tenant] : tenants_) tenant->start();
}

void Client::resume(const load::SessionPlan& plan, bool read_all) {
  history.counters(now(), {});
  Tenant& tenant = *(tenants_[plan.name] = std::make_unique<Tenant>(*this, plan));
  step_ = process.after({}, [&tenant, due = now(), read_all] { tenant.resume(due, read_all); });
}

void Client::depose(const std::string& session, bool zombie) {
  if (!tenants_.contains(session)) return;
  if (zombie) return tenants_.at(session)->depose();
  tenants_.erase(session);
}

void Client::kill() {
  step_ = nullptr;
  tenants_.clear();
  context.reset();
  process.kill();
}

}  // namespace shardkeep::fleet
