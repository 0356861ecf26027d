// What holds for lean handshakes and for OpenSSL's alike.
#include <gtest/gtest.h>

#include <set>

#include "io/crypto/shared_key.h"
#include "tests/io/access/handshake_ends.h"

namespace shardkeep {
namespace {

SharedKey key_offered_by(Tls& tls) {
  const TlsSession session = tls.start_calling(kNodeName);
  return Keyring::of(SSL_get_SSL_CTX(session.get())).key_to_offer().value();
}

// The hello of a caller that offers this key, and nothing of ours.
Sent hello_with(Tls& tls, SharedKey key) {
  const TlsSession caller = tls.start_calling(kNodeName);
  SSL_set_app_data(caller.get(), &key);
  SSL_set_psk_use_session_callback(
      caller.get(), [](SSL* session, const EVP_MD*, const unsigned char** name, size_t* bytes,
                       SSL_SESSION** offered) {
        auto& given = *static_cast<SharedKey*>(SSL_get_app_data(session));
        *name = reinterpret_cast<const unsigned char*>(&given.identity);
        *bytes = sizeof given.identity;
        *offered = SSL_SESSION_new();
        SSL_SESSION_set1_master_key(*offered, octets_of(given.secret.bytes), given.secret.size);
        SSL_SESSION_set_cipher(*offered, sk_SSL_CIPHER_value(SSL_get_ciphers(session), 0));
        return SSL_SESSION_set_protocol_version(*offered, TLS1_3_VERSION);
      });
  SSL_set_bio(caller.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_do_handshake(caller.get());
  Sent hello(BIO_pending(SSL_get_wbio(caller.get())));
  BIO_read(SSL_get_wbio(caller.get()), hello.data(), static_cast<int>(hello.size()));
  return hello;
}

// The content of a hello's extension of that type.
ByteSpan extension_in(Sent& hello, uint16_t type) {
  ByteSpan rest = ByteSpan(hello).subspan(kRecordHeaderBytes);
  const auto take = [&](size_t bytes) {
    return std::exchange(rest, rest.subspan(bytes)).first(bytes);
  };
  const auto number = [&](size_t bytes) {
    size_t value = 0;
    for (const std::byte byte : take(bytes)) value = value << 8 | std::to_integer<size_t>(byte);
    return value;
  };
  const bool is_callers = number(1) == SSL3_MT_CLIENT_HELLO;
  take(3 + 2 + 32);                  // The length, the version and the random number.
  take(number(1));                   // The session's id.
  take(is_callers ? number(2) : 2);  // The suites.
  take(is_callers ? number(1) : 1);  // The compression.
  for (rest = take(number(2)); !rest.empty();) {
    const bool is_wanted = number(2) == type;
    if (const ByteSpan content = take(number(2)); is_wanted) return content;
  }
  return {};
}

class Handshakes : public testing::TestWithParam<const char*> {
 protected:
  const ChosenHandshakes chosen_{GetParam()};
  const OpenSslUse use_;
  Certificates ours_;
  Certificates theirs_;
  std::shared_ptr<Tls> node_ = ours_.node();
  std::shared_ptr<Tls> client_ = *Tls::for_client(ours_.path);
};

TEST_P(Handshakes, NodesNeedCertificatesOnlyIfTheirKeysDiffer) {
  EXPECT_EQ(Pair(ours_.node(), node_).proof(), "shared key");
  for (const char* file : {"ca.pem", "ca.key"}) theirs_.copy(ours_, file);
  ASSERT_TRUE(make_certificates(theirs_.path, {}));
  EXPECT_EQ(Pair(theirs_.node(), node_).proof(), "certificate");
}

TEST_P(Handshakes, TheSharedKeyStandsInOnlyForACertificateThatWouldPass) {
  const Certificates distrustful;
  for (const char* file : {"node.pem", "node.key"}) distrustful.copy(ours_, file);
  EXPECT_EQ(Pair(node_, distrustful.node()).proof(), "none");
  EXPECT_EQ(Pair(distrustful.node(), node_).proof(), "none");

  theirs_.copy(theirs_, "etcd.pem", "node.pem");
  theirs_.copy(theirs_, "etcd.key", "node.key");
  EXPECT_EQ(Pair(theirs_.node(), theirs_.node()).proof(), "none");

  ASSERT_TRUE(make_certificates(ours_.path, {.days = -1}));
  EXPECT_EQ(Pair(ours_.node(), ours_.node()).proof(), "none");
}

TEST_P(Handshakes, ATicketProvesNothingAboutTheCaller) {
  Pair(client_, node_).talk();
  Pair second(client_, ours_.node());
  EXPECT_EQ(second.proof(), "none");
  EXPECT_TRUE(second.server.keys.value().was_abbreviated);

  const auto is_refused = [&](const SharedKey& key) {
    End server(node_, TlsSide::kServer);
    server.hear(hello_with(*client_, key));
    return server.has_failed;
  };
  SharedKey ticket = key_offered_by(*client_);
  EXPECT_FALSE(is_refused(ticket));
  ticket.identity = key_offered_by(*node_).identity;
  EXPECT_TRUE(is_refused(ticket));
}

TEST_P(Handshakes, ATicketEarnsNoOther) {
  Pair(client_, node_).talk();
  const SharedKey ticket = key_offered_by(*client_);
  Pair(client_, node_).talk();
  EXPECT_EQ(key_offered_by(*client_).secret.bytes, ticket.secret.bytes);
}

TEST_P(Handshakes, NoTwoClientsShareATicket) {
  const std::shared_ptr<Tls> other = *Tls::for_client(ours_.path);
  for (const auto& client : {client_, other}) Pair(client, node_).talk();
  EXPECT_NE(key_offered_by(*client_).secret.bytes, key_offered_by(*other).secret.bytes);
}

TEST_P(Handshakes, NoTicketIsKeptFromAServerThatIsNotTrusted) {
  Pair pair(client_, theirs_.node());
  pair.talk();
  EXPECT_TRUE(pair.caller.has_failed);
  EXPECT_TRUE(client_->wants_a_ticket());
}

// Only the version in front of each hello may change, which the standard says to ignore.
TEST_P(Handshakes, NoShortOneOutlivesAChangeOfAnyByte) {
  constexpr size_t kCallersFinishedBytes = kRecordOverheadBytes + 4 + SHA256_DIGEST_LENGTH;
  const size_t hello_bytes = End(node_, TlsSide::kCaller).sent.size();
  const size_t bytes = Pair(node_, node_).talk();
  for (size_t flipped = 0; flipped < bytes; ++flipped) {
    const size_t in_flight = flipped < hello_bytes ? flipped : flipped - hello_bytes;
    if (in_flight == 1 || in_flight == 2) continue;
    Pair pair(ours_.node(), node_);  // One that has failed would leave the next to OpenSSL.
    pair.talk(flipped);
    const auto is_short = [](const End& end) { return end.keys && end.keys->was_abbreviated; };
    EXPECT_FALSE(is_short(pair.server)) << flipped;
    EXPECT_EQ(is_short(pair.caller), flipped >= bytes - kCallersFinishedBytes) << flipped;
  }
}

TEST_P(Handshakes, NeitherEndOfAShortOneCanBeReplayed) {
  Pair first(node_, node_);
  const Sent hello = first.caller.speak();
  first.server.hear(hello);
  const Sent answer = first.server.speak();
  first.caller.hear(answer);
  ASSERT_TRUE(first.caller.keys);

  Pair second(node_, node_);
  second.server.hear(hello);
  second.server.hear(first.caller.speak());
  second.caller.hear(answer);
  EXPECT_TRUE(second.server.has_failed);
  EXPECT_TRUE(second.caller.has_failed);
}

TEST_P(Handshakes, EachShortOneExchangesFreshKeys) {
  Pair(client_, node_).talk();
  std::set<Sent> shares;
  for (const auto& caller : {client_, client_, node_, node_}) {
    Pair pair(caller, node_);
    for (const auto& [from, to] :
         {std::pair(&pair.caller, &pair.server), {&pair.server, &pair.caller}}) {
      const ByteSpan share = extension_in(from->sent, TLSEXT_TYPE_key_share);
      EXPECT_GE(share.size(), 32);
      EXPECT_TRUE(shares.emplace(share.begin(), share.end()).second);
      to->hear(from->speak());
    }
    EXPECT_TRUE(pair.caller.keys.value().was_abbreviated);
  }
}

TEST_P(Handshakes, AShareThatFixesTheSecretIsRefused) {
  Pair pair(client_, node_);
  std::ranges::fill(extension_in(pair.caller.sent, TLSEXT_TYPE_key_share).last(32), std::byte{0});
  pair.server.hear(pair.caller.speak());
  EXPECT_TRUE(pair.server.has_failed);
}

INSTANTIATE_TEST_SUITE_P(, Handshakes, testing::Values("lean", "openssl"));

}  // namespace
}  // namespace shardkeep
