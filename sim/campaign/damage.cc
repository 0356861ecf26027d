#include "sim/campaign/damage.h"

#include "store/inspect.h"

namespace shardkeep::sim {
namespace {

constexpr Duration kWatchInterval = 250ms;
// A call may share a round of questions that began before it did.
constexpr Duration kSlack = 4s;

template <typename Key>
bool happened(const std::map<Key, Duration>& times, const Key& key, Duration since) {
  const auto found = times.find(key);
  return found != times.end() && found->second >= since - kSlack;
}

}  // namespace

Damage::Damage(Cluster& cluster) : cluster_(cluster) {
  cluster.network().tap_mishaps([this](const Packet& packet) {
    mishap_at_[std::minmax(packet.from->index, packet.to->index)] = cluster_.world().now();
  });
  watch();
}

std::shared_ptr<void> Damage::upset() {
  ++upsets_;
  return {nullptr, [this](void*) {
            --upsets_;
            upset_until_ = cluster_.world().now();
          }};
}

bool Damage::was_upset(Duration since) const {
  return upsets_ > 0 || upset_until_ >= since - kSlack;
}

void Damage::note_destroyed(Node& node) {
  destroyed_.insert(node.rack());
  const auto fragments = list_fragments(node.memory());
  if (!fragments) return;
  for (const FragmentLocation& fragment : *fragments) {
    taken_slots_[{fragment.extent, fragment.record}][node.rack()].insert(fragment.slot);
  }
}

int Damage::taken_again(ExtentId extent, RecordId record) const {
  const auto found = taken_slots_.find({extent, record});
  if (found == taken_slots_.end()) return 0;
  int again = 0;
  for (const auto& [rack, slots] : found->second) again += static_cast<int>(slots.size()) - 1;
  return again;
}

void Damage::forgive() {
  taken_slots_.clear();
  destroyed_.clear();
  restarted_.clear();
}

Racks Damage::without_fragments(const Host& client, Duration since) const {
  return with_silent(destroyed_, client, since);
}

Racks Damage::without_votes(const Host& client, Duration since) const {
  return with_silent(restarted_, client, since);
}

// A node that has been started may take a while to answer.
void Damage::watch() {
  for (const Node& node : cluster_.nodes()) {
    if (!node.is_answering()) note_silent(node);
  }
  watch_ = cluster_.world().scheduler().after(kWatchInterval, [this] { watch(); });
}

Racks Damage::with_silent(Racks racks, const Host& client, Duration since) const {
  for (const Node& node : cluster_.nodes()) {
    const size_t index = node.host().index;
    if (retired_.contains(index)) continue;
    if (!node.is_answering() || happened(silent_at_, index, since) ||
        happened<std::pair<size_t, size_t>>(mishap_at_, std::minmax(index, client.index), since)) {
      racks.insert(node.rack());
    }
  }
  return racks;
}

}  // namespace shardkeep::sim
