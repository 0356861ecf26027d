// Keeps a node's landmarks up with the manifests that it holds, so that it notices any rollback of
// etcd that undoes a change of those (R13). An idle node writes nothing.
#pragma once

#include <functional>
#include <string>

#include "core/catalog/catalog.h"
#include "core/holder/manifest_cache.h"

namespace shardkeep {

class LandmarkKeeper {
 public:
  LandmarkKeeper(Clock& clock, Catalog& catalog, ManifestCache& cache, NodeId self);

  // `store` runs whenever a manifest has changed, once the catalog has noted that.
  void store_with(std::function<void()> store) { store_ = std::move(store); }

 private:
  void on_change(const std::string& session);
  void write_later();
  void write();

  Clock& clock_;
  Catalog& catalog_;
  const ManifestCache& cache_;
  const std::string key_;
  std::function<void()> store_;
  bool has_news_ = false;  // Since the last write began.
  Pending step_;           // Null while there is nothing to write.
  Pending subscription_;
};

}  // namespace shardkeep
