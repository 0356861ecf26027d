#include "lab/fleet/etcd.h"

#include "lab/fleet/costs.h"

namespace shardkeep::fleet {
namespace {

size_t bytes_of(const KvTxn& txn) {
  size_t bytes = 0;
  for (const KvRange& read : txn.reads) bytes += read.key.size();
  for (const KvWrite& write : txn.writes) {
    bytes += write.key.size() + (write.value ? write.value->size() : 0);
  }
  return bytes;
}

size_t bytes_of(const KvReply& reply) {
  size_t bytes = 0;
  for (const KvPage& page : reply.pages) {
    for (const KvEntry& entry : page.entries) bytes += entry.key.size() + entry.value.size();
  }
  return bytes;
}

class Request : public Operation {
 public:
  explicit Request(Callback<KvReply> callback)
      : done(std::make_shared<Callback<KvReply>>(std::move(callback))) {}

  std::shared_ptr<Callback<KvReply>> done;
};

}  // namespace

// A transaction, there and back. A member does the work even if its client has given up.
class Etcd::Exchange final : public Task {
 public:
  enum class Next : uint8_t { kAdmit, kDecide, kReturn, kDeliver };

  Exchange(Etcd& etcd, Process& client, size_t member, KvTxn txn, const Request& request)
      : client(client), member(member), txn(std::move(txn)), etcd_(etcd), done_(request.done) {}

  void arrive(std::unique_ptr<Packet> packet) override {
    std::unique_ptr<Exchange> self(static_cast<Exchange*>(packet.release()));
    if (next == Next::kAdmit) return etcd_.admit(std::move(self));
    if (next == Next::kDecide) return etcd_.decide(std::move(self));
    if (std::exchange(next, Next::kDeliver) == Next::kDeliver) return client.take(std::move(self));
    send(std::move(self), etcd_.site_, client.host(), reply ? bytes_of(*reply) : 0, etcd_.now());
  }

  void run() override {
    if (const auto done = done_.lock()) finish(*done, std::move(reply));
  }

  Process& client;
  const size_t member;
  const KvTxn txn;
  Next next = Next::kAdmit;
  uint64_t term = 0;
  Result<KvReply> reply = Error{ErrorCode::kUnavailable, "connection refused"};

 private:
  Etcd& etcd_;
  std::weak_ptr<Callback<KvReply>> done_;
};

class Etcd::Connection final : public Kv {
 public:
  Connection(Etcd& etcd, Process& client, size_t member)
      : etcd_(etcd), client_(client), member_(member) {}

  Pending txn(const KvTxn& txn, Callback<KvReply> done) override {
    auto request = std::make_unique<Request>(std::move(done));
    client_.send(std::make_unique<Exchange>(etcd_, client_, member_, txn, *request), etcd_.site_,
                 bytes_of(txn), 0);
    return request;
  }

  Pending compact(Revision /*before*/, Callback<Ok> done) override {
    return client_.after(costs.etcd_consensus, [done = std::move(done)] { done(Ok{}); });
  }

  // Compactions cost nothing here, so their pace does not matter.
  Pending size_in_use(Callback<uint64_t> done) override {
    return client_.after(costs.etcd_consensus, [done = std::move(done)] { done(uint64_t{0}); });
  }

