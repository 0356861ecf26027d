// Protects the records of a TLS 1.3 connection after its handshake (RFC 8446, section 5.2).
//
// The handshake hands over the traffic secrets, as it would to the kernel's TLS. OpenSSL's own
// records would cost three more copies of every byte, and a slower cipher.
#pragma once

#include <openssl/ssl.h>

#include <optional>

#include "io/crypto/aead.h"

namespace shardkeep {

enum class RecordType : uint8_t { kAlert = 21, kHandshake = 22, kData = 23 };

inline constexpr size_t kRecordHeaderBytes = 5;
inline constexpr size_t kMaxRecordContentBytes = 16 * kKiB;
// What sealing adds to the content: the header, the type and the tag.
inline constexpr size_t kRecordOverheadBytes = kRecordHeaderBytes + 1 + Aead::kTagBytes;
inline constexpr size_t kMaxRecordBytes = kMaxRecordContentBytes + kRecordOverheadBytes;

// A traffic secret, which is wiped when it is destroyed.
struct TrafficSecret {
  static TrafficSecret of(ByteView bytes);
  ~TrafficSecret();
  ByteView view() const { return {bytes.data(), size}; }

  std::array<std::byte, EVP_MAX_MD_SIZE> bytes{};
  size_t size = 0;
};

struct TrafficSecrets {
  TrafficSecret of_caller;
  TrafficSecret of_server;
};

// The first is called once for a context. The second then makes a session's handshake fill `into`.
void allow_taking_secrets(SSL_CTX* context);
void take_secrets(SSL* session, TrafficSecrets& into);

// The size of the record that begins with this header, or nothing if no protected record does.
std::optional<size_t> record_size(std::span<const std::byte, kRecordHeaderBytes> header);

// Stands for TLS_AES_128_GCM_SHA256 where OpenSSL has made no session to name it.
inline constexpr const SSL_CIPHER* kLeanSuite = nullptr;

// One direction of a connection. Use it under an OpenSslUse.
class RecordCipher {
 public:
  struct Opened {
    RecordType type;
    size_t bytes;
  };

  // `records` is how many OpenSSL has protected with this secret already.
  RecordCipher(const SSL_CIPHER* suite, const TrafficSecret& secret, Aead::Direction direction,
               uint64_t records = 0);

  // Writes one record, whose content is these parts, and returns its end.
  std::byte* seal(RecordType type, std::span<const ByteView> parts, std::byte* to);

  // Decrypts a whole record. `to` is either just after its header, or apart from it and large
  // enough for `opened_size`. Gives nothing if the record is forged, and `to` then holds garbage.
  std::optional<Opened> open(ByteSpan record, std::byte* to);
  static size_t opened_size(ByteView record) { return record.size() - kRecordOverheadBytes + 1; }

  // Whether the key has protected as much as is safe (section 5.5).
  bool is_worn() const { return records_ >= uint64_t{1} << 24; }
  // Moves on to the next secret, as a KeyUpdate message announces.
  void update_key();

 private:
  void derive_key();
  void expand(std::string_view label, ByteSpan into) const;
  void begin(ByteView header);

  const SSL_CIPHER* suite_;
  TrafficSecret secret_;
  Aead::Direction direction_;
  uint64_t records_;
  Aead::Nonce iv_{};
  std::unique_ptr<Aead> aead_;
};

}  // namespace shardkeep
