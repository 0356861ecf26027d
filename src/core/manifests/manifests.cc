#include "core/manifests/manifests.h"

#include <fmt/format.h>
#include <google/protobuf/arena.h>

#include "base/check.h"
#include "core/manifests/deputies.h"
#include "core/manifests/manifest_keys.h"
#include "core/manifests/share.h"
#include "core/manifests/tuning.h"
#include "core/paxos/snapshots.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep {
namespace {

// etcd takes 1.5 MiB. Owners stop adding data at Limits::manifest_bytes, far below this, which
// leaves room for repair to name an incoming holder in every slot.
constexpr size_t kMaxManifestBytes = 1440 * kKiB;

bool parse_value(const std::string& value, wire::Manifest& manifest) {
  if (!manifest.ParseFromString(value)) return false;
  unpack(manifest);
  return is_well_formed(manifest);
}

Result<ManifestRead> parse_any(const Catalog::Item& item, ErrorCode if_damaged) {
  ManifestRead read{.changed_at = item.changed_at, .as_of = item.as_of};
  if (!item.value) return read;
  google::protobuf::Arena arena;
  auto& manifest = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena);
  if (!parse_value(*item.value, manifest)) {
    if (linked_id(item) != 0) return read;
    if (!is_of_a_later_format(manifest)) return Error{if_damaged, item.key + " is damaged in etcd"};
    return Error{ErrorCode::kUnavailable,
                 item.key + " is in the format of a later release: upgrade the nodes"};
  }
  read.manifest = share(manifest, item.changed_at);
  return read;
}

Error not_recovered_yet() {
  return {ErrorCode::kLostForNow,
          "etcd was rolled back, and `shardkeep accept-restore` has yet to recover the session"};
}

// A read that was under way when the rollback was noticed must not return the snapshot either.
Result<ManifestRead> parse(const Catalog::Item& item, const CatalogStamp& stamp,
                           ErrorCode if_damaged = ErrorCode::kUnavailable) {
  Result<ManifestRead> read = parse_any(item, if_damaged);
  if (!read || !read->manifest) return read;
  if (stamp.went_back || epoch_of(*read->manifest) != stamp.epoch) return not_recovered_yet();
  return read;
}

Result<ManifestRead> parse_one_of_many(const Result<Catalog::Item>& item,
                                       const CatalogStamp& stamp) {
  if (!item) return Error{ErrorCode::kLost, item.error().message};
  return parse(*item, stamp, ErrorCode::kLost);
}

// In the same transaction the session's heir gets its name, or else the link to it goes (R20).
// `linked_at` is the revision of that link, or 0.
Catalog::Change deletion_of(const wire::Manifest& manifest, bool is_expiry, Revision linked_at,
                            const std::vector<KvCondition>& only_if) {
  const auto expired_id = is_expiry ? std::optional(manifest.id()) : std::nullopt;
  Catalog::Change change{.also_if = only_if,
                         .also_write = {burial_of(manifest.name(), expired_id)}};
  const std::string_view name = public_name(manifest.name());
  if (manifest.heir() == 0 && linked_at != 0) {
    change.also_if.push_back(Manifests::is_still_at(name, linked_at));
    change.also_write.push_back({key_of(name), std::nullopt});
    if (tombstone_of(name) != tombstone_of(manifest.name())) {
      change.also_write.push_back(burial_of(name, expired_id));
    }
  }
  if (manifest.heir() == 0) return change;
  if (name == manifest.name()) {
    change.value = link_to(name, manifest.heir());
  } else {
    change.also_write.push_back(write_of(key_of(name), link_to(name, manifest.heir())));
  }
  return change;
}

std::set<uint64_t> forkable_snapshots(const wire::Manifest& manifest) {
  std::set<uint64_t> ids;
  for (const wire::Snapshot& snapshot : manifest.forkable().snapshots()) {
    if (!snapshot.dropped()) ids.insert(snapshot.id());
  }
  return ids;
}

// Those that stop late forks of the snapshots which a change has dropped (F3).
std::set<std::string> tombstones_for(std::set<uint64_t> forkable_before,
                                     const wire::Manifest& manifest) {
  for (const wire::Snapshot& snapshot : manifest.forkable().snapshots()) {
    if (!snapshot.dropped()) forkable_before.erase(snapshot.id());
  }
  if (forkable_before.size() > kMaxTombstonesOfSnapshots) return {tombstone_of(manifest.name())};
  std::set<std::string> keys;
  for (const uint64_t id : forkable_before) keys.insert(tombstone_of(manifest.name(), id));
  return keys;
}

