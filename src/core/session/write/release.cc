#include "core/session/write/release.h"

#include <map>

#include "base/check.h"
#include "core/session/tuning.h"
#include "core/stripe/sources.h"

namespace shardkeep {
namespace {

// Tells every slot, because a hedged write may be stored on one that never acknowledged it.
void tell_all(Peers& peers, const Log& log, ExtentId id, wire::Request& request) {
  const wire::Extent* extent = find_extent(log.manifest(), id);
  if (!extent) return;
  request.mutable_release()->set_recoveries(log.manifest().recoveries());
  for (const Source& source : sources_of(log.view(), *extent)) {
    *request.mutable_release()->mutable_slot() = slot_ref(*extent, source.slot);
    peers.at(source.address, source.node).tell(request);
  }
}

void release_superseded(Peers& peers, const Log& log, const std::vector<Version>& versions) {
  std::map<ExtentId, wire::Request> requests;
  for (const Version& version : versions) {
    const Version* current = log.table().version(version.index);
    check(!current || version.place < current->place, "a block's current version is not released");
    wire::Request& request = requests[version.extent];
    *request.mutable_release()->add_superseded() = record_ref(version.record());
    if (request.release().superseded_size() == kMaxRecordsPerRelease) {
      tell_all(peers, log, version.extent, request);
      requests.erase(version.extent);
    }
  }
  for (auto& [extent, request] : requests) tell_all(peers, log, extent, request);
}

}  // namespace

void Releaser::release(const std::vector<Version>& versions) {
  if (log_.manifest().has_forkable()) return;  // Only the steward knows what snapshots need (F2).
  for (const Version& version : versions) {
    if (is_inherited(version.place.position)) continue;
    waiting_.push_back(version);
    waiting_bytes_ += version.size;
  }
  if (!pause_ || waiting_.size() >= kReleaseBatchRecords || waiting_bytes_ >= kReleaseBatchBytes) {
    flush();
  }
}

void Releaser::flush() {
  pause_ = nullptr;
  if (waiting_.empty()) return;
  waiting_bytes_ = 0;
  release_superseded(peers_, log_, std::exchange(waiting_, {}));
  pause_ = peers_.runtime().clock.after(kReleaseBatchDelay, [this] { flush(); });
}

void release_abandoned(Peers& peers, const Log& log, ExtentId extent,
                       const std::vector<RecordId>& records) {
  const wire::Extent* found = find_extent(log.manifest(), extent);
  if (!found) return;
  const wire::Mark& chosen = found->mark().closed() ? found->mark() : log.mark();
  wire::Request request;
  for (const RecordId record : records) {
    request.mutable_release()->set_overrules_below(chosen.ballot());
    check(!log.includes(extent, record), "a record of the log is not abandoned");
    *request.mutable_release()->add_abandoned() = record_ref(record);
    if (request.release().abandoned_size() < kMaxRecordsPerRelease) continue;
    tell_all(peers, log, extent, request);
    request.Clear();
  }
  if (request.has_release()) tell_all(peers, log, extent, request);
}

}  // namespace shardkeep
