// A client recognises no certificate that OpenSSL refuses, and believes no server that lacks a
// node's key. The input's first byte says what the rest is mixed into: the signed part of a node's
// certificate or of its authority's, which is then signed again, or what a rogue server says.
#include "io/crypto/own_certificates.h"
#include "tests/io/access/forgeries.h"
#include "tests/io/access/handshake_ends.h"

namespace shardkeep {
namespace {

struct Cluster {
  Certificates files;
  const ByteString node = read_der(files.path / "node.pem");
  const ByteString authority = read_der(files.path / "ca.pem");
  const PrivateKey authority_key = read_key(files.path / "ca.key");
  const PrivateKey stranger_key = read_key(files.path / "etcd.key");
};

// The first two bytes say how much stays unchanged. What reaches beyond the end is appended.
ByteString mixed(ByteView original, ByteView input) {
  Fields fields(input);
  size_t at = fields.number(2) % (original.size() + 1);
  ByteString result = joined({original});
  result.resize(std::max(result.size(), at + fields.rest().size()));
  for (const std::byte change : fields.rest()) result[at++] ^= change;
  return result;
}

void compare_with_openssl(ByteView node, ByteView authority) {
  const time_t now = time(nullptr);
  const auto own = OwnAuthorities::in(pem_of(authority));
  check(!own || !own->verify(node, now) || openssl_accepts(node, authority, now),
        "OpenSSL accepts what is recognised");
}

void pose_as_a_node(const Cluster& cluster, ByteView input) {
  End caller(cluster.files.client(), TlsSide::kCaller);
  RogueServer server(caller.speak());
  const ByteString chain = sized(3, {sized(3, {cluster.node}), bytes_in("00 00")});
  const ByteString usual =
      joined({lean::message(SSL3_MT_ENCRYPTED_EXTENSIONS,
                            sized(2, {bytes_in("ff 53"), sized(2, {ByteString(80)})})),
              lean::message(SSL3_MT_CERTIFICATE_REQUEST, bytes_in("00 00 00")),
              lean::message(SSL3_MT_CERTIFICATE, joined({bytes_in("00"), chain}))});
  caller.hear(server.say(mixed(usual, input)).proof(cluster.stranger_key).finished().answer());
  check(!caller.keys && caller.sent.empty() && caller.tls->wants_a_ticket(),
        "a rogue server gains nothing");
}

void try_one(uint8_t target, ByteView input) {
  static const Cluster cluster;
  const auto changed = [&](ByteView der) {
    return certificate_of(mixed(signed_part_of(der), input), cluster.authority_key);
  };
  if (target == 0) compare_with_openssl(changed(cluster.node), cluster.authority);
  if (target == 1) compare_with_openssl(cluster.node, changed(cluster.authority));
  if (target == 2) pose_as_a_node(cluster, input);
}

}  // namespace
}  // namespace shardkeep

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 1 || size > 8 * shardkeep::kKiB) return 0;
  const shardkeep::OpenSslUse use;
  shardkeep::try_one(data[0] % 3, std::as_bytes(std::span(data + 1, size - 1)));
  return 0;
}