 private:
  Etcd& etcd_;
  Process& client_;
  size_t member_;
};

Etcd::Etcd(Network& network, Host& site, const std::vector<Host*>& member_hosts)
    : network_(network), site_(site) {
  for (Host* host : member_hosts) members_.push_back({host});
}

std::vector<std::unique_ptr<Kv>> Etcd::connect(Process& client) {
  std::vector<std::unique_ptr<Kv>> connections;
  for (size_t member = 0; member < members_.size(); ++member) {
    connections.push_back(std::make_unique<Connection>(*this, client, member));
  }
  return connections;
}

bool Etcd::in_touch(size_t a, size_t b) const {
  return members_[a].state == State::kRunning && members_[b].state == State::kRunning &&
         network_.connects(*members_[a].host, *members_[b].host);
}

bool Etcd::has_quorum(size_t member) const {
  size_t votes = 0;
  for (size_t other = 0; other < members_.size(); ++other) votes += in_touch(member, other);
  return 2 * votes > members_.size();
}

void Etcd::hold_election_if_needed() {
  for (size_t member = 0; member < members_.size() && !has_quorum(leader_); ++member) {
    if (!has_quorum(member)) continue;
    leader_ = member;
    ++term_;
    elected_at_ = now() + kEtcdElection;
  }
}

Time Etcd::queue(Time& free_at, const Host& host, Duration work) {
  work *= 1 + host.spinning_threads_per_core;
  return free_at = std::max(free_at, now()) + (charging_ ? work : Duration{});
}

// Writes are applied one at a time, and a linearizable read waits for those before it.
Time Etcd::queue_at_leader(Exchange& exchange, Time ready) {
  if (exchange.txn.writes.empty()) return std::max(ready, leader_free_at_);
  if (leader_free_at_ - now() > kEtcdMaxUnappliedWrites * costs.etcd_leader_per_write) {
    counters_.add("etcd.refused_writes");
    exchange.reply = Error{ErrorCode::kUnavailable, "etcdserver: too many requests"};
    exchange.next = Exchange::Next::kReturn;
    return ready;
  }
  return std::max(ready,
                  queue(leader_free_at_, *members_[leader_].host,
                        costs.etcd_leader_per_write + exchange.txn.parts.size() * kEtcdPerPart));
}

// Whatever needs a leader and finds none is never answered.
void Etcd::admit(std::unique_ptr<Exchange> exchange) {
  Member& member = members_[exchange->member];
  const KvTxn& txn = exchange->txn;
  if (member.state == State::kFrozen) return;
  if (!network_.connects(exchange->client.host(), *member.host)) return;
  Time ready = now();
  exchange->next = Exchange::Next::kReturn;
  if (member.state == State::kRunning) {
    counters_.add(txn.writes.empty() ? "etcd.reads" : "etcd.writes");
    exchange->next = Exchange::Next::kDecide;
    exchange->term = now() < elected_at_ ? term_ - 1 : term_;
    ready = queue(member.free_at, *member.host,
                  costs.etcd_per_transaction + txn.reads.size() * kEtcdPerKey +
                      nanoseconds_for(bytes_of(txn), kEtcdNsPerByte));
    if (!txn.serializable && charging_) {
      // The members are in distinct racks and zones, as the site is from every host.
      ready += costs.etcd_consensus + 2 * network_.added_latency(site_, *member.host, now());
    }
    if (!txn.serializable && exchange->term == term_) ready = queue_at_leader(*exchange, ready);
  }
  site_.shard().at(ready, std::move(exchange));
}

void Etcd::decide(std::unique_ptr<Exchange> exchange) {
  const KvTxn& txn = exchange->txn;
  const bool led = exchange->term == term_ && in_touch(exchange->member, leader_);
  if (!txn.serializable && !(led && has_quorum(leader_))) return;
  KvReply reply = txn.writes.empty() ? keys_.read_at(txn, keys_.revision()) : keys_.commit(txn);
  reply.cluster_id = 1;
  reply.term = now() < elected_at_ ? term_ - 1 : term_;
  counters_.add("etcd.bytes_read", bytes_of(reply));
  if (!txn.writes.empty() && !reply.succeeded) counters_.add("etcd.writes_in_vain");
  Member& member = members_[exchange->member];
  queue(member.free_at, *member.host, nanoseconds_for(bytes_of(reply), kEtcdNsPerByte));
  exchange->reply = std::move(reply);
  exchange->next = Exchange::Next::kReturn;
  site_.shard().at(now(), std::move(exchange));
}

}  // namespace shardkeep::fleet
