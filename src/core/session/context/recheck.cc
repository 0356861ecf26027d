#include "core/session/context/recheck.h"

#include "core/session/tuning.h"

namespace shardkeep {
namespace {

// A roll does not count, because it closes the extent on a majority.
bool is_left_behind(const wire::Manifest& known, const Result<wire::SessionView>& latest) {
  if (!latest) return latest.is(ErrorCode::kNotFound);
  const wire::Extent& ours = open_extent(known);
  const wire::Extent& open = open_extent(latest->manifest());
  return latest->manifest().recoveries() > known.recoveries() && open.id() != ours.id() &&
         open.position() >= ours.position();
}

}  // namespace

class Recheck::CheckedRound : public Operation {
 public:
  CheckedRound(Recheck& recheck, const wire::SessionView& view, const StartRound& start,
               TallyHandler done)
      : recheck_(recheck), view_(view), done_(std::move(done)) {
    step_ = start([this](const Tally& tally) {
      const bool is_sure = tally.outcome != Tally::Outcome::kMajority ||
                           recheck_.has_checked(extent(), tally.all_away_at);
      is_sure ? finish(done_, tally) : check(tally);
    });
  }

 private:
  // Another round of this process may have checked the extent that a recovery has opened.
  uint64_t extent() const { return open_extent(view_.manifest()).id(); }

  // Any member's copy will do, since a forced change waits until all have it.
  void check(Tally tally) {
    const Time began = recheck_.runtime_.clock.now();
    const Duration patience = recheck_.begin_asking(view_.manifest());
    if (patience <= Duration{}) return believe(tally, began);
    recheck_.runtime_.counters.add("mark.rechecks");
    timer_ = recheck_.runtime_.clock.after(patience, [=, this] { on_silence(tally, began); });
    const auto on_read = [=, this](const Result<wire::SessionView>& latest) {
      recheck_.stop_asking();
      if (!is_left_behind(view_.manifest(), latest)) return believe(tally, began);
      Tally failed = tally;
      failed.outcome = Tally::Outcome::kTooFew;
      end(std::move(failed));
    };
    step_ = recheck_.catalog_.reload(view_.manifest(), Freshness::kMaybeStale, on_read);
  }

  // If etcd has answered another request meanwhile, the next one begins at a gateway that works.
  void on_silence(const Tally& tally, Time began) {
    const bool is_silent = recheck_.unanswered_since_.value_or(Time::max()) <= began;
    is_silent || std::exchange(has_asked_again_, true) ? believe(tally, began) : check(tally);
  }

  void believe(const Tally& tally, Time began) {
    recheck_.note_checked(extent(), began);
    end(tally);
  }

  void end(Tally tally) {
    step_ = nullptr;
    timer_ = nullptr;
    finish(done_, std::move(tally));
  }

  Recheck& recheck_;
  const wire::SessionView& view_;
  TallyHandler done_;
  bool has_asked_again_ = false;
  Pending step_;
  Pending timer_;
};

Pending Recheck::run(const wire::SessionView& view, const StartRound& start, TallyHandler done) {
  return std::make_unique<CheckedRound>(*this, view, start, std::move(done));
}

// A forced change that the last check has missed returns only when that check has run out. Slots
// that were back by then have been told of it.
bool Recheck::has_checked(uint64_t extent, Time away_at) const {
  if (away_at == Time::min()) return true;
  const auto found = checked_at_.find(extent);
  return found != checked_at_.end() && away_at < found->second + kRecheckLifetime;
}

void Recheck::note_checked(uint64_t extent, Time began) {
  if (checked_at_.size() >= kMaxRecheckedSessions) checked_at_.clear();
  checked_at_[extent] = began;
}

Duration Recheck::begin_asking(const wire::Manifest& manifest) {
  const Time now = runtime_.clock.now();
  watch_for_pauses();
  if (!unanswered_since_ || now - probed_at_ >= kRecheckPatience) {
    probed_at_ = now;
    probe_ = runtime_.clock.after(kRecheckProbeDelay, [this, name = manifest.name()] {
      probe_ = catalog_.lookup_in_haste(name, [this] { stop_asking(); });
    });
  }
  if (!unanswered_since_) unanswered_since_ = now;
  expiry_ = runtime_.clock.after(kEtcdSilenceRemembered, [this] { stop_asking(); });
  return *unanswered_since_ + kRecheckPatience - now;
}

// A process that was paused could not hear etcd, and a forced change may have come meanwhile.
void Recheck::watch_for_pauses() {
  const Time now = runtime_.clock.now();
  if (unanswered_since_ && now - running_at_ >= kRecheckPause) unanswered_since_ = now;
  running_at_ = now;
  watch_ = runtime_.clock.after(kRecheckPause / 4, [this] { watch_for_pauses(); });
}

void Recheck::stop_asking() {
  unanswered_since_.reset();
  watch_ = nullptr;
  probe_ = nullptr;
  expiry_ = nullptr;
}

}  // namespace shardkeep
