#include "sim/campaign/draft_oracle.h"

#include "sim/cluster/arena_snapshot.h"

namespace shardkeep::sim {

DraftOracle::DraftOracle(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster), verdict_(verdict) {
  cluster.tap_manifests([this](const wire::Manifest& manifest) { on_manifest(manifest); });
}

void DraftOracle::on_manifest(const wire::Manifest& manifest) {
  if (manifest.extents().empty()) return;  // A link.
  Fate& fate = fates_[manifest.id()];
  if (manifest.stage() == wire::Manifest::PUBLISHED)
    fate.decided_at = std::min(fate.decided_at, now());
  fate.heir = manifest.heir();
  check_decisions();
}

// Every node must be up, or its fragments would not be counted.
void DraftOracle::on_publishing(const Log& draft) {
  const ArenaSnapshot snapshot(cluster_);
  draft.table().for_each_version([&](const Version& version) {
    SlotMask held;
    for (const ArenaSnapshot::Fragment& fragment : snapshot.fragments()) {
      if (fragment.extent == version.extent && fragment.record == version.record())
        held.set(fragment.slot);
    }
    if (held.count() >= find_extent(draft.manifest(), version.extent)->code().k()) return;
    cluster_.world().counters().add("audit.incomplete_drafts");
    fates_[draft.manifest().id()].lacked_a_block = true;
  });
}

void DraftOracle::on_publisher_ended(uint64_t draft) {
  fates_[draft].publisher_ended_at = std::min(fates_[draft].publisher_ended_at, now());
}

void DraftOracle::on_called_published(uint64_t draft) {
  if (fates_[draft].decided_at == kNotYet)
    verdict_.violation("a draft was falsely called published");
  fates_[draft].called_published_at = now();
}

void DraftOracle::on_refused(uint64_t draft) {
  fates_[draft].was_refused = true;
  check_decisions();
}

void DraftOracle::on_found(uint64_t session, bool is_a_resume, Duration began) {
  Fate& fate = fates_[session];
  if (fate.deleted_at < began) verdict_.violation("a published draft outlived a later deletion");
  if (fate.heir != 0 && fates_[fate.heir].called_published_at < began) {
    verdict_.violation("a session was found after its heir had been called published");
  }
  if (is_a_resume) fate.resumed_at = std::max(fate.resumed_at, began);
  check_decisions();
}

void DraftOracle::on_deleted(Duration began) {
  for (auto& [id, fate] : fates_) {
    if (fate.decided_at < began) fate.deleted_at = std::min(fate.deleted_at, now());
  }
}

void DraftOracle::check_decisions() {
  for (const auto& [id, fate] : fates_) {
    if (fate.heir != 0 && fates_.at(fate.heir).publisher_ended_at < fate.resumed_at) {
      verdict_.violation("a replacement undoes a resume that began after its call had ended");
    }
    if (fate.decided_at == kNotYet) continue;
    if (fate.was_refused) verdict_.violation("a draft was published although that had failed");
    if (fate.lacked_a_block) verdict_.violation("a draft was published with a lost block");
  }
}

}  // namespace shardkeep::sim
