// Holds each cipher that this processor can run to OpenSSL's AES-128-GCM.
#include <gtest/gtest.h>

#include "base/runtime.h"
#include "io/crypto/aead.h"
#include "io/crypto/openssl.h"

namespace shardkeep {
namespace {

using Key = std::array<std::byte, 16>;
using Tag = std::array<std::byte, Aead::kTagBytes>;
using Text = std::vector<std::byte>;

constexpr int kChosenWidth = 0;

// The parameter is the width of the vectors.
class Gcm : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    change_key();
    if (!sealer) GTEST_SKIP() << "this processor or build lacks that cipher";
  }

  std::unique_ptr<Aead> make(Aead::Direction direction) const {
    return GetParam() == kChosenWidth ? make_aead(EVP_aes_128_gcm(), key, direction)
                                      : make_vaes_gcm_128(GetParam(), key, direction);
  }

  void scramble(ByteSpan bytes) {
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.next());
  }

  void change_key() {
    scramble(key);
    sealer = make(Aead::Direction::kSeal);
    opener = make(Aead::Direction::kOpen);
  }

  void draw_message(size_t size, size_t associated_size) {
    scramble(nonce);
    scramble(associated = Text(associated_size));
    scramble(plain = Text(size));
    sealed = plain;
    const auto raw = [](auto& bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); };
    const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
    int bytes = 0;
    EVP_EncryptInit_ex2(context.get(), EVP_aes_128_gcm(), raw(key), raw(nonce), nullptr);
    EVP_EncryptUpdate(context.get(), nullptr, &bytes, raw(associated),
                      static_cast<int>(associated_size));
    EVP_EncryptUpdate(context.get(), raw(sealed), &bytes, raw(plain), static_cast<int>(size));
    EVP_EncryptFinal_ex(context.get(), raw(tag), &bytes);
    ASSERT_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, sizeof tag, raw(tag)), 1);
  }

  // Feeds it in parts of random sizes, half of the time in place.
  Text run(Aead& cipher, const Text& input) {
    const bool is_in_place = random.below(2) == 0;
    Text output = is_in_place ? input : Text(input.size());
    const ByteView from = is_in_place ? output : input;
    cipher.begin(nonce, associated);
    for (size_t at = 0; at < from.size();) {
      const size_t bytes = std::min(from.size() - at, random.below(size_t{2} << random.below(18)));
      cipher.update(from.subspan(at, bytes), &output[at]);
      at += bytes;
    }
    return output;
  }

  void expect_agreement(size_t size) {
    draw_message(size, random.below(40));
    Tag made{};
    ASSERT_TRUE(run(*sealer, plain) == sealed && sealer->finish(made) && made == tag) << size;
    ASSERT_TRUE(run(*opener, sealed) == plain && opener->finish(tag)) << size;
  }

  Random random{1};
  Key key{};
  Aead::Nonce nonce{};
  Text associated, plain, sealed;
  Tag tag{};
  std::unique_ptr<Aead> sealer, opener;
};

TEST_P(Gcm, AgreesWithOpenSslOnEveryShortLength) {
  for (size_t size = 0; size < 2100 && !HasFailure(); ++size) {
    change_key();
    for (int message = 0; message < 3; ++message) expect_agreement(size);
  }
}

TEST_P(Gcm, AgreesWithOpenSslOnLongMessages) {
  for (int i = 0; i < 200 && !HasFailure(); ++i) expect_agreement(random.below(20 * kKiB));
  expect_agreement(kMiB + kKiB);  // The counter carries into its third byte.
}

TEST_P(Gcm, RejectsAMessageWithAnyByteChanged) {
  draw_message(700, 5);
  for (const ByteSpan part :
       {ByteSpan(nonce), ByteSpan(associated), ByteSpan(sealed), ByteSpan(tag)}) {
    for (std::byte& byte : part) {
      const auto bit = static_cast<std::byte>(1 << random.below(8));
      byte ^= bit;
      run(*opener, sealed);
      ASSERT_FALSE(opener->finish(tag));
      byte ^= bit;
    }
  }
  run(*opener, sealed);
  EXPECT_TRUE(opener->finish(tag));
}

INSTANTIATE_TEST_SUITE_P(Widths, Gcm, testing::Values(kChosenWidth, 256, 512));

}  // namespace
}  // namespace shardkeep
