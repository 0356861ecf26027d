// What one loading of a process's certificates has given. A change of the files replaces all of it.
#pragma once

#include <filesystem>
#include <mutex>

#include "io/crypto/own_certificates.h"
#include "io/crypto/shared_key.h"
#include "shardkeep/result.h"

namespace shardkeep {

// Use it under an OpenSslUse. This class is thread-safe.
class Trust {
 public:
  using Files = std::vector<std::filesystem::path>;  // The authority; a certificate; its key.

  static Result<std::shared_ptr<Trust>> load(const Files& files);

  Keyring& keyring() { return *keyring_; }
  // Only a client has these. It then makes the context only if it comes to need one.
  const std::optional<OwnAuthorities>& own_authorities() const { return own_authorities_; }
  SSL_CTX* context();
  // Only a node has this. It depends on the certificates in ca.pem, and not on their order.
  uint64_t digest_of_authorities() const { return digest_of_authorities_; }

 private:
  const std::shared_ptr<Keyring> keyring_ = std::make_shared<Keyring>();
  std::optional<OwnAuthorities> own_authorities_;
  uint64_t digest_of_authorities_ = 0;
  std::mutex mutex_;  // Guards the member below.
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace shardkeep
