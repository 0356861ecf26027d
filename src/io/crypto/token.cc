#include "io/crypto/token.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <set>
#include <sstream>

#include "base/check.h"
#include "base/hash.h"
#include "io/crypto/layout.h"
#include "io/crypto/primitives.h"
#include "io/crypto/watched_files.h"
#include "io/file/output_file.h"
#include "shardkeep/types.h"

namespace shardkeep {
namespace {

constexpr size_t kMaxKeys = 8;
constexpr size_t kMaxTenantBytes = 63;   // `fits_session_name` makes room for it.
constexpr size_t kMaxTokenBytes = 4096;  // A node takes little more from a stranger.
constexpr size_t kHexDigits = 64;        // The length of a key, and of a signature.

using Bits = std::array<unsigned char, kHexDigits / 2>;

std::string hex(const Bits& bits) { return fmt::format("{:02x}", fmt::join(bits, "")); }

std::string sign(const std::string& key, std::string_view text) {
  return hex(std::bit_cast<Bits>(hmac_as_the_host_allows(bytes_of(key), bytes_of(text))));
}

bool is_signed(const std::vector<std::string>& keys, std::string_view text,
               std::string_view signature) {
  return signature.size() == kHexDigits && std::ranges::any_of(keys, [&](const std::string& key) {
           return CRYPTO_memcmp(sign(key, text).data(), signature.data(), kHexDigits) == 0;
         });
}

// Vouchers are signed with a prefix that no token has, so a tenant cannot get a node to sign a
// token.
std::string as_voucher(std::string_view statement) { return "voucher." + std::string(statement); }

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; end != std::string_view::npos; text.remove_prefix(end + 1)) {
    end = text.find(separator);
    parts.push_back(text.substr(0, end));
  }
  return parts;
}

bool parse_number(std::string_view text, uint64_t& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end();
}

bool is_tenant(std::string_view name) {
  return name.size() <= kMaxTenantBytes && std::ranges::all_of(name, [](unsigned char letter) {
           return letter < 0x80 && (std::isalnum(letter) != 0 || letter == '-' || letter == '_');
         });
}

bool is_prefix(const std::string& prefix) {
  return !prefix.empty() && prefix.size() <= kMaxNameBytes;
}

bool parse_limits(std::string_view access, std::string_view prefixes, Claims& claims) {
  claims.is_read_only = access == "r";
  for (const std::string_view digits : split(prefixes, '-')) {
    if (prefixes.empty()) break;
    if (digits.size() % 2 != 0 || digits.find_first_not_of("0123456789abcdef") != digits.npos)
      return false;
    boost::algorithm::unhex(digits, std::back_inserter(claims.prefixes.emplace_back()));
  }
  return !claims.tenant.empty() && (access == "r" || access == "w") &&
         std::ranges::all_of(claims.prefixes, is_prefix);
}

std::string text_of_limits(const Claims& claims) {
  std::vector<std::string> prefixes;
  for (const std::string& prefix : claims.prefixes)
    prefixes.push_back(boost::algorithm::hex_lower(prefix));
  return fmt::format("{}.{}.", claims.is_read_only ? 'r' : 'w', fmt::join(prefixes, "-"));
}

}  // namespace

std::optional<Claims> claims_in(std::string_view token) {
  if (token.size() > kMaxTokenBytes) return std::nullopt;
  const auto parts = split(token, '.');
  const bool is_plain = parts[0] == "sk1" && (parts.size() == 5 || parts.size() == 6);
  const bool is_narrowed = parts[0] == "sk2" && parts.size() == 8;
  if (!(is_plain || is_narrowed) || !is_tenant(parts[1])) return std::nullopt;
  Claims claims{.tenant = std::string(parts[1])};
  const bool is_sound = parse_number(parts[2], claims.quota_bytes) &&
                        parse_number(parts[3], claims.expiry_unix_s) &&
                        (parts.size() == 5 || parse_number(parts[4], claims.etcd_quota_bytes)) &&
                        (is_plain || parse_limits(parts[5], parts[6], claims));
  return is_sound ? std::optional(claims) : std::nullopt;
}

