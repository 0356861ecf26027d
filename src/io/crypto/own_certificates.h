// Recognises certificates that are exactly as `shardkeep certs` makes them, which spares a new
// client the start of OpenSSL's general verifier. It never refuses one: whatever it does not
// recognise, for any reason, is left to OpenSSL.
#pragma once

#include <ctime>

#include "io/crypto/layout.h"
#include "io/crypto/primitives.h"

namespace shardkeep {

// Use it under an OpenSslUse.
class OwnAuthorities {
 public:
  struct Node {
    PublicKey key{};
    time_t trusted_until = 0;
  };

  // Gives nothing unless the text of a ca.pem has such authorities, and nothing else.
  static std::optional<OwnAuthorities> in(std::string_view pem);

  // In DER.
  const std::vector<ByteString>& certificates() const { return certificates_; }
  // Gives nothing unless one of them has issued `certificate` to a node, and both are valid `now`.
  std::optional<Node> verify(ByteView certificate, time_t now) const;

 private:
  std::vector<ByteString> certificates_;
};

}  // namespace shardkeep
