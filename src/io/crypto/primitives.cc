// OpenSSL 3 has deprecated the functions that go past its providers, and offers no others.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "io/crypto/primitives.h"

#include <openssl/hmac.h>
#include <unistd.h>

#include "base/check.h"

namespace shardkeep {
namespace {

using Point = Owned<EC_POINT, EC_POINT_clear_free>;

const EC_GROUP* curve() {
  static const EC_GROUP* const group = EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1);
  check(group != nullptr, "OpenSSL has the curve P-256");
  return group;
}

// OpenSSL refuses a point that is not on the curve, and every other has the group's prime order.
Point point_of(const PublicKey& key, BN_CTX* scratch) {
  Point point(EC_POINT_new(curve()));
  if (point && key[0] == std::byte{POINT_CONVERSION_UNCOMPRESSED} &&
      EC_POINT_oct2point(curve(), point.get(), octets_of(ByteView(key)), key.size(), scratch) == 1)
    return point;
  ERR_clear_error();
  return nullptr;
}

// Of the generator, if there is no `point`.
PublicKey multiple(const BIGNUM* factor, const EC_POINT* point, BN_CTX* scratch) {
  const Point product(EC_POINT_new(curve()));
  PublicKey key{};
  check(product &&
            EC_POINT_mul(curve(), product.get(), point ? nullptr : factor, point,
                         point ? factor : nullptr, scratch) == 1 &&
            EC_POINT_point2oct(curve(), product.get(), POINT_CONVERSION_UNCOMPRESSED,
                               octets_of(key), key.size(), scratch) == key.size(),
        "OpenSSL can multiply a point");
  return key;
}

}  // namespace

bool is_in_fips_mode() { return EVP_default_properties_is_fips_enabled(nullptr) != 0; }

Sha256::Sha256() { SHA256_Init(&state_); }

Sha256& Sha256::add(ByteView bytes) {
  SHA256_Update(&state_, bytes.data(), bytes.size());
  return *this;
}

Digest Sha256::digest() const {
  SHA256_CTX ended = state_;
  Digest digest{};
  SHA256_Final(octets_of(digest), &ended);
  return digest;
}

Digest hmac(ByteView key, ByteView text) {
  const auto keyed = [&](std::byte pad, ByteView rest) {
    std::array<std::byte, SHA256_CBLOCK> block{};
    check(key.size() <= block.size(), "a key fits into a block");
    copy_bytes(key, block);
    for (std::byte& byte : block) byte ^= pad;
    Sha256 hash;
    const Digest digest = hash.add(block).add(rest).digest();
    OPENSSL_cleanse(block.data(), block.size());
    OPENSSL_cleanse(&hash, sizeof hash);
    return digest;
  };
  return keyed(std::byte{0x5c}, keyed(std::byte{0x36}, text));
}

Digest hmac_as_the_host_allows(ByteView key, ByteView text) {
  if (!is_in_fips_mode()) return hmac(key, text);
  Digest signature{};
  check(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), octets_of(text), text.size(),
             octets_of(signature), nullptr) != nullptr,
        "OpenSSL can sign");
  return signature;
}

bool is_on_the_curve(const PublicKey& key) { return point_of(key, nullptr) != nullptr; }

// The bits come straight from the kernel, so the two sides of a fork never draw the same.
KeyShare::KeyShare() {
  BIGNUM* key = private_key_.get();
  check(scratch_ && key != nullptr, "OpenSSL has memory for a key");
  BN_set_flags(key, BN_FLG_CONSTTIME);
  Digest bits{};
  do {
    check(getentropy(bits.data(), bits.size()) == 0 &&
              BN_bin2bn(octets_of(bits), bits.size(), key) != nullptr,
          "the kernel gives random numbers");
  } while (BN_is_zero(key) == 1 || BN_cmp(key, EC_GROUP_get0_order(curve())) >= 0);
  OPENSSL_cleanse(bits.data(), bits.size());
  public_key_ = multiple(key, nullptr, scratch_.get());
}

// The secret is the product's first coordinate (RFC 8446, section 7.4.2).
std::optional<TrafficSecret> KeyShare::secret_with(const PublicKey& theirs) const {
  const Point point = point_of(theirs, scratch_.get());
  if (!point) return std::nullopt;
  PublicKey product = multiple(private_key_.get(), point.get(), scratch_.get());
  const auto secret = TrafficSecret::of(ByteView(product).subspan(1, sizeof(Digest)));
  OPENSSL_cleanse(product.data(), product.size());
  return secret;
}

bool is_signed_by(const PublicKey& signer, ByteView text, ByteView signature) {
  const Point point = point_of(signer, nullptr);
  const Owned<EC_KEY, EC_KEY_free> key(EC_KEY_new());
  Digest digest = Sha256().add(text).digest();
  const bool is_right = point && key && EC_KEY_set_group(key.get(), curve()) == 1 &&
                        EC_KEY_set_public_key(key.get(), point.get()) == 1 &&
                        ECDSA_verify(0, octets_of(digest), digest.size(), octets_of(signature),
                                     static_cast<int>(signature.size()), key.get()) == 1;
  if (!is_right) ERR_clear_error();
  return is_right;
}

}  // namespace shardkeep
