#include "app/daemon/local_etcd.h"

#include <algorithm>
#include <boost/asio/ip/udp.hpp>

#include "core/catalog/tuning.h"
#include "io/etcd/etcd.h"
#include "io/net/name_lookup.h"

namespace shardkeep {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration kLookUpAgainAfter = 5s;

// Only an address of this host can be bound.
bool is_ours(boost::asio::io_context& io, const ip::address& address) {
  const ip::udp::endpoint any_port(address, 0);
  ip::udp::socket socket(io);
  boost::system::error_code error;
  socket.open(any_port.protocol(), error);
  if (!error) socket.bind(any_port, error);
  return !error;
}

class WatchedMember final : public Kv {
 public:
  WatchedMember(EventLoop& loop, HostPort address, std::unique_ptr<Kv> member,
                std::function<void()> on_slow)
      : loop_(loop),
        address_(std::move(address)),
        member_(std::move(member)),
        on_slow_(std::move(on_slow)) {
    look_up();
  }

  Pending txn(const KvTxn& txn, Callback<KvReply> done) override {
    if (!is_local_) return member_->txn(txn, std::move(done));
    return std::make_unique<Call>(*this, txn, std::move(done));
  }
  Pending compact(Revision before, Callback<Ok> done) override {
    return member_->compact(before, std::move(done));
  }
  Pending size_in_use(Callback<uint64_t> done) override {
    return member_->size_in_use(std::move(done));
  }

 private:
  // A call that is given up counts too, since a starved member may answer none.
  class Call final : public Operation {
   public:
    Call(WatchedMember& watched, const KvTxn& txn, Callback<KvReply> done)
        : watched_(watched), done_(std::move(done)) {
      call_ = watched_.member_->txn(txn, [this](Result<KvReply> reply) {
        judge();
        finish(done_, std::move(reply));
      });
    }
    ~Call() override { judge(); }

   private:
    void judge() {
      if (!std::exchange(is_judged_, true) && watched_.clock().now() - sent_ > kEtcdBusyAfter)
        watched_.on_slow_();
    }

    WatchedMember& watched_;
    Callback<KvReply> done_;
    const Time sent_ = watched_.clock().now();
    bool is_judged_ = false;
    Pending call_;
  };

  Clock& clock() { return loop_.runtime().clock; }

  // A numeric address skips the resolver, because that starts a thread.
  void look_up() {
    boost::system::error_code not_numeric;
    const ip::address number = ip::make_address(address_.host, not_numeric);
    if (!not_numeric) return void(is_local_ = is_ours(loop_.io(), number));
    step_ = net::look_up(loop_.io(), address_, [this](const auto& found) {
      const auto is_local = [this](const auto& one) { return is_ours(loop_.io(), one.address()); };
      is_local_ = found && std::ranges::any_of(*found, is_local);
      if (!found) step_ = clock().after(kLookUpAgainAfter, [this] { look_up(); });
    });
  }

  EventLoop& loop_;
  const HostPort address_;
  const std::unique_ptr<Kv> member_;
  const std::function<void()> on_slow_;
  bool is_local_ = false;
  Pending step_;
};

}  // namespace

std::unique_ptr<Kv> watched_if_local(EventLoop& loop, std::string_view endpoint,
                                     std::unique_ptr<Kv> member, std::function<void()> on_slow) {
  return std::make_unique<WatchedMember>(loop, *parse_etcd_endpoint(endpoint), std::move(member),
                                         std::move(on_slow));
}

}  // namespace shardkeep
