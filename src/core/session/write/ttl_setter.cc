#include "core/session/write/ttl_setter.h"

#include "core/paxos/ttl.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

struct TtlSteps : Operation {
  Pending step;
};

}  // namespace

TtlSetter::TtlSetter(Context& context, const Log& log, Owner& owner, Settle settle)
    : context_(context),
      log_(log),
      owner_(owner),
      settle_(std::move(settle)),
      copies_(context.runtime.clock, [this](auto done) { return copy(std::move(done)); }) {
  if (log.mark().ttl().serial() > log.manifest().ttl_serial()) copies_.kick();
}

// The first round tells a deposed owner that it is fenced, before anything can be in doubt.
Pending TtlSetter::set(uint64_t ms, std::function<void()> on_proposed, Callback<Ok> done) {
  auto steps = std::make_unique<TtlSteps>();
  Pending& step = steps->step;
  step = owner_.confirm([=, this, &step](const Status& is_owner) {
    if (!is_owner) return done(is_owner);
    on_proposed();
    owner_.propose_ttl(ms);
    step = copies_.join(done);
  });
  return steps;
}

// It goes on when its callers have given up, because the handle may already show the new time.
Pending TtlSetter::copy(Callback<Ok> done) {
  auto steps = std::make_unique<TtlSteps>();
  Pending& step = steps->step;
  step = owner_.confirm([this, &step, done](const Status& is_chosen) {
    if (!is_chosen) return done(is_chosen);
    wire::Request request;
    wire::CopyTtl& copy = *request.mutable_copy_ttl();
    copy.set_session(log_.manifest().name());
    copy.set_session_id(log_.manifest().id());
    copy.set_recoveries(log_.manifest().recoveries());
    *copy.mutable_ttl() = ttl_of(log_.manifest(), log_.mark());
    step = context_.catalog_client.ask(
        std::move(request), [this, &step, done](const wire::Reply& reply) {
          if (!reply.has_view()) return done(error_of(reply));
          const bool is_recovered =
              reply.view().manifest().recoveries() != log_.manifest().recoveries();
          if (is_recovered) return done(recovered_error());
          if (!is_heir_due(reply.view().manifest(), log_.mark())) return done(Ok{});
          // The heir may have taken over the old time, so the new one counts only without it (R20).
          const auto on_settled = [this, &step, done](const Status& settled) {
            settled ? void(step = this->copy(done)) : done(settled);
          };
          step = settle_(reply.view().manifest(), on_settled);
        });
  });
  return steps;
}

}  // namespace shardkeep
