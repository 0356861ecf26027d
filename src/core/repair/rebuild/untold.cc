#include "core/repair/rebuild/untold.h"

#include "core/session/log/witnesses.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

class FinishRevival : public Operation {
 public:
  FinishRevival(RepairContext& ctx, const wire::Manifest& manifest, bool are_told,
                Callback<Ok> done)
      : ctx_(ctx), drop_(drop_of_untold(manifest)), done_(std::move(done)) {
    are_told ? drop() : tell(manifest);
  }

 private:
  // Only a linearizable read is sure to show which of the witnesses have departed.
  void tell(const wire::Manifest& manifest) {
    const auto on_view = [this](const Result<wire::SessionView>& view) {
      if (!view) return finish(done_, Status(view.error()));
      step_ = tell_witnesses(ctx_.client.peers, *view,
                             [this](const Status& told) { told ? drop() : finish(done_, told); });
    };
    step_ = ctx_.client.catalog_client.reload(manifest, Freshness::kLinearizable, on_view);
  }

  void drop() {
    step_ = ctx_.client.catalog_client.ask(drop_, [this](const wire::Reply& reply) {
      if (!reply.has_view()) return finish(done_, Status(error_of(reply)));
      ctx_.runtime.counters.add("revival.finished_by_stewards");
      ctx_.cache.refresh({drop_.drop().session()});
      finish(done_, Status(Ok{}));
    });
  }

  RepairContext& ctx_;
  const wire::Request drop_;
  Callback<Ok> done_;
  Pending step_;
};

}  // namespace

Pending finish_revival(RepairContext& ctx, const wire::Manifest& manifest, bool are_told,
                       Callback<Ok> done) {
  return std::make_unique<FinishRevival>(ctx, manifest, are_told, std::move(done));
}

}  // namespace shardkeep::repair
