// Handshakes in memory, where a test can change or repeat what is sent.
#include <gtest/gtest.h>

#include "io/crypto/certificates.h"
#include "io/crypto/tls_handshake.h"
#include "tests/io/access/folder.h"

namespace shardkeep {
namespace {

using Sent = std::vector<std::byte>;

struct Certificates : TemporaryFolder {
  Certificates() { EXPECT_TRUE(make_certificates(path, {})); }
  void copy(const Certificates& from, const char* file, const char* as = nullptr) const {
    copy_file(from.path / file, path / (as != nullptr ? as : file),
              std::filesystem::copy_options::overwrite_existing);
  }
  std::shared_ptr<Tls> node() const { return *Tls::for_node(path); }
};

struct End {
  End(std::shared_ptr<Tls> given, TlsSide side)
      : tls(std::move(given)), handshake(*tls, side, sent) {
    hear({});
  }
  void hear(Sent bytes) {
    if (keys || has_failed) return;
    ByteSpan input = bytes;
    auto outcome = handshake.advance(input);
    has_failed = !outcome;
    if (outcome) keys = *std::move(outcome);
  }
  Sent speak() { return std::exchange(sent, {}); }

  std::shared_ptr<Tls> tls;
  Sent sent;
  TlsHandshake handshake;
  std::optional<TlsHandshake::Outcome> keys;
  bool has_failed = false;
};

struct Pair {
  Pair(std::shared_ptr<Tls> calling, std::shared_ptr<Tls> serving)
      : caller(std::move(calling), TlsSide::kCaller),
        server(std::move(serving), TlsSide::kServer) {}

  // Passes one byte at a time, and flips the one with that number. Returns how many there were.
  size_t talk(std::optional<size_t> flipped = {}) {
    size_t bytes = 0;
    for (End *from = &caller, *to = &server; !from->sent.empty(); std::swap(from, to)) {
      for (const std::byte byte : from->speak()) to->hear({bytes++ == flipped ? ~byte : byte});
    }
    return bytes;
  }
  // How the server came to trust the caller.
  std::string proof() {
    talk();
    if (!caller.keys || !server.keys || !server.keys->peer_is_authenticated) return "none";
    return server.keys->was_abbreviated ? "shared key" : "certificate";
  }

