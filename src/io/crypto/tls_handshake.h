// Runs OpenSSL's handshake on bytes in memory, and hands over the keys for what follows.
#pragma once

#include <string>
#include <vector>

#include "io/crypto/records.h"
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
  TlsHandshake(TlsSession session, std::vector<std::byte>& output);
  TlsHandshake(const TlsHandshake&) = delete;

  // Takes from the front of `input` what belongs to the handshake, which is all of it unless the
  // handshake ends. Gives nothing while it needs more.
  Result<std::optional<Outcome>> advance(ByteSpan& input);

  // A ticket comes, if at all, in the server's first record after a full handshake.
  bool may_bring_ticket() const;
  void read_ticket(ByteSpan record);

 private:
  static const BIO_METHOD* bio_method();

  TrafficSecrets secrets_;
  TlsSession session_;
  ByteSpan input_;
  std::vector<std::byte>& output_;
};

}  // namespace shardkeep
