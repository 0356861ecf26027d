#include "io/crypto/handshake.h"

#include "io/crypto/lean_handshake.h"
#include "io/crypto/openssl_handshake.h"

namespace shardkeep {

std::unique_ptr<Handshake> Handshake::begin(Tls& tls, TlsSide side,
                                            std::vector<std::byte>& output) {
  std::unique_ptr<Handshake> lean;
  if (tls.allows_lean_handshakes()) {
    if (side == TlsSide::kServer) return serve_leanly(tls, output);
    if (!tls.leaves_calls_to_openssl()) lean = call_leanly(tls, output);
  }
  return lean ? std::move(lean) : std::make_unique<OpenSslHandshake>(tls, side, output);
}

}  // namespace shardkeep
