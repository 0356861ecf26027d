#include "sim/campaign/fault_ledger.h"

#include "core/holder/holder.h"
#include "core/paxos/mark.h"
#include "sim/cluster/stored.h"
#include "wire/extent.h"
#include "wire/fork.h"

namespace shardkeep::sim {
namespace {

constexpr Duration kWatchInterval = 250ms;
// A call may share a round of requests that began before it did.
constexpr Duration kSlack = 4s;

template <typename Key>
bool happened(const std::map<Key, Duration>& times, const Key& key, Duration since) {
  const auto found = times.find(key);
  return found != times.end() && found->second >= since - kSlack;
}

std::vector<Stored::Fragment> fragments_of(Node& node) {
  std::vector<Stored::Fragment> fragments = stored_by(node).fragments;
  std::erase_if(fragments, [](const Stored::Fragment& fragment) { return fragment.size == 0; });
  return fragments;
}

}  // namespace

FaultLedger::FaultLedger(Cluster& cluster) : cluster_(cluster) {
  cluster.network().tap_packet_faults([this](const Packet& packet) {
    packet_fault_at_[std::minmax(packet.from->index, packet.to->index)] = cluster_.world().now();
  });
  cluster.network().tap([this](const Packet& packet) { observe(packet); });
  cluster.tap_sessions([this](const wire::Manifest& manifest) {
    session_of_[ExtentId{open_extent(manifest).id()}] = manifest.name();
    note_use(manifest.name(), open_extent(manifest));
    for (const wire::Extent& successor : manifest.successors()) {
      session_of_[ExtentId{successor.id()}] = manifest.name();
      unused_successors_[ExtentId{successor.id()}] = {manifest.name(), successor};
    }
  });
  watch();
}

void FaultLedger::observe(const Packet& packet) {
  if (packet.reply != nullptr && packet.reply->status() == wire::Reply::FULL) {
    short_of_room_at_ = cluster_.world().now();
  }
  // After a reboot, a node votes only once etcd has taken its stamp (R17).
  const Duration now = cluster_.world().now();
  if (packet.reply != nullptr && packet.reply->detail() == kDiskIsUnchecked &&
      has_etcd_refused_writes(now)) {
    silent_at_[packet.from->index] = now;
  }
  // One that has restarted while etcd has no majority is out until that is back.
  if (packet.reply != nullptr && packet.reply->detail().ends_with("that it was not forgotten") &&
      has_etcd_lacked_a_majority(now)) {
    silent_at_[packet.from->index] = now;
  }
  if (packet.request == nullptr || !packet.request->has_accept()) return;
  const ExtentId extent{packet.request->accept().slot().extent()};
  if (ends_the_session(packet.request->accept().mark())) sent_a_deletion_.insert(extent);
  if (const auto successor = unused_successors_.extract(extent)) {
    note_use(successor.mapped().first, successor.mapped().second);
  }
}

void FaultLedger::note_use(const std::string& session, const wire::Extent& extent) {
  for (const wire::Slot& slot : extent.slots()) {
    const auto failed = failed_.find(Incarnation{slot.holder().incarnation()});
    if (failed != failed_.end()) inherited_[session].insert(failed->second);
  }
}

void FaultLedger::note_restarted(const Node& node) {
  restarted_.insert(node.rack());
  failed_[node.incarnation()] = node.rack();
}

bool FaultLedger::was_short_of_room(Duration since) const {
  return short_of_room_at_ >= since - kSlack;
}

bool FaultLedger::was_being_deleted(const std::string& session, Duration since) const {
  return happened(being_deleted_at_, session, since);
}

std::shared_ptr<void> FaultLedger::stall(const Node& node) {
  return begin(stalls_[node.host().index]);
}

std::shared_ptr<void> FaultLedger::disrupt() { return begin(disruptions_); }
std::shared_ptr<void> FaultLedger::fill_etcd() { return begin(full_etcd_); }
std::shared_ptr<void> FaultLedger::disturb_etcd() { return begin(disturbed_etcd_); }

bool FaultLedger::has_etcd_refused_writes(Duration since) const {
  return lasted_until(full_etcd_, since) || has_etcd_lacked_a_majority(since);
}

bool FaultLedger::has_etcd_lacked_a_majority(Duration since) const {
  return without_a_majority_at_ >= since - kSlack;
}

bool FaultLedger::has_etcd_hidden_the_latest(Duration since) const {
  return without_the_latest_at_ >= since - kSlack;
}

std::shared_ptr<void> FaultLedger::begin(Episodes& episodes) {
  ++episodes.in_progress;
  return {nullptr, [this, &episodes](void*) {
            --episodes.in_progress;
            episodes.last_ended = cluster_.world().now();
          }};
}

bool FaultLedger::lasted_until(const Episodes& episodes, Duration since) {
  return episodes.in_progress > 0 || episodes.last_ended >= since - kSlack;
}

// Fragments that shared the rack at one time count once, since they should not have.
void FaultLedger::note_destroyed(Node& node) {
  destroyed_.insert(node.rack());
  RackLosses& losses = losses_[node.rack()];
  std::set<Record> taken;
  for (const Stored::Fragment& fragment : fragments_of(node)) {
    const Record record{fragment.extent, fragment.id};
    if (!losses[record].slots.contains(fragment.slot)) taken.insert(record);
  }
  for (const Record& record : taken) ++losses[record].times;
  for (Node& neighbour : cluster_.nodes()) {
    if (neighbour.rack() != node.rack()) continue;
    for (const Stored::Fragment& fragment : fragments_of(neighbour)) {
      const Record record{fragment.extent, fragment.id};
      if (taken.contains(record)) losses[record].slots.insert(fragment.slot);
    }
  }
}

int FaultLedger::fragments_out(ExtentId extent, RecordId record, const Host& client,
                               Duration since) const {
  std::map<std::string, RackLoss> out;
  for (const auto& [rack, losses] : losses_) {
    const auto found = losses.find({extent, record});
    if (found != losses.end()) out[rack] = found->second;
  }
  Racks silent;
  for (Node& node : cluster_.nodes()) {
    if (retired_.contains(node.host().index) || !was_silent(node, client, since)) continue;
    for (const Stored::Fragment& fragment : fragments_of(node)) {
      if (fragment.extent == extent && fragment.id == record &&
          !out[node.rack()].slots.contains(fragment.slot))
        silent.insert(node.rack());
    }
  }
  int count = static_cast<int>(silent.size());
  for (const auto& [rack, loss] : out) count += loss.times;
  return count;
}

void FaultLedger::reset_after_repair() {
  losses_.clear();
  destroyed_.clear();
  restarted_.clear();
  // These have come through their faults with their votes.
  for (const Node& node : cluster_.nodes()) failed_.erase(node.incarnation());
}

Racks FaultLedger::lost_votes(const std::string& session) const {
  const auto inherited = inherited_.find(session);
  Racks racks = inherited == inherited_.end() ? Racks{} : inherited->second;
  racks.insert(restarted_.begin(), restarted_.end());
  return racks;
}

Racks FaultLedger::without_fragments(const Host& client, Duration since) const {
  return with_silent(destroyed_, client, since);
}

Racks FaultLedger::without_votes(const std::string& session, const Host& client,
                                 Duration since) const {
  return with_silent(lost_votes(session), client, since);
}

Racks FaultLedger::within_reach(const Host& client, Duration since) const {
  Racks racks;
  for (const Node& node : cluster_.nodes()) {
    if (!was_silent(node, client, since)) racks.insert(node.rack());
  }
  return racks;
}

// A node that has been started may take a while to answer.
void FaultLedger::watch() {
  for (const Node& node : cluster_.nodes()) {
    if (!node.is_answering()) note_silent(node);
  }
  Etcd& etcd = cluster_.etcd();
  // Late commits stand for a leader that keeps changing.
  if (disturbed_etcd_.in_progress > 0 &&
      (!etcd.has_a_majority() || etcd.behaviour().late_chance > 0)) {
    without_a_majority_at_ = cluster_.world().now();
    if (!etcd.shows_the_latest()) without_the_latest_at_ = without_a_majority_at_;
  }
  std::erase_if(sent_a_deletion_, [this](ExtentId extent) {
    const std::string& session = session_of_.at(extent);
    const std::optional<wire::Manifest> manifest = cluster_.session(session);
    return !manifest || open_extent(*manifest).id() != raw(extent);
  });
  for (const ExtentId extent : sent_a_deletion_) {
    being_deleted_at_[session_of_.at(extent)] = cluster_.world().now();
  }
  watch_ = cluster_.world().scheduler().after(kWatchInterval, [this] { watch(); });
}

bool FaultLedger::was_silent(const Node& node, const Host& client, Duration since) const {
  const size_t index = node.host().index;
  if (stalls_.contains(index) && lasted_until(stalls_.at(index), since)) return true;
  return !node.is_answering() || happened(silent_at_, index, since) ||
         happened<std::pair<size_t, size_t>>(packet_fault_at_, std::minmax(index, client.index),
                                             since);
}

Racks FaultLedger::with_silent(Racks racks, const Host& client, Duration since) const {
  for (const Node& node : cluster_.nodes()) {
    if (retired_.contains(node.host().index)) continue;
    if (was_silent(node, client, since)) racks.insert(node.rack());
  }
  return racks;
}

}  // namespace shardkeep::sim
