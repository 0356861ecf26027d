// The two ends of a handshake in memory, where a test can change or repeat what is sent.
#pragma once

#include <cstdlib>

#include "base/check.h"
#include "io/crypto/certificates.h"
#include "io/crypto/handshake.h"
#include "tests/io/access/folder.h"

namespace shardkeep {

using Sent = std::vector<std::byte>;

struct Certificates : TemporaryFolder {
  Certificates() { check(make_certificates(path, {}).ok(), "certificates can be made"); }
  void copy(const Certificates& from, const char* file, const char* as = nullptr) const {
    copy_file(from.path / file, path / (as != nullptr ? as : file),
              std::filesystem::copy_options::overwrite_existing);
  }
  std::shared_ptr<Tls> node() const { return *Tls::for_node(path); }
  std::shared_ptr<Tls> client() const { return *Tls::for_client(path); }
};

// It holds for each Tls that is made meanwhile.
struct ChosenHandshakes {
  explicit ChosenHandshakes(const char* kind) { setenv("SHARDKEEP_HANDSHAKES", kind, 1); }
  ChosenHandshakes(const ChosenHandshakes&) = delete;
  ~ChosenHandshakes() { unsetenv("SHARDKEEP_HANDSHAKES"); }
};

struct End {
  End(std::shared_ptr<Tls> given, TlsSide side)
      : tls(std::move(given)), handshake(Handshake::begin(*tls, side, sent)) {
    hear({});
  }
  void hear(Sent bytes) {
    if (keys || has_failed) return;
    ByteSpan input = bytes;
    auto outcome = handshake->advance(input);
    has_failed = !outcome;
    would_call_again = outcome.is(Handshake::kCallAgain);
    if (outcome) keys = *std::move(outcome);
  }
  Sent speak() { return std::exchange(sent, {}); }

  std::shared_ptr<Tls> tls;
  Sent sent;
  std::unique_ptr<Handshake> handshake;
  std::optional<Handshake::Outcome> keys;
  bool has_failed = false;
  bool would_call_again = false;
};

struct Pair {
  Pair(std::shared_ptr<Tls> calling, std::shared_ptr<Tls> serving)
      : caller(std::move(calling), TlsSide::kCaller),
        server(std::move(serving), TlsSide::kServer) {}

  // Passes one byte at a time, and flips the one with that number. Returns how many there were.
  size_t talk(std::optional<size_t> flipped = {}) {
    size_t bytes = 0;
    for (End *from = &caller, *to = &server; !from->sent.empty(); std::swap(from, to)) {
      for (const std::byte byte : from->speak()) to->hear({bytes++ == flipped ? ~byte : byte});
    }
    return bytes;
  }
  // How the server came to trust the caller, which calls again where a connection would.
  std::string proof() {
    talk();
    if (caller.would_call_again && !server.keys) return Pair(caller.tls, server.tls).proof();
    if (!caller.keys || !server.keys || !server.keys->peer_is_authenticated) return "none";
    return server.keys->was_abbreviated ? "shared key" : "certificate";
  }

  End caller;
  End server;
};

}  // namespace shardkeep
