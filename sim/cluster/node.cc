#include "sim/cluster/node.h"

#include <algorithm>

#include "base/check.h"
#include "core/server/last_start.h"
#include "core/store/format.h"

namespace shardkeep::sim {

Node::Node(World& world, Etcd& etcd, NodeIdentity identity, ServerSettings settings,
           size_t arena_bytes)
    : world_(world),
      etcd_(etcd),
      host_(&world.network().host(identity.name, identity.rack)),
      identity_(std::move(identity)),
      settings_(std::move(settings)),
      memory_(arena_bytes) {
  identity_.address = host_->address;
  identity_.node = world_.random().id<NodeId>();
}

Node::~Node() { crash(); }

void Node::start(int64_t skew_ppm) {
  const Status started = try_start(skew_ppm);
  check(started.ok(), started ? "" : started.error().message);
}

Status Node::try_start(int64_t skew_ppm) {
  check(!is_up(), "a node that starts is down");
  world_.trace().say("{} starts as {}", name(), raw(id()));
  process_ = &world_.spawn(host_->name, skew_ppm);
  etcd_members_ = etcd_.connect_to_all(*process_);
  identity_.may_replace = is_to_replace();
  exchanges_of_drive_ = drive_ ? drive_->exchanges() : 0;
  // Nothing more leaves the process, but its code is still running.
  const auto die = [this] {
    process_->kill();
    stopping_ = world_.scheduler().after(0s, [this] { crash(); });
  };
  auto server = Server::open(process_->runtime(), process_->transport(), pointers_to(etcd_members_),
                             settings_, identity_, disk_, memory_, witness_,
                             drive_ ? drive_->open(*process_, die) : nullptr);
  if (!server) {
    world_.trace().say("{} refuses to start: {}", name(), server.error().message);
    process_->kill();
    return server.error();
  }
  server_ = *std::move(server);
  process_->listen(*server_);
  return Ok{};
}

void Node::ask_whether_it_is_forgotten() {
  Process& process = world_.spawn(host_->name);
  const auto members = etcd_.connect_to_all(process);
  bool is_done = false;
  const Pending asking = release_storage_if_forgotten(process.runtime(), pointers_to(members),
                                                      disk_, [&] { is_done = true; });
  world_.run_until([&] { return is_done; });
  process.kill();
}

bool Node::has_rebooted() const {
  return disk_.record().last_start.value_or(LastStart()).where.boot != identity_.where.boot;
}

bool Node::is_to_replace() const {
  return identity_.may_replace || (drive_ && drive_->exchanges() != exchanges_of_drive_);
}

bool Node::is_caught_up() const {
  return is_up() && server_->ready() && server_->waiting_for().empty();
}

void Node::crash() {
  if (!is_up()) return;
  world_.trace().say("{} ends", name());
  identity_.may_replace &= !server_->has_registered();
  process_->kill();
  stopping_.reset();
  server_.reset();
}

void Node::stop_cleanly() {
  if (!is_up() || stopping_) return;
  world_.trace().say("{} stops cleanly", name());
  identity_.may_replace &= !server_->has_registered();
  stopping_ = server_->stop([this] { stopping_ = process_->after(0s, [this] { crash(); }); });
}

void Node::power_off() {
  power_cut_ = world_.network().isolate({host_});
  crash();
  if (drive_) drive_->lose_power();
  wipe();
  lose_witness();
  ++identity_.where.boot;
}

void Node::restore_power() {
  if (power_cut_) power_cut_->break_off();
  power_cut_.reset();
}

void Node::power_on() {
  restore_power();
  start();
}

void Node::wipe() {
  check(!is_up(), "memory is wiped while the node is down");
  memory_ = Memory(memory_.size());
}

void Node::set_memory(Memory memory) {
  if (check_label(memory)) rolled_back_at_ = world_.now();  // A blank one brings nothing back.
  check(!is_up(), "memory is exchanged while the node is down");
  memory_ = std::move(memory);
}

void Node::change_arena() {
  other_memory_.resize(memory_.size());
  set_memory(std::exchange(other_memory_, memory_));
  std::swap(witness_, other_witness_);
  identity_.where.place_of_arena ^= 1;
  identity_.may_replace = true;
}

void Node::add_disk(size_t bytes) {
  identity_.may_replace |= has_disk();
  drive_.emplace(world_, bytes);
  exchanges_of_drive_ = 0;
  identity_.where.disk = "disk";
}

void Node::remove_disk() {
  drive_.reset();
  identity_.where.disk.clear();
  identity_.may_replace = true;
}

void Node::change_host(const std::string& name, const std::string& rack) {
  check(!is_up(), "a node is moved while it is down");
  host_ = &world_.network().host(name, rack);
  world_.network().move(*host_, rack);
  identity_.address = host_->address;
  identity_.rack = rack;
}

void Node::replace_identity() {
  wipe();
  disk_ = IdentityStore();
  if (drive_) drive_->set_image({});
  identity_.node = world_.random().id<NodeId>();
  identity_.may_replace = true;
}

}  // namespace shardkeep::sim
