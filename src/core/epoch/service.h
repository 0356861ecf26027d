// A node's side of wire/epoch.proto.
#pragma once

#include <map>

#include "core/catalog/manifests.h"
#include "core/store/storage.h"

namespace shardkeep::epoch {

class Service {
 public:
  Service(Peers& peers, Catalog& catalog, Manifests& manifests, const Membership& membership,
          const Storage& store)
      : peers_(peers),
        catalog_(catalog),
        manifests_(manifests),
        membership_(membership),
        store_(store) {}

  static bool serves(const wire::Request& request);
  void handle(const wire::Request& request, Responder respond);

 private:
  // Returns the callback that ends the job of this number, and puts its result into the reply.
  template <typename T>
  Callback<T> ending(uint64_t number, T* (wire::Reply::*field)(), Responder respond);

  Peers& peers_;
  Catalog& catalog_;
  Manifests& manifests_;
  const Membership& membership_;
  const Storage& store_;
  uint64_t jobs_started_ = 0;
  std::map<uint64_t, Pending> jobs_;
};

}  // namespace shardkeep::epoch
