#include "core/stripe/routed_gather.h"

#include "coding/reed_solomon.h"
#include "wire/batch.h"
#include "wire/relay.h"

namespace shardkeep {
namespace {

using Outcome = RelayedFetch::Outcome;

// A single read would wait for each level of the tree.
bool may_be_relayed(const GatherPlan& plan) {
  return plan.route.pass && plan.route.stream && !plan.shuns_relays &&
         (plan.route.priority == wire::RESUME_CRITICAL ||
          plan.route.priority == wire::RESUME_BULK) &&
         !plan.blocks.front().into.empty() && (!plan.lacking || plan.lacking->empty());
}

bool is_only_for_relays(const GatherPlan& plan) {
  size_t bytes = 0;
  for (const GatheredBlock& block : plan.blocks)
    bytes += fragment_size(block.into.size(), plan.route.k);
  return plan.blocks.size() > 1 && bytes > kMaxBatchBytes;
}

}  // namespace

RoutedGather::RoutedGather(Flow& flow, RelayRoutes& routes, GatherPlan plan, Callback<Ok> done) {
  if (!may_be_relayed(plan)) {
    gather_.emplace(flow, std::move(plan), std::move(done));
    return;
  }
  if (!plan.waiting_since) plan.waiting_since = flow.peers().runtime().clock.now();
  detour_ = std::make_shared<Detour>(Detour{flow, routes, std::move(plan), std::move(done)});
  go_by_relays_if_told();
  if (detour_->fetch) return;
  gather_.emplace(flow, detour_->plan, detour_->done);
  // A stream queues many megabytes at once, and may hear of relays with its first piece.
  detour_->awaiting_relays = routes.on_news([this] {
    if (gather_->is_queued()) go_by_relays_if_told();
  });
}

void RoutedGather::go_by_relays_if_told() {
  Detour& detour = *detour_;
  const uint64_t base = detour.plan.route.pass->base();
  detour.relays = detour.routes.find(base);
  if (!detour.relays) return;
  gather_.reset();
  detour.awaiting_relays = nullptr;
  const bool asks_host = detour.routes.may_ask_own_host(base) &&
                         std::ranges::count(detour.relays->hops(), kAllLanes, &wire::Hop::lane) > 0;
  ask_relays(asks_host ? std::optional(kAllLanes) : std::nullopt);
}

void RoutedGather::hurry() {
  if (detour_) detour_->is_hurried = true;
  if (gather_) return gather_->hurry();
  if (detour_->fetch) detour_->fetch->hurry();
}

void RoutedGather::ask_relays(std::optional<uint32_t> lane) {
  const GatherPlan& plan = detour_->plan;
  RelayedPlan relayed{.load = load_for(plan),
                      .relays = detour_->relays,
                      .lane = lane,
                      .priority = plan.route.priority,
                      .stream = plan.route.stream,
                      .waiting_since = plan.waiting_since};
  for (const GatheredBlock& block : plan.blocks) relayed.into.push_back(block.into);
  detour_->fetch = std::make_unique<RelayedFetch>(
      detour_->flow, std::move(relayed), std::bind_front(&RoutedGather::on_relayed, this, lane));
  if (detour_->is_hurried) detour_->fetch->hurry();
}

void RoutedGather::on_relayed(std::optional<uint32_t> lane, Outcome outcome) {
  Detour& detour = *detour_;
  const uint64_t base = detour.relays->base();
  Counters& counters = detour.flow.peers().runtime().counters;
  if (outcome == Outcome::kVerified) {
    counters.add("read.blocks_relayed", detour.plan.blocks.size());
    detour.routes.note_success(base);
    return deliver();
  }
  if (outcome == Outcome::kNoRelay && lane) {
    detour.routes.note_refusal_by_own_host(base);
    return ask_relays(std::nullopt);
  }
  counters.add("read.relays_given_up");
  if (outcome == Outcome::kUseless) detour.routes.do_without(base);
  detour.fetch = nullptr;
  if (is_only_for_relays(detour.plan))
    return finish(detour.done, Status(Error{ErrorCode::kUnavailable, "the relays have failed"}));
  gather_.emplace(detour.flow, std::move(detour.plan), std::move(detour.done));
  if (detour.is_hurried) gather_->hurry();
}

// The callback of any block may destroy this.
void RoutedGather::deliver() {
  const auto on_block = detour_->plan.on_block;
  if (!on_block) return finish(detour_->done, Status(Ok{}));
  const std::weak_ptr alive = detour_;
  const size_t blocks = detour_->plan.blocks.size();
  for (size_t block = 0; block < blocks && !alive.expired(); ++block) on_block(block, true);
}

}  // namespace shardkeep
