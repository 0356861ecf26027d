#include "io/crypto/short_handshake.h"

#include <openssl/rand.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardkeep {
namespace {

using Message = std::vector<std::byte>;
using Progress = ShortHandshake::Progress;

constexpr size_t kRandomBytes = 32;
constexpr size_t kRandomAt = kRecordHeaderBytes + 6;
constexpr uint16_t kSuite = TLS1_3_CK_AES_128_GCM_SHA256 & 0xffff;
constexpr uint8_t kWithKeyExchange = 1;  // psk_dhe_ke
// How far the ends of the other fields are from the end of their hello.
constexpr size_t kBindersBytes = 3 + kSha256Bytes;
constexpr size_t kAfterIdentityBytes = 4 + kBindersBytes;
constexpr size_t kAfterCallersShareBytes = 8 + sizeof(SharedKey::Identity) + kAfterIdentityBytes;
constexpr size_t kAfterServersShareBytes = 6;

Message number(size_t bytes, size_t value) {
  Message encoded(bytes);
  for (; bytes > 0; value >>= 8) encoded[--bytes] = static_cast<std::byte>(value);
  return encoded;
}

Message joined(std::initializer_list<ByteView> parts) {
  Message whole;
  for (const ByteView part : parts) whole.insert(whole.end(), part.begin(), part.end());
  return whole;
}

Message with_length(size_t length_bytes, std::initializer_list<ByteView> parts) {
  const Message content = joined(parts);
  return joined({number(length_bytes, content.size()), content});
}

Message extension(uint16_t type, std::initializer_list<ByteView> parts) {
  return joined({number(2, type), with_length(2, parts)});
}

Message message(uint8_t type, std::initializer_list<ByteView> parts) {
  return joined({number(1, type), with_length(3, parts)});
}

Message plain_record(RecordType type, std::initializer_list<ByteView> parts) {
  return joined(
      {number(1, static_cast<uint8_t>(type)), number(2, TLS1_2_VERSION), with_length(2, parts)});
}

Message hello(uint8_t type, ByteView random, ByteView suite_and_compression,
              std::initializer_list<ByteView> extensions) {
  return plain_record(RecordType::kHandshake,
                      {message(type, {number(2, TLS1_2_VERSION), random, with_length(1, {}),
                                      suite_and_compression, with_length(2, extensions)})});
}

Message client_hello(const KeyGroup& group, ByteView random, ByteView share, ByteView identity,
                     ByteView binder) {
  const Message group_id = number(2, group.id);
  return hello(
      SSL3_MT_CLIENT_HELLO, random,
      joined({with_length(2, {number(2, kSuite)}), with_length(1, {number(1, 0)})}),
      {extension(TLSEXT_TYPE_supported_versions, {with_length(1, {number(2, TLS1_3_VERSION)})}),
       extension(TLSEXT_TYPE_supported_groups, {with_length(2, {group_id})}),
       extension(TLSEXT_TYPE_psk_kex_modes, {with_length(1, {number(1, kWithKeyExchange)})}),
       extension(TLSEXT_TYPE_key_share, {with_length(2, {group_id, with_length(2, {share})})}),
       extension(TLSEXT_TYPE_psk, {with_length(2, {with_length(2, {identity}), number(4, 0)}),
                                   with_length(2, {with_length(1, {binder})})})});
}

Message server_hello(const KeyGroup& group, ByteView random, ByteView share) {
  return hello(SSL3_MT_SERVER_HELLO, random, joined({number(2, kSuite), number(1, 0)}),
               {extension(TLSEXT_TYPE_supported_versions, {number(2, TLS1_3_VERSION)}),
                extension(TLSEXT_TYPE_key_share, {number(2, group.id), with_length(2, {share})}),
                extension(TLSEXT_TYPE_psk, {number(2, 0)})});
}

Message no_extensions() { return message(SSL3_MT_ENCRYPTED_EXTENSIONS, {with_length(2, {})}); }

Message refusal() {
  return plain_record(RecordType::kAlert,
                      {number(1, SSL3_AL_FATAL), number(1, TLS1_AD_UNKNOWN_PSK_IDENTITY)});
}

Message fresh_random() {
  Message random(kRandomBytes);
  check(RAND_bytes(octets_of(random), kRandomBytes) == 1, "OpenSSL has randomness");
  return random;
}

// The field of `bytes` that `after` more follow. It is empty if the hello is too short for that.
ByteView field_of(ByteView hello, size_t bytes, size_t after) {
  if (hello.size() < kRandomAt + kRandomBytes + bytes + after) return {};
  return hello.last(bytes + after).first(bytes);
}

bool is_same_secret(ByteView one, ByteView other) {
  return one.size() == other.size() && CRYPTO_memcmp(one.data(), other.data(), one.size()) == 0;
}

}  // namespace

ShortHandshake::ShortHandshake(std::shared_ptr<Keyring> keys,
                               const std::optional<SharedKey>& offered,
                               std::vector<std::byte>& output)
    : keys_(std::move(keys)), output_(output) {
  if (!offered) return;
  group_ = offered->group;
  Message record = client_hello(*group_, fresh_random(), exchange_.emplace(*group_).offer(),
                                offered->identity, Message(kSha256Bytes));
  std::ranges::copy(view_of(begin_schedule(*offered, record)), record.end() - kSha256Bytes);
  output_.insert(output_.end(), record.begin(), record.end());
  next_ = &ShortHandshake::on_server_hello;
}

