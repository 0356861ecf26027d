#include "app/daemon/etcd_members.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "app/daemon/fatal_error.h"
#include "app/daemon/local_etcd.h"
#include "io/etcd/etcd.h"

namespace shardkeep {
namespace {

// How often the file is read, and how long a new member has to answer before it is asked again.
constexpr Duration kCheckPeriod = 2s;

}  // namespace

EtcdMembers::EtcdMembers(EventLoop& loop, const NodeConfig& config, Tls* tls)
    : loop_(loop), config_(config), tls_(tls) {
  open(config.etcd);
  for (const std::string& endpoint : listed_) {
    Member& member = members_.at(endpoint);
    member.is_admitted = true;
    seats_.emplace_back(*member.client);
  }
}

std::vector<Kv*> EtcdMembers::for_the_server() {
  std::vector<Kv*> pointers;
  pointers.reserve(seats_.size());
  for (Seat& seat : seats_) pointers.push_back(&seat);
  return pointers;
}

Pending EtcdMembers::follow(Server& server) {
  if (!config_.read_etcd_again) return nullptr;
  file_.emplace(std::vector<std::filesystem::path>{config_.file});
  read_file();  // It may have changed since the node read it.
  check(server);
  return on_destruction([this] {
    timer_ = nullptr;
    probes_.clear();
  });
}

void EtcdMembers::open(const std::vector<std::string>& endpoints) {
  for (const std::string& endpoint : endpoints) {
    if (members_.contains(endpoint)) continue;
    auto client = etcd_member(loop_.io(), endpoint, tls_);
    if (!client) throw FatalError(client.error().code, "--etcd: " + client.error().message);
    members_[endpoint].client = watched_if_local(loop_, endpoint, *std::move(client), [this] {
      local_was_slow_at_ = loop_.runtime().clock.now();
    });
  }
  listed_ = endpoints;
}

void EtcdMembers::check(Server& server) {
  Clock& clock = loop_.runtime().clock;
  timer_ = clock.after(kCheckPeriod, [this, &server] { check(server); });
  if (file_ && file_->changed(clock.now())) read_file();
  fill_seats(server);
  probes_.clear();
  for (const std::string& endpoint : listed_) {
    const Member& member = members_.at(endpoint);
    if (member.is_admitted) continue;
    probes_.push_back(member.client->txn({.reads = {{.key = "shardkeep"}}, .serializable = true},
                                         [this, &server, endpoint](const Result<KvReply>& reply) {
                                           if (reply) admit(server, endpoint, *reply);
                                         }));
  }
}

void EtcdMembers::read_file() {
  try {
    NodeConfig changed = config_;
    changed.etcd = config_.read_etcd_again();
    if (changed.etcd.empty() || changed.etcd == listed_) return;
    open(complete(changed).etcd);
    spdlog::info("{} now lists etcd at {}", config_.file, fmt::join(listed_, ","));
  } catch (const FatalError& error) {
    spdlog::warn("keeping the old members of etcd: {}", error.what());
  }
}

// A single answer from another etcd would raise an alarm that lasts until the node restarts. So a
// mistyped address, or one that is meant for the next start, must never get a seat.
void EtcdMembers::admit(Server& server, const std::string& endpoint, const KvReply& reply) {
  Member& member = members_.at(endpoint);
  if (server.etcd_id() != 0 && server.etcd_id() != reply.cluster_id) {
    if (std::exchange(member.is_foreign, true)) return;
    return spdlog::warn("not using {} before a restart: it is a member of another etcd", endpoint);
  }
  member.is_admitted = true;
  spdlog::info("using etcd's member at {}", endpoint);
  fill_seats(server);
}

// The old members stay until one that is listed can be used. If there are fewer members than seats,
// some get two.
void EtcdMembers::fill_seats(Server& server) {
  std::vector<Kv*> usable;
  for (const std::string& endpoint : listed_) {
    const Member& member = members_.at(endpoint);
    if (member.is_admitted) usable.push_back(member.client.get());
  }
  if (usable.empty()) return;
  while (seats_.size() < usable.size()) server.add_etcd_member(seats_.emplace_back(*usable[0]));
  size_t next = 0;
  for (Seat& seat : seats_) seat.member = usable[next++ % usable.size()];
  for (auto& [endpoint, member] : members_) {
    if (std::ranges::count(listed_, endpoint) == 0) member.is_admitted = false;
  }
}

}  // namespace shardkeep
