#include "app/cli/found.h"

#include <fmt/format.h>

#include "app/cli/commands.h"
#include "app/daemon/config.h"
#include "app/daemon/fatal_error.h"
#include "core/catalog/kv_client.h"
#include "core/catalog/tuning.h"
#include "core/placement/code.h"
#include "io/crypto/tls.h"
#include "io/etcd/etcd.h"
#include "wire/cluster_id.h"

namespace shardkeep::cli {
namespace {

// etcd may still be starting, so this tries again until the deadline.
Result<KvReply> send(EventLoop& loop, KvClient& client, const KvTxn& txn, Time deadline) {
  Clock& clock = loop.runtime().clock;
  Result<KvReply> result = Error{ErrorCode::kUnavailable, "no answer"};
  Pending step;
  const std::function<void()> attempt = [&] {
    step = client.txn(txn, Urgency::kForeground, [&](Result<KvReply> reply) {
      result = std::move(reply);
      if (result) return loop.stop();
      step = clock.after(kCatalogOpenRetryDelay, attempt);
    });
  };
  attempt();
  const Pending timer =
      clock.after(std::max<Duration>(deadline - clock.now(), 1s), [&] { loop.stop(); });
  loop.run();
  return result;
}

}  // namespace

void found_cluster(EventLoop& loop, const std::vector<std::string>& etcd, Tls* tls,
                   const Founding& founding, Duration timeout) {
  std::vector<std::unique_ptr<Kv>> members;
  members.reserve(etcd.size());
  for (const std::string& endpoint : etcd)
    members.push_back(or_throw(etcd_member(loop.io(), endpoint, tls)));
  KvClient client(loop.runtime(), pointers_to(members));
  const Time deadline = loop.runtime().clock.now() + timeout;

  // A read comes first, so that an etcd that cannot be reached leaves no doubt.
  Result<KvReply> reply = send(loop, client, {.reads = founding.txn().reads}, deadline);
  if (!reply) {
    throw FatalError(
        ErrorCode::kUnavailable,
        fmt::format("cannot read etcd at {}: {}", fmt::join(etcd, ","), reply.error().message));
  }
  if (reply->pages[0].entries.empty()) reply = send(loop, client, founding.txn(), deadline);
  if (!reply) {
    throw FatalError(ErrorCode::kInDoubt,
                     fmt::format("the cluster may or may not have been founded ({}): run this "
                                 "again with --cluster-id {}",
                                 reply.error().message, text_of(founding.id)));
  }
  or_throw(check_expected(founding.settings, or_throw(founding.outcome(*reply))));
}

void run_found(const NodeConfig& config, std::chrono::milliseconds timeout) {
  check_cluster_settings(config);
  const auto tls =
      or_throw(config.tls.empty() ? std::shared_ptr<Tls>() : Tls::for_node(config.tls));
  EventLoop loop;
  const Founding founding{.name = config.cluster,
                          .id = config.cluster_id != ClusterId{}
                                    ? config.cluster_id
                                    : loop.runtime().random.id<ClusterId>(),
                          .settings = config.server_settings().founding};
  found_cluster(loop, config.etcd, tls.get(), founding, timeout);
  fmt::print("{}\n", text_of(founding.id));
}

}  // namespace shardkeep::cli
