#include "core/server/stamper.h"

#include <fmt/core.h>

#include <charconv>

#include "core/disk/tuning.h"
#include "core/server/tuning.h"

namespace shardkeep {
namespace {

uint64_t stamp_in(const Catalog::Item& item) {
  const std::string text = item.value.value_or("");
  uint64_t stamp = 0;
  std::from_chars(text.data(), text.data() + text.size(), stamp);
  return stamp;
}

Duration period_for(uint64_t members) {
  return std::max<Duration>(disk::kLeastStampPeriod, members * disk::kStampPeriodPerMember);
}

}  // namespace

Stamper::Stamper(Runtime runtime, Catalog& catalog, disk::DiskStore& store, NodeId self,
                 std::function<bool()> has_registered)
    : runtime_(runtime),
      catalog_(catalog),
      store_(store),
      has_registered_(std::move(has_registered)),
      key_(fmt::format("disks/{:016x}", raw(self))) {
  draw();
}

// The first draw replaces etcd's stamp, and the second takes that one off the disk.
Stamper::Ticket Stamper::renew() {
  wanted_draws_ = draws_ + 2;
  if (is_idle_) wait_for_votes();
  return wanted_draws_;
}

// A stamp that an earlier process has drawn covers none of the votes since.
void Stamper::draw() {
  is_idle_ = false;
  ++draws_;
  covered_.reset();
  if (store_.next_disk_stamp() == store_.disk_stamp()) covered_ = store_.commit_of_all_votes();
  store_.draw_next_disk_stamp();
  step_ = store_.after(store_.commit_of_everything(), [this] {
    committed_draws_ = draws_;
    swap();
  });
}

// A stranger's stamp is written back as it is, because only a write proves that it is no stale
// read.
void Stamper::swap() {
  const auto edit = [this](const Catalog::Item& item) {
    const bool is_ours = stamp_in(item) == store_.disk_stamp();
    return Catalog::Change{std::to_string(is_ours ? store_.next_disk_stamp() : stamp_in(item))};
  };
  const auto on_outcome = [this](const Result<Catalog::Outcome>& outcome) {
    // An old copy that is refused as a member must not make the real disk look old.
    if (!outcome || !outcome->applied ||
        (stamp_in(outcome->item) != store_.next_disk_stamp() && !has_registered_())) {
      const Duration period = period_for(catalog_.fleet_size());
      const Duration pause = has_stamped_ ? period : period / disk::kFirstStampTriesPerPeriod;
      step_ = runtime_.clock.after(runtime_.random.around(pause), [this] { swap(); });
      return;
    }
    has_stamped_ = store_.compare_disk_stamp(stamp_in(outcome->item));
    has_stamped_ ? wait_for_votes() : draw();
  };
  const Urgency urgency = has_stamped_ ? Urgency::kBackground : Urgency::kForeground;
  step_ = catalog_.update(key_, edit, urgency, on_outcome);
}

void Stamper::wait_for_votes() {
  is_idle_ = draws_ >= wanted_draws_;
  if (!is_idle_) {
    step_ = runtime_.clock.after(kHurriedStampPause, [this] { draw(); });
    return;
  }
  step_ = runtime_.clock.after(period_for(catalog_.fleet_size()), [this] {
    covered_ == store_.commit_of_all_votes() ? wait_for_votes() : draw();
  });
}

}  // namespace shardkeep
