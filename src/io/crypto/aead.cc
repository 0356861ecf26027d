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
// Intel's table of functions, or null if the processor lacks VAES, without which it is no faster.
IMB_MGR* vaes_functions() {
  static IMB_MGR* const functions = []() -> IMB_MGR* {
    constexpr uint64_t kNeeded = IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
    // The library reads only what the processor has, and not what the kernel has enabled.
    if (!__builtin_cpu_supports("avx512f") || (imb_get_feature_flags() & kNeeded) != kNeeded) {
      return nullptr;
    }
    IMB_MGR* made = alloc_mb_mgr(0);
    if (made != nullptr) init_mb_mgr_avx512(made);
    return made;
  }();
  return functions;
}

class VaesGcm128 final : public Aead {
 public:
  VaesGcm128(ByteView key, Direction direction) : seals_(direction == Direction::kSeal) {
    functions_->gcm128_pre(key.data(), &key_);
  }
  ~VaesGcm128() override { imb_clear_mem(&key_, sizeof key_); }

  void begin(const Nonce& nonce, ByteView associated) override {
    functions_->gcm128_init(&key_, &state_, raw(nonce.data()), raw(associated.data()),
                            associated.size());
  }

  void update(ByteView from, std::byte* to) override {
    (seals_ ? functions_->gcm128_enc_update : functions_->gcm128_dec_update)(
        &key_, &state_, raw(to), raw(from.data()), from.size());
  }

  bool finish(std::span<std::byte, kTagBytes> tag) override {
    if (seals_) {
      functions_->gcm128_enc_finalize(&key_, &state_, raw(tag.data()), kTagBytes);
      return true;
    }
    std::array<uint8_t, kTagBytes> right{};
    functions_->gcm128_dec_finalize(&key_, &state_, right.data(), kTagBytes);
    return CRYPTO_memcmp(right.data(), tag.data(), kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data state_{};
  const IMB_MGR* const functions_ = vaes_functions();
  const bool seals_;
};
#endif

}  // namespace

// OpenSSL 3.0 does not use VAES. A host in FIPS mode allows no other library.
std::unique_ptr<Aead> make_aead(const EVP_CIPHER* cipher, ByteView key, Aead::Direction direction) {
#ifdef SHARDKEEP_HAS_IPSEC_MB
  if (EVP_CIPHER_get_nid(cipher) == NID_aes_128_gcm && vaes_functions() != nullptr &&
      EVP_default_properties_is_fips_enabled(nullptr) == 0) {
    return std::make_unique<VaesGcm128>(key, direction);
  }
#endif
  return std::make_unique<OpenSslAead>(cipher, key, direction);
}

}  // namespace shardkeep
