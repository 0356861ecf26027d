#include "app/cli/ask.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <list>
#include <map>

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

  bool has_replied() const { return replies_ > 0; }
  bool is_over() const { return is_settled_ || replies_ == kTriesAtASeed; }

 private:
  void ask() {
    if (!calls_.empty()) loop_.transport().reconnect(seed_);
    calls_.push_back(loop_.transport().call(seed_, request_, {}, [this](wire::Reply& reply) {
      ++replies_;
      is_settled_ |= reply.status() == wire::Reply::DENIED || (is_ok(reply) && reply.has_cluster());
      ask_again_after(kPauseAfterAFailure);
      on_reply_(reply);
    }));
    ask_again_after(kReconnectToSeedAfter);
  }

  void ask_again_after(Duration pause) {
    const bool is_last = is_settled_ || calls_.size() == kTriesAtASeed;
    timer_ = is_last ? nullptr : loop_.runtime().clock.after(pause, [this] { ask(); });
  }

  EventLoop& loop_;
  const Address& seed_;
  const wire::Request& request_;
  ReplyHandler on_reply_;
  std::vector<Pending> calls_;
  size_t replies_ = 0;
  bool is_settled_ = false;
  Pending timer_;
};

// `have_had_their_say` is set once every seed has replied, or has had the time to.
using IsEnough = std::function<bool(const std::vector<wire::Reply>&, bool have_had_their_say)>;

// The best reply of each seed, once they are enough or no seed will be asked again.
std::vector<wire::Reply> ask_seeds(EventLoop& loop, const std::vector<Address>& seeds,
                                   const wire::Request& request, Duration timeout,
                                   const IsEnough& is_enough) {
  std::vector<wire::Reply> replies(seeds.size());
  if (seeds.empty()) return replies;
  std::list<SeedQuestion> questions;
  bool is_late = false;
  const auto stop_if_done = [&] {
    if (is_enough(replies, is_late || std::ranges::all_of(questions, &SeedQuestion::has_replied)) ||
        std::ranges::all_of(questions, &SeedQuestion::is_over)) {
      loop.stop();
    }
  };
  for (size_t i = 0; i < seeds.size(); ++i) {
    replies[i] = no_answer_from(seeds[i]);
    questions.emplace_back(loop, seeds[i], request, [&, i](wire::Reply& reply) {
      if (!is_ok(replies[i]) || (is_ok(reply) && reply.has_cluster()))
        replies[i] = std::move(reply);
      stop_if_done();
    });
  }
  const Pending patience = loop.runtime().clock.after(kSeedPollPatience, [&] {
    is_late = true;
    stop_if_done();
  });
  const Pending deadline = loop.runtime().clock.after(timeout, [&] { loop.stop(); });
  loop.run();
  return replies;
}

// A list of members from the cluster that has more than half of the seeds, if there is one.
const wire::Reply* answer_of_most(const std::vector<wire::Reply>& replies) {
  std::map<uint64_t, size_t> counts;
  for (const wire::Reply& reply : replies) {
    if (is_ok(reply) && 2 * ++counts[reply.members().cluster()] > replies.size()) return &reply;
  }
  return nullptr;
}

// A cluster that has never had enough racks has no vote, because it may have been founded by
// mistake (R15). An operator must be able to watch it being set up, so it answers if it has most of
// the seeds and no rival. Its replies do not give its name.
wire::Members members_without_a_vote(const std::vector<wire::Reply>& replies, const SeedPoll& poll,
                                     bool is_named) {
  for (const wire::Reply& reply : replies) {
    if (reply.has_cluster())
      throw FatalError(ErrorCode::kUnavailable, poll.objection_to(reply.cluster()));
  }
  const wire::Reply* most = answer_of_most(replies);
  if (most && !is_named) return most->members();
  throw FatalError(ErrorCode::kUnavailable,
                   "the seeds that answer are in a new cluster with too few racks, which may have "
                   "been founded by mistake: to see it, give only its nodes as seeds, and unset "
                   "SHARDKEEP_CLUSTER");
}

// Throws if no reply is OK.
void require_an_answer(const std::vector<wire::Reply>& replies) {
  if (std::ranges::any_of(replies, is_ok)) return;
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
  auto replies = ask_seeds(loop, nodes, request, timeout,
                           [](const auto& all, bool) { return std::ranges::any_of(all, is_ok); });
  require_an_answer(replies);
  return std::move(*std::ranges::find_if(replies, is_ok));
}

wire::Members list_members(EventLoop& loop, const ClientOptions& cluster) {
  wire::Request request;
  request.mutable_list_members();
  std::vector<Address> seeds = or_throw(find_seeds(cluster.seeds));
  // Seeds are often listed rack by rack, and racks fail together or change hands together.
  std::ranges::shuffle(seeds, loop.runtime().random.engine());
  Peers peers(loop.runtime(), loop.transport());
  SeedPoll poll(peers, seeds);
  poll.insist_on(cluster_name(cluster));
  const auto is_accepted = [&](const wire::Reply& reply) {
    return is_ok(reply) && poll.accepts(reply.cluster());
  };
  const auto is_enough = [&](const std::vector<wire::Reply>& replies, bool have_had_their_say) {
    const wire::Reply* most = answer_of_most(replies);
    if (most && is_accepted(*most)) return true;
    return have_had_their_say && (most || std::ranges::any_of(replies, is_accepted));
  };
  const auto replies = ask_seeds(loop, seeds, request, cluster.timeout, is_enough);
  require_an_answer(replies);
  const wire::Reply* most = answer_of_most(replies);
  if (most && is_accepted(*most)) return most->members();

  // The poll would end at a lead of three among the first replies that it hears.
  std::vector<wire::Reply> votes;
  std::ranges::copy_if(replies, std::back_inserter(votes), is_accepted);
  const wire::Reply* leader = answer_of_most(votes);
  if (leader && votes.size() >= kClearLeadOfSeeds) return leader->members();

  poll.begin();
  // The poll does not get past silent seeds without a vote.
  for (size_t i = 0; i < seeds.size(); ++i) poll.hear(seeds[i], replies[i]);
  if (seeds.size() > 1 && !poll.is_decided()) {
    const Pending decided = poll.await([&] { loop.stop(); });
    const Duration limit =
        kLongestSeedPoll + kSeedPollPatience * static_cast<int>(seeds.size() / kSeedsPolledLater);
    const Pending deadline = loop.runtime().clock.after(limit, [&] { loop.stop(); });
    loop.run();
  }
  if (!poll.is_decided())
    return members_without_a_vote(replies, poll, !cluster_name(cluster).empty());
  const auto answer = std::ranges::find_if(replies, is_accepted);
  if (answer != replies.end()) return answer->members();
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
