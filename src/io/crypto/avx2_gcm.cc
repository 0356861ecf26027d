// The mode is that of NIST SP 800-38D. GHASH is computed as POLYVAL of the reversed blocks (RFC
// 8452, appendix A). No branch and no address depends on the key or the data.
#include "io/crypto/avx2_gcm.h"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include "base/check.h"

#define SHARDKEEP_VAES gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")

namespace shardkeep {
namespace {

constexpr size_t kBlockBytes = 16;
constexpr size_t kMaxMessageBytes = (UINT32_MAX - 1) * kBlockBytes;
constexpr size_t kRounds = 10;
// The main loop takes a stride of so many vectors, each of two blocks.
constexpr size_t kVectors = 8;
constexpr size_t kVectorBytes = 2 * kBlockBytes;
constexpr size_t kStrideBytes = kVectors * kVectorBytes;
constexpr size_t kPrefetchBytes = 2 * kKiB;
constexpr size_t kCacheLineBytes = 64;
constexpr int kSwapHalves = 0x4e;

struct alignas(kVectorBytes) Vector {
  __m256i bits;
};

[[SHARDKEEP_VAES]] __m128i load_block(const std::byte* from) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(from));
}
[[SHARDKEEP_VAES]] void store_block(std::byte* to, __m128i block) {
  _mm_storeu_si128(reinterpret_cast<__m128i*>(to), block);
}
[[SHARDKEEP_VAES]] __m256i load_vector(const std::byte* stride, size_t index) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(stride + index * kVectorBytes));
}

[[SHARDKEEP_VAES]] __m256i twice(__m128i block) { return _mm256_broadcastsi128_si256(block); }
[[SHARDKEEP_VAES]] __m128i first(__m256i vector) { return _mm256_castsi256_si128(vector); }
[[SHARDKEEP_VAES]] __m128i second(__m256i vector) { return _mm256_extracti128_si256(vector, 1); }

[[SHARDKEEP_VAES]] __m128i reversal() {
  return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}
[[SHARDKEEP_VAES]] __m128i reversed(__m128i block) { return _mm_shuffle_epi8(block, reversal()); }
[[SHARDKEEP_VAES]] __m256i each_reversed(__m256i vector) {
  return _mm256_shuffle_epi8(vector, twice(reversal()));
}

// The terms of POLYVAL's polynomial below x^128.
[[SHARDKEEP_VAES]] __m128i polynomial() {
  return _mm_set_epi64x(static_cast<int64_t>(uint64_t{0xc2} << 56), 1);
}

// Takes a product of 256 bits in three overlapping parts, and divides it by x^128 in the field.
[[SHARDKEEP_VAES]] __m128i reduce(__m128i low, __m128i middle, __m128i high) {
  middle ^= _mm_shuffle_epi32(low, kSwapHalves) ^ _mm_clmulepi64_si128(low, polynomial(), 0x10);
  return high ^ _mm_shuffle_epi32(middle, kSwapHalves) ^
         _mm_clmulepi64_si128(middle, polynomial(), 0x10);
}

[[SHARDKEEP_VAES]] __m128i dot(__m128i a, __m128i b) {
  return reduce(_mm_clmulepi64_si128(a, b, 0x00),
                _mm_clmulepi64_si128(a, b, 0x01) ^ _mm_clmulepi64_si128(a, b, 0x10),
                _mm_clmulepi64_si128(a, b, 0x11));
}

[[SHARDKEEP_VAES]] __m128i times_x(__m128i a) {
  const __m128i overflows = _mm_srai_epi32(_mm_shuffle_epi32(a, 0xff), 31);
  return _mm_slli_epi64(a, 1) ^ _mm_slli_si128(_mm_srli_epi64(a, 63), 8) ^
         (overflows & polynomial());
}

// FIPS 197, section 5.2. With four equal columns, the last round of AES only substitutes bytes.
[[SHARDKEEP_VAES]] __m128i next_round_key(__m128i key, int round_constant) {
  const __m128i rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f0e0d));
  key ^= _mm_slli_si128(key, 4);
  key ^= _mm_slli_si128(key, 8);
  return key ^ _mm_aesenclast_si128(rotated, _mm_set1_epi32(round_constant));
}

struct Keys {
  std::array<Vector, kRounds + 1> rounds;
  std::array<Vector, kVectors> powers;  // Of the hash's key, from the 16th down to the first.
  std::array<Vector, kVectors> folded;  // The sum of each power's halves.
};

