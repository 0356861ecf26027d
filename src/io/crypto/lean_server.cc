#include "io/crypto/lean_handshake.h"
#include "io/crypto/lean_messages.h"
#include "io/crypto/openssl_handshake.h"
#include "io/crypto/trust.h"

namespace shardkeep {
namespace {

using namespace lean;

// Anybody can repeat a hello that they have seen. So it gives no outcome before the caller's
// Finished, which takes the secret of this very exchange.
class LeanServer final : public Handshake {
 public:
  LeanServer(Tls& tls, ByteString& output) : tls_(tls), output_(output) {}

  Progress advance(ByteSpan& input) override {
    if (openssl_) return openssl_->advance(input);
    while (record_.fill(input)) {
      ByteString record = record_.take();
      if (answered_) return on_finished(record, *answered_);
      if (!answer(record)) return hand_over(record, input);
    }
    return std::optional<Outcome>();
  }

 private:
  struct Answered {
    RecordCipher opener;
    ByteString finished;  // As the caller must send it.
    TrafficSecrets data;
    bool caller_is_node;
  };

  bool answer(ByteView record) {
    const auto theirs = CallersHello::in(record);
    if (!theirs || !theirs->identity) return false;
    const auto key = tls_.trust()->keyring().key_to_accept(*theirs->identity);
    if (!key) return false;
    KeySchedule keys(key->secret.view());
    if (!equal_in_constant_time(theirs->record(keys), record)) return false;
    const KeyShare share;
    const auto exchanged = share.secret_with(theirs->share);
    if (!exchanged) return false;

    const ByteString hello = ServersHello{new_random(), share.public_key(), true}.record();
    keys.add(content_of(record));
    keys.add(content_of(hello));
    const TrafficSecrets secrets = keys.for_the_handshake(exchanged->view());
    const ByteString no_extensions = message(SSL3_MT_ENCRYPTED_EXTENSIONS, bytes_in("00 00"));
    keys.add(no_extensions);
    const ByteString finished = message(SSL3_MT_FINISHED, keys.finished(secrets.of_server));
    keys.add(finished);
    output_.insert(output_.end(), hello.begin(), hello.end());
    append_sealed(secrets.of_server, joined({no_extensions, finished}), output_);
    answered_ = Answered{.opener = {kLeanSuite, secrets.of_caller, Aead::Direction::kOpen},
                         .finished = message(SSL3_MT_FINISHED, keys.finished(secrets.of_caller)),
                         .data = keys.for_the_data(),
                         .caller_is_node = key->is_of_a_node()};
    return true;
  }

  static Progress on_finished(ByteSpan record, Answered& answered) {
    const auto content = open_in_place(answered.opener, record);
    if (!content || !equal_in_constant_time(*content, answered.finished))
      return Error{ErrorCode::kUnavailable, "the caller did not finish its handshake rightly"};
    return std::optional(
        Outcome{.sealer = {kLeanSuite, answered.data.of_server, Aead::Direction::kSeal},
                .opener = {kLeanSuite, answered.data.of_caller, Aead::Direction::kOpen},
                .peer_is_authenticated = answered.caller_is_node,
                .was_abbreviated = true,
                .was_lean = true});
  }

  // No handshake ends with the caller's first record, so OpenSSL takes all of that.
  Progress hand_over(ByteSpan heard, ByteSpan& input) {
    openssl_ = std::make_unique<OpenSslHandshake>(tls_, TlsSide::kServer, output_);
    Progress progress = openssl_->advance(heard);
    return progress && !input.empty() ? openssl_->advance(input) : std::move(progress);
  }

  Tls& tls_;
  ByteString& output_;
  RecordCollector record_;
  std::optional<Answered> answered_;
  std::unique_ptr<Handshake> openssl_;
};

}  // namespace

std::unique_ptr<Handshake> serve_leanly(Tls& tls, std::vector<std::byte>& output) {
  return std::make_unique<LeanServer>(tls, output);
}

}  // namespace shardkeep
