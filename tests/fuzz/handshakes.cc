// No short or lean handshake succeeds at an end that has heard a changed byte. The input's first
// byte says who calls, its second how much arrives at once, and its third how much arrives
// unchanged. The rest is mixed into the messages that follow, and arrives by itself once both ends
// are silent.
#include "base/check.h"
#include "io/crypto/lean_handshake.h"
#include "io/crypto/openssl_handshake.h"
#include "tests/io/access/handshake_ends.h"

namespace shardkeep {
namespace {

struct MisledEnd {
  template <typename Begin>
  MisledEnd(Tls& tls, Begin begin) : handshake(begin(tls, sent)) {
    hear({}, {});
  }

  void hear(ByteSpan input, ByteView changes) {
    if (has_ended) return;
    for (size_t i = 0; i < changes.size(); ++i) input[i] ^= changes[i];
    const size_t offered = input.size();
    const auto outcome = handshake->advance(input);
    for (size_t i = 0; i < std::min(offered - input.size(), changes.size()); ++i) {
      // The standard says to ignore the version in front of a hello.
      const bool counts = heard_bytes + i != 1 && heard_bytes + i != 2;
      was_misled = was_misled || (counts && changes[i] != std::byte{0});
    }
    heard_bytes += offered - input.size();
    has_ended = !outcome || outcome->has_value();
    check(!outcome || !*outcome || !((*outcome)->was_abbreviated || (*outcome)->was_lean) ||
              !was_misled,
          "a changed handshake fails");
  }

  std::vector<std::byte> sent;
  std::unique_ptr<Handshake> handshake;
  size_t heard_bytes = 0;
  bool was_misled = false;
  bool has_ended = false;
};

std::unique_ptr<Handshake> call_with_openssl(Tls& tls, std::vector<std::byte>& output) {
  return std::make_unique<OpenSslHandshake>(tls, TlsSide::kCaller, output);
}

void converse(uint8_t kind, size_t most_at_once, ByteView changes) {
  static const Certificates files;
  static const std::shared_ptr<Tls> node = files.node();
  const std::shared_ptr<Tls> calling = kind % 4 == 1 ? files.client() : node;
  MisledEnd caller(*calling, kind % 2 == 0 ? call_with_openssl : call_leanly);
  MisledEnd server(*node, serve_leanly);
  for (MisledEnd *from = &caller, *to = &server; !from->sent.empty() || !changes.empty();
       std::swap(from, to)) {
    std::vector<std::byte> said = std::exchange(from->sent, {});
    if (said.empty()) said.resize(changes.size());
    for (ByteSpan rest = said; !rest.empty();) {
      const ByteSpan part = rest.first(std::min(most_at_once, rest.size()));
      const ByteView mixed = changes.first(std::min(part.size(), changes.size()));
      to->hear(part, mixed);
      rest = rest.subspan(part.size());
      changes = changes.subspan(mixed.size());
    }
  }
}

}  // namespace
}  // namespace shardkeep

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 3) return 0;
  const shardkeep::OpenSslUse use;
  std::vector<uint8_t> changes(size_t{4} * data[2]);
  changes.insert(changes.end(), data + 3, data + size);
  shardkeep::converse(data[0], size_t{1} + data[1], std::as_bytes(std::span(changes)));
  return 0;
}
