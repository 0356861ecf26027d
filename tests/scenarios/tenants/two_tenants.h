// A cluster with an honest tenant, and one that speaks the protocol by hand.
#pragma once

#include <gmock/gmock.h>
#include "coding/checksum.h"
#include "core/paxos/mark.h"
#include "io/access/guard.h"
#include "sim/cluster/script.h"
#include "tests/io/access/folder.h"
#include "wire/extent.h"

namespace shardkeep::sim {

using wire::Reply;

using wire::Request;

inline constexpr int kRacks = 18;

inline constexpr uint64_t kMallorysQuota = kRacks * 512 * kKiB;

// A guard is in front of each node. The client "mallory" is that tenant, "admin" is an
// administrator, and all others are "acme".
class TwoTenants : public testing::Test {
 protected:
  explicit TwoTenants(int racks = kRacks) : cluster_({.racks = racks, .arena_bytes = 16 * kMiB}) {
    check(keys_.add_key().ok() && keys_.save(folder_.path / "keys").ok(), "keys can be made");
    for (Node& node : cluster_.nodes()) guard(node);
  }

  void guard(Node& node) {
    guard_of_[&node] = *Guard::open(
        node.process().runtime(), node.server(), node.server().store(),
        [&node] { return node.server().fleet_size(); },
        std::bind_front(&Server::cached_extents, &node.server()),
        std::bind_front(&Server::address_of_member, &node.server()), folder_.path / "keys");
    node.process().serve_by_caller([this, &node](const Host& caller) -> Service& {
      Guard& guard = *guard_of_.at(reached_(caller, &node));
      auto& service = services_[{&guard, caller.name}];
      if (service) return *service;
      service = guard.admit([is_node = caller.name.starts_with("node-")] { return is_node; });
      Request hello;
      hello.mutable_hello()->set_token(
          *keys_.issue(claims_of_.try_emplace(caller.name, Claims{"acme"}).first->second));
      service->handle(hello, {}, [](const Reply&, const Bytes&) {});
      return *service;
    });
  }

  void wait(Duration span) { cluster_.world().run_for(span); }

  wire::Extent mallory_creates(const std::string& name) {
    (*ScriptedSession::create(cluster_.client("mallory"), name)).close();
    return open_extent(*cluster_.manifest(name));
  }

  Reply::Status mallory_asks(const wire::Extent& extent, int slot, const Request& request) {
    return ask(cluster_.client("mallory"), *holders_of(cluster_, extent)[slot], request).status();
  }

  void mallory_marks(const wire::Extent& extent, const wire::Mark& mark) {
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      Request request;
      *request.mutable_accept()->mutable_slot() = slot_ref(extent, slot);
      *request.mutable_accept()->mutable_mark() = mark;
      mallory_asks(extent, slot, request);
    }
  }

  // Stores the header with an empty fragment.
  Reply::Status mallory_puts(const wire::Extent& extent, int slot,
                             const wire::RecordHeader& header) {
    Request request;
    wire::Put& put = *request.mutable_put();
    *put.mutable_slot() = slot_ref(extent, slot);
    *put.mutable_header() = header;
    put.set_checksum(fragment_checksum(ExtentId{extent.id()}, slot, id_of(header), ByteView()));
    return mallory_asks(extent, slot, request);
  }

  // The header of the next record under that mark, to which it is added.
  static wire::RecordHeader next_block(wire::Mark& mark, uint32_t size) {
    wire::RecordHeader header;
    header.set_number(length_of(mark));
    header.set_ballot(mark.ballot());
    header.mutable_block()->set_index(mark.blocks());
    header.mutable_block()->set_size(size);
    mark.set_blocks(mark.blocks() + 1);
    add_record(mark, header);
    return header;
  }

  static wire::Mark first_mark() {
    wire::Mark mark;
    mark.set_ballot(uint64_t{1} << 62);
    return mark;
  }

  Cluster cluster_;
  TemporaryFolder folder_;
  TokenKeys keys_;
  std::map<std::string, Claims> claims_of_{{"mallory", {"mallory", kMallorysQuota}}, {"admin", {}}};
  std::map<Node*, std::unique_ptr<Guard>> guard_of_;
  // The node at which a caller's connection to another ends.
  std::function<Node*(const Host&, Node*)> reached_ = [](auto&, Node* dialled) { return dialled; };
  std::map<std::pair<Guard*, std::string>, std::unique_ptr<ConnectionService>> services_;
};

// A tenant fills its quota with headers that have fewer than the ten copies which repair aims for.
class ThinHeaders : public TwoTenants {
 protected:
  explicit ThinHeaders(int racks = kRacks) : TwoTenants(racks) {}

  void fill_the_quota(int copies = 1) {
    const wire::Extent extent = mallory_creates("mallory/s");
    wire::Mark mark = first_mark();
    for (int slot = 0; slot + copies <= extent.slots_size(); slot += copies) {
      for (wire::Mark longer = mark;; mark = longer) {
        wire::RecordHeader header = next_block(longer, 0);
        wire::RecordHeader::GetReflection()->MutableUnknownFields(&header)->AddLengthDelimited(
            15, std::string(980, 'x'));
        int stored = 0;
        while (stored < copies && mallory_puts(extent, slot + stored, header) == Reply::OK)
          ++stored;
        if (stored < copies) break;
      }
    }
    mallory_marks(extent, mark);
    wait(5min);
  }

  void reboot_the_holders() {
    for (Node* node : holders_of(cluster_, "mallory/s")) {
      power_cycle({node});
      wait(1min);
    }
  }

  uint64_t header_bytes() {
    uint64_t bytes = 0;
    for (Node& node : cluster_.nodes()) bytes += node.server().store().memory_use().header_bytes();
    return bytes;
  }

  void expect_within_the_quota() {
    const uint64_t stored = header_bytes();
    // The documents allow 256 KiB more on each node, and half as much again through repair.
    const uint64_t slack = cluster_.nodes().size() * 256 * kKiB;
    EXPECT_LE(stored, (kMallorysQuota + slack) * 3 / 2) << "quota " << kMallorysQuota;
  }
};

}  // namespace shardkeep::sim
