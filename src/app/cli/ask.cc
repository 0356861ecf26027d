#include "app/cli/ask.h"

#include <algorithm>

#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "core/session/context/seed_poll.h"

namespace shardkeep::cli {
namespace {

constexpr Duration kLongestSeedPoll = 3s;

bool is_ok(const wire::Reply& reply) { return reply.status() == wire::Reply::OK; }

std::vector<wire::Reply> ask(EventLoop& loop, const std::vector<Address>& nodes,
                             const wire::Request& request, Duration timeout, bool one_will_do) {
  std::vector<wire::Reply> replies(nodes.size());
  if (nodes.empty()) return replies;
  std::vector<Pending> calls;
  size_t open = nodes.size();
  for (size_t i = 0; i < nodes.size(); ++i) {
    replies[i].set_status(wire::Reply::UNREACHABLE);
    replies[i].set_detail(nodes[i] + ": no answer");
    calls.push_back(loop.transport().call(nodes[i], request, {}, [&, i](wire::Reply& reply) {
      replies[i] = std::move(reply);
      if (--open == 0 || (one_will_do && is_ok(replies[i]))) loop.stop();
    }));
  }
  const Pending deadline = loop.runtime().clock.after(timeout, [&] { loop.stop(); });
  loop.run();
  return replies;
}

}  // namespace

std::vector<wire::Reply> ask_all(EventLoop& loop, const std::vector<Address>& nodes,
                                 const wire::Request& request, Duration timeout) {
  return ask(loop, nodes, request, timeout, /*one_will_do=*/false);
}

wire::Reply ask_any(EventLoop& loop, const std::vector<Address>& nodes,
                    const wire::Request& request, Duration timeout) {
  auto replies = ask(loop, nodes, request, timeout, /*one_will_do=*/true);
  const auto good = std::ranges::find_if(replies, is_ok);
  if (good != replies.end()) return std::move(*good);
  for (const wire::Reply& reply : replies) {
    if (reply.status() == wire::Reply::DENIED) throw FatalError(ErrorCode::kDenied, reply.detail());
  }
  // Prefer the error of a node that answered, which says more than UNREACHABLE.
  std::string why = "there is none to ask";
  for (const wire::Reply& reply : replies) {
    why = reply.detail().empty() ? wire::Reply::Status_Name(reply.status()) : reply.detail();
    if (reply.status() != wire::Reply::UNREACHABLE) break;
  }
  throw FatalError(ErrorCode::kUnavailable, "no node could answer (" + why + ")");
}

wire::Members list_members(EventLoop& loop, const ClientOptions& cluster) {
  wire::Request request;
  request.mutable_list_members();
  const std::vector<Address> seeds = or_throw(find_seeds(cluster.seeds));
  Peers peers(loop.runtime(), loop.transport());
  SeedPoll poll(peers, seeds);
  poll.insist_on(cluster_name(cluster));
  poll.begin();
  const wire::Reply first = ask_any(loop, seeds, request, cluster.timeout);
  if (seeds.size() == 1) {
    poll.hear(seeds[0], first);
  } else if (!poll.is_decided()) {
    const Pending decided = poll.await([&] { loop.stop(); });
    const Pending deadline = loop.runtime().clock.after(kLongestSeedPoll, [&] { loop.stop(); });
    loop.run();
  }
  if (!poll.is_decided()) {
    if (!first.has_cluster()) return first.members();  // The cluster is still being set up.
    throw FatalError(ErrorCode::kUnavailable, poll.objection_to(first.cluster()));
  }
  if (poll.accepts(first.cluster())) return first.members();
  return ask_any(loop, seeds, addressed(request, {}, peers.cluster()), cluster.timeout).members();
}

ClusterReport ask_for_report(EventLoop& loop, const ClientOptions& cluster) {
  ClusterReport seen;
  const Pending asking = collect_report(loop.runtime(), loop.transport(),
                                        list_members(loop, cluster), [&](ClusterReport result) {
                                          seen = std::move(result);
                                          loop.stop();
                                        });
  loop.run();
  return seen;
}

}  // namespace shardkeep::cli
