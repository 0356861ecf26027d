#include "io/crypto/lean_handshake.h"
#include "io/crypto/lean_messages.h"
#include "io/crypto/trust.h"

namespace shardkeep {
namespace {

using namespace lean;

// What a server may send after its hello. Ours sends about 700 bytes.
constexpr size_t kMaxFlightBytes = 4 * kKiB;
constexpr auto kEcdsaWithP256 = bytes_in("04 03");

// What the server signs (RFC 8446, section 4.4.3).
ByteString statement_of(const Digest& transcript) {
  return joined({ByteString(64, std::byte{' '}), bytes_of("TLS 1.3, server CertificateVerify"),
                 bytes_in("00"), transcript});
}

class LeanCaller final : public Handshake {
 public:
  LeanCaller(Tls& tls, std::shared_ptr<Trust> trust, std::optional<SharedKey> key,
             ByteString& output)
      : tls_(tls), trust_(std::move(trust)), key_(std::move(key)), output_(output) {
    CallersHello hello{.random = new_random(), .share = share_.public_key()};
    if (key_) hello.identity = key_->identity;
    hello_ = hello.record(keys_);
    output_.insert(output_.end(), hello_.begin(), hello_.end());
  }

  Progress advance(ByteSpan& input) override {
    while (!outcome_ && record_.fill(input)) {
      ByteString record = record_.take();
      if (opener_ ? on_sealed(record) : on_hello(record)) continue;
      tls_.leave_calls_to_openssl();
      return Error{kCallAgain, "the server's answer needs OpenSSL's handshake"};
    }
    return std::move(outcome_);
  }

 private:
  bool on_hello(ByteView record) {
    const auto hello = ServersHello::in(record);
    if (!hello || (hello->takes_the_key ? !key_ : !trust_->own_authorities())) return false;
    const auto exchanged = share_.secret_with(hello->share);
    if (!exchanged) return false;
    is_short_ = hello->takes_the_key;
    if (!is_short_) keys_ = KeySchedule({});
    keys_.add(content_of(hello_));
    keys_.add(content_of(record));
    secrets_ = keys_.for_the_handshake(exchanged->view());
    opener_.emplace(kLeanSuite, secrets_.of_server, Aead::Direction::kOpen);
    return true;
  }

  // The messages are read only once all are there, so there is no state in which one is skipped.
  bool on_sealed(ByteSpan record) {
    const auto content = open_in_place(*opener_, record);
    if (!content || content->empty() || flight_.size() + content->size() > kMaxFlightBytes)
      return false;
    flight_.insert(flight_.end(), content->begin(), content->end());
    for (Fields messages(flight_); !messages.rest().empty();) {
      const bool is_last = messages.number(1) == SSL3_MT_FINISHED;
      if (!messages.take_sized(3).empty() && is_last) return on_flight();
    }
    return true;
  }

  // Takes a message of that type, adds it to the transcript, and gives its content.
  ByteView take(Fields& flight, uint8_t type) {
    const ByteView before = flight.rest();
    flight.demand(flight.number(1) == type);
    const ByteView content = flight.take_sized(3);
    keys_.add(before.first(before.size() - flight.rest().size()));
    return content;
  }

  bool on_flight() {
    Fields flight(flight_);
    const std::optional<SharedKey> ticket = take_extensions(flight);
    const time_t trusted_until = is_short_ ? 0 : take_proof_of_a_node(flight);
    const Digest expected = keys_.finished(secrets_.of_server);
    flight.demand(equal_in_constant_time(take(flight, SSL3_MT_FINISHED), expected));
    const bool is_sound = flight.has_ended_well();
    OPENSSL_cleanse(flight_.data(), flight_.size());
    if (!is_sound) return false;

    if (ticket && !is_short_) trust_->keyring().keep(*ticket, trusted_until);
    const TrafficSecrets data = keys_.for_the_data();
    const ByteString no_certificate =
        is_short_ ? ByteString() : message(SSL3_MT_CERTIFICATE, bytes_in("00 00 00 00"));
    keys_.add(no_certificate);
    const ByteString finished = message(SSL3_MT_FINISHED, keys_.finished(secrets_.of_caller));
    append_sealed(secrets_.of_caller, joined({no_certificate, finished}), output_);
    outcome_ = Outcome{.sealer = {kLeanSuite, data.of_caller, Aead::Direction::kSeal},
                       .opener = {kLeanSuite, data.of_server, Aead::Direction::kOpen},
                       .peer_is_authenticated = true,
                       .was_abbreviated = is_short_,
                       .was_lean = true};
    return true;
  }

  std::optional<SharedKey> take_extensions(Fields& flight) {
    Fields content(take(flight, SSL3_MT_ENCRYPTED_EXTENSIONS));
    Fields extensions(content.take_sized(2));
    std::optional<SharedKey> ticket;
    while (!extensions.rest().empty()) {
      const size_t type = extensions.number(2);
      const ByteView value = extensions.take_sized(2);
      extensions.demand(type == kTicketExtension || type == TLSEXT_TYPE_supported_groups);
      if (type == kTicketExtension) ticket = SharedKey::from_ticket(value);
    }
    flight.demand(content.has_ended_well() && extensions.has_ended_well());
    return ticket;
  }

  // Returns until when that node may be trusted.
  time_t take_proof_of_a_node(Fields& flight) {
    // A node asks every caller for a certificate. Only clients come this far, and they have none.
    Fields request(take(flight, SSL3_MT_CERTIFICATE_REQUEST));
    request.demand(request.take_sized(1).empty());
    request.take_sized(2);

    Fields content(take(flight, SSL3_MT_CERTIFICATE));
    content.demand(content.take_sized(1).empty());
    Fields chain(content.take_sized(3));
    const auto& authorities = trust_->own_authorities();
    const auto node =
        authorities ? authorities->verify(chain.take_sized(3), time(nullptr)) : std::nullopt;
    chain.demand(chain.take_sized(2).empty());

    const ByteString statement = statement_of(keys_.transcript());
    Fields proof(take(flight, SSL3_MT_CERTIFICATE_VERIFY));
    proof.expect(kEcdsaWithP256);
    flight.demand(node && is_signed_by(node->key, statement, proof.take_sized(2)));
    for (const Fields* part : {&request, &content, &chain, &proof})
      flight.demand(part->has_ended_well());
    return node ? node->trusted_until : 0;
  }

  Tls& tls_;
  const std::shared_ptr<Trust> trust_;
  const std::optional<SharedKey> key_;
  ByteString& output_;
  const KeyShare share_;
  KeySchedule keys_{key_ ? key_->secret.view() : ByteView()};
  ByteString hello_;
  RecordCollector record_;
  bool is_short_ = false;
  TrafficSecrets secrets_;
  std::optional<RecordCipher> opener_;
  ByteString flight_;
  std::optional<Outcome> outcome_;
};

}  // namespace

std::unique_ptr<Handshake> call_leanly(Tls& tls, std::vector<std::byte>& output) {
  std::shared_ptr<Trust> trust = tls.trust();
  std::optional<SharedKey> key = trust->keyring().key_to_offer();
  if (!key && !trust->own_authorities()) return nullptr;
  return std::make_unique<LeanCaller>(tls, std::move(trust), std::move(key), output);
}

}  // namespace shardkeep
