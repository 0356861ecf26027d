#include "sim/etcd/exchange.h"

#include "base/printable.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kFramingBytes = 300;

}  // namespace

class EtcdExchange::Ticket final : public Operation {
 public:
  explicit Ticket(std::shared_ptr<EtcdExchange> exchange) : exchange_(std::move(exchange)) {}
  ~Ticket() override { exchange_->done_ = nullptr; }

 private:
  std::shared_ptr<EtcdExchange> exchange_;
};

Pending EtcdExchange::start(Process& client, Host& member, KvTxn txn, Serve serve,
                            Callback<KvReply> done) {
  auto exchange =
      std::make_shared<EtcdExchange>(client, std::move(txn), std::move(serve), std::move(done));
  exchange->from = &client.host();
  exchange->to = &member;
  if (client.is_alive()) client.world().network().send(exchange);
  return std::make_unique<Ticket>(std::move(exchange));
}

EtcdExchange::EtcdExchange(Process& client, KvTxn txn, Serve serve, Callback<KvReply> done)
    : client_(client), txn_(std::move(txn)), serve_(std::move(serve)), done_(std::move(done)) {}

void EtcdExchange::answer(Result<KvReply> answer) {
  if (answer_) return;
  answer_ = std::move(answer);
  std::swap(from, to);
  client_.world().network().send(shared_from_this());
}

void EtcdExchange::arrive() {
  if (!answer_) return serve_(shared_from_this());
  client_.when_running([self = shared_from_this()] {
    if (self->done_) finish(self->done_, std::move(*self->answer_));
  });
}

void EtcdExchange::break_off() {
  answer_ = Error{ErrorCode::kUnavailable, "the connection to etcd broke"};
  World& world = client_.world();
  world.scheduler().post(world.network().draw_delay(),
                         [self = shared_from_this()] { self->arrive(); });
}

size_t EtcdExchange::size_bytes() const {
  size_t bytes = kFramingBytes;
  if (!answer_) {
    for (const KvWrite& write : txn_.writes) bytes += write.value ? write.value->size() : 0;
  } else if (answer_->ok()) {
    for (const KvPage& page : (*answer_)->pages) {
      for (const KvEntry& entry : page.entries) bytes += entry.key.size() + entry.value.size();
    }
  }
  return bytes;
}

std::string EtcdExchange::describe() const {
  std::string text = txn_.serializable ? "stale" : "txn";
  for (const KvCondition& condition : txn_.conditions) {
    if (!condition.value.empty()) continue;  // These bytes would mean nothing in a trace.
    text += fmt::format(" if {} {} {}", printable(condition.key),
                        condition.is == KvCondition::Is::kAt ? "at" : "below", condition.revision);
  }
  for (const KvWrite& write : txn_.writes) {
    text += (write.value ? " put " : " delete ") + printable(write.key);
  }
  for (const KvRange& read : txn_.reads) text += " read " + printable(read.key);
  if (!answer_) return text;
  if (!answer_->ok()) return fmt::format("{}: {}", answer_->error().message, text);
  return fmt::format("{} at revision {}: {}", (*answer_)->succeeded ? "OK" : "FAILED",
                     (*answer_)->revision, text);
}

}  // namespace shardkeep::sim
