// Smart pointers for OpenSSL's objects, its safety at a fork or an exit, the rule for peers' names,
// and access to its error messages.
#pragma once

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <memory>
#include <span>
#include <string>
#include <system_error>

namespace shardkeep {

// Covers calls into OpenSSL from a client, whose application may fork or exit at any moment. Both
// wait until no thread has one of these: a child would inherit OpenSSL's locks while they are held,
// and an exit frees its tables. From the exit on this is false, and OpenSSL must not be called.
// Make it before taking any other lock. It may be nested.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  ~OpenSslUse();
  explicit operator bool() const { return is_allowed_; }

 private:
  bool is_allowed_;
};

template <typename T, auto Free>
struct FreeWith {
  void operator()(T* object) const {
    if (const OpenSslUse use; use) Free(object);
  }
};
template <typename T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<T, Free>>;

// Bytes as OpenSSL's functions take them.
inline unsigned char* octets_of(std::span<std::byte> bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}
inline const unsigned char* octets_of(std::same_as<std::span<const std::byte>> auto bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// How a certificate's names are matched.
inline constexpr unsigned kStrictNames =
    X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT;

// Returns the oldest error in this thread's OpenSSL error queue, and clears the queue.
inline std::string take_openssl_error() {
  const unsigned long error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason == nullptr ? "unknown error" : reason;
}

}  // namespace shardkeep
