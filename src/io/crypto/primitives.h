// SHA-256 and the curve P-256, from those functions of OpenSSL that need none of its providers.
// Starting the providers takes a new process 2 ms, and each use then looks its algorithm up by
// name.
#pragma once

#include <openssl/ec.h>
#include <openssl/sha.h>

#include <array>
#include <optional>

#include "base/bytes.h"
#include "io/crypto/openssl.h"
#include "io/crypto/records.h"

namespace shardkeep {

// Use all of these under an OpenSslUse.

// A host in this mode allows only its certified provider, and so nothing of this file.
bool is_in_fips_mode();

using Digest = std::array<std::byte, SHA256_DIGEST_LENGTH>;

class Sha256 {
 public:
  Sha256();
  Sha256& add(ByteView bytes);
  // Of all that has been added. More may follow.
  Digest digest() const;

 private:
  SHA256_CTX state_{};
};

// RFC 2104.
Digest hmac(ByteView key, ByteView text);
// The same, but from the certified provider if the host demands that.
Digest hmac_as_the_host_allows(ByteView key, ByteView text);

// A point of P-256 in the uncompressed form.
using PublicKey = std::array<std::byte, 65>;
bool is_on_the_curve(const PublicKey& key);

// One end's part in one exchange of keys.
class KeyShare {
 public:
  KeyShare();
  const PublicKey& public_key() const { return public_key_; }
  // Gives nothing unless `theirs` is a point of the curve.
  std::optional<TrafficSecret> secret_with(const PublicKey& theirs) const;

 private:
  Owned<BN_CTX, BN_CTX_free> scratch_{BN_CTX_new()};
  Owned<BIGNUM, BN_clear_free> private_key_{BN_new()};
  PublicKey public_key_{};
};

// ECDSA with SHA-256. The signature is in DER.
bool is_signed_by(const PublicKey& signer, ByteView text, ByteView signature);

}  // namespace shardkeep
