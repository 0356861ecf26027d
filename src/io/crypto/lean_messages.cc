#include "io/crypto/lean_messages.h"

#include <unistd.h>

#include "base/check.h"

namespace shardkeep::lean {
namespace {

constexpr auto kOldVersion = bytes_in("03 03");
constexpr size_t kBeforeTheRandom = kRecordHeaderBytes + 4 + kOldVersion.size();

constexpr auto kCallersChoices = bytes_in(
    "00 "           // No session's id
    "00 02 13 01 "  // TLS_AES_128_GCM_SHA256
    "01 00");       // No compression
constexpr auto kCallersExtensions = bytes_in(
    "00 2b 00 03 02 03 04 "            // supported_versions: 1.3
    "00 0a 00 04 00 02 00 17 "         // supported_groups: P-256
    "00 0d 00 04 00 02 04 03 "         // signature_algorithms: ECDSA with P-256 and SHA-256
    "00 2d 00 02 01 01 "               // psk_key_exchange_modes: only with a fresh exchange
    "ff 53 00 00 "                     // Asks for a ticket, if the handshake becomes a full one
    "00 33 00 47 00 45 00 17 00 41");  // key_share: P-256, whose point follows
constexpr auto kBeforeTheIdentity = bytes_in("00 29 00 5b 00 36 00 30");  // pre_shared_key
constexpr auto kAgeOfTheKey = bytes_in("00 00 00 00");
constexpr auto kBeforeTheBinder = bytes_in("00 21 20");
static_assert(kTicketExtension == 0xff53 && sizeof(SharedKey::Identity) == 0x30);

constexpr auto kServersChoices = bytes_in("00 13 01 00");
constexpr auto kServersExtensions = bytes_in(
    "00 2b 00 02 03 04 "         // supported_versions
    "00 33 00 45 00 17 00 41");  // key_share, whose point follows
constexpr auto kTakesTheKey = bytes_in("00 29 00 02 00 00");

ByteString hello_record(uint8_t type, const Random& random, ByteView choices, ByteView extensions) {
  const ByteString content = joined({kOldVersion, random, choices, sized(2, {extensions})});
  return joined({bytes_in("16 03 03"), sized(2, {message(type, content)})});
}

}  // namespace

Random new_random() {
  Random random{};
  check(getentropy(random.data(), random.size()) == 0, "the kernel gives random numbers");
  return random;
}

ByteString CallersHello::record(const KeySchedule& keys) const {
  const auto with = [this](ByteView offer) {
    return hello_record(SSL3_MT_CLIENT_HELLO, random, kCallersChoices,
                        joined({kCallersExtensions, share, offer}));
  };
  if (!identity) return with({});
  ByteString record = with(joined({kBeforeTheIdentity, identity->issuer, identity->holder,
                                   kAgeOfTheKey, kBeforeTheBinder, Digest{}}));
  const ByteView content = content_of(record);
  const Digest binder =
      keys.binder(content.first(content.size() - kBeforeTheBinder.size() - sizeof(Digest)));
  copy_bytes(binder, ByteSpan(record).last(binder.size()));
  return record;
}

std::optional<CallersHello> CallersHello::in(ByteView record) {
  Fields fields(record);
  CallersHello hello;
  fields.take(kBeforeTheRandom);
  hello.random = fields.take<Random>();
  fields.take(kCallersChoices.size() + 2 + kCallersExtensions.size());
  hello.share = fields.take<PublicKey>();
  fields.take(kBeforeTheIdentity.size());
  SharedKey::Identity& identity = hello.identity.emplace();
  identity.issuer = fields.take<decltype(identity.issuer)>();
  identity.holder = fields.take<decltype(identity.holder)>();
  fields.take(kAgeOfTheKey.size() + kBeforeTheBinder.size() + sizeof(Digest));
  return fields.has_ended_well() ? std::optional(hello) : std::nullopt;
}

ByteString ServersHello::record() const {
  return hello_record(
      SSL3_MT_SERVER_HELLO, random, kServersChoices,
      joined({kServersExtensions, share, takes_the_key ? ByteView(kTakesTheKey) : ByteView()}));
}

std::optional<ServersHello> ServersHello::in(ByteView record) {
  Fields fields(record);
  ServersHello hello;
  fields.take(kBeforeTheRandom);
  hello.random = fields.take<Random>();
  fields.take(kServersChoices.size() + 2 + kServersExtensions.size());
  hello.share = fields.take<PublicKey>();
  hello.takes_the_key = !fields.rest().empty();
  return std::ranges::equal(hello.record(), record) ? std::optional(hello) : std::nullopt;
}

ByteString message(uint8_t type, ByteView content) {
  return joined({std::array{std::byte{type}}, sized(3, {content})});
}

void append_sealed(const TrafficSecret& secret, ByteView messages, ByteString& output) {
  const size_t before = output.size();
  output.resize(before + kRecordOverheadBytes + messages.size());
  RecordCipher(kLeanSuite, secret, Aead::Direction::kSeal)
      .seal(RecordType::kHandshake, std::array{messages}, &output[before]);
}

bool equal_in_constant_time(ByteView one, ByteView other) {
  return one.size() == other.size() && CRYPTO_memcmp(one.data(), other.data(), one.size()) == 0;
}

bool RecordCollector::fill(ByteSpan& input) {
  const auto fill_to = [&](size_t size) {
    const ByteSpan part = input.first(std::min(size - std::min(size, bytes_.size()), input.size()));
    bytes_.insert(bytes_.end(), part.begin(), part.end());
    input = input.subspan(part.size());
    return bytes_.size() >= size;
  };
  if (!fill_to(kRecordHeaderBytes)) return false;
  Fields header(bytes_);
  const auto type = static_cast<RecordType>(header.number(1));
  const bool is_known = (type == RecordType::kHandshake || type == RecordType::kData) &&
                        std::ranges::equal(header.take(2), kOldVersion);
  const size_t size = kRecordHeaderBytes + header.number(2);
  return !is_known || size > kMaxRecordBytes || fill_to(size);
}

std::optional<ByteView> open_in_place(RecordCipher& opener, ByteSpan record) {
  if (record_size(record.first<kRecordHeaderBytes>()) != record.size()) return std::nullopt;
  const auto opened = opener.open(record, &record[kRecordHeaderBytes]);
  if (!opened || opened->type != RecordType::kHandshake) return std::nullopt;
  return record.subspan(kRecordHeaderBytes, opened->bytes);
}

}  // namespace shardkeep::lean
