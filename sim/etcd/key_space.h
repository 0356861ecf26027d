// etcd's data model: keys with a history, so that a member's stale copy is just an older revision.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/catalog/kv.h"

namespace shardkeep::sim {

class KeySpace {
 public:
  Revision revision() const { return revision_; }

  // Fills in all of the reply but the cluster's id and the term.
  KvReply commit(const KvTxn& txn);
  // Without the parts that would fail now, and their writes.
  KvTxn effect_of(const KvTxn& txn) const;
  // As `commit` for a transaction without writes, on the copy as it was at `revision`.
  KvReply read_at(const KvTxn& txn, Revision revision) const;

  KvPage range(const KvRange& range, Revision revision) const;

  // Undoes all that happened after `revision`, as going back to a snapshot does.
  void rewind(Revision revision);

 private:
  struct Version {
    Revision revision = 0;
    std::optional<std::string> value;
  };
  using History = std::vector<Version>;

  // Null if the key did not exist then.
  static const Version* version_at(const History& history, Revision revision);
  Revision revision_of(const std::string& key, Revision revision) const;
  bool conditions_hold(std::span<const KvCondition> conditions, Revision revision) const;
  std::vector<bool> test_parts(const KvTxn& txn) const;

  Revision revision_ = 1;
  std::map<std::string, History> keys_;
};

}  // namespace shardkeep::sim
