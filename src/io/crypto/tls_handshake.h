// Runs OpenSSL's handshake on bytes in memory, and hands over the keys for what follows. It is a
// short one if the caller has a shared key that the server accepts, and otherwise has certificates.
#pragma once

#include <string>
#include <vector>

#include "io/crypto/shared_key.h"
#include "io/crypto/tls.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Use it under an OpenSslUse.
class TlsHandshake {
 public:
  struct Outcome {
    RecordCipher sealer;
    RecordCipher opener;
    bool peer_is_authenticated;
    bool was_abbreviated;  // A ticket or the nodes' shared key stood in for the certificates.
  };

  // What must be sent to the peer is appended to `output`, also the alert after a failure.
  TlsHandshake(Tls& tls, TlsSide side, std::vector<std::byte>& output);
  TlsHandshake(const TlsHandshake&) = delete;

  // Takes from the front of `input` what belongs to the handshake, which is all of it unless the
  // handshake ends. Gives nothing while it needs more. Do not call it after it has ended.
  Result<std::optional<Outcome>> advance(ByteSpan& input);

 private:
  static const BIO_METHOD* bio_method();

  std::vector<std::byte>& output_;
  TrafficSecrets secrets_;
  std::optional<SharedKey> ticket_;
  TlsSession session_;
  ByteSpan input_;
};

}  // namespace shardkeep
