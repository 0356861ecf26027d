// What is special to lean handshakes. Those of handshake_test.cc are made in both ways.
#include <gmock/gmock.h>
#include <openssl/hmac.h>

#include <fstream>

#include "io/crypto/trust.h"
#include "tests/io/access/forgeries.h"
#include "tests/io/access/handshake_ends.h"

namespace shardkeep {
namespace {

// With the first key and with the next.
bool can_be_read(End& from, End& to) {
  RecordCipher& sealer = from.keys.value().sealer;
  RecordCipher& opener = to.keys.value().opener;
  std::array<std::byte, kRecordOverheadBytes> record{};
  std::byte type{};
  for (int keys = 0; keys < 2; ++keys, sealer.update_key(), opener.update_key()) {
    sealer.seal(RecordType::kData, {}, record.data());
    if (!opener.open(record, &type)) return false;
  }
  return true;
}

// How each end has made it, if their keys fit.
std::string kind_of(Pair&& pair) {
  pair.talk();
  if (!pair.caller.keys || !pair.server.keys) return "failed";
  if (!can_be_read(pair.caller, pair.server) || !can_be_read(pair.server, pair.caller))
    return "other keys";
  const auto way = [](const End& end) { return end.keys.value().was_lean ? "lean" : "OpenSSL"; };
  return std::string(pair.caller.keys->was_abbreviated ? "short, " : "full, ") + way(pair.caller) +
         " to " + way(pair.server);
}

class LeanHandshakes : public testing::Test {
 protected:
  std::shared_ptr<Tls> without_lean(std::shared_ptr<Tls> (Certificates::*make)() const) const {
    const ChosenHandshakes chosen("openssl");
    return (ours_.*make)();
  }

  // Whether a new client gives keys to a server that says this.
  bool is_believed(const std::function<void(RogueServer&)>& speak) {
    End caller(ours_.client(), TlsSide::kCaller);
    RogueServer server(caller.speak());
    speak(server);
    caller.hear(server.answer());
    EXPECT_EQ(caller.keys.has_value(), !caller.sent.empty());
    return caller.keys.has_value();
  }

  const OpenSslUse use_;
  Certificates ours_;
  Certificates theirs_;
  std::shared_ptr<Tls> node_ = ours_.node();
  std::shared_ptr<Tls> client_ = ours_.client();
  const ByteString certificate_ = read_der(ours_.path / "node.pem");
  const ByteString authority_ = read_der(ours_.path / "ca.pem");
  const PrivateKey key_ = read_key(ours_.path / "node.key");
};

TEST_F(LeanHandshakes, AgreeWithOpenSslOnTheKeys) {
  const auto plain_node = without_lean(&Certificates::node);
  const auto plain_client = without_lean(&Certificates::client);
  EXPECT_EQ(kind_of({client_, node_}), "full, lean to OpenSSL");
  EXPECT_EQ(kind_of({plain_client, node_}), "full, OpenSSL to OpenSSL");
  for (const auto& caller : {client_, node_}) {
    EXPECT_EQ(kind_of({caller, node_}), "short, lean to lean");
    EXPECT_EQ(kind_of({caller, plain_node}), "short, lean to OpenSSL");
  }
  EXPECT_EQ(kind_of({plain_client, node_}), "short, OpenSSL to OpenSSL");
}

TEST_F(LeanHandshakes, HaveOpenSslsHmac) {
  for (size_t bytes = 0; bytes <= 64; ++bytes) {
    const ByteView key = ByteView(certificate_).first(bytes);
    const ByteView text = ByteView(authority_).first(3 * bytes);
    Digest expected{};
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), octets_of(text), text.size(),
         octets_of(expected), nullptr);
    EXPECT_EQ(hmac(key, text), expected);
  }
}

TEST_F(LeanHandshakes, ARenewedKeyCostsAClientNoSecondConnection) {
  Pair(client_, node_).talk();
  ASSERT_TRUE(make_certificates(ours_.path, {}));
  EXPECT_EQ(kind_of({client_, ours_.node()}), "full, lean to OpenSSL");
  EXPECT_EQ(kind_of({client_, ours_.node()}), "short, lean to lean");
}

TEST_F(LeanHandshakes, AnotherAuthorityLeavesOnlyTheFirstToOpenSsl) {
  ByteString changed = signed_part_of(authority_);
  changed.at(place_of(bytes_in("01 01 ff 02 01 00"), changed) + 5) = std::byte{1};  // pathlen
  std::ofstream(ours_.path / "ca.pem")
      << pem_of(certificate_of(changed, read_key(ours_.path / "ca.key")));
  const auto client = ours_.client();
  EXPECT_EQ(kind_of({client, node_}), "full, OpenSSL to OpenSSL");
  EXPECT_EQ(kind_of({client, node_}), "short, lean to lean");
}

TEST_F(LeanHandshakes, AnUnknownChoiceIsRefused) {
  const ChosenHandshakes chosen("quick");
  EXPECT_THAT(Tls::for_client(ours_.path).error().message, testing::HasSubstr("not `quick`"));
}

TEST_F(LeanHandshakes, AServerIsBelievedOnlyWithANodesCertificateAndItsKey) {
  const auto with = [&](const ByteString& certificate, const PrivateKey& key) {
    return is_believed([&](RogueServer& server) {
      server.extensions().request().certificate(certificate).proof(key).finished();
    });
  };
  EXPECT_TRUE(with(certificate_, key_));
  EXPECT_FALSE(with(certificate_, read_key(theirs_.path / "node.key")));
  EXPECT_FALSE(with(read_der(theirs_.path / "node.pem"), read_key(theirs_.path / "node.key")));
  EXPECT_FALSE(with(read_der(ours_.path / "etcd.pem"), read_key(ours_.path / "etcd.key")));
  EXPECT_FALSE(with(authority_, read_key(ours_.path / "ca.key")));
  EXPECT_FALSE(with(certificate_of(signed_part_of(certificate_), key_), key_));
  EXPECT_FALSE(with({}, key_));
}