// The names that a new session gets.
std::vector<std::string> names_of(const wire::Manifest& created) {
  std::vector names{created.name()};
  if (created.stage() == wire::Manifest::PUBLISHED) names.emplace_back(public_name(created.name()));
  return names;
}

}  // namespace

wire::Request hint_of(const std::string& name, const ManifestRead& read) {
  wire::Request request;
  wire::ManifestChanged& hint = *request.mutable_manifest_changed();
  hint.set_session(name);
  hint.set_revision(read.manifest ? read.changed_at : read.as_of);
  if (read.manifest) pack(*hint.mutable_manifest() = *read.manifest);
  return request;
}

// What the latest run of an edit found out.
struct Manifests::Attempt {
  std::set<NodeId> old_holders;
  bool is_announced = true;
  bool creates = false;
  uint64_t removed_id = 0;
  std::string to_sweep;  // A session that may have a snapshot to remove afterwards.
  std::optional<Error> error;

  std::optional<Catalog::Change> change_to(const wire::Manifest& manifest,
                                           const std::vector<KvCondition>& only_if) {
    if (!is_well_formed(manifest)) {
      error = {ErrorCode::kInvalid, "the change would leave the manifest malformed"};
      return std::nullopt;
    }
    google::protobuf::Arena arena;
    auto& packed = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena);
    pack(packed = manifest);
    if (std::max(nominal_bytes(manifest), packed.ByteSizeLong()) <= kMaxManifestBytes)
      return Catalog::Change{packed.SerializeAsString(), only_if};
    error = {ErrorCode::kInvalid, "the session has too many extents; truncate it or start another"};
    return std::nullopt;
  }
};

Manifests::Manifests(Runtime runtime, Transport& transport, Catalog& catalog,
                     const Membership& membership)
    : catalog_(catalog),
      membership_(membership),
      announcer_(runtime, transport, membership),
      departures_(runtime.clock, catalog, membership),
      sweeper_(runtime, catalog, *this) {}

Pending Manifests::get(std::string_view name, Consistency consistency,
                       Callback<ManifestRead> done) {
  return catalog_.get({key_of(name)}, consistency, [this, done](const auto& items) {
    done(items ? parse(items->front(), catalog_.stamp()) : items.error());
  });
}

Result<ManifestRead> Manifests::read_of(const Catalog::Item& item) const {
  return parse(item, catalog_.stamp());
}

Result<KvWrite> Manifests::rewrite(const wire::Manifest& manifest) {
  Attempt attempt;
  auto change = attempt.change_to(manifest, {});
  if (!change) return *attempt.error;
  return write_of(key_of(manifest.name()), *std::move(change->value));
}

Pending Manifests::get_of_any_epoch(std::string_view name, Callback<ManifestRead> done) {
  return catalog_.get_each({key_of(name)}, Consistency::kLinearizable, [done](const auto& items) {
    if (!items) return done(items.error());
    const Result<Catalog::Item>& item = items->front();
    const Result<ManifestRead> read = item ? parse_any(*item, ErrorCode::kInvalid) : item.error();
    done(read ? read : Error{ErrorCode::kInvalid, read.error().message});
  });
}

Pending Manifests::carry_over(const ManifestRead& read, wire::Manifest retraced,
                              Callback<ManifestOutcome> done) {
  check(epoch_of(*read.manifest) != epoch() && epoch_of(retraced) == epoch(),
        "a manifest is carried into an epoch once");
  const auto attempt = std::make_shared<Attempt>();
  auto edit = [=, seen = read.changed_at](const Catalog::Item& item) {
    *attempt = {.is_announced = false};
    return item.changed_at == seen ? attempt->change_to(retraced, {}) : std::nullopt;
  };
  return swap(retraced.name(), attempt, std::move(edit), Urgency::kForeground, std::move(done));
}

