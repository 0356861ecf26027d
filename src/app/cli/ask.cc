#include "app/cli/ask.h"

#include <algorithm>
#include <list>

#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "core/session/context/seed_poll.h"
#include "core/session/tuning.h"
#include "wire/reply.h"

namespace shardkeep::cli {
namespace {

constexpr Duration kLongestSeedPoll = 3s;
// Seeds that all refuse fail a command within about a second.
constexpr size_t kTriesAtASeed = 8;
constexpr Duration kPauseAfterAFailure = 100ms;

bool is_ok(const wire::Reply& reply) { return reply.status() == wire::Reply::OK; }

wire::Reply no_answer_from(const Address& node) {
  return reply_of(wire::Reply::UNREACHABLE, node + ": no answer");
}

// Asks one seed, and asks again on a new connection after a failure or a silence, because a load
// balancer may give that one to another node. Earlier calls stay out. It tells of every reply.
class SeedQuestion {
 public:
  SeedQuestion(EventLoop& loop, const Address& seed, const wire::Request& request,
               ReplyHandler on_reply)
      : loop_(loop), seed_(seed), request_(request), on_reply_(std::move(on_reply)) {
    ask();
  }

  bool has_failed() const { return is_denied_ || replies_ == kTriesAtASeed; }

 private:
  void ask() {
    if (!calls_.empty()) loop_.transport().reconnect(seed_);
    calls_.push_back(loop_.transport().call(seed_, request_, {}, [this](wire::Reply& reply) {
      ++replies_;
      is_denied_ |= reply.status() == wire::Reply::DENIED;
      ask_again_after(kPauseAfterAFailure);
      on_reply_(reply);
    }));
    ask_again_after(kReconnectToSeedAfter);
  }

  void ask_again_after(Duration pause) {
    const bool is_over = is_denied_ || calls_.size() == kTriesAtASeed;
    timer_ = is_over ? nullptr : loop_.runtime().clock.after(pause, [this] { ask(); });
  }

  EventLoop& loop_;
  const Address& seed_;
  const wire::Request& request_;
  ReplyHandler on_reply_;
  std::vector<Pending> calls_;
  size_t replies_ = 0;
  bool is_denied_ = false;
  Pending timer_;
};

// The latest reply of each seed, once one is OK or all have failed.
std::vector<wire::Reply> ask_seeds(EventLoop& loop, const std::vector<Address>& seeds,
                                   const wire::Request& request, Duration timeout) {
  std::vector<wire::Reply> replies(seeds.size());
  if (seeds.empty()) return replies;
  std::list<SeedQuestion> questions;
  for (size_t i = 0; i < seeds.size(); ++i) {
    replies[i] = no_answer_from(seeds[i]);
    questions.emplace_back(loop, seeds[i], request, [&, i](wire::Reply& reply) {
      if (!is_ok(replies[i])) replies[i] = std::move(reply);
      if (is_ok(replies[i]) || std::ranges::all_of(questions, &SeedQuestion::has_failed)) {
        loop.stop();
      }
    });
  }
  const Pending deadline = loop.runtime().clock.after(timeout, [&] { loop.stop(); });
  loop.run();
  return replies;
}

// Throws if no reply is OK.
size_t place_of_an_answer(const std::vector<wire::Reply>& replies) {
  const auto good = std::ranges::find_if(replies, is_ok);
  if (good != replies.end()) return good - replies.begin();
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

}  // namespace

std::vector<wire::Reply> ask_all(EventLoop& loop, const std::vector<Address>& nodes,
                                 const wire::Request& request, Duration timeout) {
  std::vector<wire::Reply> replies(nodes.size());
  if (nodes.empty()) return replies;
  std::vector<Pending> calls;
  size_t open = nodes.size();
  for (size_t i = 0; i < nodes.size(); ++i) {
    replies[i] = no_answer_from(nodes[i]);
    calls.push_back(loop.transport().call(nodes[i], request, {}, [&, i](wire::Reply& reply) {
      replies[i] = std::move(reply);
      if (--open == 0) loop.stop();
    }));
  }
  const Pending deadline = loop.runtime().clock.after(timeout, [&] { loop.stop(); });
  loop.run();
  return replies;
}

wire::Reply ask_any(EventLoop& loop, const std::vector<Address>& nodes,
                    const wire::Request& request, Duration timeout) {
  auto replies = ask_seeds(loop, nodes, request, timeout);
  return std::move(replies[place_of_an_answer(replies)]);
}

wire::Members list_members(EventLoop& loop, const ClientOptions& cluster) {
  wire::Request request;
  request.mutable_list_members();
  std::vector<Address> seeds = or_throw(find_seeds(cluster.seeds));
  // Otherwise all that are polled may be dead, and the first reply would decide alone.
  if (seeds.size() > kMostSeedsPolled) std::ranges::shuffle(seeds, loop.runtime().random.engine());
  Peers peers(loop.runtime(), loop.transport());
  SeedPoll poll(peers, seeds);
  poll.insist_on(cluster_name(cluster));
  poll.begin();
  const std::vector<wire::Reply> replies = ask_seeds(loop, seeds, request, cluster.timeout);
  const size_t place = place_of_an_answer(replies);
  const wire::Reply& first = replies[place];
  poll.hear(seeds[place], first);  // All seeds that the poll has asked so far may be silent.
  if (seeds.size() > 1 && !poll.is_decided()) {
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
