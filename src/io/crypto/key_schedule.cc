#include "io/crypto/key_schedule.h"

#include <openssl/core_names.h>

#include "base/check.h"

namespace shardkeep {
namespace {

constexpr std::array<std::byte, kSha256Bytes> kZeros{};

}  // namespace

Hmac::Hmac() {
  const Owned<EVP_MAC, EVP_MAC_free> algorithm(EVP_MAC_fetch({}, OSSL_MAC_NAME_HMAC, {}));
  check(algorithm != nullptr, "OpenSSL has HMAC");
  context_.reset(EVP_MAC_CTX_new(algorithm.get()));
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, const_cast<char*>(SN_sha256), 0),
      OSSL_PARAM_construct_end()};
  check(context_ && EVP_MAC_CTX_set_params(context_.get(), parameters.data()) == 1,
        "OpenSSL has SHA-256");
}

TrafficSecret Hmac::sign(ByteView key, ByteView text) {
  TrafficSecret made;
  check(!key.empty() && EVP_MAC_init(context_.get(), octets_of(key), key.size(), {}) == 1 &&
            EVP_MAC_update(context_.get(), octets_of(text), text.size()) == 1 &&
            EVP_MAC_final(context_.get(), octets_of(made.bytes), &made.size, kSha256Bytes) == 1,
        "OpenSSL can sign");
  return made;
}

KeySchedule::KeySchedule(const TrafficSecret& pre_shared)
    : secret_(hmac_.sign(kZeros, view_of(pre_shared))) {
  check(transcript_ && EVP_DigestInit_ex2(transcript_.get(), EVP_sha256(), {}) == 1,
        "OpenSSL can hash");
  hash_of_nothing_ = transcript_hash();
}

void KeySchedule::add_to_transcript(ByteView message) {
  check(EVP_DigestUpdate(transcript_.get(), message.data(), message.size()) == 1,
        "OpenSSL can hash");
}

TrafficSecret KeySchedule::binder() {
  return finished(expand(secret_, "ext binder", hash_of_nothing_));
}

TrafficSecret KeySchedule::finished(const TrafficSecret& of_sender) {
  return hmac_.sign(view_of(expand(of_sender, "finished", {})), transcript_hash());
}

TrafficSecrets KeySchedule::handshake_secrets(const TrafficSecret& exchanged) {
  return move_on(view_of(exchanged), "c hs traffic", "s hs traffic");
}

TrafficSecrets KeySchedule::application_secrets() {
  return move_on(kZeros, "c ap traffic", "s ap traffic");
}

TrafficSecrets KeySchedule::move_on(ByteView input, std::string_view of_caller,
                                    std::string_view of_server) {
  secret_ = hmac_.sign(view_of(expand(secret_, "derived", hash_of_nothing_)), input);
  const Hash transcript = transcript_hash();
  return {expand(secret_, of_caller, transcript), expand(secret_, of_server, transcript)};
}

KeySchedule::Hash KeySchedule::transcript_hash() const {
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> copy(EVP_MD_CTX_new());
  Hash hash{};
  check(copy && EVP_MD_CTX_copy_ex(copy.get(), transcript_.get()) == 1 &&
            EVP_DigestFinal_ex(copy.get(), octets_of(hash), nullptr) == 1,
        "OpenSSL can hash");
  return hash;
}

// HKDF-Expand-Label for as many bytes as the hash has, which takes one round of HKDF.
TrafficSecret KeySchedule::expand(const TrafficSecret& secret, std::string_view label,
                                  ByteView context) {
  constexpr std::string_view kPrefix = "tls13 ";
  std::string text{0, kSha256Bytes, static_cast<char>(kPrefix.size() + label.size())};
  text.append(kPrefix).append(label).push_back(static_cast<char>(context.size()));
  for (const std::byte byte : context) text.push_back(static_cast<char>(byte));
  text.push_back(1);
  return hmac_.sign(view_of(secret), std::as_bytes(std::span(text)));
}

}  // namespace shardkeep
