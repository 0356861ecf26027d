// A node's clients of etcd's members. They follow the file of settings while the node runs, so that
// the members can be replaced one by one without a restart.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "app/daemon/config.h"
#include "core/server/server.h"
#include "io/crypto/watched_files.h"
#include "io/net/event_loop.h"

namespace shardkeep {

class Tls;

class EtcdMembers {
 public:
  // Throws if an endpoint is invalid. The arguments must outlive this, and this the server.
  EtcdMembers(EventLoop& loop, const NodeConfig& config, Tls* tls);

  std::vector<Kv*> for_the_server();
  const std::vector<std::string>& listed() const { return listed_; }
  // When a member on this host last answered slowly.
  Time local_was_slow_at() const { return local_was_slow_at_; }

  // Follows the file until the result is destroyed, which must happen before the server is.
  [[nodiscard]] Pending follow(Server& server);

 private:
  // What the server takes for one member. Calls that are open stay with the earlier one.
  struct Seat final : Kv {
    explicit Seat(Kv& first) : member(&first) {}
    Pending txn(const KvTxn& txn, Callback<KvReply> done) override {
      return member->txn(txn, std::move(done));
    }
    Pending compact(Revision before, Callback<Ok> done) override {
      return member->compact(before, std::move(done));
    }
    Pending size_in_use(Callback<uint64_t> done) override {
      return member->size_in_use(std::move(done));
    }

    Kv* member;
  };
  struct Member {
    std::unique_ptr<Kv> client;
    bool is_admitted = false;
    bool is_foreign = false;  // Only so that it is logged once.
  };

  void open(const std::vector<std::string>& endpoints);
  void check(Server& server);
  void read_file();
  void admit(Server& server, const std::string& endpoint, const KvReply& reply);
  void fill_seats(Server& server);

  EventLoop& loop_;
  const NodeConfig& config_;
  Tls* tls_;
  std::optional<WatchedFiles> file_;
  std::vector<std::string> listed_;
  Time local_was_slow_at_ = Time::min();
  // All that were ever listed, because a client must outlive its calls. Only an operator adds any.
  std::map<std::string, Member> members_;
  std::list<Seat> seats_;
  std::vector<Pending> probes_;
  Pending timer_;
};

}  // namespace shardkeep
