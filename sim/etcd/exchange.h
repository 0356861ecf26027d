// The packet that carries a transaction to a simulated etcd member, and its answer back.
#pragma once

#include <optional>

#include "sim/etcd/etcd.h"

namespace shardkeep::sim {

class EtcdExchange final : public Packet, public std::enable_shared_from_this<EtcdExchange> {
 public:
  using Serve = std::function<void(const std::shared_ptr<EtcdExchange>&)>;

  static Pending start(Process& client, Host& member, KvTxn txn, Serve serve,
                       Callback<KvReply> done);

  EtcdExchange(Process& client, KvTxn txn, Serve serve, Callback<KvReply> done);

  const KvTxn& txn() const { return txn_; }
  bool is_answered() const { return answer_.has_value(); }
  // Only the first answer is sent.
  void answer(Result<KvReply> answer);
  void fail(const std::string& why) { answer(Error{ErrorCode::kUnavailable, why}); }

  void arrive() override;
  void break_off() override;
  size_t size_bytes() const override;
  std::string describe() const override;

 private:
  class Ticket;

  Process& client_;
  const KvTxn txn_;
  Serve serve_;
  Callback<KvReply> done_;
  std::optional<Result<KvReply>> answer_;
};

}  // namespace shardkeep::sim
