#include "core/membership/claim.h"

#include <fmt/format.h>

#include <sstream>

namespace shardkeep {

std::string DiskStamp::key_of(NodeId node) { return fmt::format("disks/{:016x}", raw(node)); }

DiskStamp DiskStamp::parse(const std::optional<std::string>& stored) {
  DiskStamp stamp;
  std::istringstream(stored.value_or("")) >> stamp.value >> stamp.count;
  return stamp;
}

std::string DiskStamp::text() const { return fmt::format("{} {}", value, count); }

bool is_behind(const wire::Claim& claim, DiskStamp in_etcd) {
  return claim.has_disk() && in_etcd.value != 0 && in_etcd.count >= claim.stamp_count() &&
         in_etcd.value != claim.stamp() && in_etcd.value != claim.next_stamp();
}

std::string objection_to(const wire::Claim& claim, const wire::Member& member, DiskStamp in_etcd) {
  if (member.departed()) return "";
  // Only a rollback of etcd brings back the record of one from whom this node has taken the name.
  const bool is_outdated = member.handovers() < claim.handovers();
  if (member.node() != claim.node()) {
    if (is_outdated) return "";
    return claim.handovers() == 0 ? "its --dir is new, and a member has that name"
                                  : "another node has taken that name since its --dir was last "
                                    "used. If that one was the mistake, stop it: the command below "
                                    "then gives up only its data, and this node keeps its own";
  }
  if (!member.has_disk()) return "";
  if (!claim.has_disk()) return is_outdated ? "" : "it had a disk, and has no --disk";
  return is_behind(claim, in_etcd)
             ? "its disk is blank, or older than another copy that it has run on"
             : "";
}

std::string refusal_of(const std::string& name, const std::string& objection) {
  return fmt::format(
      "this node does not start as {0}, because {1}. No data is lost: correct the setting, or "
      "mount the volume. If the data of {0} is gone for good, run `shardkeep forget {0}`, and the "
      "next start joins empty. If no member runs, or what this node has is all that is left, start "
      "it once with --replace instead",
      name, objection);
}

}  // namespace shardkeep
