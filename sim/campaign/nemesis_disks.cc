// The faults of nodes that have disks. Only those that harm a disk count as destruction.
#include "core/disk/index.h"
#include "sim/campaign/nemesis.h"
#include "sim/world/random.h"
#include "wire/disk.pb.h"

namespace shardkeep::sim {
namespace {

uint64_t stamps_of(const DiskImage& image) {
  const auto entry = image.index.find(disk::kLabelKey);
  wire::DiskLabel label;
  const bool has_a_label = entry != image.index.end() && label.ParseFromString(entry->second);
  return has_a_label ? label.stamp_count() : 0;
}

}  // namespace

void Nemesis::draw_latencies_of_disks() {
  for (Node& node : cluster_.nodes()) {
    if (!node.has_disk()) continue;
    node.drive().set_latency(spread(random_, config_.slowest_disk / 10, config_.slowest_disk));
  }
}

// Of some nodes, or of the site with its etcd and perhaps its clients.
void Nemesis::cut_power_widely() {
  const bool of_the_site = chance(random_, 0.6);
  const double share = of_the_site ? 1 : one_of(random_, {0.3, 0.7, 1.0});
  const Duration length = draw_length() / 2;
  const Duration stagger = one_of<Duration>(random_, {2ms, config_.longest_fault / 2});
  const auto until_back = [&] { return length + spread(random_, 1ms, stagger); };
  trace_.say("FAULT the power of {} fails", of_the_site ? "the site" : "some nodes");
  for (Node& node : cluster_.nodes()) {
    if (chance(random_, share)) cut_power(node, until_back());
  }
  if (!of_the_site) return;
  cluster_.world().counters().add("nemesis.power_cuts_of_the_site");
  Etcd& etcd = cluster_.etcd();
  heal_later(config_.longest_fault + 3s, [disturbed = ledger_.disturb_etcd()] {});
  for (int member = 0; member < etcd.size(); ++member) {
    etcd.stop(member);
    heal_later(until_back(), [=, &etcd] { etcd.start(member); });
  }
  for (Client& client : cluster_.clients()) {
    if (chance(random_, 0.3)) client.restart(draw_skew());
  }
}

void Nemesis::stall_disk(Node& node) {
  if (!is_free(node)) return;
  trace_.say("FAULT the disk of {} stalls", node.name());
  const Duration length = draw_length();
  node.drive().stall_for(length);
  heal_later(length, [&node, stalled = ledger_.stall(node)] { node.drive().stall_for(0s); });
}

// That ends the process, if it has anything to commit meanwhile.
void Nemesis::fail_a_flush(Node& node) {
  if (!is_free(node)) return;
  trace_.say("FAULT the next flush of {} fails", node.name());
  node.drive().fail_next_commit();
  keep_down(node, draw_length(), [this, &node] {
    node.drive().fail_next_commit(false);
    node.crash();
    node.start(draw_skew());
  });
}

// A copy from after the last stamp looks like a power cut, and R18 allows for only a few of those.
void Nemesis::put_back_an_old_disk(Node& node) {
  DiskImage old = node.drive().image();
  heal_later([this, &node, id = node.id(), old = std::move(old)] {
    const bool is_stale = stamps_of(old) + 2 <= stamps_of(node.drive().image());
    if (!next_fault_ || !is_stale || node.id() != id || !is_free(node) || !may_destroy(node))
      return;
    trace_.say("FAULT {} crashes, and its disk is old", node.name());
    cluster_.world().counters().add("nemesis.old_disks");
    node.crash();
    node.drive().set_image(old);
    ledger_.note_old_disk();
    keep_down(node, draw_length(), [this, &node] { node.start(draw_skew()); });
  });
}

void Nemesis::rot_disk(Node& node) {
  std::vector<uint64_t> sectors;
  for (const auto& [number, bytes] : node.drive().image().sectors)
    sectors.push_back(number * bytes.size() + random_.below(bytes.size()));
  if (sectors.empty() || !may_destroy(node)) return;
  trace_.say("FAULT the disk of {} rots", node.name());
  for (const uint64_t offset : some_of(random_, sectors, one_of(random_, {3, 1000})))
    node.drive().rot(offset);
}

}  // namespace shardkeep::sim