// Hashes one stride, with Karatsuba's three multiplications for a block and a single reduction.
struct StrideHash {
  [[SHARDKEEP_VAES, gnu::always_inline]] void add(const Keys& keys, size_t index) {
    __m256i blocks = each_reversed(load_vector(stride, index));
    if (index == 0) blocks ^= _mm256_zextsi128_si256(before);
    low ^= _mm256_clmulepi64_epi128(blocks, keys.powers[index].bits, 0x00);
    high ^= _mm256_clmulepi64_epi128(blocks, keys.powers[index].bits, 0x11);
    middle ^= _mm256_clmulepi64_epi128(blocks ^ _mm256_shuffle_epi32(blocks, kSwapHalves),
                                       keys.folded[index].bits, 0x00);
    // The compiler would otherwise put off the sums, and run out of registers.
    asm("" : "+x"(low), "+x"(middle), "+x"(high));
  }

  [[SHARDKEEP_VAES, gnu::always_inline]] __m128i result() const {
    const __m256i cross = middle ^ low ^ high;
    return reduce(first(low) ^ second(low), first(cross) ^ second(cross),
                  first(high) ^ second(high));
  }

  __m256i low{};
  __m256i middle{};
  __m256i high{};
  __m128i before{};
  const std::byte* stride = nullptr;
};

class Avx2Gcm final : public Aead {
 public:
  Avx2Gcm(const std::byte* key, Direction direction) : seals_(direction == Direction::kSeal) {
    expand(key);
  }
  ~Avx2Gcm() override {
    OPENSSL_cleanse(&keys_, sizeof keys_);
    OPENSSL_cleanse(&message_, sizeof message_);
  }

  [[SHARDKEEP_VAES]] void begin(const Nonce& nonce, ByteView associated) override {
    message_ = {.counter = reversed(padded(nonce)), .associated_bytes = associated.size()};
    message_.tag_mask = next_mask();
    for (size_t at = 0; at < associated.size(); at += kBlockBytes) {
      absorb(padded(associated.subspan(at)));
    }
  }

  [[SHARDKEEP_VAES]] void update(ByteView from, std::byte* to) override {
    check(message_.bytes + from.size() <= kMaxMessageBytes, "a message's counter stays in 32 bits");
    while (!from.empty()) {
      size_t bytes = 0;
      if (message_.bytes % kBlockBytes != 0 || from.size() < kBlockBytes) {
        bytes = take_part_of_block(from, to);
      } else {
        bytes = from.size() < kStrideBytes ? take_block(from, to) : take_strides(from, to);
      }
      message_.bytes += bytes;
      from = from.subspan(bytes);
      to += bytes;
    }
  }

  [[SHARDKEEP_VAES]] bool finish(std::span<std::byte, kTagBytes> tag) override {
    if (const size_t rest = message_.bytes % kBlockBytes; rest > 0) {
      absorb(padded(ByteView(message_.open_block).first(rest)));
    }
    absorb(reversed(_mm_set_epi64x(static_cast<int64_t>(8 * message_.associated_bytes),
                                   static_cast<int64_t>(8 * message_.bytes))));
    const __m128i right = reversed(message_.hash) ^ message_.tag_mask;
    if (seals_) store_block(tag.data(), right);
    const __m128i difference = right ^ load_block(tag.data());
    return _mm_testz_si128(difference, difference) == 1;
  }

 private:
  struct Message {
    __m128i counter{};  // The last one used, reversed.
    __m128i hash{};
    __m128i tag_mask{};
    size_t associated_bytes = 0;
    size_t bytes = 0;
    // A block that has been begun: its ciphertext so far, and then the rest of its mask.
    std::array<std::byte, kBlockBytes> open_block{};
  };

  [[SHARDKEEP_VAES]] void expand(const std::byte* key) {
    constexpr std::array<int, kRounds> kRoundConstants{1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36};
    keys_.rounds[0].bits = twice(load_block(key));
    for (size_t i = 0; i < kRounds; ++i) {
      keys_.rounds[i + 1].bits =
          twice(next_round_key(first(keys_.rounds[i].bits), kRoundConstants[i]));
    }
    const __m128i hash_key = times_x(reversed(encrypt(_mm_setzero_si128())));
    __m128i odd_power = hash_key;
    for (size_t i = kVectors; i-- > 0;) {
      const __m256i powers = _mm256_set_m128i(odd_power, dot(odd_power, hash_key));
      keys_.powers[i].bits = powers;
      keys_.folded[i].bits = powers ^ _mm256_shuffle_epi32(powers, kSwapHalves);
      odd_power = dot(first(powers), hash_key);
    }
  }

  [[SHARDKEEP_VAES]] static __m128i padded(ByteView bytes) {
    std::array<std::byte, kBlockBytes> block{};
    copy_bytes(bytes.first(std::min(bytes.size(), kBlockBytes)), block);
    return load_block(block.data());
  }

  [[SHARDKEEP_VAES]] __m128i encrypt(__m128i block) const {
    block ^= first(keys_.rounds[0].bits);
#pragma GCC unroll 9
    for (size_t i = 1; i < kRounds; ++i)
      block = _mm_aesenc_si128(block, first(keys_.rounds[i].bits));
    return _mm_aesenclast_si128(block, first(keys_.rounds[kRounds].bits));
  }

