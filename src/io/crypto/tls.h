// Loads a process's certificates and starts TLS 1.3 sessions that trust only the cluster's own
// certificate authority.
#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <mutex>

#include "io/crypto/openssl.h"
#include "io/crypto/watched_files.h"

namespace shardkeep {

// The files in a folder of credentials.
inline constexpr const char* kAuthorityFile = "ca.pem";
inline constexpr const char* kNodeCertificateFile = "node.pem";
inline constexpr const char* kNodeKeyFile = "node.key";
inline constexpr const char* kTokenKeysFile = "token.keys";

// A peer is a node if it has a certificate for this name. Addresses are not used for that, because
// they change and can be taken over.
inline constexpr const char* kNodeName = "node.shardkeep.internal";

using TlsSession = Owned<SSL, SSL_free>;

enum class TlsSide : uint8_t { kCaller, kServer };

class Trust;

// Reloads the files when they change, so new connections use the current certificates. If the new
// files do not load, the last good ones stay in use. This class is thread-safe.
class Tls {
 public:
  // Is told why files did not load again.
  using Warn = void (*)(const std::string& text);

  // `authority` is a ca.pem, or its folder.
  static Result<std::shared_ptr<Tls>> for_client(const std::filesystem::path& authority);
  static Result<std::shared_ptr<Tls>> for_node(const std::filesystem::path& folder,
                                               Warn warn = warn_on_stderr);

  // The other end must have a certificate for `name`, which may be an IP address. Both give null
  // once the process is exiting.
  TlsSession start_calling(const std::string& name);
  // A client need not present a certificate. If it does, that must be a node's.
  TlsSession start_serving();

  // Whether a full handshake would bring a ticket, which later ones can use.
  bool wants_a_ticket();
  // Whether a node would now accept its own certificate from a peer.
  bool is_trusted();
  // As in Trust, or 0 once the process is exiting.
  uint64_t digest_of_authorities();

  // Use the next four under an OpenSslUse. The first is what the files say now.
  std::shared_ptr<Trust> trust();
  bool allows_lean_handshakes() const;
  // For a while, since a lean call has failed.
  void leave_calls_to_openssl();
  bool leaves_calls_to_openssl() const;

 private:
  using Files = std::vector<std::filesystem::path>;  // The authority; a certificate; its key.

  Tls(Files files, Warn warn, bool wants_lean)
      : files_(std::move(files)), warn_(warn), wants_lean_(wants_lean), watch_(files_) {}
  static void warn_on_stderr(const std::string& text);
  static Result<std::shared_ptr<Tls>> open(Files files, Warn warn);
  TlsSession start(const std::string& peer_name);

  Files files_;
  Warn warn_;
  const bool wants_lean_;
  std::atomic<Time> next_lean_call_ = Time::min();
  std::mutex mutex_;  // Guards the two members below.
  WatchedFiles watch_;
  std::shared_ptr<Trust> trust_;
};

}  // namespace shardkeep