Result<TokenKeys> TokenKeys::parse(std::string_view text) {
  TokenKeys keys;
  std::istringstream words{std::string(text)};
  for (std::string key; words >> key;) keys.keys_.push_back(std::move(key));
  const bool good = std::ranges::all_of(keys.keys_, [](const std::string& key) {
    return key.size() == kHexDigits && key.find_first_not_of("0123456789abcdef") == key.npos;
  });
  if (good && keys.size() > 0 && keys.size() <= kMaxKeys) return keys;
  return Error{ErrorCode::kInvalid,
               fmt::format("it must have 1 to {} lines of {} hex digits", kMaxKeys, kHexDigits)};
}

Result<TokenKeys> TokenKeys::load(const std::filesystem::path& path) {
  const auto text = read_small_file(path);
  if (!text) return text.error();
  auto keys = parse(*text);
  if (keys) return keys;
  return Error{ErrorCode::kInvalid, path.string() + ": " + keys.error().message};
}

Status TokenKeys::save(const std::filesystem::path& path) const {
  return replace_file(path, fmt::format("{}\n", fmt::join(keys_, "\n")), kSecret);
}

Status TokenKeys::add_key() {
  if (size() == kMaxKeys) return Error{ErrorCode::kInvalid, "retire the old keys first"};
  Bits key{};
  check(RAND_priv_bytes(key.data(), key.size()) == 1, "OpenSSL has randomness");
  keys_.push_back(hex(key));
  return Ok{};
}

void TokenKeys::retire_all_but_newest() { keys_ = {keys_.back()}; }

uint64_t TokenKeys::digest() const {
  std::set<std::string> signatures;
  for (const std::string& key : keys_) signatures.insert(sign(key, "digest"));
  return hash_of(fmt::format("{}", fmt::join(signatures, ""))) | 1;
}

Result<std::string> TokenKeys::issue(const Claims& claims) const {
  if (!is_tenant(claims.tenant)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("a tenant's name has at most {} letters, digits, '-' and '_'",
                             kMaxTenantBytes)};
  }
  const bool is_narrowed = claims.is_read_only || !claims.prefixes.empty();
  if (is_narrowed && claims.tenant.empty())
    return Error{ErrorCode::kInvalid, "only a tenant's token can be narrowed"};
  if (!std::ranges::all_of(claims.prefixes, is_prefix))
    return Error{ErrorCode::kInvalid, fmt::format("a prefix has 1 to {} bytes", kMaxNameBytes)};
  std::string text = fmt::format("sk{}.{}.{}.{}.", is_narrowed ? 2 : 1, claims.tenant,
                                 claims.quota_bytes, claims.expiry_unix_s);
  if (is_narrowed || claims.etcd_quota_bytes != kDefaultEtcdQuotaBytes) {
    text += fmt::format("{}.", claims.etcd_quota_bytes);
  }
  if (is_narrowed) text += text_of_limits(claims);
  if (text.size() + kHexDigits > kMaxTokenBytes) {
    return Error{ErrorCode::kInvalid,
                 "the prefixes are too many or too long: together they may have about 1,900 bytes"};
  }
  return text + sign(keys_.back(), text);
}

std::optional<Claims> TokenKeys::verify(std::string_view token) const {
  auto claims = claims_in(token);
  const size_t text_bytes = token.rfind('.') + 1;
  if (claims && is_signed(keys_, token.substr(0, text_bytes), token.substr(text_bytes))) {
    return claims;
  }
  return std::nullopt;
}

std::string TokenKeys::vouch_for(std::string_view statement) const {
  std::string voucher;
  for (const std::string& key : keys_) voucher += sign(key, as_voucher(statement));
  return voucher;
}

bool TokenKeys::is_vouched_for(std::string_view statement, std::string_view voucher) const {
  for (size_t at = 0; at < std::min(voucher.size(), kMaxKeys * kHexDigits); at += kHexDigits) {
    if (is_signed(keys_, as_voucher(statement), voucher.substr(at, kHexDigits))) return true;
  }
  return false;
}

}  // namespace shardkeep