Pending Manifests::get_many(const std::vector<std::string>& names, Consistency consistency,
                            Callback<ManifestReads> done, bool even_if_unrecovered) {
  std::vector<std::string> keys;
  keys.reserve(names.size());
  for (const std::string& name : names) keys.push_back(key_of(name));
  return catalog_.get_each(std::move(keys), consistency, [=, this](const auto& items) {
    if (!items) return done(items.error());
    ManifestReads reads;
    for (const auto& item : *items) {
      Result<ManifestRead>& read = reads.emplace_back(parse_one_of_many(item, catalog_.stamp()));
      if (read && read->manifest && awaits_recovery(*read->manifest) && !even_if_unrecovered)
        read = not_recovered_yet();
    }
    done(std::move(reads));
  });
}

Pending Manifests::prove(const std::vector<std::string>& names, std::vector<Revision> seen,
                         Callback<ManifestReads> done) {
  std::vector<std::string> keys;
  for (const std::string& name : names) keys.insert(keys.end(), {key_of(name), tombstone_of(name)});
  return catalog_.get_each(
      std::move(keys), Consistency::kProven, [this, seen, done](const auto& items) {
        if (!items) return done(items.error());
        ManifestReads reads;
        for (size_t i = 0; i < seen.size(); ++i) {
          const Result<Catalog::Item>& manifest = (*items)[2 * i];
          const Result<Catalog::Item>& latest =
              !manifest || manifest->value ? manifest : (*items)[2 * i + 1];
          if (latest && latest->changed_at < seen[i]) return done(lost_change(seen[i]));
          reads.push_back(parse_one_of_many(latest ? manifest : latest, catalog_.stamp()));
        }
        done(std::move(reads));
      });
}

Error Manifests::lost_change(Revision changed_at) { return catalog_.lost_change(changed_at); }

Pending Manifests::create(wire::Manifest manifest, Revision prepared_at,
                          Callback<ManifestOutcome> done, std::vector<KvCondition> only_if) {
  std::vector<KvWrite> writes;
  for (const std::string& name : names_of(manifest)) {
    only_if.push_back({tombstone_of(name), KvCondition::Is::kBelow, prepared_at + 1});
    if (name == manifest.name()) continue;
    only_if.push_back(is_still_at(name, 0));
    writes.push_back(write_of(key_of(name), link_to(name, manifest.id())));
  }
  if (!manifest.bases().empty()) writes.push_back({reference_of(manifest), ""});
  const auto attempt = std::make_shared<Attempt>(Attempt{.creates = true});
  auto edit = [=](const Catalog::Item& item) -> std::optional<Catalog::Change> {
    *attempt = {.creates = true};
    if (item.value || prepared_at < 0 || prepared_at > item.as_of) return std::nullopt;
    auto change = attempt->change_to(manifest, only_if);
    if (change) change->also_write = writes;
    return change;
  };
  return swap(manifest.name(), attempt, std::move(edit), Urgency::kForeground, std::move(done));
}

Pending Manifests::refuse_late_creates(std::string_view name, Callback<Ok> done) {
  return catalog_.update(
      tombstone_of(name), [](const Catalog::Item&) { return Catalog::Change{"1"}; },
      Urgency::kBackground,
      [done](const Result<Catalog::Outcome>& outcome) {
        outcome ? done(Ok{}) : done(outcome.error());
      });
}

Pending Manifests::deleted_since(const wire::Manifest& created, Revision revision,
                                 Callback<bool> done) {
  std::vector<std::string> keys;
  for (const std::string& name : names_of(created)) keys.push_back(tombstone_of(name));
  return catalog_.get(keys, Consistency::kLogged, [revision, done](const auto& items) {
    if (!items) return done(items.error());
    done(std::ranges::max(*items, {}, &Catalog::Item::changed_at).changed_at > revision);
  });
}

// The manifest's own revision would not do: a parent that takes a snapshot every few milliseconds
// would starve its forks.
std::vector<KvCondition> Manifests::is_still_forkable(const wire::Base& base, Revision as_of) {
  return {{tombstone_of(base.session()), KvCondition::Is::kBelow, as_of + 1},
          {tombstone_of(base.session(), base.snapshot()), KvCondition::Is::kBelow, as_of + 1}};
}

