// No input is a token, although it may begin like one.
#include "base/check.h"
#include "io/crypto/token.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace shardkeep;
  static const TokenKeys keys = *TokenKeys::parse(std::string(64, 'a'));
  const std::string text(data, data + size);
  check(!keys.verify(text) && !keys.verify("sk1." + text), "a token cannot be guessed");
  check(!keys.is_vouched_for("statement", text), "a voucher cannot be guessed");
  if (const auto claims = claims_in("sk1." + text)) {
    check(claims->tenant.find('/') == std::string::npos, "no tenant lies inside another");
  }
  std::ignore = TokenKeys::parse(text);
  return 0;
}
