// Serves an operator's requests to drain, undrain, pause, cap and forget. It writes them to etcd,
// and gossip brings them to every node within about a second.
#pragma once

#include <map>

#include "core/membership/membership.h"

namespace shardkeep::repair {

class AdminService {
 public:
  AdminService(Peers& peers, Catalog& catalog, Membership& membership)
      : peers_(peers), catalog_(catalog), membership_(membership) {}

  void handle(const wire::Steer& steer, Responder respond);

 private:
  std::optional<wire::Reply> refusal_of(const wire::Steer& steer) const;

  Peers& peers_;
  Catalog& catalog_;
  Membership& membership_;
  uint64_t changes_begun_ = 0;
  std::map<uint64_t, Pending> changes_;
};

}  // namespace shardkeep::repair