Pending Manifests::has_forks(std::string_view name, Callback<bool> done) {
  const Catalog::Scan scan{.prefix = forks_of(name), .limit = 1, .keys_only = true};
  return catalog_.scan(scan, Consistency::kLogged, [done](const Result<Catalog::Page>& page) {
    page ? done(!page->items.empty()) : done(page.error());
  });
}

// An edit that turns out to delete a published draft is run again once its link has been read.
class Manifests::Updating : public Operation {
 public:
  Updating(Manifests& manifests, std::string_view name, SessionId id, Edit edit, Urgency urgency,
           Callback<ManifestOutcome> done, std::vector<KvCondition> only_if,
           std::vector<KvWrite> also_write)
      : manifests_(manifests),
        name_(name),
        id_(id),
        edit_(std::move(edit)),
        urgency_(urgency),
        done_(std::move(done)),
        only_if_(std::move(only_if)),
        also_write_(std::move(also_write)) {
    try_to_swap();
  }

 private:
  void try_to_swap() {
    const auto on_outcome = [this](Result<ManifestOutcome> outcome) {
      outcome&& needs_link_ ? read_link() : finish(done_, std::move(outcome));
    };
    step_ = manifests_.swap(name_, attempt_, std::bind_front(&Updating::change_of, this), urgency_,
                            on_outcome);
  }

  std::optional<Catalog::Change> change_of(const Catalog::Item& item) {
    *attempt_ = {};
    needs_link_ = false;
    google::protobuf::Arena arena;
    auto& manifest = *google::protobuf::Arena::CreateMessage<wire::Manifest>(&arena);
    if (!item.value || !parse_value(*item.value, manifest) || SessionId{manifest.id()} != id_ ||
        epoch_of(manifest) != epoch_) {
      return std::nullopt;
    }
    attempt_->old_holders = nodes_of(manifest);
    const SlotLayout layout(manifest);
    const NodeId first = first_holder(manifest);
    const std::set<uint64_t> forkable_before = forkable_snapshots(manifest);
    const EditAction verdict = edit_(manifest);
    if (verdict == EditAction::kLeave) return std::nullopt;
    attempt_->is_announced = verdict != EditAction::kSwapQuietly;
    if (verdict == EditAction::kDelete || verdict == EditAction::kExpire)
      return removal_of(manifest, verdict == EditAction::kExpire);
    auto change = attempt_->change_to(manifest, only_if_);
    if (!change) return std::nullopt;
    change->also_write = also_write_;
    for (const std::string& tombstone : tombstones_for(forkable_before, manifest)) {
      change->also_write.push_back(write_of(tombstone, "1"));
      attempt_->to_sweep = name_;
    }
    if (raw(first) != manifests_.membership_.self().node() && layout.has_moved_in(manifest))
      change->also_write.push_back({deputy_key(first), ""});
    return change;
  }

  std::optional<Catalog::Change> removal_of(wire::Manifest& manifest, bool is_expiry) {
    const bool stays = !may_remove_manifest(manifest);
    if (stays && is_retired(manifest)) return std::nullopt;
    needs_link_ =
        manifest.stage() == wire::Manifest::PUBLISHED && manifest.heir() == 0 && !linked_at_;
    if (needs_link_) return std::nullopt;
    Catalog::Change change = deletion_of(manifest, is_expiry, linked_at_.value_or(0), only_if_);
    if (stays) {
      retire(manifest, manifest.recoveries());
      const auto retired = attempt_->change_to(manifest, {});
      if (!retired) return std::nullopt;
      change.value = retired->value;
      attempt_->to_sweep = name_;
      return change;
    }
    attempt_->removed_id = manifest.id();
    if (!manifest.bases().empty()) {
      change.also_write.push_back({reference_of(manifest), std::nullopt});
      attempt_->to_sweep = manifest.bases().rbegin()->session();
    }
    return change;
  }

  void read_link() {
    step_ = manifests_.catalog_.get_even_if_damaged(
        key_of(public_name(name_)), [this](const Result<Catalog::Item>& item) {
          if (!item) return finish(done_, item.error());
          linked_at_ = SessionId{linked_id(*item)} == id_ ? item->changed_at : 0;
          try_to_swap();
        });
  }

