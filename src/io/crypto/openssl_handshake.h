// OpenSSL's handshake, which suits every certificate and every peer.
#pragma once

#include "io/crypto/handshake.h"
#include "io/crypto/shared_key.h"

namespace shardkeep {

class OpenSslHandshake final : public Handshake {
 public:
  OpenSslHandshake(Tls& tls, TlsSide side, std::vector<std::byte>& output);
  OpenSslHandshake(const OpenSslHandshake&) = delete;

  Progress advance(ByteSpan& input) override;

 private:
  static const BIO_METHOD* bio_method();

  std::vector<std::byte>& output_;
  TrafficSecrets secrets_;
  std::optional<SharedKey> ticket_;
  TlsSession session_;
  ByteSpan input_;
};

}  // namespace shardkeep
