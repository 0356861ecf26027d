// Registers a node in etcd, and then reads a page of the member records now and then. Pages
// give a new node its first gossip sources, and eventually supply whatever gossip has missed.
#pragma once

#include "base/ids.h"
#include "core/catalog/catalog.h"
#include "core/membership/claim.h"
#include "core/membership/member_list.h"

namespace shardkeep {

std::string member_key(const std::string& name);
// A fair sample of the records, for a read that goes past the catalog, which has this prefix.
KvRange some_member_keys(const std::string& prefix, uint32_t limit);

// All member records, read linearizably. They are many, so read them rarely.
struct MemberRecords {
  std::vector<wire::Member> members;
  Revision as_of = 0;
};
[[nodiscard]] Pending read_member_records(Catalog& catalog, Callback<MemberRecords> done);

// The notice that a node leaves in etcd when it is stopped on purpose, so that repair waits longer
// for it. It is only a hint, and it is never withdrawn: the node's next registration outdates it.
[[nodiscard]] Pending leave_stop_notice(Catalog& catalog, NodeId node, Callback<Ok> done);

// For each of at most Catalog::kMaxKeysPerGet nodes, the revision of its latest notice, or 0.
[[nodiscard]] Pending find_stop_notices(Catalog& catalog, const std::vector<NodeId>& nodes,
                                        Callback<std::vector<Revision>> done);

class Registrar {
 public:
  Registrar(Peers& peers, Catalog& catalog, const MemberList& member_list, LocalMember& node,
            Claimant& claimant);

  // Whether the member list has as many members as etcd had just after this node registered.
  bool caught_up() const { return expected_ && member_list_.by_name().size() >= *expected_; }

  bool has_registered() const { return has_registered_; }  // In this run.
  // Gives the node's record a later revision. Returns false if a registration is under way already.
  bool register_again();

  // Empty, or the address of a running member that has this node's name. This run of the node then
  // never registers, or it would take that member's place at the member's next restart.
  const Address& namesake() const { return namesake_; }

  // The revision at which a new node of this name took an address that it has since left, or 0.
  Revision has_vacated(const Address& address) const;

 private:
  void register_self();
  void swap_record(DiskStamp stamp);
  std::optional<Catalog::Change> edit_record(const Catalog::Item& item, DiskStamp stamp);
  void register_later();
  void ask_namesake(const wire::Member& member);
  void count(Consistency consistency);
  void read_settings(Consistency consistency);
  void read_page(Consistency consistency);
  void read_again_after(Duration mean);
  uint64_t records() const;
  uint64_t members() const;
  Duration back_off();

  Runtime runtime_;
  Peers& peers_;
  Catalog& catalog_;
  const MemberList& member_list_;
  LocalMember& node_;
  Claimant& claimant_;
  std::optional<uint64_t> expected_;
  std::optional<wire::Rumour> predecessor_;  // The record that etcd had under this node's name.
  wire::Member record_;                      // As it was last sent to etcd.
  std::string objection_;                    // To its replacing `predecessor_`.
  Address namesake_;
  wire::Member silent_namesake_;  // The one that has been asked, and has not answered.
  uint64_t next_page_;
  int retries_ = 0;
  bool is_registered_ = false;
  bool has_registered_ = false;
  bool is_new_ = false;  // etcd had no record of this node before this run.
  Pending registering_;
  Pending reading_;
};

}  // namespace shardkeep