// A step that succeeds names the next one, so none can be skipped or tried twice.
Progress ShortHandshake::take(ByteSpan record) {
  check(next_ != nullptr, "a handshake that has ended takes no record");
  return (this->*std::exchange(next_, nullptr))(record);
}

// Returns the binder that the hello must end with, which is a signature of all before the binders.
TrafficSecret ShortHandshake::begin_schedule(const SharedKey& key, ByteView client_hello) {
  const ByteView content = client_hello.subspan(kRecordHeaderBytes);
  schedule_.emplace(key.secret).add_to_transcript(content.first(content.size() - kBindersBytes));
  const TrafficSecret binder = schedule_->binder();
  schedule_->add_to_transcript(with_length(2, {with_length(1, {view_of(binder)})}));
  return binder;
}

Progress ShortHandshake::on_client_hello(ByteSpan record) {
  for (const KeyGroup* group : {&kX25519, &kX25519MlKem768}) {
    const ByteView share = field_of(record, group->callers_share_bytes, kAfterCallersShareBytes);
    if (share.empty()) continue;
    SharedKey::Identity identity{};
    std::ranges::copy(field_of(record, identity.size(), kAfterIdentityBytes), identity.begin());
    const ByteView random = record.subspan(kRandomAt, kRandomBytes);
    const ByteView binder = record.last(kSha256Bytes);
    if (!std::ranges::equal(record, client_hello(*group, random, share, identity, binder))) {
      continue;
    }
    const auto key = keys_->key_to_accept(identity, *group);
    if (!key || !is_same_secret(binder, view_of(begin_schedule(*key, record)))) {
      std::ranges::copy(refusal(), std::back_inserter(output_));
      return Progress::kDeclined;
    }
    peer_is_node_ = key->is_of_a_node();
    return answer(*group, share);
  }
  return Progress::kNotShort;
}

// A hello can be replayed, so the caller has proved nothing until its Finished.
Progress ShortHandshake::answer(const KeyGroup& group, ByteView callers_share) {
  Message share;
  const auto exchanged = KeyExchange(group).answer(callers_share, share);
  if (!exchanged) return Progress::kFailed;
  const Message record = server_hello(group, fresh_random(), share);
  output_.insert(output_.end(), record.begin(), record.end());
  schedule_->add_to_transcript(ByteView(record).subspan(kRecordHeaderBytes));
  handshake_ = schedule_->handshake_secrets(*exchanged);
  opener_.emplace(suite(), handshake_.of_caller, Aead::Direction::kOpen);
  RecordCipher sealer(suite(), handshake_.of_server, Aead::Direction::kSeal);
  send(sealer, no_extensions());
  send(sealer, finished(handshake_.of_server));
  application_ = schedule_->application_secrets();
  next_ = &ShortHandshake::on_callers_finished;
  return Progress::kNeedsMore;
}

Progress ShortHandshake::on_callers_finished(ByteSpan record) {
  return receive(record, finished(handshake_.of_caller)) ? Progress::kDone : Progress::kFailed;
}

Progress ShortHandshake::on_server_hello(ByteSpan record) {
  if (std::ranges::equal(record, refusal())) return Progress::kDeclined;
  const ByteView share = field_of(record, group_->servers_share_bytes, kAfterServersShareBytes);
  if (share.empty()) return Progress::kFailed;
  const ByteView random = record.subspan(kRandomAt, kRandomBytes);
  if (!std::ranges::equal(record, server_hello(*group_, random, share))) return Progress::kFailed;
  const auto exchanged = exchange_->conclude(share);
  if (!exchanged) return Progress::kFailed;
  schedule_->add_to_transcript(record.subspan(kRecordHeaderBytes));
  handshake_ = schedule_->handshake_secrets(*exchanged);
  opener_.emplace(suite(), handshake_.of_server, Aead::Direction::kOpen);
  next_ = &ShortHandshake::on_extensions;
  return Progress::kNeedsMore;
}

Progress ShortHandshake::on_extensions(ByteSpan record) {
  if (!receive(record, no_extensions())) return Progress::kFailed;
  next_ = &ShortHandshake::on_servers_finished;
  return Progress::kNeedsMore;
}

Progress ShortHandshake::on_servers_finished(ByteSpan record) {
  if (!receive(record, finished(handshake_.of_server))) return Progress::kFailed;
  peer_is_node_ = true;
  application_ = schedule_->application_secrets();
  RecordCipher sealer(suite(), handshake_.of_caller, Aead::Direction::kSeal);
  send(sealer, finished(handshake_.of_caller));
  return Progress::kDone;
}

Message ShortHandshake::finished(const TrafficSecret& of_sender) {
  return message(SSL3_MT_FINISHED, {view_of(schedule_->finished(of_sender))});
}

void ShortHandshake::send(RecordCipher& sealer, ByteView message) {
  const size_t before = output_.size();
  output_.resize(before + kRecordOverheadBytes + message.size());
  sealer.seal(RecordType::kHandshake, std::array{message}, &output_[before]);
  schedule_->add_to_transcript(message);
}

bool ShortHandshake::receive(ByteSpan record, ByteView expected) {
  if (record_size(record.first<kRecordHeaderBytes>()) != record.size()) return false;
  std::byte* content = &record[kRecordHeaderBytes];
  const auto opened = opener_->open(record, content);
  schedule_->add_to_transcript(expected);
  return opened && opened->type == RecordType::kHandshake &&
         is_same_secret({content, opened->bytes}, expected);
}

}  // namespace shardkeep
