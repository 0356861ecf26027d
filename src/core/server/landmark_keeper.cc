#include "core/server/landmark_keeper.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/manifests/manifest_keys.h"
#include "core/server/tuning.h"

namespace shardkeep {

LandmarkKeeper::LandmarkKeeper(Clock& clock, Catalog& catalog, ManifestCache& cache, NodeId self)
    : clock_(clock),
      catalog_(catalog),
      cache_(cache),
      key_(fmt::format("landmarks/{:016x}", raw(self))),
      subscription_(cache.on_change([this](const std::string& session) { on_change(session); })) {
  const Landmarks& stored = catalog.landmarks();
  if (stored.newest.revision > stored.own.revision) write_later();
}

void LandmarkKeeper::on_change(const std::string& session) {
  catalog_.note(
      {.newest = {key_of(session), tombstone_of(session), cache_.latest_change(session)}});
  store_();
  has_news_ = true;
  if (!step_) write_later();
}

void LandmarkKeeper::write_later() {
  const Duration period =
      std::max<Duration>(kLeastLandmarkPeriod, catalog_.fleet_size() * kLandmarkPeriodPerMember);
  step_ = clock_.after(period, [this] { write(); });
}

// Only a write on top of the last one shows that etcd has not gone back while the node ran.
void LandmarkKeeper::write() {
  has_news_ = false;
  const Revision last = catalog_.landmarks().own.revision;
  const auto edit = [last](const Catalog::Item& item) {
    return item.changed_at < last ? std::nullopt : std::optional(Catalog::Change{"1"});
  };
  const auto on_outcome = [this, last](const Result<Catalog::Outcome>& outcome) {
    if (!outcome) return write_later();
    if (outcome->item.changed_at < last) std::ignore = catalog_.lost_change(last);
    catalog_.note({.own = {.key = key_, .revision = outcome->item.changed_at}});
    has_news_ ? write_later() : step_.reset();
  };
  step_ = catalog_.update(key_, edit, Urgency::kBackground, on_outcome);
}

}  // namespace shardkeep