TEST_F(LeanHandshakes, AServerCanSkipNoStepOfItsProof) {
  const auto begun = [&](RogueServer& server) -> RogueServer& {
    return server.extensions().request().certificate(certificate_);
  };
  EXPECT_FALSE(is_believed([&](RogueServer& server) { server.finished(); }));
  EXPECT_FALSE(is_believed([&](RogueServer& server) { server.extensions().finished(); }));
  EXPECT_FALSE(is_believed([&](RogueServer& server) { begun(server).finished(); }));
  EXPECT_FALSE(is_believed([&](RogueServer& server) { begun(server).proof(key_); }));
  EXPECT_FALSE(
      is_believed([&](RogueServer& server) { begun(server).proof(key_, "client").finished(); }));
  EXPECT_FALSE(is_believed(
      [&](RogueServer& server) { begun(server).proof(key_).say(SSL3_MT_FINISHED, Digest{}); }));
  EXPECT_FALSE(
      is_believed([&](RogueServer& server) { begun(server).proof(key_).finished().finished(); }));
}

// No key at all counts as 32 zeros in the schedule.
TEST_F(LeanHandshakes, AServerCannotTakeAKeyThatItLacksOrThatWasNotOffered) {
  const auto believes = [](const std::shared_ptr<Tls>& tls, ByteView secret) {
    End caller(tls, TlsSide::kCaller);
    caller.hear(RogueServer(caller.speak(), secret).extensions().finished().answer());
    return caller.keys.has_value();
  };
  EXPECT_FALSE(believes(ours_.client(), Digest{}));
  const auto other = ours_.client();
  for (const auto& client : {client_, other}) Pair(client, node_).talk();
  const SharedKey ticket = client_->trust()->keyring().key_to_offer().value();
  EXPECT_TRUE(believes(client_, ticket.secret.view()));
  EXPECT_FALSE(believes(other, ticket.secret.view()));
  EXPECT_FALSE(believes(ours_.node(), ticket.secret.view()));
}

TEST_F(LeanHandshakes, ATicketDoesNotPassUnderTheNodesIdentity) {
  Pair(client_, node_).talk();
  SharedKey ticket = client_->trust()->keyring().key_to_offer().value();
  const auto is_refused = [&](const PublicKey& share) {
    End server(node_, TlsSide::kServer);
    server.hear(
        lean::CallersHello{{}, share, ticket.identity}.record(KeySchedule(ticket.secret.view())));
    return server.has_failed;
  };
  PublicKey share = KeyShare().public_key();
  EXPECT_FALSE(is_refused(share));
  share.back() ^= std::byte{1};
  EXPECT_TRUE(is_refused(share)) << "that point is not on the curve";
  ticket.identity.holder = {};
  EXPECT_TRUE(is_refused(KeyShare().public_key()));
}

TEST_F(LeanHandshakes, ACertificateIsRecognisedExactlyWhileOpenSslAcceptsIt) {
  const auto own =
      OwnAuthorities::in(pem_of(read_der(theirs_.path / "ca.pem")) + pem_of(authority_));
  const time_t end = own.value().verify(certificate_, time(nullptr)).value().trusted_until;
  const time_t begin = end - 365 * 86400 - 3600;
  for (const time_t now : {begin - 2, begin + 2, end - 1, end, end + 1}) {
    const bool is_valid = now > begin && now < end;
    EXPECT_EQ(own->verify(certificate_, now).has_value(), is_valid) << now - end;
    EXPECT_EQ(openssl_accepts(certificate_, authority_, now), is_valid) << now - end;
  }
}

// The authority signs each change, so only the reading of the fields can stop it.
TEST_F(LeanHandshakes, NoChangedCertificateIsRecognisedThatOpenSslRefuses) {
  const PrivateKey signer = read_key(ours_.path / "ca.key");
  const time_t now = time(nullptr);
  int recognised = 0;
  for (const bool changes_the_authority : {false, true}) {
    const ByteString original = signed_part_of(changes_the_authority ? authority_ : certificate_);
    for (size_t bit = 0; bit < 8 * original.size(); ++bit) {
      ByteString part = original;
      part[bit / 8] ^= std::byte{1} << bit % 8;
      const ByteString changed = certificate_of(part, signer);
      const ByteString& node = changes_the_authority ? certificate_ : changed;
      const ByteString& authority = changes_the_authority ? changed : authority_;
      const auto own = OwnAuthorities::in(pem_of(authority));
      if (!own || !own->verify(node, now)) continue;
      ++recognised;
      EXPECT_TRUE(openssl_accepts(node, authority, now)) << changes_the_authority << " " << bit;
    }
  }
  EXPECT_GT(recognised, 100) << "serials, dates and a node's own name may change";
}

TEST_F(LeanHandshakes, AFileWithAnythingElseIsLeftToOpenSsl) {
  const std::string own = pem_of(authority_);
  EXPECT_TRUE(OwnAuthorities::in("# The cluster's\n" + own + "\n"));
  for (const std::string& text : {std::string(), own + pem_of(certificate_),
                                  own + own.substr(0, 100), own.substr(0, 100) + "\n" + own})
    EXPECT_FALSE(OwnAuthorities::in(text)) << text;
}

}  // namespace
}  // namespace shardkeep
