#include "io/crypto/tls.h"

#include <gmock/gmock.h>
#include <openssl/conf.h>
#include <openssl/err.h>

#include <openssl/pem.h>
#include <fstream>

#include "io/crypto/certificates.h"
#include "io/crypto/handshake.h"
#include "io/crypto/records.h"
#include "io/net/limits.h"
#include "io/net/rpc_server.h"
#include "sim/world/world.h"
#include "tests/io/access/folder.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

using testing::HasSubstr;
using wire::Reply;

// Echoes for whoever has said hello, and notes whether that was a node.
struct EchoAuthenticator : Authenticator {
  struct EchoService : ConnectionService {
    EchoService(EchoAuthenticator& authenticator, std::function<bool()> is_node)
        : authenticator(authenticator), is_node(std::move(is_node)) {}
    bool is_anonymous() override { return !greeted || authenticator.knows_nobody; }
    Bytes receive_buffer_for(const wire::Request& request, size_t size) override {
      return authenticator.echo.receive_buffer_for(request, size);
    }
    void handle(const wire::Request& request, Bytes payload, Responder respond) override {
      if (request.has_hello())
        authenticator.callers.emplace_back(is_node(), request.hello().token());
      greeted |= request.has_hello();
      authenticator.echo.handle(request, std::move(payload), std::move(respond));
    }
    EchoAuthenticator& authenticator;
    std::function<bool()> is_node;
    bool greeted = false;
  };
  std::unique_ptr<ConnectionService> admit(std::function<bool()> is_node) override {
    return std::make_unique<EchoService>(*this, std::move(is_node));
  }

  Echo echo;
  bool knows_nobody = false;
  std::vector<std::pair<bool, std::string>> callers;
};

struct Authority : TemporaryFolder {
  Authority() { EXPECT_TRUE(make_certificates(path, {})); }
  void take(const char* file, const std::filesystem::path& from) const {
    copy_file(from, path / file, std::filesystem::copy_options::overwrite_existing);
  }
};

class TlsTest : public Rig {
 protected:
  // On a connection of its own.
  Reply ask_with(Credentials credentials, const wire::Request& request = numbered(1),
                 CallBuffers buffers = {}) {
    EventLoop caller(std::move(credentials));
    std::optional<Reply> reply;
    const Pending call = caller.transport().call(at_port(secured_->port()), request, buffers,
                                                 [&](Reply& got) { reply = got; });
    run_until([&] {
      caller.io().restart();
      caller.io().poll();
      return reply.has_value();
    });
    return reply.value();
  }
  static Credentials client_of(const Authority& authority) {
    return {*Tls::for_client(authority.path), "token"};
  }

  // As another node, which has only its files in common with the first.
  void serve_as(const Authority& authority) {
    secured_ = nullptr;
    tls_ = *Tls::for_node(authority.path);
    secured_ = *listen(loop.io(), loop.runtime(), loop.scheduler(), "127.0.0.1:0",
                       {.authenticator = &authenticator_, .tls = tls_.get()});
  }

  Authority ours_;
  Authority theirs_;
  std::shared_ptr<Tls> tls_ = *Tls::for_node(ours_.path);
  EchoAuthenticator authenticator_;
  std::unique_ptr<Listening> secured_ =
      *listen(loop.io(), loop.runtime(), loop.scheduler(), "127.0.0.1:0",
              {.authenticator = &authenticator_, .tls = tls_.get()});
};

TEST_F(TlsTest, CarriesPayloadsOfAnySizeBothWays) {
  for (const size_t size : {size_t{1}, 16 * kKiB - 30, 16 * kKiB, kMiB + 1, kMaxPayloadBytes}) {
    const auto sent = pattern(size);
    std::vector<std::byte> echoed(size);
    EXPECT_EQ(ask_with(client_of(ours_), numbered(1), {sent, echoed}).status(), Reply::OK);
    EXPECT_TRUE(sent == echoed) << size;
  }
}

