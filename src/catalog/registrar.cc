#include "catalog/registrar.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace shardkeep {
namespace {

constexpr const char* kPrefix = "members/";
constexpr uint32_t kPageSize = 32;

// Keys are in the order of a hash, so any page is a fair sample of the racks.
std::string key_at(uint64_t hash) { return fmt::format("{}{:016x}/", kPrefix, hash); }

}  // namespace

Registrar::Registrar(Runtime runtime, Catalog& catalog, const Roster& roster,
                     const wire::Member& self, Listener listener)
    : runtime_(runtime),
      catalog_(catalog),
      roster_(roster),
      self_(self),
      listener_(std::move(listener)) {
  sign_in();
}

void Registrar::sign_in() {
  const auto edit = [this](const Catalog::Item&) {
    return Catalog::Change{self_.SerializeAsString()};
  };
  const auto on_outcome = [this](const Result<Catalog::Outcome>& outcome) {
    if (outcome) {
      // Someone of the same name may have signed in over us already.
      const bool ours = outcome->item.value == self_.SerializeAsString();
      listener_.registered(outcome->item.changed_at - (ours ? 0 : 1));
      return count(Consistency::kLinearizable);
    }
    if (!reading_) count(Consistency::kAnyCopy);
    signing_in_ = runtime_.clock.after(runtime_.random.around(1s), [this] { sign_in(); });
  };
  signing_in_ = catalog_.update(key_at(hash_of(self_.name())) + self_.name(), edit,
                                Urgency::kForeground, on_outcome);
}

void Registrar::count(Consistency consistency) {
  const Catalog::Scan scan{.prefix = kPrefix, .limit = 1, .keys_only = true};
  reading_ = catalog_.scan(scan, consistency, [this, consistency](const auto& page) {
    if (!page) return read_again_later();
    if (!expected_) expected_ = page->count;
    after_ = page->count > kPageSize ? key_at(runtime_.random.next()) : "";
    read_settings(consistency);
  });
}

void Registrar::read_settings(Consistency consistency) {
  reading_ = catalog_.get({std::string(kSettingsKey)}, consistency, [=, this](const auto& items) {
    if (!items) return read_again_later();
    const Catalog::Item& item = items->front();
    wire::ClusterSettings settings;
    if (item.value && settings.ParseFromString(*item.value)) {
      listener_.settings(settings, item.changed_at);
    }
    read_page(consistency);
  });
}

void Registrar::read_page(Consistency consistency) {
  const Catalog::Scan scan{.prefix = kPrefix, .after = after_, .limit = kPageSize};
  reading_ = catalog_.scan(scan, consistency, [this, consistency](const auto& page) {
    if (!page) return read_again_later();
    for (const Catalog::Item& item : page->items) {
      wire::Rumour rumour;
      rumour.set_registered_at(item.changed_at);
      if (rumour.mutable_member()->ParseFromString(*item.value)) listener_.member(rumour);
    }
    const bool fell_short = !after_.empty() && page->items.size() < kPageSize;
    after_ = page->count > page->items.size() ? page->items.back().key : "";
    fell_short ? read_page(consistency) : read_again_later();
  });
}

// The larger the fleet, the longer each node waits: once it has settled, etcd serves about 40 pages
// a second at most.
void Registrar::read_again_later() {
  const auto members =
      static_cast<int64_t>(std::max(roster_.by_name().size(), expected_.value_or(0)));
  const Duration mean = caught_up() ? 5s + 25ms * members : 250ms + 1ms * members;
  reading_ = runtime_.clock.after(runtime_.random.around(mean), [this] {
    expected_ ? read_settings(Consistency::kAnyCopy) : count(Consistency::kAnyCopy);
  });
}

}  // namespace shardkeep
