// Says which sessions may have an owner (R22): those of this node's slots, or of all members'.
#pragma once

#include <list>

#include "core/holder/label_index.h"
#include "core/membership/membership.h"
#include "wire/transport.h"

namespace shardkeep {

class OwnerService {
 public:
  OwnerService(Runtime runtime, Transport& transport, const Membership& membership,
               const LabelIndex& index)
      : runtime_(runtime), transport_(transport), membership_(membership), index_(index) {}

  static bool serves(const wire::Request& request) {
    return request.has_search_owned() || request.has_find_owned();
  }
  void handle(const wire::Request& request, Responder respond);

 private:
  class Finding;

  Runtime runtime_;
  Transport& transport_;
  const Membership& membership_;
  const LabelIndex& index_;
  std::list<Pending> findings_;
};

}  // namespace shardkeep
