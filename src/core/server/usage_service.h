// Says who uses the space: what this node holds for each tenant or session, and the sum over all
// members. Nothing is counted until somebody asks.
#pragma once

#include <functional>
#include <list>

#include "core/membership/membership.h"
#include "core/store/storage.h"
#include "wire/transport.h"

namespace shardkeep {

class UsageService {
 public:
  // Adds its quota to a tenant's entry. It is empty in an open cluster, which has no tenants.
  using AddQuota = std::function<void(wire::UsagePage::Entry&)>;

  UsageService(Runtime runtime, Transport& transport, const Membership& membership,
               const Storage& store, const AddQuota& add_quota)
      : runtime_(runtime),
        transport_(transport),
        membership_(membership),
        store_(store),
        add_quota_(add_quota) {}

  static bool serves(const wire::Request& request) {
    return request.has_count_usage() || request.has_sum_usage();
  }
  void handle(const wire::Request& request, Responder respond);

 private:
  class Count;
  class Sum;

  Runtime runtime_;
  Transport& transport_;
  const Membership& membership_;
  const Storage& store_;
  const AddQuota& add_quota_;
  std::list<Pending> counts_;
  std::list<Pending> sums_;
};

}  // namespace shardkeep
