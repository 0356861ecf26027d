// Whom a process trusts, and who it is: TLS 1.3 under the cluster's own authority.
#pragma once

#include <openssl/ssl.h>

#include <mutex>

#include "trust/openssl.h"
#include "trust/watched_files.h"

namespace shardkeep {

// The files in a folder of credentials.
inline constexpr const char* kAuthorityFile = "ca.pem";
inline constexpr const char* kNodeCertificateFile = "node.pem";
inline constexpr const char* kNodeKeyFile = "node.key";
inline constexpr const char* kTokenKeysFile = "token.keys";

// A certificate for this name makes its owner a node. Addresses change and prove nothing.
inline constexpr const char* kNodeName = "node.shardkeep.internal";

using TlsSession = Owned<SSL, SSL_free>;

// New connections use the files as they are now. Files that do not load leave the last good ones in
// use. Threads may share it.
class Tls {
 public:
  // `authority` is a ca.pem, or its folder.
  static Result<std::shared_ptr<Tls>> for_client(const std::filesystem::path& authority);
  static Result<std::shared_ptr<Tls>> for_node(const std::filesystem::path& folder);

  // The other end must have a certificate for `name`, which may be an IP address.
  TlsSession start_calling(const std::string& name);
  // The caller may show no certificate. One that it does show must be a node's.
  TlsSession start_serving();

 private:
  using Files = std::vector<std::filesystem::path>;  // The authority; a certificate; its key.
  using Context = Owned<SSL_CTX, SSL_CTX_free>;

  explicit Tls(Files files) : files_(std::move(files)), watch_(files_) {}
  static Result<std::shared_ptr<Tls>> open(Files files);
  Status load();
  TlsSession start(const std::string& peer_name);

  Files files_;
  std::mutex mutex_;  // For the two below.
  WatchedFiles watch_;
  Context context_;
};

}  // namespace shardkeep
