#include "core/repair/rebuild/verify_again.h"

#include <algorithm>

#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

struct Check {
  ExtentId extent{};
  ListedSlot listed;
  auto operator<=>(const Check&) const = default;
};

// A node of an earlier build gives no `integrity`, so there would be nothing to compare.
std::vector<Check> checks_for(const SlotChange& change, const ListedSlots& listed) {
  std::vector<Check> checks;
  if (change.counts_on != NodeId{})
    checks.push_back({change.extent, {change.slot, change.counts_on, change.integrity}});
  if (const auto found = listed.find(change.extent);
      change.counts_on_others && found != listed.end()) {
    for (const ListedSlot& other : found->second) checks.push_back({change.extent, other});
  }
  std::erase_if(checks, [](const Check& check) { return check.listed.integrity == 0; });
  return checks;
}

class VerifyAgain : public Operation {
 public:
  VerifyAgain(RepairContext& ctx, std::vector<SlotChange>& changes, const ListedSlots& listed,
              std::function<void()> done)
      : ctx_(ctx), changes_(changes), listed_(listed), done_(std::move(done)) {
    std::set<ExtentId> extents;
    for (const SlotChange& change : changes) {
      if (change.counts_on_others) extents.insert(change.extent);
      for (const Check& check : checks_for(change, listed)) waiting_.insert(check);
    }
    if (!extents.empty()) ctx.runtime.counters.add("repair.extents_verified", extents.size());
    start_more();
  }

 private:
  // It has no more listings under way than a scan may ask of one node.
  void start_more() {
    while (!waiting_.empty() && calls_.size() < kExtentsPerBatch)
      list(waiting_.extract(waiting_.begin()).value(), 0);
    if (calls_.empty()) timer_ = ctx_.runtime.clock.after({}, [this] { end(); });
  }

  void list(const Check& check, uint32_t from) {
    wire::Request request;
    request.set_priority(wire::PACED);
    wire::List& list = *request.mutable_list();
    list.mutable_slot()->set_extent(raw(check.extent));
    list.mutable_slot()->set_slot(check.listed.slot);
    list.set_from(from);
    list.set_verify(true);
    list.set_stamp(stamp_);  // With one it may wait as long as a scan's listing.
    calls_[check] = ask(ctx_, check.listed.node, request, flow::kPatience,
                        [=, this](const wire::Reply& reply) { on_page(check, from, reply); });
  }

  void on_page(Check check, uint32_t from, const wire::Reply& reply) {
    const Pending finished = std::move(calls_.extract(check).mapped());
    if (reply.status() != wire::Reply::OK) {
      // The other answers have aged while this one was awaited, so all are left to the next pass.
      calls_.clear();
      waiting_.clear();
      intact_.clear();
    } else if (reply.listing().integrity() == check.listed.integrity) {
      if (reply.listing().next() > from) return list(check, reply.listing().next());
      intact_.insert(check);
    }
    start_more();
  }

  void end() {
    const auto is_intact = [this](const Check& check) { return intact_.contains(check); };
    const auto is_in_doubt = [&](auto& c) {
      return !std::ranges::all_of(checks_for(c, listed_), is_intact);
    };
    if (std::erase_if(changes_, is_in_doubt) > 0)
      ctx_.runtime.counters.add("repair.moves_not_ended");
    finish(done_);
  }

  RepairContext& ctx_;
  std::vector<SlotChange>& changes_;
  const ListedSlots& listed_;
  std::function<void()> done_;
  const uint64_t stamp_ = ctx_.runtime.random.next() | 1;  // No trim has it.
  std::set<Check> waiting_;  // Several changes of one extent share their checks.
  std::map<Check, Pending> calls_;
  std::set<Check> intact_;
  Pending timer_;
};

}  // namespace

Pending verify_again(RepairContext& ctx, std::vector<SlotChange>& changes,
                     const ListedSlots& listed, std::function<void()> done) {
  return std::make_unique<VerifyAgain>(ctx, changes, listed, std::move(done));
}

}  // namespace shardkeep::repair