class TlsOnWorkers : Authority, public Rig {
 protected:
  TlsOnWorkers() : Rig(kEagerThreads, {*Tls::for_node(path)}) { start_workers(loop); }
};

TEST_F(TlsOnWorkers, EachCallGetsItsOwnReplyWhileOthersAreCancelledAtRandom) {
  EchoAuthenticator authenticator;
  const auto secured = *loop.listen("127.0.0.1:0", authenticator);
  const uint64_t shared_before = count("threads.shared_jobs");
  expect_exact_echoes_amid_cancellations(at_port(secured->port()));
  EXPECT_GT(count("threads.shared_jobs"), shared_before);
  EXPECT_GT(count("threads.watches"), 0);
}

TEST_F(TlsTest, TakesOnlyANodesCertificateForANode) {
  EXPECT_EQ(ask_with(client_of(ours_)).status(), Reply::OK);
  EXPECT_EQ(ask_with({*Tls::for_node(ours_.path)}).status(), Reply::OK);

  theirs_.take("ca.pem", ours_.path / "ca.pem");
  EXPECT_EQ(ask_with({*Tls::for_node(theirs_.path)}).status(), Reply::UNREACHABLE);
  theirs_.take("node.pem", ours_.path / "etcd.pem");
  theirs_.take("node.key", ours_.path / "etcd.key");
  EXPECT_EQ(ask_with({*Tls::for_node(theirs_.path)}).status(), Reply::UNREACHABLE);

  EXPECT_EQ(authenticator_.callers,
            (decltype(authenticator_.callers){{false, "token"}, {true, ""}}));
}

TEST_F(TlsTest, ShowsNoTokenToAServerThatItDoesNotTrust) {
  EXPECT_THAT(ask_with(client_of(theirs_)).detail(), HasSubstr("TLS: unable to get local issuer"));
  EXPECT_EQ(ask_with({}).status(), Reply::UNREACHABLE);
  EXPECT_TRUE(authenticator_.echo.seen.empty());
}

TEST_F(TlsTest, TakesUpNewCertificatesButNotHalfOfThem) {
  const Credentials before = client_of(ours_);
  const Credentials after = client_of(theirs_);
  ours_.take("node.pem", theirs_.path / "node.pem");
  EXPECT_EQ(ask_with(before).status(), Reply::OK);
  EXPECT_EQ(ask_with(after).status(), Reply::UNREACHABLE);
  ours_.take("node.key", theirs_.path / "node.key");
  run_for(1100ms);
  EXPECT_EQ(ask_with(after).status(), Reply::OK);
  EXPECT_EQ(ask_with(before).status(), Reply::UNREACHABLE);
}

TEST_F(TlsTest, AClientVerifiesOneNodeAndNeedsNoCertificateFromThoseWithTheSameKey) {
  const Credentials client = client_of(ours_);
  EXPECT_EQ(ask_with(client).status(), Reply::OK);
  for (int i = 0; i < 3; ++i) {
    serve_as(ours_);
    EXPECT_EQ(ask_with(client).status(), Reply::OK);
  }
  EXPECT_EQ(count("net.full_handshakes"), 1);
  EXPECT_EQ(count("net.short_handshakes"), 3);
  EXPECT_THAT(authenticator_.callers, testing::Each(testing::Pair(false, "token")));

  serve_as(theirs_);
  EXPECT_THAT(ask_with(client).detail(), HasSubstr("TLS: unable to get local issuer"));
  ASSERT_TRUE(make_certificates(ours_.path, {}));
  serve_as(ours_);
  EXPECT_EQ(ask_with(client).status(), Reply::OK);
  EXPECT_EQ(count("net.full_handshakes"), 2);
}

