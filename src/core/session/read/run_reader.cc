#include "core/session/read/run_reader.h"

#include <algorithm>

#include "base/check.h"
#include "coding/reed_solomon.h"
#include "wire/batch.h"

namespace shardkeep {

bool RunReader::KnownRoute::serves(const Version& other, bool is_other_critical) const {
  return other.extent == version.extent && other.ballot == version.ballot &&
         other.tier == version.tier && other.held == version.held &&
         is_other_critical == is_critical && numbers.start <= other.place.number &&
         other.place.number < numbers.end;
}

bool RunReader::takes(const Version& version) {
  if (last_k_.first != version.extent) {
    const wire::Extent* extent = find_extent(log_.manifest(), version.extent);
    last_k_ = {version.extent, extent ? extent->code().k() : 0};
  }
  if (version.size == 0 || last_k_.second == 0) return false;
  return version.size < kLargestSmallFragmentBytes * last_k_.second || is_relayed(version);
}

bool RunReader::is_relayed(const Version& version) const {
  if (!is_inherited(version.place.position)) return false;
  const auto& pass = log_.pass(version.extent);
  return pass && context_.relays.find(pass->base());
}

// Each run costs every relay on its way one more request, so those are longer.
bool RunReader::fits(const Run& run, const Version& version, size_t fragment_bytes) const {
  if (fits_into_a_get(fragment_bytes, run.members.size(), run.fragment_bytes)) return true;
  const size_t bytes = (run.fragment_bytes + fragment_bytes) * known_->route.k;
  return run.members.empty() ||
         (run.members.size() < kMaxBatchParts && bytes <= kRelayedRunBytes && is_relayed(version));
}

void RunReader::add(Member& member, const Version& version, bool is_critical, ByteSpan into) {
  check(takes(version) && into.size() == version.size, "a run has small, whole blocks");
  if (!known_ || !known_->serves(version, is_critical)) find_route(version, is_critical);
  const size_t bytes = fragment_size(version.size, known_->route.k);
  if (!fits(forming_.back(), version, bytes)) {
    start(std::prev(forming_.end()));
    forming_.emplace_back();
  }
  Run& run = forming_.back();
  if (run.members.empty()) {
    run.plan = {.route = known_->route, .waiting_since = context_.runtime.clock.now()};
  }
  run.plan.blocks.push_back({version.place.number, version.checksum, into});
  member.attempt.waiting_since = *run.plan.waiting_since;
  run.members.push_back(&member);
  run.fragment_bytes += bytes;
}

void RunReader::find_route(const Version& version, bool is_critical) {
  known_ = {.route = {.extent = version.extent,
                      .ballot = version.ballot,
                      .k = last_k_.second,
                      .sources = log_.sources(version.extent, WhomToAsk::kHolders),
                      .likely = log_.likely_holders(version),
                      .priority = is_critical ? wire::RESUME_CRITICAL : wire::RESUME_BULK,
                      .stream = &stream_,
                      .shuffle = log_.shuffle(),
                      .pass = log_.pass(version.extent)},
            .version = version,
            .is_critical = is_critical,
            .numbers = log_.outlined_alike(version)};
  const auto same = std::ranges::find_if(
      forming_, [this](const Run& run) { return run.plan.route == known_->route; });
  if (same != forming_.end()) return forming_.splice(forming_.end(), forming_, same);
  if (forming_.size() == kMostFormingGroups) start(forming_.begin());
  forming_.emplace_back();
}

void RunReader::start() {
  known_.reset();
  last_k_ = {};
  while (!forming_.empty()) start(forming_.begin());
}

void RunReader::start(RunAt run) {
  started_.splice(started_.end(), forming_, run);
  run->plan.on_block = [this, run](size_t block, bool is_verified) {
    on_block(run, block, is_verified);
  };
  run->plan.on_short = [this, run] {
    if (!run->giving_up)
      run->giving_up = context_.runtime.clock.after({}, [this, run] { give_up(run); });
  };
  Flow& flow = context_.flows.of(run->plan.route.priority);
  run->gather.emplace(flow, context_.relays, std::move(run->plan),
                      [this, run](const Status&) { give_up(run); });
}

void RunReader::on_block(RunAt run, size_t block, bool is_verified) {
  Member& member = *std::exchange(run->members[block], nullptr);
  if (++run->outcomes == run->members.size()) started_.erase(run);
  const OnOutcome tell = on_outcome_;
  member.attempt.has_failed_its_checksum = !is_verified;
  tell(member, is_verified);
}

void RunReader::give_up(RunAt run) {
  context_.runtime.counters.add("read.runs_given_up");
  std::ranges::remove_copy(run->members, std::back_inserter(given_up_), nullptr);
  started_.erase(run);
  hand_back_soon();
}

// All in one event, so that their reads can share requests again.
void RunReader::hand_back_soon() {
  auto timer = std::make_shared<Pending>();
  *timer = context_.runtime.clock.after({}, [this, wanted = std::weak_ptr(timer)] {
    RunReader& reader = *this;
    const OnOutcome tell = on_outcome_;
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `tell` may end this closure.
    for (const auto alive = wanted; !alive.expired() && !reader.given_up_.empty();) {
      Member& member = *reader.given_up_.front();
      reader.given_up_.pop_front();
      tell(member, false);
    }
  });
  handing_back_ = on_destruction([timer] {});
}

void RunReader::hurry(Member& member) {
  member.attempt.waiting_since = Time::min();
  for (Run& run : started_) {
    if (std::ranges::count(run.members, &member) > 0) run.gather->hurry();
  }
}

void RunReader::clear() {
  known_.reset();
  forming_.clear();
  started_.clear();
  given_up_.clear();
}

}  // namespace shardkeep
