#include "io/etcd/etcd.h"

#include <fmt/format.h>

#include <charconv>

#include "io/etcd/grpc_client.h"
#include "io/etcd/messages.h"

namespace shardkeep {
namespace {

class EtcdMember : public Kv {
 public:
  EtcdMember(boost::asio::io_context& io, std::string_view host, uint16_t port, Tls* tls)
      : name_(fmt::format("etcd at {}:{}", host, port)),
        grpc_(io, {std::string(host), std::to_string(port), tls}) {}

  Pending txn(const KvTxn& txn, Callback<KvReply> done) override {
    auto on_answer = [this, done, reads = txn.reads.size()](const Result<std::string>& answer) {
      auto reply = answer ? decode_reply(*answer, reads) : answer.error();
      done(reply ? std::move(reply) : named(reply.error()));
    };
    return grpc_.call("/etcdserverpb.KV/Txn", encode_txn(txn), std::move(on_answer));
  }

  Pending compact(Revision before, Callback<Ok> done) override {
    auto on_answer = [this, done](const Result<std::string>& answer) {
      const bool gone = answer || answer.error().message.ends_with("has been compacted");
      done(gone ? Status(Ok{}) : named(answer.error()));
    };
    return grpc_.call("/etcdserverpb.KV/Compact", encode_compaction(before), std::move(on_answer));
  }

 private:
  Error named(const Error& error) const {
    const bool full = error.message.ends_with("database space exceeded");
    return {full ? ErrorCode::kFull : ErrorCode::kUnavailable,
            fmt::format("{}: {}", name_, error.message)};
  }

  std::string name_;
  GrpcClient grpc_;
};

}  // namespace

Result<std::unique_ptr<Kv>> etcd_member(boost::asio::io_context& io, std::string_view endpoint,
                                        Tls* tls) {
  std::string_view rest = endpoint;
  const bool secure = rest.starts_with("https://");
  if (secure && tls == nullptr) {
    return Error{ErrorCode::kInvalid, fmt::format("{} needs --tls", endpoint)};
  }
  if (secure || rest.starts_with("http://")) rest.remove_prefix(rest.find("//") + 2);
  if (rest.ends_with('/')) rest.remove_suffix(1);

  const size_t colon = rest.rfind(':');
  std::string_view host = rest.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits = colon == std::string_view::npos ? "" : rest.substr(colon + 1);
  uint16_t port = 0;
  const char* end = std::from_chars(digits.data(), digits.data() + digits.size(), port).ptr;
  if (host.empty() || host.find('/') != std::string_view::npos || port == 0 ||
      end != digits.data() + digits.size()) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("'{}' is no etcd endpoint; write host:port or https://host:port", endpoint)};
  }
  return std::unique_ptr<Kv>(std::make_unique<EtcdMember>(io, host, port, secure ? tls : nullptr));
}

}  // namespace shardkeep
