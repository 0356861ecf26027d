#include "sim/cluster/mistaken_start.h"

#include <fmt/format.h>

#include "base/check.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kOtherDiskBytes = 64 * kMiB;
constexpr Duration kWatchPeriod = 100ms;
constexpr Duration kRestartPause = 1s;

Mistake draw_mistake(Random& random, Node& node) {
  using enum Mistake::Disk;
  Mistake mistake{.has_wrong_dir = chance(random, 0.4),
                  .has_wrong_arena = chance(random, 0.5),
                  .disk = one_of(random, {kRight, kLeftOut, kElsewhere})};
  if (node.has_disk() ? mistake.disk == kRight : !mistake.has_wrong_arena || node.has_rebooted())
    mistake.has_wrong_dir = true;
  return mistake;
}

// Otherwise there may be nothing to lose, and a mistaken start is as good as any.
bool is_a_settled_member(Cluster& cluster, Node& node) {
  const std::optional<wire::Member> member = cluster.member(node.name());
  return member && member->node() == raw(node.id()) && !member->departed() && !node.is_to_replace();
}

struct Episode {
  ~Episode() { check(!start || !start->has_ever_registered(), "no mistaken start takes a name"); }

  Pending beginning;
  std::optional<MistakenStart> start;
};

}  // namespace

std::string Mistake::text() const {
  return fmt::format("the {} dir, the {} arena and {} disk", has_wrong_dir ? "wrong" : "right",
                     has_wrong_dir || has_wrong_arena ? "wrong" : "right",
                     disk == Disk::kRight     ? "its own"
                     : disk == Disk::kLeftOut ? "no"
                                              : "another");
}

MistakenStart::MistakenStart(Node& node, Mistake mistake)
    : node_(node),
      world_(node.world_),
      mistake_(std::move(mistake)),
      identity_(node.identity_),
      other_memory_(node.memory_.size()),
      other_drive_(world_, kOtherDiskBytes) {
  check(!node.is_up(), "a node that starts is down");
  identity_.may_replace = false;
  if (mistake_.has_wrong_dir) identity_.node = world_.random().id<NodeId>();
  if (mistake_.has_wrong_dir || mistake_.has_wrong_arena)
    identity_.where.place_of_arena = world_.random().next();
  if (mistake_.disk != Mistake::Disk::kRight)
    identity_.where.disk = mistake_.disk == Mistake::Disk::kLeftOut ? "" : "elsewhere";
  other_drive_.set_image(mistake_.found_elsewhere);
  node.restore_power();
  world_.counters().add("sim.mistaken_starts");
  start();
}

MistakenStart::~MistakenStart() { process_->kill(); }

void MistakenStart::start() {
  world_.trace().say("FAULT {} starts with {}", node_.name(), mistake_.text());
  process_ = &world_.spawn(node_.host().name);
  etcd_members_ = node_.etcd_.connect_to_all(*process_);
  const bool has_own_arena = !mistake_.has_wrong_dir && !mistake_.has_wrong_arena;
  Drive* drive = mistake_.disk == Mistake::Disk::kElsewhere                   ? &other_drive_
                 : mistake_.disk == Mistake::Disk::kRight && node_.has_disk() ? &node_.drive()
                                                                              : nullptr;
  auto server =
      Server::open(process_->runtime(), process_->transport(), pointers_to(etcd_members_),
                   node_.settings_, identity_, mistake_.has_wrong_dir ? other_folder_ : node_.disk_,
                   has_own_arena ? node_.memory_ : other_memory_,
                   has_own_arena ? node_.witness_ : other_witness_,
                   drive ? drive->open(*process_, [] {}) : nullptr);
  if (!server) return end(server.error().message);
  server_ = *std::move(server);
  process_->listen(*server_);
  watch();
}

void MistakenStart::watch() {
  has_ever_registered_ |= server_->has_registered();
  if (!server_->refusal().empty()) return end(server_->refusal());
  step_ = world_.scheduler().after(kWatchPeriod, [this] { watch(); });
}

void MistakenStart::end(std::string refusal) {
  world_.trace().say("{} is refused: {}", node_.name(), refusal);
  refusals_.push_back(std::move(refusal));
  process_->kill();
  server_.reset();
  step_ = world_.scheduler().after(kRestartPause, [this] { start(); });
}

std::shared_ptr<void> start_by_mistake_after(Duration delay, Cluster& cluster, Node& node) {
  auto episode = std::make_shared<Episode>();
  episode->beginning = cluster.world().scheduler().after(delay, [&, &start = episode->start] {
    if (!node.is_up() && is_a_settled_member(cluster, node))
      start.emplace(node, draw_mistake(cluster.world().random(), node));
  });
  return episode;
}

}  // namespace shardkeep::sim
