#include "core/repair/steward/objections.h"

#include <algorithm>

#include "core/repair/tuning.h"

namespace shardkeep::repair {

using wire::Objection;

const std::vector<ObjectionWords>& words_of_objections() {
  static const std::vector<ObjectionWords> kWords{
      {Objection::SILENT, "does not answer",
       "no answer, but not yet counted as down: ask again in a few seconds, and if this lasts, "
       "start those nodes or mend the network. A node that has started also needs etcd's majority",
       false},
      {Objection::LAGGING, nullptr,
       "not yet agreed on which nodes are up: ask again in a few seconds", false},
      {Objection::WRONG_CLOCK, "has a wrong clock",
       "the clock is more than a minute from most nodes', so valid tokens may be refused: set it",
       true},
      {Objection::OTHER_KEYS, "has other token keys",
       "token.keys differs from most nodes', so valid tokens may be refused or revoked ones "
       "accepted: copy the latest file to all nodes",
       true},
      {Objection::BAD_CERTIFICATE, "has no valid certificate",
       "node.pem has expired, or ca.pem does not vouch for it, so new clients refuse the node: "
       "copy the latest files to it",
       true},
      {Objection::OTHER_AUTHORITIES, "trusts other authorities",
       "ca.pem differs from most nodes', so new clients may refuse the node, or it may accept an "
       "authority that was given up: copy the latest files to all nodes",
       true},
      {Objection::BAD_LINKS, "cannot exchange large messages",
       "large messages to and from other racks do not get through, so fragments may not either: "
       "check the MTU and the load of the links",
       true},
      {Objection::STALLED_DISK, "has a stalled disk",
       "its disk takes seconds to answer, so sessions cannot count on it: mend the disk, or stop "
       "that node",
       false},
  };
  return kWords;
}

void add_objection(Objection::Kind kind, const std::string& node, wire::Safety& safety) {
  if (std::ranges::count(safety.objections(), kind, &Objection::kind) >= kMaxNamedInRefusal) return;
  Objection& objection = *safety.add_objections();
  objection.set_kind(kind);
  objection.set_node(node);
}

std::vector<std::string_view> nodes_objected_to(Objection::Kind kind, const wire::Safety& safety) {
  std::vector<std::string_view> nodes;
  for (const Objection& objection : safety.objections()) {
    if (objection.kind() == kind) nodes.emplace_back(objection.node());
  }
  return nodes;
}

bool has_objection(Objection::Kind kind, const wire::Safety& safety) {
  return std::ranges::count(safety.objections(), kind, &Objection::kind) > 0;
}

}  // namespace shardkeep::repair
