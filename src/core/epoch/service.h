// A node's side of wire/epoch.proto.
#pragma once

#include <list>

#include "core/manifests/manifests.h"
#include "core/store/storage.h"

namespace shardkeep::epoch {

class RollbackService {
 public:
  RollbackService(Catalog& catalog, Manifests& manifests, Storage& store)
      : catalog_(catalog), manifests_(manifests), store_(store) {}

  static bool serves(const wire::Request& request);
  void handle(const wire::Request& request, Responder respond);

 private:
  struct Job {
    Responder respond;
    Pending step;
  };
  using JobRef = std::list<Job>::iterator;

  void accept_rollback(JobRef job, const wire::Request& request);
  void read_members(JobRef job);
  void retrace(JobRef job, const wire::Retrace& request);
  void remove_draft(JobRef job, const ManifestRead& read);
  void answer(JobRef job, const wire::Reply& reply);

  Catalog& catalog_;
  Manifests& manifests_;
  Storage& store_;
  std::list<Job> jobs_;
};

}  // namespace shardkeep::epoch
