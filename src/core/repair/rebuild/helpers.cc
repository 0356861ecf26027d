#include "core/repair/rebuild/helpers.h"

#include <algorithm>

#include "core/membership/voter.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/tuning.h"
#include "wire/quorum.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

using wire::Reply;

wire::Request help_request(const std::set<NodeId>& nodes) {
  wire::Request request;
  for (const NodeId node : nodes) request.mutable_help()->add_nodes(raw(node));
  return request;
}

Questions questions_about(RepairContext& ctx, const std::set<NodeId>& missed) {
  std::vector<NodeId> able;
  for (const auto& [name, known] : ctx.membership.member_list().by_name()) {
    const NodeId member = known.id();
    const auto is_missed = [&](NodeId node) { return ctx.health.misses(member, node); };
    if (known.up && member != ctx.self() && !missed.contains(member) &&
        known.rumour.handicap() < kHandicapShutIn && !std::ranges::all_of(missed, is_missed)) {
      able.push_back(member);
    }
  }
  Questions questions;
  while (!able.empty() && questions.size() < kMembersAskedForHelp) {
    std::swap(able[ctx.runtime.random.below(able.size())], able.back());
    questions.emplace_back(able.back(), help_request(missed));
    able.pop_back();
  }
  return questions;
}

}  // namespace

const Helper* known_helper(const RepairContext& ctx, const std::set<NodeId>& missed) {
  const auto found = ctx.helpers.find(missed);
  if (found == ctx.helpers.end() || found->second.known_until <= ctx.now()) return nullptr;
  const Helper& helper = found->second;
  return helper.reaches.empty() || ctx.membership.is_up(helper.node) ? &helper : nullptr;
}

// Among equals, one without a handicap is more likely to reach the other holders too.
Pending find_helper(RepairContext& ctx, const std::set<NodeId>& missed,
                    std::function<void(const Helper&)> done) {
  ctx.runtime.counters.add("repair.searches_for_help");
  const Questions questions = questions_about(ctx, missed);
  const auto on_replies = [&ctx, missed, questions,
                           done = std::move(done)](const Replies& replies) {
    const auto rank_of = [&](const Helper& helper) {
      return std::pair(helper.reaches.size(), !ctx.health.is_handicapped(helper.node));
    };
    Helper best;
    for (size_t i = 0; i < replies.size(); ++i) {
      Helper helper{.node = questions[i].first};
      for (const uint64_t node : replies[i].reached().nodes()) helper.reaches.insert(NodeId{node});
      if (rank_of(helper) > rank_of(best)) best = std::move(helper);
    }
    best.known_until = ctx.now() + kHelperKnownFor;
    std::erase_if(ctx.helpers,
                  [&](const auto& entry) { return entry.second.known_until <= ctx.now(); });
    ctx.helpers[missed] = best;
    done(best);
  };
  return ask_all(ctx, questions, kHelperReplyTimeout, on_replies);
}

// Without a lost vote, the next extent might be no better, and would be rolled again.
bool could_roll(RepairContext& ctx, const Helper& helper, const wire::Extent& open,
                const std::set<NodeId>& missed) {
  Votes votes;
  bool has_lost_a_vote = false;
  bool is_of_use = false;
  for (const wire::Slot& slot : open.slots()) {
    const NodeId node{slot.holder().node()};
    const KnownMember* known = voter_of(slot, ctx.membership);
    if (!known) {
      has_lost_a_vote = true;
    } else if (!known->up) {
      has_lost_a_vote |= ctx.health.grace_ends(node, 0).value_or(Time::max()) <= ctx.now();
    } else if (!missed.contains(node) || helper.reaches.contains(node)) {
      is_of_use |= helper.reaches.contains(node);
      votes.add(ctx.health.is_cold(slot));
    }
  }
  return has_lost_a_vote && is_of_use && quorum_of(open).is_met_by(votes) &&
         ctx.health.has_racks_for_an_extent(/*may_crowd_a_zone=*/true);
}

Pending ask_to_roll(RepairContext& ctx, const Helper& helper, const wire::Manifest& manifest,
                    std::function<void(bool)> done) {
  wire::Request request = help_request(helper.reaches);
  request.mutable_help()->set_session(manifest.name());
  request.mutable_help()->set_extent(open_extent(manifest).id());
  return ask(ctx, helper.node, request, kPassCatalogTimeout,
             [done = std::move(done)](const Reply& reply) { done(reply.status() == Reply::OK); });
}

// A node that does not trust its etcd repairs nothing (R13).
void HelpService::handle(const wire::Help& help, Responder respond) {
  if (jobs_.size() >= kMaxRequestsForHelp || help.nodes_size() > kMaxSlots ||
      !ctx_.membership.ready() || ctx_.membership.has_etcd_gone_back()) {
    return respond(reply_of(Reply::UNAVAILABLE), {});
  }
  const auto job = jobs_.insert(jobs_.end(), Job{.respond = std::move(respond)});
  for (const uint64_t node : help.nodes()) job->nodes.push_back(NodeId{node});
  help.session().empty() ? ping_nodes(job) : roll_session(job, help);
}

void HelpService::ping_nodes(JobAt job) {
  Questions pings;
  for (const NodeId node : job->nodes)
    pings.emplace_back(node, wire::Request()).second.mutable_ping();
  job->step = ask_all(ctx_, pings, kHelperPingTimeout, [this, job](const Replies& replies) {
    Reply reply;
    for (size_t i = 0; i < replies.size(); ++i) {
      if (replies[i].status() == Reply::OK) reply.mutable_reached()->add_nodes(raw(job->nodes[i]));
    }
    end(job, reply);
  });
}

void HelpService::roll_session(JobAt job, const wire::Help& help) {
  const auto refuse = [this, job] { end(job, reply_of(Reply::UNAVAILABLE)); };
  const auto on_read = [this, job, refuse,
                        extent = help.extent()](const Result<ManifestRead>& read) {
    if (!read || !read->manifest || open_extent(*read->manifest).id() != extent) return refuse();
    job->step = roll(ctx_, view_of(ctx_, *read), job->nodes, {}, [this, job](const Status& status) {
      end(job, reply_of(status ? Reply::OK : Reply::UNAVAILABLE));
    });
  };
  job->deadline = ctx_.runtime.clock.after(kPassCatalogTimeout, refuse);
  job->step = ctx_.manifests.get(help.session(), Consistency::kLinearizable, on_read);
}

void HelpService::end(JobAt job, const Reply& reply) {
  const Job ended = std::move(*job);
  jobs_.erase(job);
  ended.respond(reply, {});
}

}  // namespace shardkeep::repair
