// The cipher that protects TLS records, from the library that runs it fastest on this processor.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>

#include "base/bytes.h"

namespace shardkeep {

// An authenticated cipher with one key, for one direction. A message is one `begin`, any number of
// calls of `update`, and one `finish`. Use it under an OpenSslUse.
class Aead {
 public:
  enum class Direction : uint8_t { kSeal, kOpen };
  using Nonce = std::array<std::byte, 12>;
  static constexpr size_t kTagBytes = 16;

  virtual ~Aead() = default;

  virtual void begin(const Nonce& nonce, ByteView associated) = 0;
  // `to` either is `from`, or does not overlap it.
  virtual void update(ByteView from, std::byte* to) = 0;
  // Sealing writes the tag. Opening returns whether the tag is right.
  [[nodiscard]] virtual bool finish(std::span<std::byte, kTagBytes> tag) = 0;
};

std::unique_ptr<Aead> make_aead(const EVP_CIPHER* cipher, ByteView key, Aead::Direction direction);

// One of the ciphers that `make_aead` chooses from. Null if the processor or the build lacks it.
std::unique_ptr<Aead> make_vaes_gcm_128(int vector_bits, ByteView key, Aead::Direction direction);

}  // namespace shardkeep
