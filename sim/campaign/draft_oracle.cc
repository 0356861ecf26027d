#include "sim/campaign/draft_oracle.h"

#include "sim/cluster/arena_snapshot.h"
#include "wire/draft.h"

namespace shardkeep::sim {

DraftOracle::DraftOracle(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster), verdict_(verdict) {
  cluster.tap_manifests([this](const wire::Manifest& manifest) { on_manifest(manifest); });
}

void DraftOracle::on_manifest(const wire::Manifest& manifest) {
  if (manifest.extents().empty()) return on_link(manifest.heir());
  Fate& fate = fates_[manifest.id()];
  const bool is_published = manifest.stage() == wire::Manifest::PUBLISHED;
  fate.decided_at = is_published ? std::min(fate.decided_at, now()) : kNotYet;
  if ((fate.got_the_name || fate.found_at != kNotYet) && is_unpublished(manifest))
    verdict_.violation("a session became a draft again");
  fate.heir = manifest.heir();
  fate.is_a_draft = is_unpublished(manifest);
  check_decisions();
}

void DraftOracle::on_link(uint64_t draft) {
  fates_[draft].got_the_name = true;
  for (auto& [id, fate] : fates_) fate.was_replaced |= fate.heir == draft;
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
  if (!fates_[draft].got_the_name) verdict_.violation("a draft was falsely called published");
  fates_[draft].called_published_at = now();
}

void DraftOracle::on_refused(uint64_t draft) {
  fates_[draft].was_refused = true;
  check_decisions();
}

void DraftOracle::on_found(uint64_t session, bool is_a_resume, Duration began) {
  Fate& fate = fates_[session];
  fate.found_at = std::min(fate.found_at, now());
  if (fate.is_a_draft) verdict_.violation("an unpublished draft was found");
  if (fate.deleted_at < began) verdict_.violation("a published draft outlived a later deletion");
  if (fate.heir != 0 && fates_[fate.heir].called_published_at < began) {
    verdict_.violation("a session was found after its heir had been called published");
  }
  if (fate.heir != 0 && fates_[fate.heir].found_at < began)
    verdict_.violation("a session was found after its heir");
  if (began > deletion_ended_at_)
    found_since_a_deletion_at_ = std::min(found_since_a_deletion_at_, now());
  if (is_a_resume) fate.resumed_at = std::max(fate.resumed_at, began);
  check_decisions();
}

void DraftOracle::on_not_found(Duration began) {
  if (deletions_ == 0 && found_since_a_deletion_at_ < began)
    verdict_.violation("a name is free, although nobody has deleted its session");
}

// A session whose deletion is decided answers nobody until etcd has removed it.
void DraftOracle::on_timed_out(Duration began) {
  if (deletions_ == 0 && found_since_a_deletion_at_ < began)
    verdict_.violation("a resume or an open timed out, although nobody has deleted the session");
}

void DraftOracle::on_deletion_ended(bool succeeded, Duration began) {
  --deletions_;
  deletion_ended_at_ = now();
  found_since_a_deletion_at_ = kNotYet;
  if (!succeeded) return;
  for (auto& [id, fate] : fates_) {
    if (fate.decided_at < began) fate.deleted_at = std::min(fate.deleted_at, now());
  }
}

void DraftOracle::check_decisions() {
  for (const auto& [id, fate] : fates_) {
    if (fate.was_replaced && fates_.at(fate.heir).publisher_ended_at < fate.resumed_at) {
      verdict_.violation("a replacement undoes a resume that began after its call had ended");
    }
    if (fate.decided_at == kNotYet) continue;
    if (fate.was_refused) verdict_.violation("a draft was published although that had failed");
    if (fate.lacked_a_block) verdict_.violation("a draft was published with a lost block");
  }
}

}  // namespace shardkeep::sim