  End caller;
  End server;
};

class Handshakes : public testing::Test {
 protected:
  const OpenSslUse use_;
  Certificates ours_;
  Certificates theirs_;
  std::shared_ptr<Tls> node_ = ours_.node();
  std::shared_ptr<Tls> client_ = *Tls::for_client(ours_.path);
};

TEST_F(Handshakes, NodesNeedCertificatesOnlyIfTheirKeysDiffer) {
  EXPECT_EQ(Pair(ours_.node(), node_).proof(), "shared key");
  for (const char* file : {"ca.pem", "ca.key"}) theirs_.copy(ours_, file);
  ASSERT_TRUE(make_certificates(theirs_.path, {}));
  EXPECT_EQ(Pair(theirs_.node(), node_).proof(), "certificate");
}

TEST_F(Handshakes, TheSharedKeyStandsInOnlyForACertificateThatWouldPass) {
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

TEST_F(Handshakes, ATicketProvesNothingAboutTheCaller) {
  Pair(client_, node_).talk();
  Pair second(client_, ours_.node());
  EXPECT_EQ(second.proof(), "none");
  EXPECT_TRUE(second.server.keys.value().was_abbreviated);

  SharedKey renamed = client_->keys()->key_to_offer().value();
  renamed.identity = node_->keys()->key_to_offer().value().identity;
  Sent hello;
  ShortHandshake caller(client_->keys(), renamed, hello);
  End server(node_, TlsSide::kServer);
  server.hear(hello);
  EXPECT_EQ(caller.take(server.sent), ShortHandshake::Progress::kDeclined);
}

TEST_F(Handshakes, NoTwoClientsShareATicket) {
  const std::shared_ptr<Tls> other = *Tls::for_client(ours_.path);
  for (const auto& client : {client_, other}) Pair(client, node_).talk();
  EXPECT_NE(client_->keys()->key_to_offer().value().secret.bytes,
            other->keys()->key_to_offer().value().secret.bytes);
}

TEST_F(Handshakes, NoTicketIsKeptFromAServerThatIsNotTrusted) {
  Pair pair(client_, theirs_.node());
  pair.talk();
  EXPECT_TRUE(pair.caller.has_failed);
  EXPECT_TRUE(client_->wants_a_ticket());
}

TEST_F(Handshakes, NoShortOneOutlivesAChangeOfAnyByte) {
  constexpr size_t kCallersFinishedBytes = kRecordOverheadBytes + 4 + kSha256Bytes;
  const size_t bytes = Pair(node_, node_).talk();
  for (size_t flipped = 0; flipped < bytes; ++flipped) {
    Pair pair(node_, node_);
    pair.talk(flipped);
    const auto is_short = [](const End& end) { return end.keys && end.keys->was_abbreviated; };
    EXPECT_FALSE(is_short(pair.server)) << flipped;
    EXPECT_EQ(is_short(pair.caller), flipped >= bytes - kCallersFinishedBytes) << flipped;
  }
}

TEST_F(Handshakes, NeitherEndOfAShortOneCanBeReplayed) {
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

TEST_F(Handshakes, AShareThatFixesTheSecretIsRefused) {
  Sent own_share;
  EXPECT_FALSE(KeyExchange(kX25519).answer(Sent(kX25519.callers_share_bytes), own_share));
}

int find_the_key(SSL* server, const unsigned char* name, size_t bytes, SSL_SESSION** found) {
  Keyring& keys = Keyring::of(SSL_get_SSL_CTX(server));
  SharedKey::Identity identity{};
  std::copy_n(name, std::min(bytes, identity.size()), octets_of(identity));
  SharedKey key = keys.key_to_accept(identity, kX25519).value();
  *found = SSL_SESSION_new();
  SSL_SESSION_set1_master_key(*found, octets_of(key.secret.bytes), key.secret.size);
  SSL_SESSION_set_cipher(*found, keys.suite());
  return SSL_SESSION_set_protocol_version(*found, TLS1_3_VERSION);
}

TEST_F(Handshakes, OpenSslTakesAShortOneForTlsWithAKeyExchangeAndGetsTheSameKeys) {
  Pair(client_, node_).talk();
  const TlsSession server = node_->start_serving();
  SSL_set_verify(server.get(), SSL_VERIFY_NONE, nullptr);
  SSL_set_psk_find_session_callback(server.get(), find_the_key);
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  const auto tell = [&](const Sent& bytes) {
    BIO_write(SSL_get_rbio(server.get()), bytes.data(), static_cast<int>(bytes.size()));
    return SSL_do_handshake(server.get());
  };
  const auto listen = [&] {
    Sent bytes(BIO_pending(SSL_get_wbio(server.get())));
    BIO_read(SSL_get_wbio(server.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  };
  End caller(client_, TlsSide::kCaller);
  tell(caller.speak());
  caller.hear(listen());
  ASSERT_EQ(tell(caller.speak()), 1) << take_openssl_error();
  EXPECT_EQ(SSL_session_reused(server.get()), 1);
  EVP_PKEY* share = nullptr;
  ASSERT_EQ(SSL_get_peer_tmp_key(server.get(), &share), 1);
  EXPECT_EQ(EVP_PKEY_is_a(share, OPENSSL_version_minor() >= 5 ? "X25519MLKEM768" : "X25519"), 1);
  EVP_PKEY_free(share);

  std::array<std::byte, 2> text{std::byte{42}};
  Sent record(kRecordOverheadBytes + 1);
  caller.keys.value().sealer.seal(RecordType::kData, std::array{ByteView(text).first(1)},
                                  record.data());
  tell(record);
  char heard = 0;
  ASSERT_EQ(SSL_read(server.get(), &heard, 1), 1);
  EXPECT_EQ(heard++, 42);
  SSL_write(server.get(), &heard, 1);
  record = listen();
  EXPECT_TRUE(caller.keys.value().opener.open(record, text.data()));
  EXPECT_EQ(text[0], std::byte{43});
}

}  // namespace
}  // namespace shardkeep
