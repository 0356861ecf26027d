// One end of a handshake of TLS 1.3, which runs on bytes in memory and gives the keys for what
// follows. It is a short one if the caller has a shared key that the server accepts, and otherwise
// has certificates.
#pragma once

#include <memory>
#include <vector>

#include "io/crypto/records.h"
#include "io/crypto/tls.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Use it under an OpenSslUse.
class Handshake {
 public:
  struct Outcome {
    RecordCipher sealer;
    RecordCipher opener;
    bool peer_is_authenticated;
    bool was_abbreviated;  // A ticket or the nodes' shared key stood in for the certificates.
    bool was_lean = false;
  };
  using Progress = Result<std::optional<Outcome>>;

  // A lean caller's only error. It has told the server nothing, and should call again on a new
  // connection, where OpenSSL will either get through or say what is wrong.
  static constexpr ErrorCode kCallAgain = ErrorCode::kInDoubt;

  // Begins a lean handshake where it can, and otherwise OpenSSL's. What must be sent to the peer is
  // appended to `output`, also the alert after a failure.
  static std::unique_ptr<Handshake> begin(Tls& tls, TlsSide side, std::vector<std::byte>& output);
  virtual ~Handshake() = default;

  // Takes from the front of `input` what belongs to the handshake, which is all of it unless the
  // handshake ends. Gives nothing while it needs more. Do not call it after it has ended.
  virtual Progress advance(ByteSpan& input) = 0;
};

}  // namespace shardkeep
