#include "core/catalog/roll_call.h"

#include <algorithm>
#include <utility>

#include "core/catalog/fleet_pace.h"
#include "core/catalog/tuning.h"

namespace shardkeep {
namespace {

wire::Attendance attendance_in(const Catalog::Item& item) {
  wire::Attendance attendance;
  return attendance.ParseFromString(item.value.value_or("")) ? attendance : wire::Attendance();
}

std::set<std::string> signers_since(uint64_t round, const wire::Attendance& attendance) {
  std::set<std::string> racks;
  for (const auto& signature : attendance.signatures()) {
    if (signature.round() >= round) racks.insert(signature.rack());
  }
  return racks;
}

}  // namespace

RollCall::RollCall(Peers& peers, Catalog& catalog, const MemberList& member_list,
                   const GossipPoller& poller, const wire::Member& self)
    : runtime_(peers.runtime()),
      catalog_(catalog),
      member_list_(member_list),
      poller_(poller),
      rack_(self.rack()),
      sample_(peers, member_list, poller, self) {
  tick_after(pause());
}

void RollCall::answer(const Catalog::Item& item) {
  if (wire::Attendance seen = attendance_in(item); signing_ || !sign(seen)) return;
  const auto edit = [this](const Catalog::Item& now) -> std::optional<Catalog::Change> {
    wire::Attendance attendance = attendance_in(now);
    if (!sign(attendance)) return std::nullopt;
    return Catalog::Change{attendance.SerializeAsString()};
  };
  signing_ = catalog_.update(std::string(kRollCallKey), edit, Urgency::kForeground,
                             [this](const auto&) { const Pending finished = std::move(signing_); });
}

// Racks may merely lack etcd, so this node must miss them too.
bool RollCall::is_absent(const wire::Member& member) const {
  const Time now = runtime_.clock.now();
  const bool has_long_missed_most =
      poller_.has_lately_missed_most() && heard_sources_at_ <= now - kRollCallDuration;
  return present_ && !present_->contains(member.rack()) && member.signs_roll_calls() &&
         (has_long_missed_most || sample_.is_silent_except(*present_)) &&
         now - read_at_ <= 2 * (pause() + kPromptRollCallRead);
}

bool RollCall::awaits(const wire::Member& member) const {
  return round_ && member.rack() != rack_ && !signers_.contains(member.rack());
}

void RollCall::tick_after(Duration pause) {
  step_ = runtime_.clock.after(pause, [this] { tick(); });
}

void RollCall::rest_until(Time end) {
  if (have_more_failed()) doubts_ = false;
  if (!doubts_ || runtime_.clock.now() >= end) return tick_after({});
  step_ = runtime_.clock.after(kGossipTick, [this, end] { rest_until(end); });
}

void RollCall::tick() {
  if (!poller_.has_lately_missed_most()) heard_sources_at_ = runtime_.clock.now();
  if (!poller_.has_lately_missed_most() && !sample_.are_many_silent()) {
    doubts_ = false;
    forget();
    return tick_after(kGossipTick);
  }
  // One event can make a whole fleet doubt at the same instant.
  if (!std::exchange(doubts_, true))
    return tick_after(runtime_.random.around(failure_batch_delay(member_list_.size())));
  const auto on_items = [this, began = runtime_.clock.now()](const auto& items) {
    const Time now = runtime_.clock.now();
    const bool has_stalled = round_ && now - read_at_ > 2 * (pause() + kPromptRollCallRead);
    if (!items || now - began > kPromptRollCallRead || has_stalled) {
      forget();
      return tick_after(pause());
    }
    read_at_ = now;
    on_read(items->front());
  };
  // A read that counts goes the way of the signatures, through etcd's log. So it misses none of
  // them, and is slow whenever they are.
  step_ = catalog_.get({std::string(kRollCallKey)},
                       round_ ? Consistency::kLogged : Consistency::kLinearizable, on_items);
}

void RollCall::on_read(const Catalog::Item& item) {
  const wire::Attendance attendance = attendance_in(item);
  // Nobody would sign a round that somebody has deleted.
  if (round_ &&
      attendance.round() < (later_rounds_.empty() ? *round_ : later_rounds_.back().number))
    forget();
  if (!round_) return call(attendance.round());
  signers_ = signers_since(*round_, attendance);
  signers_.insert(rack_);
  if (present_) present_->insert(signers_.begin(), signers_.end());
  waited_ += pause();
  for (LaterRound& later : later_rounds_) later.waited += pause();
  if (!are_few(present_.value_or(signers_))) {
    present_.reset();
    if (!later_rounds_.empty()) {
      take_next_round();
      return tick_after(pause());
    }
    runtime_.counters.add("roll_call.answered");
    forget();
    return rest_until(runtime_.clock.now() + write_probe_pause(member_list_.size()));
  }
  if (waited_ >= time_to_sign(signers_)) return call(attendance.round(), /*concludes=*/true);
  if (have_more_failed() && later_rounds_.size() < kMaxLaterRounds) return call(attendance.round());
  answer(item);
  tick_after(pause());
}

// Of the nodes that doubt at the same time, one starts the round. The others share it, and do not
// compete for the key. A verdict waits for the next round to start, which shows that etcd is not
// too full to take signatures. That round is needed because those that have signed may fail too.
void RollCall::call(uint64_t after_round, bool concludes) {
  const auto edit = [this, after_round](const auto& item) -> std::optional<Catalog::Change> {
    wire::Attendance attendance = attendance_in(item);
    if (attendance.round() > after_round) return std::nullopt;
    attendance.set_round(after_round + 1);
    if (!sign(attendance)) return std::nullopt;
    return Catalog::Change{attendance.SerializeAsString()};
  };
  const auto on_outcome = [=, this](const Result<Catalog::Outcome>& outcome) {
    if (outcome && concludes) {
      runtime_.counters.add("roll_call.most_absent");
      present_ = signers_since(*round_, attendance_in(outcome->item));
      present_->insert(rack_);
      if (!are_few(*present_)) present_.reset();
    }
    outcome ? note_round(after_round + 1, concludes) : forget();
    tick_after(outcome ? pause() : write_probe_pause(member_list_.size()));
  };
  step_ = catalog_.update(std::string(kRollCallKey), edit, Urgency::kBackground, on_outcome);
}

void RollCall::note_round(uint64_t number, bool replaces) {
  if (!replaces || later_rounds_.empty()) {
    later_rounds_.push_back({number});
    silent_at_last_call_ = sample_.silent();
  }
  if (!round_ || replaces) take_next_round();
}

void RollCall::take_next_round() {
  round_ = later_rounds_.front().number;
  waited_ = later_rounds_.front().waited;
  later_rounds_.pop_front();
}

bool RollCall::have_more_failed() const {
  return sample_.are_most_silent() && sample_.silent() > silent_at_last_call_;
}

void RollCall::forget() {
  later_rounds_.clear();
  round_.reset();
  signers_.clear();
  present_.reset();
}

bool RollCall::sign(wire::Attendance& attendance) const {
  const std::set<std::string> signers = signers_since(attendance.round(), attendance);
  if (attendance.round() == 0 || signers.contains(rack_)) return false;
  // This node's list may be incomplete, so it cannot tell whether fewer would do.
  if (std::ssize(signers) >= kMaxSignatures) return false;
  auto& signatures = *attendance.mutable_signatures();
  const auto own = std::ranges::find(signatures, rack_, &wire::Attendance::Signature::rack);
  if (own != signatures.end()) signatures.erase(own);
  if (signatures.size() >= kMaxSignatures) signatures.erase(signatures.begin());
  wire::Attendance::Signature& signature = *signatures.Add();
  signature.set_rack(rack_);
  signature.set_round(attendance.round());
  return true;
}

bool RollCall::are_few(const std::set<std::string>& racks) const {
  if (std::ssize(racks) >= kMaxSignatures) return false;
  std::set<std::string_view> all;
  for (const auto& [name, known] : member_list_.by_name()) {
    if (!known.replaced) all.insert(known.member().rack());
    if (all.size() > 2 * racks.size()) return true;
  }
  return false;
}

// Absent racks that have most of the nodes would have made most of the probes. Smaller ones get the
// time in which each of their nodes makes one.
Duration RollCall::time_to_sign(const std::set<std::string>& signers) const {
  const size_t present = std::ranges::count_if(member_list_.by_name(), [&](const auto& entry) {
    return !entry.second.replaced && signers.contains(entry.second.member().rack());
  });
  if (2 * present < member_list_.size()) return kRollCallDuration;
  const Duration longest_probe_pause = write_probe_pause(catalog_.fleet_size()) * 3 / 2;
  return std::max(kRollCallDuration, longest_probe_pause + kPromptRollCallRead);
}

Duration RollCall::pause() const {
  return kRollCallPause + failure_batch_delay(member_list_.size());
}

}  // namespace shardkeep
