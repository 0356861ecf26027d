// The handshake of TLS 1.3 with a pre-shared key and a fresh key exchange (RFC 8446, psk_dhe_ke).
// OpenSSL's own costs several times as much as its arithmetic, and a resume makes fifteen.
//
// Nothing is negotiated, and nothing is parsed. Each message has one layout, and is accepted only
// if it equals the message that this end builds from the same random fields.
#pragma once

#include "io/crypto/key_schedule.h"
#include "io/crypto/shared_key.h"

namespace shardkeep {

// Use it under an OpenSslUse.
class ShortHandshake {
 public:
  enum class Progress : uint8_t {
    kNeedsMore,
    kDone,
    kNotShort,  // The caller's first record begins another kind of handshake.
    kDeclined,  // The server lacks the key, and has said so. A full handshake follows.
    kFailed,
  };
  static constexpr size_t kMaxRecordBytes = 2 * kKiB;

  // What must be sent to the peer is appended to `output`. Without a key to offer, it serves.
  ShortHandshake(std::shared_ptr<Keyring> keys, const std::optional<SharedKey>& offered,
                 std::vector<std::byte>& output);

  // Takes the peer's next record, and may overwrite it. Call it only while it needs more.
  Progress take(ByteSpan record);

  // Once it is done:
  const SSL_CIPHER* suite() const { return keys_->suite(); }
  const TrafficSecrets& secrets() const { return application_; }
  bool peer_is_node() const { return peer_is_node_; }

 private:
  Progress on_client_hello(ByteSpan record);
  Progress on_server_hello(ByteSpan record);
  Progress on_extensions(ByteSpan record);
  Progress on_servers_finished(ByteSpan record);
  Progress on_callers_finished(ByteSpan record);

  Progress answer(const KeyGroup& group, ByteView callers_share);
  TrafficSecret begin_schedule(const SharedKey& key, ByteView client_hello);
  std::vector<std::byte> finished(const TrafficSecret& of_sender);
  void send(RecordCipher& sealer, ByteView message);
  bool receive(ByteSpan record, ByteView expected);

  std::shared_ptr<Keyring> keys_;
  std::vector<std::byte>& output_;
  Progress (ShortHandshake::*next_)(ByteSpan) = &ShortHandshake::on_client_hello;
  const KeyGroup* group_ = nullptr;
  std::optional<KeyExchange> exchange_;
  std::optional<KeySchedule> schedule_;
  std::optional<RecordCipher> opener_;
  TrafficSecrets handshake_;
  TrafficSecrets application_;
  bool peer_is_node_ = false;
};

}  // namespace shardkeep
