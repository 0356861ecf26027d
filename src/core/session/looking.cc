#include "core/session/looking.h"

#include "core/paxos/mark.h"

namespace shardkeep {

Pending confirm_by_looking(Context& context, const Log& log, Owner& owner, Callback<Ok> done) {
  const auto slots = std::make_shared<Slots>(context.peers, log.view());
  const auto step = std::make_shared<Pending>();
  *step = peek_round(*slots, [&owner, &next = *step, ours = log.mark(), done](const Tally& tally) {
    const bool is_heard = tally.outcome == Tally::Outcome::kMajority;
    if (is_heard && !ours.closed() && !precedes(ours, tally.highest)) return done(Ok{});
    if (is_heard && deposes(tally.highest, HandleId{ours.owner()}, Ballot{ours.ballot()}))
      owner.fence(fenced_error());
    next = owner.confirm(done);
  });
  return on_destruction([slots, step] { *step = nullptr; });
}

}  // namespace shardkeep
