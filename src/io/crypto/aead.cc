#include "io/crypto/aead.h"

#ifdef SHARDKEEP_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its old names collide with OpenSSL's.
#include <cpuid.h>
#include <intel-ipsec-mb.h>
#endif

#include <cstring>

#include "base/check.h"
#include "io/crypto/primitives.h"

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
// The library's AES-128-GCM for one width of vectors.
struct GcmCode {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t seal;
  aes_gcm_enc_dec_update_t open;
  aes_gcm_enc_dec_finalize_t finish_sealing;
  aes_gcm_enc_dec_finalize_t finish_opening;
};

// The library exports these, but its header offers them only through a table of all its algorithms.
// Filling that takes a new process 0.7 ms. It also leaves VAES unused on a processor without GFNI,
// such as Zen 3, although GCM needs none.
#define SHARDKEEP_GCM_CODE(name, kind)                                                   \
  extern "C" {                                                                           \
  std::remove_pointer_t<aes_gcm_pre_t> aes_gcm_pre_128_##kind;                           \
  std::remove_pointer_t<aes_gcm_init_t> aes_gcm_init_128_##kind;                         \
  std::remove_pointer_t<aes_gcm_enc_dec_update_t> aes_gcm_enc_128_update_##kind;         \
  std::remove_pointer_t<aes_gcm_enc_dec_update_t> aes_gcm_dec_128_update_##kind;         \
  std::remove_pointer_t<aes_gcm_enc_dec_finalize_t> aes_gcm_enc_128_finalize_##kind;     \
  std::remove_pointer_t<aes_gcm_enc_dec_finalize_t> aes_gcm_dec_128_finalize_##kind;     \
  }                                                                                      \
  constexpr GcmCode name{aes_gcm_pre_128_##kind,          aes_gcm_init_128_##kind,       \
                         aes_gcm_enc_128_update_##kind,   aes_gcm_dec_128_update_##kind, \
                         aes_gcm_enc_128_finalize_##kind, aes_gcm_dec_128_finalize_##kind};

SHARDKEEP_GCM_CODE(kCodeFor512Bits, vaes_avx512)
#if IMB_VERSION_NUM >= IMB_VERSION(2, 0, 0)
SHARDKEEP_GCM_CODE(kCodeFor256Bits, vaes_avx2)
#endif

// Without VAES the library is hardly faster than OpenSSL.
const GcmCode* gcm_code(int vector_bits) {
  static const bool has_vaes = [] {
    unsigned a = 0, b = 0, c = 0, d = 0;
    return __get_cpuid_count(7, 0, &a, &b, &c, &d) != 0 && (c & bit_VAES) != 0;
  }();
  if (!has_vaes || !__builtin_cpu_supports("vpclmulqdq")) return nullptr;
#if IMB_VERSION_NUM >= IMB_VERSION(2, 0, 0)
  if (vector_bits == 256 && __builtin_cpu_supports("avx2")) return &kCodeFor256Bits;
#endif
  const bool has_512_bits = __builtin_cpu_supports("avx512vl") &&
                            __builtin_cpu_supports("avx512bw") &&
                            __builtin_cpu_supports("avx512dq");
  return vector_bits == 512 && has_512_bits ? &kCodeFor512Bits : nullptr;
}

class VaesGcm128 final : public Aead {
 public:
  VaesGcm128(const GcmCode& code, ByteView key, Direction direction)
      : code_(code), seals_(direction == Direction::kSeal) {
    code_.expand_key(key.data(), &key_);
  }
  ~VaesGcm128() override { explicit_bzero(&key_, sizeof key_); }

  void begin(const Nonce& nonce, ByteView associated) override {
    code_.begin(&key_, &state_, raw(nonce.data()), raw(associated.data()), associated.size());
  }

  // Plaintext is seldom in a cache, and the cipher's loop is too long for the processor to load
  // ahead of it. The hints run past the end, where the next record usually continues. They load
  // only the second-level cache, since a Xeon's first has too few buffers for so many misses.
  void update(ByteView from, std::byte* to) override {
    constexpr size_t kStepBytes = 3 * kKiB;  // Four rounds of the library's widest loop.
    constexpr size_t kAheadBytes = 8 * kKiB;
    constexpr size_t kCacheLineBytes = 64;
    const auto cipher = seals_ ? code_.seal : code_.open;
    const bool is_long = from.size() > kAheadBytes;
    while (!from.empty()) {
      const size_t bytes = from.size() < 2 * kStepBytes ? from.size() : kStepBytes;
      const std::byte* plain = seals_ ? from.data() : to;
      for (size_t at = 0; is_long && at < bytes; at += kCacheLineBytes) {
        __builtin_prefetch(plain + kAheadBytes + at, /*rw=*/0, /*locality=*/2);
      }
      cipher(&key_, &state_, raw(to), raw(from.data()), bytes);
      from = from.subspan(bytes);
      to += bytes;
    }
  }

  bool finish(std::span<std::byte, kTagBytes> tag) override {
    if (seals_) {
      code_.finish_sealing(&key_, &state_, raw(tag.data()), kTagBytes);
      return true;
    }
    std::array<uint8_t, kTagBytes> right{};
    code_.finish_opening(&key_, &state_, right.data(), kTagBytes);
    return CRYPTO_memcmp(right.data(), tag.data(), kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data state_{};
  const GcmCode& code_;
  const bool seals_;
};
#endif

}  // namespace

std::unique_ptr<Aead> make_vaes_gcm_128([[maybe_unused]] int vector_bits,
                                        [[maybe_unused]] ByteView key,
                                        [[maybe_unused]] Aead::Direction direction) {
#ifdef SHARDKEEP_HAS_IPSEC_MB
  if (const GcmCode* code = gcm_code(vector_bits)) {
    return std::make_unique<VaesGcm128>(*code, key, direction);
  }
#endif
  return nullptr;
}

// OpenSSL 3.0 does not use VAES, and later releases only with AVX-512. A host in FIPS mode allows
// no other library.
std::unique_ptr<Aead> make_aead(const EVP_CIPHER* cipher, ByteView key, Aead::Direction direction) {
  if (EVP_CIPHER_get_nid(cipher) == NID_aes_128_gcm && !is_in_fips_mode()) {
    for (const int vector_bits : {512, 256}) {
      if (auto fast = make_vaes_gcm_128(vector_bits, key, direction)) return fast;
    }
  }
  return std::make_unique<OpenSslAead>(cipher, key, direction);
}

}  // namespace shardkeep
