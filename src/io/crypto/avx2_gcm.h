// AES-128-GCM for processors that have VAES but not AVX-512, such as Zen 3. No library in Debian 12
// uses VAES on those (journal/tls-records.md).
#pragma once

#include "io/crypto/aead.h"

namespace shardkeep {

// Null unless the processor has AVX2, VAES and VPCLMULQDQ.
std::unique_ptr<Aead> make_avx2_gcm(std::span<const std::byte, 16> key, Aead::Direction direction);

}  // namespace shardkeep
