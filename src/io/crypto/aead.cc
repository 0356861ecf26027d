#include "io/crypto/aead.h"

#ifdef SHARDKEEP_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its old names collide with OpenSSL's.
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"
#include "io/crypto/openssl.h"

namespace shardkeep {
namespace {

const uint8_t* raw(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* raw(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class OpenSslAead final : public Aead {
 public:
  OpenSslAead(const EVP_CIPHER* cipher, ByteView key, Direction direction)
      : seals_(direction == Direction::kSeal) {
    expect(EVP_CipherInit_ex2(context_.get(), cipher, raw(key.data()), {}, seals_ ? 1 : 0, {}));
  }

  void begin(const Nonce& nonce, ByteView associated) override {
    expect(EVP_CipherInit_ex2(context_.get(), {}, {}, raw(nonce.data()), -1, {}));
    update(associated, nullptr);
  }

  void update(ByteView from, std::byte* to) override {
    int bytes = 0;
    expect(EVP_CipherUpdate(context_.get(), raw(to), &bytes, raw(from.data()),
                            static_cast<int>(from.size())));
  }

  bool finish(std::span<std::byte, kTagBytes> tag) override {
    const auto pass_tag = [&](int order) {
      return EVP_CIPHER_CTX_ctrl(context_.get(), order, kTagBytes, tag.data()) == 1;
    };
    int bytes = 0;
    return (seals_ || pass_tag(EVP_CTRL_AEAD_SET_TAG)) &&
           EVP_CipherFinal_ex(context_.get(), raw(tag.data()), &bytes) == 1 &&
           (!seals_ || pass_tag(EVP_CTRL_AEAD_GET_TAG));
  }

 private:
  static void expect(int outcome) { check(outcome == 1, "OpenSSL can run its own cipher"); }

  const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  const bool seals_;
};

#ifdef SHARDKEEP_HAS_IPSEC_MB
// The library exports these, but its header offers them only through a table of all its algorithms.
// Filling that takes a new process 0.7 ms.
extern "C" {
std::remove_pointer_t<aes_gcm_pre_t> aes_gcm_pre_128_vaes_avx512;
std::remove_pointer_t<aes_gcm_init_t> aes_gcm_init_128_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_update_t> aes_gcm_enc_128_update_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_update_t> aes_gcm_dec_128_update_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_finalize_t> aes_gcm_enc_128_finalize_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_finalize_t> aes_gcm_dec_128_finalize_vaes_avx512;
}

// Without VAES the library is no faster. It reads only what the processor has, and not what the
// kernel has enabled.
bool has_vaes() {
  constexpr uint64_t kNeeded = IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  static const bool has =
      __builtin_cpu_supports("avx512f") && (imb_get_feature_flags() & kNeeded) == kNeeded;
  return has;
}

class VaesGcm128 final : public Aead {
 public:
  VaesGcm128(ByteView key, Direction direction) : seals_(direction == Direction::kSeal) {
    aes_gcm_pre_128_vaes_avx512(key.data(), &key_);
  }
  ~VaesGcm128() override { imb_clear_mem(&key_, sizeof key_); }

  void begin(const Nonce& nonce, ByteView associated) override {
    aes_gcm_init_128_vaes_avx512(&key_, &state_, raw(nonce.data()), raw(associated.data()),
                                 associated.size());
  }

  // Plaintext is seldom in a cache, and the cipher's loop is too long for the processor to load
  // ahead of it. The hints run past the end, where the next record usually continues.
  void update(ByteView from, std::byte* to) override {
    constexpr size_t kStepBytes = 3 * kKiB;  // Four rounds of the library's widest loop.
    constexpr size_t kAheadBytes = 8 * kKiB;
    constexpr size_t kCacheLineBytes = 64;
    const auto cipher =
        seals_ ? aes_gcm_enc_128_update_vaes_avx512 : aes_gcm_dec_128_update_vaes_avx512;
    const bool is_long = from.size() > kAheadBytes;
    while (!from.empty()) {
      const size_t bytes = from.size() < 2 * kStepBytes ? from.size() : kStepBytes;
      const std::byte* plain = seals_ ? from.data() : to;
      for (size_t at = 0; is_long && at < bytes; at += kCacheLineBytes) {
        __builtin_prefetch(plain + kAheadBytes + at);
      }
      cipher(&key_, &state_, raw(to), raw(from.data()), bytes);
      from = from.subspan(bytes);
      to += bytes;
    }
  }

  bool finish(std::span<std::byte, kTagBytes> tag) override {
    if (seals_) {
      aes_gcm_enc_128_finalize_vaes_avx512(&key_, &state_, raw(tag.data()), kTagBytes);
      return true;
    }
    std::array<uint8_t, kTagBytes> right{};
    aes_gcm_dec_128_finalize_vaes_avx512(&key_, &state_, right.data(), kTagBytes);
    return CRYPTO_memcmp(right.data(), tag.data(), kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data state_{};
  const bool seals_;
};
#endif

}  // namespace

// OpenSSL 3.0 does not use VAES. A host in FIPS mode allows no other library.
std::unique_ptr<Aead> make_aead(const EVP_CIPHER* cipher, ByteView key, Aead::Direction direction) {
#ifdef SHARDKEEP_HAS_IPSEC_MB
  if (EVP_CIPHER_get_nid(cipher) == NID_aes_128_gcm && has_vaes() &&
      EVP_default_properties_is_fips_enabled(nullptr) == 0) {
    return std::make_unique<VaesGcm128>(key, direction);
  }
#endif
  return std::make_unique<OpenSslAead>(cipher, key, direction);
}

}  // namespace shardkeep