  Manifests& manifests_;
  const std::string name_;
  const SessionId id_;
  const Edit edit_;
  const Urgency urgency_;
  Callback<ManifestOutcome> done_;
  const std::vector<KvCondition> only_if_;
  const std::vector<KvWrite> also_write_;
  const uint64_t epoch_ = manifests_.epoch();
  const std::shared_ptr<Attempt> attempt_ = std::make_shared<Attempt>();
  bool needs_link_ = false;
  std::optional<Revision> linked_at_;
  Pending step_;
};

Pending Manifests::update(std::string_view name, SessionId id, Edit edit, Urgency urgency,
                          Callback<ManifestOutcome> done, std::vector<KvCondition> only_if,
                          std::vector<KvWrite> also_write) {
  return std::make_unique<Updating>(*this, name, id, std::move(edit), urgency, std::move(done),
                                    std::move(only_if), std::move(also_write));
}

bool Manifests::owns_key(std::string_view key) {
  return key.starts_with(kManifestKeyPrefix) || key.starts_with(kTombstoneKeyPrefix) ||
         key.starts_with(kDeputyKeyPrefix) || key.starts_with(kForkKeyPrefix);
}

Pending Manifests::read_deputy_key(Callback<Catalog::Item> done) {
  return catalog_.get(
      {deputy_key(NodeId{membership_.self().node()})}, Consistency::kLinearizable,
      [done](const auto& items) { items ? done(items->front()) : done(items.error()); });
}

KvCondition Manifests::is_still_at(std::string_view name, Revision changed_at) {
  return {.key = key_of(name), .revision = changed_at};
}

Pending Manifests::find_damage(std::string_view name, Callback<Damage> done) {
  const auto step = std::make_shared<Pending>();
  const auto on_read = [this, name = std::string(name), done, &step = *step](const auto& item) {
    if (!item) return done(item.error());
    if (const uint64_t id = linked_id(*item); id != 0 && !is_draft_name(name)) {
      step = find_damage(draft_name(name, id), done);
      return;
    }
    const bool is_damaged = parse_any(*item, ErrorCode::kLost).is(ErrorCode::kLost);
    done(Damage{name, is_damaged ? item->changed_at : 0});
  };
  *step = catalog_.get_even_if_damaged(key_of(name), on_read);
  return on_destruction([step] {});
}

Pending Manifests::erase_damaged(std::string_view name, Revision damaged_at, Callback<bool> done) {
  return catalog_.erase_unread(key_of(name), damaged_at,
                               burial_of(name, /*expired_id=*/std::nullopt), std::move(done));
}

Pending Manifests::swap(std::string name, std::shared_ptr<Attempt> attempt, Catalog::Edit edit,
                        Urgency urgency, Callback<ManifestOutcome> done) {
  auto on_outcome = [this, name, attempt, done](const Result<Catalog::Outcome>& outcome) {
    if (!attempt->to_sweep.empty()) sweeper_.sweep_soon(attempt->to_sweep);
    if (!outcome) return done(outcome.error());
    if (attempt->error) return done(*attempt->error);
    auto now = parse(outcome->item, catalog_.stamp());
    if (!now) return done(now.error());
    if (outcome->applied && attempt->is_announced) {
      std::set<NodeId>& nodes = attempt->old_holders;
      if (now->manifest) nodes.merge(nodes_of(*now->manifest));
      wire::Request hint = hint_of(name, *now);
      if (!now->manifest) hint.mutable_manifest_changed()->set_removed_id(attempt->removed_id);
      attempt->creates || !now->manifest ? announcer_.announce_soon(std::move(hint), nodes)
                                         : announcer_.announce(std::move(hint), nodes);
    }
    done(ManifestOutcome{outcome->applied, *std::move(now), outcome->was_resent});
  };
  return catalog_.update(key_of(name), std::move(edit), urgency, std::move(on_outcome),
                         patience_of_ ? patience_of_(name) : Duration{},
                         /*is_likely_absent=*/attempt->creates);
}

Pending Manifests::list(std::string_view prefix, std::string_view after, Consistency consistency,
                        Callback<wire::Names> done) {
  return lister_.list(key_of(prefix), key_of(after), consistency, [done](const auto& page) {
    if (!page) return done(page.error());
    wire::Names names;
    for (const std::string& key : page->keys)
      names.add_names(key.substr(kManifestKeyPrefix.size()));
    names.set_more(page->has_more);
    done(std::move(names));
  });
}

}  // namespace shardkeep
