#include "lab/fleet/client.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/hash.h"
#include "io/net/limits.h"
#include "lab/fleet/costs.h"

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

// For the answer to a resume: what there is to read.
std::string describe(const Table& table) {
  uint64_t bytes = 0;
  uint64_t critical_bytes = 0;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const BlockInfo block = table.info(index);
    bytes += block.size;
    critical_bytes += block.critical ? block.size : 0;
  }
  return fmt::format(R"(,"bytes":{},"critical_bytes":{})", bytes, critical_bytes);
}

template <typename T>
std::string outcome_of(const Result<T>& result, load::Backend::Expected expected) {
  return History::keys_of(result) + (expected && result.is(*expected) ? History::kExpected : "");
}

// Every session of a simulated client is a simulated one.
const SimulatedSession& session_of(const load::Owner& owner) {
  return static_cast<const SimulatedSession&>(owner.session());
}

}  // namespace

Client::Client(Cluster& cluster, size_t host, const std::string& name)
    : cluster(cluster),
      process(cluster.network, cluster.network.host(host), mix(cluster.seed, hash_of(name)),
              {net::kMaxConnectionsOfClient, costs.threads}),
      history(name, cluster.nodes[host].identity().name),
      context_(std::in_place, process.runtime(), process,
               draw_seeds(cluster, process.runtime().random)) {}

void Client::open_preloaded(std::vector<PreloadedSession*> sessions, Duration over) {
  to_open_ = std::move(sessions);
  publisher_.emplace(cluster, process, [this, over] { publish_from(0, over); });
}

// All manifests go into the catalog at once, or the nodes would collect their holdings as garbage.
void Client::publish_from(size_t next, Duration over) {
  if (next == to_open_.size()) {
    std::erase_if(to_open_, [](const PreloadedSession* session) { return session->is_parked(); });
    return open_next(over / std::max<int64_t>(std::ssize(to_open_), 1));
  }
  PreloadedSession* session = to_open_[next];
  publisher_->create(std::exchange(session->manifest, {}), [=, this](const ManifestRead& read) {
    if (session->is_parked()) publisher_->announce(*read.manifest, read.changed_at);
    publish_from(next + 1, over);
  });
}

void Client::open_next(Duration gap) {
  if (to_open_.empty()) return;
  at(now() + Duration(process.runtime().random.below(2 * gap.count() + 1)), [=, this] {
    claim(to_open_.back()->plan, [=, this] {
      to_open_.pop_back();
      open_next(gap);
    });
  });
}

// Claims the session for the owner that the marks name already, so this does not count as a resume.
void Client::claim(const load::SessionPlan& plan, std::function<void()> done) {
  const auto on_open = [this, &plan, done](const Status& status) {
    if (!status) check(false, "cannot open a preloaded session: " + status.error().message);
    Handle& handle = *opening_;
    add_driver(plan).adopt(std::make_unique<SimulatedSession>(*this, std::move(opening_)));
    publisher_->announce(handle.log().manifest(), handle.log().view().revision());
    done();
  };
  step_ = context_->catalog_client.lookup(plan.name, Freshness::kMaybeStale, [=, this](auto view) {
    const HandleId owner{open_extent(view->manifest()).mark().owner()};
    opening_ = std::make_unique<Handle>(*context_);
    step_ = opening_->start(*view, log_end::Resume{owner}, Headers::kAll, on_open);
  });
}

load::SessionDriver& Client::add_driver(const load::SessionPlan& plan) {
  return drivers_.try_emplace(plan.name, *this, plan).first->second;
}

void Client::start_traffic() {
  start = cluster.start;
  end = cluster.end;
  publisher_.reset();
  history.counters(now(), process.counters());
  for (auto& [name, driver] : drivers_) driver.start();
}

void Client::take_over(const load::SessionPlan& plan, bool read_all) {
  start_traffic();
  at(now(), [&driver = add_driver(plan), due = now(), read_all] { driver.resume(due, read_all); });
}

void Client::depose(const std::string& session, bool zombie) {
  if (drivers_.contains(session)) drivers_.at(session).depose(zombie);
}

void Client::kill() {
  step_ = nullptr;
  calls_.clear();
  drivers_.clear();
  context_.reset();
  process.kill();
}

bool Client::is_idle() const {
  return calls_.empty() && std::ranges::all_of(drivers_, [](const auto& entry) {
           const load::Owner* owner = entry.second.current_owner();
           if (!owner || entry.second.is_deposed()) return true;
           return owner->idle() && !session_of(*owner).is_streaming();
         });
}

uint64_t Client::live_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [name, driver] : drivers_) {
    if (driver.current_owner() && !driver.is_deposed()) bytes += driver.current_owner()->bytes();
  }
  return bytes;
}

const SimulatedSession* Client::session(const std::string& name) const {
  const load::Owner* owner = drivers_.at(name).current_owner();
  return owner ? &session_of(*owner) : nullptr;
}

void Client::count_read(size_t bytes) {
  bytes_read += bytes;
  if (now() <= end) bytes_read_in_time += bytes;
}

void Client::count_appended(size_t bytes) {
  if (now() <= end) bytes_appended_in_time += bytes;
}

load::Payload Client::make_payload(uint32_t bytes) {
  return {.bytes = process.runtime().buffers.take(bytes).span};
}

void Client::create(const std::string& name, const load::SessionPlan& plan, Expected expected,
                    SessionCallback done) {
  const uint64_t call = history.call(now(), "create", name, "");
  calls_[call] = create_session(*context_, name, {plan.critical_first, plan.critical_last},
                                kCallTimeout, on_opened(call, expected, std::move(done)));
}

void Client::resume(const std::string& name, const load::SessionPlan& /*plan*/, Expected expected,
                    SessionCallback done) {
  const uint64_t call = history.call(now(), "resume", name, "");
  calls_[call] =
      resume_session(*context_, name, kCallTimeout, on_opened(call, expected, std::move(done)));
}

HandleCallback Client::on_opened(uint64_t call, Expected expected, SessionCallback done) {
  return [=, this](Result<std::unique_ptr<Handle>> handle) {
    const auto finished = calls_.extract(call);
    history.answer(now(), call,
                   handle ? describe((*handle)->log().table()) : outcome_of(handle, expected));
    if (!handle) return done(handle.error());
    done(std::unique_ptr<load::OwnedSession>(
        std::make_unique<SimulatedSession>(*this, *std::move(handle))));
  };
}

void Client::remove(const std::string& name, Expected expected, std::function<void()> done) {
  const uint64_t call = history.call(now(), "delete", name, "");
  calls_[call] = delete_session(*context_, name, kCallTimeout, [=, this](const Status& status) {
    const auto finished = calls_.extract(call);
    history.answer(now(), call, outcome_of(status, expected));
    done();
  });
}

}  // namespace shardkeep::fleet
