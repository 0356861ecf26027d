#include "core/server/stamper.h"

#include "core/disk/tuning.h"
#include "core/membership/claim.h"
#include "core/server/tuning.h"

namespace shardkeep {
namespace {

Duration period_for(uint64_t members) {
  return std::max<Duration>(disk::kLeastStampPeriod, members * disk::kStampPeriodPerMember);
}

}  // namespace

Stamper::Stamper(Runtime runtime, Catalog& catalog, disk::DiskStore& store, NodeId self,
                 std::function<bool()> has_registered, std::function<void()> on_doubt)
    : runtime_(runtime),
      catalog_(catalog),
      store_(store),
      has_registered_(std::move(has_registered)),
      on_doubt_(std::move(on_doubt)),
      key_(DiskStamp::key_of(self)) {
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
    const DiskStamp found = DiskStamp::parse(item.value);
    const DiskStamp next{store_.next_disk_stamp(),
                         std::max(found.count, store_.disk_stamp_count()) + 1};
    return Catalog::Change{(found.value == store_.disk_stamp() ? next : found).text()};
  };
  const auto on_outcome = [this](const Result<Catalog::Outcome>& outcome) {
    const DiskStamp found = outcome ? DiskStamp::parse(outcome->item.value) : DiskStamp();
    // An old copy that is refused as a member must not make the real disk look old.
    if (!outcome || !outcome->applied ||
        (found.value != store_.next_disk_stamp() && !has_registered_())) {
      const Duration period = period_for(catalog_.fleet_size());
      const Duration pause =
          store_.is_vouched_for() ? period : period / disk::kFirstStampTriesPerPeriod;
      step_ = runtime_.clock.after(runtime_.random.around(pause), [this] { swap(); });
      return;
    }
    store_.raise_disk_stamp_count(found.count);
    if (!store_.compare_disk_stamp(found.value)) on_doubt_();
    store_.is_vouched_for() ? wait_for_votes() : draw();
  };
  const Urgency urgency = store_.is_vouched_for() ? Urgency::kBackground : Urgency::kForeground;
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