TEST_F(TlsTest, ANodeWithAKeyOfItsOwnDialsAgainOnceAndItsCallsNoticeNothing) {
  for (const char* file : {"ca.pem", "ca.key"}) theirs_.take(file, ours_.path / file);
  ASSERT_TRUE(make_certificates(theirs_.path, {}));
  EventLoop caller({*Tls::for_node(theirs_.path)});
  const auto sent = pattern(100 * kKiB);
  std::vector<std::byte> echoed(sent.size());
  for (int connections = 1; connections <= 2; ++connections) {
    std::optional<Reply> reply;
    const Address server = at_port(secured_->port());
    const Pending call = caller.transport().call(server, numbered(connections), {sent, echoed},
                                                 [&](Reply& got) { reply = got; });
    run_until([&] { return caller.io().restart(), caller.io().poll(), reply.has_value(); });
    EXPECT_EQ(reply.value().status(), Reply::OK);
    EXPECT_TRUE(sent == echoed);
    EXPECT_EQ(caller.runtime().counters.values().at("net.dials"), 1 + connections);
    caller.transport().reconnect(server);
  }
  EXPECT_THAT(authenticator_.echo.seen, testing::ElementsAre(0, 1, 0, 2));
  EXPECT_THAT(authenticator_.callers, testing::Each(testing::Pair(true, "")));
}

TEST_F(TlsTest, ATicketEndsWithTheTrustInItsAuthority) {
  const Authority changing;
  changing.take("ca.pem", ours_.path / "ca.pem");
  const Credentials client = client_of(changing);
  EXPECT_EQ(ask_with(client).status(), Reply::OK);
  changing.take("ca.pem", theirs_.path / "ca.pem");
  run_for(1100ms);
  EXPECT_THAT(ask_with(client).detail(), HasSubstr("TLS: unable to get local issuer"));
}

void shorten_nodes_certificate(const Authority& authority, std::chrono::seconds left) {
  const auto open = [&](const char* file, const char* mode) {
    return Owned<BIO, BIO_free>(BIO_new_file((authority.path / file).c_str(), mode));
  };
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(open("ca.key", "r").get(), {}, {}, {}));
  const Owned<X509, X509_free> node(PEM_read_bio_X509(open("node.pem", "r").get(), {}, {}, {}));
  X509_gmtime_adj(X509_getm_notAfter(node.get()), left.count());
  ASSERT_GT(X509_sign(node.get(), key.get(), EVP_sha256()), 0);
  ASSERT_EQ(PEM_write_bio_X509(open("node.pem", "w").get(), node.get()), 1);
}

TEST_F(TlsTest, ATicketEndsWithTheCertificateThatWasVerifiedForIt) {
  const Credentials client = client_of(ours_);
  std::chrono::seconds life = 1s;
  do {  // On a busy machine the certificate may expire before its first use.
    shorten_nodes_certificate(ours_, life *= 2);
    serve_as(ours_);
  } while (ask_with(client).status() != Reply::OK && life < 30s);
  ASSERT_EQ(count("net.full_handshakes"), 1);
  run_for(life + 100ms);
  EXPECT_THAT(ask_with(client).detail(), HasSubstr("certificate has expired"));
}

// OpenSSL's own records on a socket, as any other program would have them.
class OpenSslCaller : public TlsTest, public testing::WithParamInterface<const char*> {
 protected:
  OpenSslCaller() {
    SSL_set_ciphersuites(session_.get(), GetParam());
    SSL_set_bio(session_.get(), from_server_, to_server_);
    socket_.connect_to(secured_->port());
    run_until([&] {
      pass_bytes();
      return SSL_do_handshake(session_.get()) == 1;
    });
    wire::Request hello;
    hello.mutable_hello();
    send(hello, {});
  }

