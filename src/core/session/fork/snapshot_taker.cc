#include "core/session/fork/snapshot_taker.h"

#include <set>

#include "core/paxos/snapshots.h"
#include "core/session/tuning.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

// The session's own extents that have a block's record, or the record that took its pin away.
std::set<uint64_t> extents_needed_by(const Log& log) {
  std::set<uint64_t> needed;
  std::set<uint64_t> demoted_at;
  const Table& table = log.table();
  ExtentId last{};
  table.for_each_version([&](const Version& version) {
    if (std::exchange(last, version.extent) != version.extent &&
        !is_inherited(version.place.position)) {
      needed.insert(raw(version.extent));
    }
    if (version.tier != wire::RecordHeader::PINNED) return;
    if (const auto demotion = table.demotion(version.index)) demoted_at.insert(demotion->position);
  });
  for (const wire::Extent& extent : log.manifest().extents()) {
    if (!is_inherited(extent) && demoted_at.contains(extent.position())) needed.insert(extent.id());
  }
  return needed;
}

}  // namespace

class SnapshotTaker::Take : public Operation {
 public:
  Take(SnapshotTaker& taker, const SnapshotOptions& options, Doubt& doubt, Callback<Snapshot> done)
      : taker_(taker),
        context_(taker.context_),
        log_(taker.log_),
        place_(taker.line_.insert(taker.line_.end(), this)),
        doubt_(doubt),
        done_(std::move(done)) {
    wire::TakeSnapshot& take = *request_.mutable_take_snapshot();
    take.set_session(log_.manifest().name());
    take.set_session_id(log_.manifest().id());
    take.set_recoveries(log_.manifest().recoveries());
    take.set_keep_last(options.keep_last.value_or(0));
    snapshot().set_label(options.label);
    choose_mark();
  }
  ~Take() override {
    const bool had_turn = has_turn();
    taker_.line_.erase(place_);
    if (had_turn && !taker_.line_.empty()) taker_.line_.front()->on_turn();
  }

 private:
  wire::Snapshot& snapshot() { return *request_.mutable_take_snapshot()->mutable_snapshot(); }
  bool has_turn() const { return place_ == taker_.line_.begin(); }

  void on_turn() {
    if (std::exchange(awaits_turn_, false)) after({}, [this] { seal(); });
  }

  // A read of a hidden block seeks the missing headers, and gives the verdict on them (R11).
  void choose_mark() {
    if (const std::vector<uint32_t> hidden = log_.hidden_blocks(); !hidden.empty()) {
      step_ = taker_.reader_.read({.index = hidden.front()}, [this](const Result<Block>& block) {
        block || block.is(ErrorCode::kNotFound) ? catch_up() : end(block.error());
      });
      return;
    }
    *snapshot().mutable_at() = moment_of(log_.end().position, log_.mark());
    const std::set<uint64_t> needed = extents_needed_by(log_);
    snapshot().mutable_extents()->Assign(needed.begin(), needed.end());
    snapshot().set_taken_s(std::max<int64_t>(0, context_.runtime.clock.wall_time() / 1s));
    if (log_.view().has_unsealed()) unsealed_ = log_.view().unsealed();
    has_turn() ? seal() : void(awaits_turn_ = true);
  }

  // The manifest must have the mark's extent.
  void seal() {
    if (!unsealed_) return ask();
    step_ = context_.catalog_client.seal(log_.manifest(), *std::exchange(unsealed_, std::nullopt),
                                         [this](const auto& sealed) {
                                           if (!sealed) return end(sealed.error());
                                           log_.update_holders(*sealed);
                                           ask();
                                         });
  }

  void ask() {
    if (!context_.may_write) return after({}, [this] { end(read_only_token_error()); });
    snapshot().set_id(context_.runtime.random.id<uint64_t>() & INT64_MAX);
    request_.mutable_take_snapshot()->set_snapshots_taken(taken());
    if (request_.take_snapshot().keep_last() == 0) return send();
    // The request does nothing if the count has changed. So by confirming its ownership after it
    // has read the count, an owner can drop no snapshot that was taken under its successor.
    step_ = taker_.reader_.confirm(
        [this](const Status& confirmed) { confirmed ? send() : end(confirmed.error()); });
  }

  void send() {
    doubt_.raise("the snapshot may have been taken, so list the session's snapshots");
    step_ = context_.catalog_client.ask(request_, std::bind_front(&Take::on_reply, this));
  }

  void on_reply(const wire::Reply& reply) {
    if (reply.has_view()) log_.update_holders(reply.view());
    if (reply.status() == wire::Reply::OK) return end(describe(log_.manifest(), snapshot()));
    const bool is_a_conflict = reply.status() == wire::Reply::CONFLICT;
    // An earlier copy may have listed a snapshot that has been removed since.
    has_lost_track_ |= reply.was_resent() && taken() != request_.take_snapshot().snapshots_taken();
    if (!has_lost_track_ && (is_a_conflict || !reply.was_resent())) doubt_.dispel();
    if (!is_a_conflict) return end(error_of(reply));
    const wire::Manifest& now = reply.view().manifest();
    if (now.recoveries() != log_.manifest().recoveries()) return end(recovered_error());
    context_.runtime.counters.add("snapshot.conflicts");
    // Mostly another handle has only taken one first, and the same mark will do.
    const bool has_a_rival = taken() != request_.take_snapshot().snapshots_taken() &&
                             !precedes(snapshot().at(), now.forkable().horizon());
    const Duration pause = conflicts_ == 0 ? Duration{} : kRoundBackoff.delay(conflicts_ - 1);
    ++conflicts_;
    after(context_.runtime.random.around(pause), [=, this] { has_a_rival ? ask() : catch_up(); });
  }

  void catch_up() {
    step_ = taker_.reader_.confirm(
        [this](const Status& confirmed) { confirmed ? choose_mark() : end(confirmed.error()); });
  }

  uint64_t taken() const { return log_.manifest().forkable().snapshots_taken(); }

  void after(Duration pause, std::function<void()> then) {
    step_ = context_.runtime.clock.after(pause, std::move(then));
  }

  void end(Result<Snapshot> outcome) { finish(done_, std::move(outcome)); }

  SnapshotTaker& taker_;
  Context& context_;
  Log& log_;
  const std::list<Take*>::iterator place_;
  Doubt& doubt_;
  Callback<Snapshot> done_;
  wire::Request request_;
  std::optional<wire::Roll> unsealed_;
  bool awaits_turn_ = false;
  bool has_lost_track_ = false;
  int conflicts_ = 0;
  Pending step_;
};

Pending SnapshotTaker::take(const SnapshotOptions& options, Doubt& doubt, Callback<Snapshot> done) {
  return std::make_unique<Take>(*this, options, doubt, std::move(done));
}

Error read_only_token_error() { return {ErrorCode::kDenied, "the token is read-only"}; }

Snapshot describe(const wire::Manifest& manifest, const wire::Snapshot& snapshot) {
  return {std::string(public_name(manifest.name())), snapshot.id(), snapshot.label(),
          snapshot.at().mark().blocks()};
}

}  // namespace shardkeep
