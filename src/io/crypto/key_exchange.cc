#include "io/crypto/key_exchange.h"

#include "base/check.h"

namespace shardkeep {
namespace {

Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> operation_with(EVP_PKEY* key) {
  return Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free>(EVP_PKEY_CTX_new_from_pkey({}, key, {}));
}

}  // namespace

std::vector<std::byte> KeyExchange::offer() {
  private_key_.reset(EVP_PKEY_Q_keygen({}, {}, group_.name));
  std::vector<std::byte> share(group_.callers_share_bytes);
  size_t bytes = share.size();
  check(private_key_ &&
            EVP_PKEY_get_raw_public_key(private_key_.get(), octets_of(share), &bytes) == 1 &&
            bytes == share.size(),
        "OpenSSL can make a key");
  return share;
}

// OpenSSL refuses a share that would make the secret zero, so it need not be validated first.
std::optional<TrafficSecret> KeyExchange::conclude(ByteView servers_share) {
  const Key own = std::move(private_key_);
  const auto operation = operation_with(own.get());
  TrafficSecret secret{.size = EVP_MAX_MD_SIZE};
  bool is_made = false;
  if (group_.encapsulates) {
    is_made = EVP_PKEY_decapsulate_init(operation.get(), {}) == 1 &&
              EVP_PKEY_decapsulate(operation.get(), octets_of(secret.bytes), &secret.size,
                                   octets_of(servers_share), servers_share.size()) == 1;
  } else {
    const Key peer = public_key(servers_share);
    is_made = peer && EVP_PKEY_derive_init(operation.get()) == 1 &&
              EVP_PKEY_derive_set_peer_ex(operation.get(), peer.get(), 0) == 1 &&
              EVP_PKEY_derive(operation.get(), octets_of(secret.bytes), &secret.size) == 1;
  }
  return is_made ? std::optional(secret) : std::nullopt;
}

std::optional<TrafficSecret> KeyExchange::answer(ByteView callers_share,
                                                 std::vector<std::byte>& own_share) {
  if (!group_.encapsulates) {
    own_share = offer();
    return conclude(callers_share);
  }
  const Key peer = public_key(callers_share);
  if (!peer) return std::nullopt;
  const auto operation = operation_with(peer.get());
  own_share.resize(group_.servers_share_bytes);
  size_t bytes = own_share.size();
  TrafficSecret secret{.size = EVP_MAX_MD_SIZE};
  const bool is_made = EVP_PKEY_encapsulate_init(operation.get(), {}) == 1 &&
                       EVP_PKEY_encapsulate(operation.get(), octets_of(own_share), &bytes,
                                            octets_of(secret.bytes), &secret.size) == 1;
  return is_made ? std::optional(secret) : std::nullopt;
}

KeyExchange::Key KeyExchange::public_key(ByteView share) const {
  return Key(EVP_PKEY_new_raw_public_key_ex({}, group_.name, {}, octets_of(share), share.size()));
}

}  // namespace shardkeep
