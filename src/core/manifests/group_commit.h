// Sends the changes of many sessions to etcd in one transaction, in which each succeeds or fails by
// itself. A transaction costs etcd one proposal however many it carries.
#pragma once

#include <memory>

#include "core/catalog/kv_client.h"

namespace shardkeep {

// The object must outlive its operations.
class GroupCommit {
 public:
  GroupCommit(Runtime runtime, KvClient& client) : runtime_(runtime), client_(client) {}

  static bool may_be_a_part(const KvTxn& txn);

  // As KvClient::txn, but it waits up to that long for others. None goes with another that writes a
  // key which it uses, so each gets a reply that it could have got alone.
  [[nodiscard]] Pending txn(KvTxn part, Duration patience, Callback<KvReply> done);

 private:
  struct Batch;

  void depart();
  static void hand_out(const std::shared_ptr<Batch>& batch, const Result<KvReply>& reply);

  Runtime runtime_;
  KvClient& client_;
  std::shared_ptr<Batch> boarding_;
  Time departs_at_ = Time::max();
  Pending timer_;
};

}  // namespace shardkeep
