// Detects an etcd that is out of reach, or that refuses writes as a full one does, and detects when
// it has recovered. It tries a write now and then, because an idle cluster makes no others.
#pragma once

#include <string>

#include "core/catalog/catalog.h"

namespace shardkeep {

class WriteProbe {
 public:
  WriteProbe(Runtime runtime, Catalog& catalog);

  // Empty, or what is wrong and what to do. It stays as it is while etcd does not answer at all.
  const std::string& alarm() const { return alarm_; }
  // Whether neither writes nor reads through the leader have been answered for a while.
  bool is_out_of_reach() const;

 private:
  void probe_later();
  void probe(bool has_just_read);
  void on_failure(const Error& error, bool has_just_read);

  Runtime runtime_;
  Catalog& catalog_;
  std::string alarm_;
  int unanswered_probes_ = 0;
  Pending step_;
};

}  // namespace shardkeep
