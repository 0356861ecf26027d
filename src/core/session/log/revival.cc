#include "core/session/log/revival.h"

#include "base/check.h"
#include "core/paxos/hearing.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "core/session/log/witnesses.h"

namespace shardkeep {
namespace {

using Kind = Ruling::Kind;

class Revival : public Operation {
 public:
  Revival(Context& context, wire::SessionView view, Callback<wire::SessionView> done)
      : context_(context), view_(std::move(view)), done_(std::move(done)) {
    hear(Asking::kHarmlessly);
  }

 private:
  const wire::Manifest& manifest() const { return view_.manifest(); }

  // No vote is ended until the harmless hearing has shown that the disks suffice.
  void hear(Asking asking) {
    const auto is_enough = [](const Testimonies& all) {
      return rule_on_revival(all).kind != Kind::kAwait;
    };
    step_ = hear_slots(context_.peers, view_, asking, is_enough, [=, this](const Testimonies& all) {
      // Silent nodes have returned, so no owner need be fenced.
      if (all.front().has_majority()) return end(view_);
      const Kind kind = rule_on_revival(all).kind;
      if (kind == Kind::kAwait) return await(all[rule_on_revival(all).extent]);
      if (kind != Kind::kUnproved && asking == Asking::kHarmlessly)
        return hear(Asking::kToEndVotes);
      read_again(all);
    });
  }

  void await(const Testimony& testimony) {
    const bool awaits_stamps =
        testimony.unchecked.any() &&
        testimony.suffice_for_revival(testimony.on_disk | testimony.unchecked);
    awaits_stamps ? end(view_) : end(awaited_error(view_, testimony));
  }

  // An owner may have rolled to a successor that was reserved before the votes ended.
  void read_again(const Testimonies& all) {
    const auto on_read = [this, all](Result<wire::SessionView> now) {
      const bool is_same = now && open_extent(now->manifest()).id() == all.front().extent &&
                           now->manifest().successors_size() == manifest().successors_size() &&
                           !awaits_recovery(now->manifest());
      is_same ? carry_out(all) : end(std::move(now));
    };
    step_ = context_.catalog_client.reload(manifest(), Freshness::kLinearizable, on_read);
  }

  void carry_out(const Testimonies& all) {
    const Ruling ruling = rule_on_revival(all);
    if (ruling.kind == Kind::kUnproved)
      return end(Error{ErrorCode::kLost, "too few disks testify"});
    check(are_fenced(all), "no handle can use the extents that a revival leaves behind");
    CatalogClient& catalog = context_.catalog_client;
    const auto on_view = [this](Result<wire::SessionView> view) { end(std::move(view)); };
    if (ruling.kind == Kind::kDelete) {
      step_ = catalog.erase(manifest(), ExtentId{all.front().extent}, on_view);
    } else if (ruling.kind == Kind::kFollow) {
      // That roll was chosen, so this is the seal that its owner would have sent.
      context_.runtime.counters.add("revival.rolls_sealed");
      step_ = catalog.seal(manifest(), roll_of(view_, all.front().highest), on_view);
    } else {
      context_.runtime.counters.add("revival.cuts");
      wire::Roll roll = roll_of_recovery(manifest(), all, ruling, context_.runtime.random);
      roll.set_revives(true);
      step_ = catalog.ask(prepare_for_recovery(manifest(), roll), [this](const wire::Reply& reply) {
        reply.has_view() ? make_known(reply.view()) : end(error_of(reply));
      });
    }
  }

  // If this fails, the steward or the first resume does it instead.
  void make_known(const wire::SessionView& revived) {
    if (revived.manifest().untold().empty()) return end(revived);
    step_ = tell_witnesses(context_.peers, revived, [this, revived](const Status& told) {
      if (!told) return end(revived);
      const wire::Request request = drop_of_untold(revived.manifest());
      step_ = context_.catalog_client.ask(request, [this, revived](const wire::Reply& reply) {
        end(reply.has_view() ? reply.view() : revived);
      });
    });
  }

  void end(Result<wire::SessionView> result) {
    step_ = nullptr;
    finish(done_, std::move(result));
  }

  Context& context_;
  const wire::SessionView view_;
  Callback<wire::SessionView> done_;
  Pending step_;
};

}  // namespace

Pending revive(Context& context, wire::SessionView view, Callback<wire::SessionView> done) {
  return std::make_unique<Revival>(context, std::move(view), std::move(done));
}

wire::Roll roll_of_recovery(const wire::Manifest& manifest, const Testimonies& all,
                            const Ruling& ruling, Random& random) {
  wire::Roll roll;
  roll.set_extent(all.front().extent);
  if (ruling.kind == Kind::kFollow) roll.set_successor(all[ruling.extent].extent);
  roll.set_is_exact(ruling.is_exact);
  wire::Mark& mark = *roll.mutable_final_mark() = all.front().highest;
  if (length_of(mark) == 0) mark.set_blocks(open_extent(manifest).mark().blocks());
  roll.set_blocks_found((roll.successor() != 0 ? all[ruling.extent].highest : mark).blocks());
  mark.set_closed(true);
  mark.clear_sequel();
  // This owner matches no handle. The old one would otherwise follow into the next extent,
  // unaware that writes are missing (R7).
  mark.set_owner(raw(random.id<HandleId>()));
  mark.clear_compacting();
  return roll;
}

wire::Request prepare_for_recovery(const wire::Manifest& manifest, const wire::Roll& roll) {
  wire::Request request;
  wire::Prepare& prepare = *request.mutable_prepare();
  prepare.set_session(manifest.name());
  prepare.set_session_id(manifest.id());
  prepare.set_position(open_extent(manifest).position() + 1);
  prepare.set_even_if_full(true);
  *prepare.mutable_recovery() = roll;
  return request;
}

}  // namespace shardkeep