  void send(const wire::Request& request, ByteView payload) {
    const std::string frame = flatten(*make_frame(FrameKind::kRequest, 1, request, payload));
    ASSERT_GT(SSL_write(session_.get(), frame.data(), static_cast<int>(frame.size())), 0);
  }
  void seal_all() {
    std::string sealed(BIO_pending(to_server_), '\0');
    BIO_read(to_server_, sealed.data(), static_cast<int>(sealed.size()));
    unsent_ += sealed;
  }
  void pass_bytes(size_t most = kMiB) {
    seal_all();
    unsent_.erase(0, socket_.offer(unsent_.substr(0, most)));
    const std::string got = socket_.take();
    BIO_write(from_server_, got.data(), static_cast<int>(got.size()));
  }
  void expect_echo(size_t size, size_t most_at_once) {
    const auto sent = pattern(size, size);
    send(numbered(1), sent);
    std::string received;
    run_until([&] {
      pass_bytes(most_at_once);
      std::array<char, 16 * kKiB> part{};
      size_t bytes = 0;
      while (SSL_read_ex(session_.get(), part.data(), part.size(), &bytes) == 1) {
        received.append(part.data(), bytes);
      }
      return received.ends_with({reinterpret_cast<const char*>(sent.data()), size});
    });
  }

  const TlsSession session_ = client_of(ours_).tls->start_calling(kNodeName);
  BIO* from_server_ = BIO_new(BIO_s_mem());
  BIO* to_server_ = BIO_new(BIO_s_mem());
  const PlainSocket socket_;
  std::string unsent_;
};

