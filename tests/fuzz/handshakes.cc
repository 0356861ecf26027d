// No short handshake succeeds at an end that has heard a changed byte. The input's first byte says
// how much arrives at once, and its second how much arrives unchanged. The rest is mixed into the
// messages that follow, and arrives by itself once both ends are silent.
#include <unistd.h>

#include "base/check.h"
#include "io/crypto/certificates.h"
#include "io/crypto/tls_handshake.h"

namespace shardkeep {
namespace {

Tls& node() {
  static const std::shared_ptr<Tls> tls = [] {
    const auto folder =
        std::filesystem::temp_directory_path() / ("fuzz-handshakes-" + std::to_string(getpid()));
    check(make_certificates(folder, {}).ok(), "certificates can be made");
    auto loaded = *Tls::for_node(folder);
    remove_all(folder);
    return loaded;
  }();
  return *tls;
}

struct End {
  explicit End(TlsSide side) : handshake(node(), side, sent) { hear({}, {}); }

  void hear(ByteSpan input, ByteView changes) {
    if (has_ended) return;
    for (size_t i = 0; i < changes.size(); ++i) input[i] ^= changes[i];
    const size_t offered = input.size();
    const auto outcome = handshake.advance(input);
    for (size_t i = 0; i < std::min(offered - input.size(), changes.size()); ++i) {
      // The standard says to ignore the version in front of a hello.
      const bool counts = heard_bytes + i != 1 && heard_bytes + i != 2;
      was_misled = was_misled || (counts && changes[i] != std::byte{0});
    }
    heard_bytes += offered - input.size();
    has_ended = !outcome || outcome->has_value();
    check(!outcome || !*outcome || !(*outcome)->was_abbreviated || !was_misled,
          "a changed handshake fails");
  }

  std::vector<std::byte> sent;
  TlsHandshake handshake;
  size_t heard_bytes = 0;
  bool was_misled = false;
  bool has_ended = false;
};

void converse(size_t most_at_once, ByteView changes) {
  End caller(TlsSide::kCaller);
  End server(TlsSide::kServer);
  for (End *from = &caller, *to = &server; !from->sent.empty() || !changes.empty();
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
  if (size < 2) return 0;
  const shardkeep::OpenSslUse use;
  std::vector<uint8_t> changes(size_t{2} * data[1]);
  changes.insert(changes.end(), data + 2, data + size);
  shardkeep::converse(size_t{1} + data[0], std::as_bytes(std::span(changes)));
  return 0;
}
