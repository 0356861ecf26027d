#include "core/catalog/roll_call.h"

#include <algorithm>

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

RollCall::RollCall(Runtime runtime, Catalog& catalog, const MemberList& member_list,
                   const GossipPoller& poller, std::string rack)
    : runtime_(runtime),
      catalog_(catalog),
      member_list_(member_list),
      poller_(poller),
      rack_(std::move(rack)) {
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

bool RollCall::is_absent(const std::string& rack) const {
  return present_ && !present_->contains(rack) && poller_.has_lately_missed_most() &&
         runtime_.clock.now() - read_at_ <= 2 * (pause() + kPromptRollCallRead);
}

void RollCall::tick_after(Duration pause) {
  step_ = runtime_.clock.after(pause, [this] { tick(); });
}

void RollCall::tick() {
  if (!poller_.has_lately_missed_most()) {
    forget();
    return tick_after(kGossipTick);
  }
  const auto on_items = [this, began = runtime_.clock.now()](const auto& items) {
    const Time now = runtime_.clock.now();
    const bool has_stalled = round_ && now - read_at_ > 2 * (pause() + kPromptRollCallRead);
    if (!items || now - began > kPromptRollCallRead || has_stalled) {
      forget();
      return tick_after(pause());
    }
    read_at_ = now;
    on_read(attendance_in(items->front()));
  };
  step_ = catalog_.get({std::string(kRollCallKey)}, Consistency::kLinearizable, on_items);
}

void RollCall::on_read(const wire::Attendance& attendance) {
  // Nobody would sign a round that somebody has deleted.
  if (!round_ || attendance.round() < *round_) return call(attendance.round());
  const std::set<std::string> signers = signers_since(*round_, attendance);
  if (present_) present_->insert(signers.begin(), signers.end());
  if (!are_few(present_.value_or(signers))) {
    runtime_.counters.add("roll_call.answered");
    forget();
    return tick_after(write_probe_pause(member_list_.size()));
  }
  waited_ += pause();
  if (waited_ < kRollCallDuration) return tick_after(pause());
  runtime_.counters.add("roll_call.most_absent");
  present_ = signers;
  present_->insert(rack_);
  call(attendance.round());  // Those that have signed may fail too.
}

// Of the nodes that doubt at the same time, one starts the round and the others share it.
void RollCall::call(uint64_t after_round) {
  const auto edit = [this, after_round](const auto& item) -> std::optional<Catalog::Change> {
    wire::Attendance attendance = attendance_in(item);
    attendance.set_round(std::max(attendance.round(), after_round + 1));
    if (!sign(attendance)) return std::nullopt;
    return Catalog::Change{attendance.SerializeAsString()};
  };
  const auto on_outcome = [this, after_round](const Result<Catalog::Outcome>& outcome) {
    waited_ = {};
    round_ = after_round + 1;
    if (!outcome) forget();
    tick_after(outcome ? pause() : write_probe_pause(member_list_.size()));
  };
  step_ = catalog_.update(std::string(kRollCallKey), edit, Urgency::kBackground, on_outcome);
}

void RollCall::forget() {
  round_.reset();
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

Duration RollCall::pause() const {
  return kRollCallPause + failure_batch_delay(member_list_.size());
}

}  // namespace shardkeep