TEST_P(OpenSslCaller, IsUnderstoodThroughPaddingSplitRecordsAndKeyUpdates) {
  EXPECT_STREQ(SSL_get_cipher_name(session_.get()), GetParam());
  expect_echo(50, 3);
  int key_updates = 0;
  SSL_set_msg_callback_arg(session_.get(), &key_updates);
  SSL_set_msg_callback(session_.get(), [](int is_sent, int /*version*/, int type, const void* bytes,
                                          size_t /*size*/, SSL* /*session*/, void* count) {
    *static_cast<int*>(count) += is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
                                 *static_cast<const uint8_t*>(bytes) == SSL3_MT_KEY_UPDATE;
  });
  for (const size_t padding : {0, 100, 4096}) {
    SSL_set_block_padding(session_.get(), padding);
    for (const size_t size : {size_t{20}, 16 * kKiB, 100'001 + padding}) expect_echo(size, 7001);
    SSL_key_update(session_.get(), SSL_KEY_UPDATE_REQUESTED);
    expect_echo(kMiB, kMiB);
  }
  EXPECT_EQ(key_updates, 3) << "the server changes its own key too when it is asked to";
  SSL_set_msg_callback(session_.get(), nullptr);
}

TEST_P(OpenSslCaller, HasACipherWhoseKeyWearsOutAndIsThenReplaced) {
  const SSL_CIPHER* suite = SSL_get_current_cipher(session_.get());
  const TrafficSecret secret{
      .size = static_cast<size_t>(EVP_MD_get_size(SSL_CIPHER_get_handshake_digest(suite)))};
  constexpr uint64_t kAllButOne = (1 << 24) - 1;
  RecordCipher sealer(suite, secret, Aead::Direction::kSeal, kAllButOne);
  RecordCipher opener(suite, secret, Aead::Direction::kOpen, kAllButOne);
  RecordCipher with_the_first_key(suite, secret, Aead::Direction::kOpen);
  std::array<std::byte, kRecordOverheadBytes> record{};
  std::byte type{};
  EXPECT_FALSE(sealer.is_worn());
  sealer.seal(RecordType::kData, {}, record.data());
  EXPECT_TRUE(opener.open(record, &type));
  EXPECT_TRUE(sealer.is_worn());

  sealer.update_key();
  opener.update_key();
  EXPECT_FALSE(sealer.is_worn());
  sealer.seal(RecordType::kData, {}, record.data());
  EXPECT_TRUE(opener.open(record, &type));
  EXPECT_FALSE(with_the_first_key.open(record, &type));
}

TEST_P(OpenSslCaller, IsToldThatARecordWasAltered) {
  expect_echo(100, kMiB);
  send(numbered(2), {});
  seal_all();
  unsent_.back() ^= 1;
  ERR_clear_error();
  run_until([&] {
    pass_bytes();
    char byte = 0;
    return SSL_read(session_.get(), &byte, 1) <= 0 && ERR_peek_error() != 0;
  });
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(OpenSslCaller, IsCutOffIfARecordIsAltered) {
  expect_echo(100, kMiB);
  send(numbered(2), pattern(100 * kKiB));
  seal_all();
  unsent_[50 * kKiB] ^= 1;
  run_until([&] {
    unsent_.erase(0, socket_.offer(unsent_));
    return socket_.was_closed();
  });
  EXPECT_THAT(authenticator_.echo.seen, testing::ElementsAre(0, 1));
}

TEST_P(OpenSslCaller, IsCutOffIfARecordIsRepeated) {
  expect_echo(100, kMiB);
  send(numbered(2), {});
  seal_all();
  unsent_ += std::string(unsent_);
  run_until([&] {
    pass_bytes();
    return socket_.was_closed();
  });
  EXPECT_THAT(authenticator_.echo.seen, testing::ElementsAre(0, 1, 2));
}

INSTANTIATE_TEST_SUITE_P(, OpenSslCaller,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256"));

// The key exchange that the two agree on, or nothing.
std::string handshake(const TlsSession& caller, const TlsSession& server) {
  BIO* near = nullptr;
  BIO* far = nullptr;
  BIO_new_bio_pair(&near, 0, &far, 0);
  SSL_set_bio(caller.get(), near, near);
  SSL_set_bio(server.get(), far, far);
  SSL_do_handshake(caller.get());
  SSL_do_handshake(server.get());
  // One round trip must do.
  if (SSL_do_handshake(caller.get()) != 1 || SSL_do_handshake(server.get()) != 1) return "";
  return SSL_group_to_name(caller.get(), SSL_get_negotiated_group(caller.get()));
}

TEST_F(TlsTest, ExchangesKeysByX25519WhateverTheHostPrefers) {
  EXPECT_THAT(handshake(client_of(ours_).tls->start_calling(kNodeName), tls_->start_serving()),
              testing::ContainsRegex("^[xX]25519"));
}

TEST_F(TlsTest, TheHostCannotAllowATicketWithoutAKeyExchange) {
  const std::filesystem::path file = ours_.path / "openssl.cnf";
  std::ofstream(file) << "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n"
                         "[c]\nOptions = AllowNoDHEKEX\n";
  ASSERT_EQ(CONF_modules_load_file(file.c_str(), nullptr, 0), 1);
  const Owned<SSL_CTX, SSL_CTX_free> of_the_host(SSL_CTX_new(TLS_method()));
  ASSERT_NE(SSL_CTX_get_options(of_the_host.get()) & SSL_OP_ALLOW_NO_DHE_KEX, 0);
  const TlsSession server = (*Tls::for_node(ours_.path))->start_serving();
  EXPECT_EQ(SSL_get_options(server.get()) & SSL_OP_ALLOW_NO_DHE_KEX, 0);
}

TEST_F(TlsTest, AFrozenFirstNodeHoldsUpNoOtherConnection) {
  PlainSocket frozen;
  EventLoop caller(client_of(ours_));
  const auto poll_caller = [&] {
    caller.io().restart();
    caller.io().poll();
  };
  std::vector<Reply::Status> statuses;
  const auto note = [&](Reply& got) { statuses.push_back(got.status()); };
  const Pending first =
      caller.transport().call(at_port(frozen.listen_anywhere(8)), numbered(1), {}, note);
  run_until([&] { return poll_caller(), frozen.readable(); });
  const Pending second = caller.transport().call(at_port(secured_->port()), numbered(2), {}, note);
  run_until([&] { return poll_caller(), !statuses.empty(); });
  EXPECT_THAT(statuses, testing::ElementsAre(Reply::OK));
}

// The server's clock stands still. On a real one, a stall would rightly end every handshake's wait.
TEST_F(TlsTest, ARequestPassesTheHandshakesThatWait) {
  sim::World world;
  const auto server = *listen(loop.io(), world.spawn("node").runtime(), loop.scheduler(),
                              "127.0.0.1:0", {.authenticator = &authenticator_, .tls = tls_.get()});
  EventLoop caller(client_of(ours_));
  const auto send = [&](uint32_t number) {
    Pending call =
        caller.transport().call(at_port(server->port()), numbered(number), {}, [](Reply&) {});
    caller.io().poll();
    run_until([&] {
      caller.io().restart();
      caller.io().poll();
      return std::ranges::count(authenticator_.echo.seen, number) > 0;
    });
  };
  std::array<PlainSocket, 40> newcomers;
  for (const PlainSocket& newcomer : newcomers) newcomer.connect_to(server->port());
  send(1);

  std::vector<std::byte> hello;
  Handshake::begin(**Tls::for_client(ours_.path), TlsSide::kCaller, hello);
  for (const PlainSocket& newcomer : newcomers)
    newcomer.offer({reinterpret_cast<const char*>(hello.data()), hello.size()});
  send(2);
  EXPECT_FALSE(std::ranges::all_of(newcomers, &PlainSocket::readable));
  run_until([&] { return std::ranges::all_of(newcomers, &PlainSocket::readable); });
}

TEST_F(TlsTest, AHandshakeGoesAheadIfItsTurnNeverComes) {
  Pending older;
  std::function<void()> go_first = [&] {
    older = loop.scheduler().push({Rank::Level::kResume, Time{}}, go_first);
  };
  go_first();
  EXPECT_EQ(ask_with(client_of(ours_), numbered(1, wire::CONTROL)).status(), Reply::OK);
}

TEST_F(TlsTest, ServesACallerThatHasOnlyNistCurves) {
  for (const char* curve : {"secp256r1", "secp384r1", "secp521r1"}) {
    const TlsSession caller = client_of(ours_).tls->start_calling(kNodeName);
    ASSERT_EQ(SSL_set1_groups_list(caller.get(), curve), 1);
    EXPECT_EQ(handshake(caller, tls_->start_serving()), curve);
  }
}

TEST_F(TlsTest, ReadsLongHeadersOnlyFromThoseWhomItKnows) {
  wire::Request request;
  request.mutable_lookup()->set_session(std::string(kMaxAnonymousHeaderBytes, 'x'));
  EXPECT_EQ(ask_with(client_of(ours_), request).status(), Reply::OK);
  authenticator_.knows_nobody = true;
  EXPECT_EQ(ask_with(client_of(ours_), request).status(), Reply::UNREACHABLE);
}

TEST_F(TlsTest, DismissesACallerThatNeverSaysWhoItIs) {
  const PlainSocket mute;
  mute.connect_to(secured_->port());
  run_until([&] { return mute.was_closed(); });
  EXPECT_EQ(count("net.strangers_dismissed"), 1);
}

// The peer's kernel acknowledges the first message, as that of a machine which hangs does.
TEST_F(TlsTest, AHandshakeThatIsNeverAnsweredIsGivenUpAndTheNextCallDialsAfresh) {
  PlainSocket server;
  const Address hung = at_port(server.listen_anywhere(8));
  EventLoop caller(client_of(ours_));
  std::optional<Reply> reply;
  const auto call = [&] {
    return caller.transport().call(hung, numbered(1), {}, [&](Reply& got) { reply = got; });
  };
  const auto run_caller_until = [&](const std::function<bool()>& done) {
    run_until([&] {
      caller.io().restart();
      caller.io().poll();
      return done();
    });
  };
  const Pending first = call();
  run_caller_until([&] { return server.readable(); });
  const PlainSocket peer(server.take_caller());
  run_caller_until([&] { return reply.has_value(); });
  EXPECT_EQ(reply.value().status(), Reply::UNREACHABLE);
  EXPECT_THAT(reply.value().detail(), HasSubstr("handshake"));

  const Pending second = call();
  run_caller_until([&] { return server.readable(); });
}

}  // namespace
}  // namespace shardkeep::net