  [[SHARDKEEP_VAES]] __m128i next_mask() {
    message_.counter += _mm_set_epi64x(0, 1);
    return encrypt(reversed(message_.counter));
  }

  [[SHARDKEEP_VAES]] void absorb(__m128i block) {
    message_.hash = dot(message_.hash ^ reversed(block), second(keys_.powers.back().bits));
  }

  // These three return how many bytes they have taken.
  [[SHARDKEEP_VAES]] size_t take_part_of_block(ByteView from, std::byte* to) {
    const size_t done = message_.bytes % kBlockBytes;
    if (done == 0) store_block(message_.open_block.data(), next_mask());
    const size_t bytes = std::min(from.size(), kBlockBytes - done);
    for (size_t i = 0; i < bytes; ++i) {
      const std::byte input = from[i];
      const std::byte output = input ^ message_.open_block[done + i];
      message_.open_block[done + i] = seals_ ? output : input;
      to[i] = output;
    }
    if (done + bytes == kBlockBytes) absorb(load_block(message_.open_block.data()));
    return bytes;
  }

  [[SHARDKEEP_VAES]] size_t take_block(ByteView from, std::byte* to) {
    const __m128i input = load_block(from.data());
    const __m128i output = input ^ next_mask();
    absorb(seals_ ? output : input);
    store_block(to, output);
    return kBlockBytes;
  }

  // The cipher and the hash use different units of the processor, so they run in one loop. Sealing
  // has no ciphertext yet, and hashes the stride before.
  [[SHARDKEEP_VAES]] size_t take_strides(ByteView from, std::byte* to) {
    const size_t bytes = from.size() / kStrideBytes * kStrideBytes;
    const std::byte* plain = seals_ ? from.data() : to;
    const std::byte* unhashed = seals_ ? to : from.data();
    if (seals_) take_stride<false>(from.data(), to, nullptr);
    for (size_t at = seals_ ? kStrideBytes : 0; at < bytes; at += kStrideBytes) {
#pragma GCC unroll 4
      for (size_t line = 0; line < kStrideBytes; line += kCacheLineBytes) {
        __builtin_prefetch(plain + at + kPrefetchBytes + line);
      }
      take_stride<true>(from.data() + at, to + at, unhashed);
      unhashed += kStrideBytes;
    }
    if (seals_) {
      StrideHash hash{.before = message_.hash, .stride = unhashed};
      for (size_t i = 0; i < kVectors; ++i) hash.add(keys_, i);
      message_.hash = hash.result();
    }
    return bytes;
  }

  template <bool kHashes>
  [[SHARDKEEP_VAES, gnu::always_inline]] void take_stride(const std::byte* from, std::byte* to,
                                                          const std::byte* unhashed) {
    StrideHash hash{.before = message_.hash, .stride = unhashed};
    std::array<Vector, kVectors> masks;
    __m256i counters = twice(message_.counter) + _mm256_set_epi64x(0, 2, 0, 1);
    message_.counter += _mm_set_epi64x(0, 2 * kVectors);
#pragma GCC unroll 8
    for (Vector& mask : masks) {
      mask.bits = each_reversed(counters) ^ keys_.rounds[0].bits;
      counters += _mm256_set_epi64x(0, 2, 0, 2);
    }
#pragma GCC unroll 9
    for (size_t round = 1; round < kRounds; ++round) {
#pragma GCC unroll 8
      for (Vector& mask : masks)
        mask.bits = _mm256_aesenc_epi128(mask.bits, keys_.rounds[round].bits);
      if (kHashes && round <= kVectors) hash.add(keys_, round - 1);
    }
    if (kHashes) message_.hash = hash.result();
    const __m256i last_key = keys_.rounds[kRounds].bits;
#pragma GCC unroll 8
    for (size_t i = 0; i < kVectors; ++i) {
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(to + i * kVectorBytes),
                          _mm256_aesenclast_epi128(masks[i].bits, last_key ^ load_vector(from, i)));
    }
  }

  Keys keys_{};
  Message message_;
  const bool seals_;
};

// Clang 14's __builtin_cpu_supports does not know VAES. Asking is slow in a virtual machine.
bool is_supported() {
  static const bool has_all = [] {
    unsigned unused = 0;
    unsigned features = 0;
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
           __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("vpclmulqdq") &&
           __get_cpuid_count(7, 0, &unused, &unused, &features, &unused) == 1 &&
           (features & bit_VAES) != 0;
  }();
  return has_all;
}

}  // namespace

std::unique_ptr<Aead> make_avx2_gcm(std::span<const std::byte, 16> key, Aead::Direction direction) {
  return is_supported() ? std::make_unique<Avx2Gcm>(key.data(), direction) : nullptr;
}

}  // namespace shardkeep

#else
std::unique_ptr<shardkeep::Aead> shardkeep::make_avx2_gcm(std::span<const std::byte, 16>,
                                                          Aead::Direction) {
  return nullptr;
}
#endif
