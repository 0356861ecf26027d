// Detects an etcd that answers reads but refuses writes, as a full one does, and detects when it
// has recovered. It tries a write of its own now and then, because an idle cluster makes no others.
#pragma once

#include <string>

#include "core/catalog/catalog.h"

namespace shardkeep {

class WriteProbe {
 public:
  WriteProbe(Runtime runtime, Catalog& catalog);

  // Empty, or what is wrong and what to do. It stays as it is while etcd does not answer at all.
  const std::string& alarm() const { return alarm_; }

 private:
  void probe_later();
  void probe(bool has_just_read);
  void on_failure(const Error& error, bool has_just_read);

  Runtime runtime_;
  Catalog& catalog_;
  std::string alarm_;
  Pending step_;
};

}  // namespace shardkeep
