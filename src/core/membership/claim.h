// Whether a node may take a member's name (R23). Doing so without what the member had ends the
// member's votes for good, so it needs the operator's word that the data is gone.
//
// This is the part of the rule that etcd decides. core/server/last_start.h has the part that the
// node's own folder decides.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "wire/cluster.pb.h"

namespace shardkeep {

// What etcd has of a node's disk (R17). The count orders the stamps, and so tells a disk that has
// gone back from an etcd that has.
struct DiskStamp {
  static std::string key_of(NodeId node);
  static DiskStamp parse(const std::optional<std::string>& stored);
  std::string text() const;

  uint64_t value = 0;
  uint64_t count = 0;
};

// Whether the claim's disk is blank or an old copy.
bool is_behind(const wire::Claim& claim, DiskStamp in_etcd);

// Empty, or what the claim lacks of the member that has its name.
std::string objection_to(const wire::Claim& claim, const wire::Member& member, DiskStamp in_etcd);

// What to tell the operator of a node that is refused.
std::string refusal_of(const std::string& name, const std::string& objection);

// A node, as its registrar sees it.
class Claimant {
 public:
  virtual ~Claimant() = default;

  virtual wire::Claim claim() const = 0;
  // Whether the operator has said that this start may give up whatever it lacks.
  virtual bool may_replace() const = 0;
  // Its disk is about to be accepted although it is behind. That must outlive a power cut.
  virtual void overtake(DiskStamp in_etcd) = 0;
  // Its votes may have been called gone. Returns a stamp for etcd that no earlier copy of its disk
  // has, so that none of those can give them again (R17).
  virtual DiskStamp renounce(DiskStamp in_etcd) = 0;
  virtual void on_registration(uint64_t handovers) = 0;
  virtual void on_refusal(std::string why) = 0;
};

}  // namespace shardkeep
