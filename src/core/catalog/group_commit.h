// Sends the changes of many sessions to etcd in one transaction, in which each succeeds or fails by
// itself. A transaction costs etcd one proposal however many it carries.
#pragma once

#include <map>
#include <memory>

#include "core/catalog/kv_client.h"

namespace shardkeep {

// A change waits before it is edited and not after, so it is no older for having had company. The
// object must outlive its operations.
class GroupCommit {
 public:
  GroupCommit(Runtime runtime, KvClient& client) : runtime_(runtime), client_(client) {}

  // Runs `depart` once `company` changes wait, this one included, or one has waited long enough.
  [[nodiscard]] Pending gather(size_t company, std::function<void()> depart);

  // As KvClient::txn. The writes that begin within `depart` go together, unless one writes a key
  // that another uses. So each gets a reply that it could have got alone.
  [[nodiscard]] Pending txn(KvTxn txn, Urgency urgency, Callback<KvReply> done);

 private:
  struct Batch;

  void depart();
  static void hand_out(const std::shared_ptr<Batch>& batch, const Result<KvReply>& reply);

  Runtime runtime_;
  KvClient& client_;
  std::map<uint64_t, std::function<void()>> waiting_;
  uint64_t tickets_ = 0;
  bool is_departing_ = false;
  std::vector<std::shared_ptr<Batch>> departing_;
  Pending timer_;
};

}  // namespace shardkeep
