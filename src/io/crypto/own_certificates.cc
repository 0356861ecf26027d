#include "io/crypto/own_certificates.h"

#include <openssl/pem.h>

#include <chrono>

#include "io/crypto/tls.h"

namespace shardkeep {
namespace {

// RFC 5280, section 4.1, in DER.
constexpr uint8_t kInteger = 0x02;
constexpr uint8_t kBitString = 0x03;
constexpr uint8_t kSequence = 0x30;
constexpr uint8_t kExtensions = 0xa3;
constexpr auto kVersion3 = bytes_in("a0 03 02 01 02");
constexpr auto kEcdsaWithSha256 = bytes_in("30 0a 06 08 2a 86 48 ce 3d 04 03 02");
constexpr auto kKeyOfP256 =
    bytes_in("30 59 30 13 06 07 2a 86 48 ce 3d 02 01 06 08 2a 86 48 ce 3d 03 01 07 03 42 00");
constexpr auto kCommonName = bytes_in("06 03 55 04 03 0c");  // In UTF-8.
constexpr size_t kKeyIdBytes = 20;

// The extensions, as certificates.cc chooses them. An authority's key id follows both.
constexpr auto kOfAnAuthority = bytes_in(
    "30 43 "
    "30 12 06 03 55 1d 13 01 01 ff 04 08 30 06 01 01 ff 02 01 00 "  // critical,CA:TRUE,pathlen:0
    "30 0e 06 03 55 1d 0f 01 01 ff 04 04 03 02 02 04 "              // critical,keyCertSign
    "30 1d 06 03 55 1d 0e 04 16 04 14");
constexpr auto kOfANode = bytes_in(
    "30 81 82 "
    "30 0c 06 03 55 1d 13 01 01 ff 04 02 30 00 "        // critical,CA:FALSE
    "30 0e 06 03 55 1d 0f 01 01 ff 04 04 03 02 07 80 "  // critical,digitalSignature
    "30 1d 06 03 55 1d 25 04 16 30 14 "
    "06 08 2b 06 01 05 05 07 03 01 06 08 2b 06 01 05 05 07 03 02 "  // serverAuth,clientAuth
    "30 1f 06 03 55 1d 23 04 18 30 16 80 14");
constexpr auto kOneDnsName = bytes_in("30 22 06 03 55 1d 11 04 1b 30 19 82 17");

struct Certificate {
  ByteView signed_part;
  ByteView signature;
  ByteView issuer;
  ByteView subject;
  time_t begins = 0;
  time_t ends = 0;
  PublicKey key{};
  ByteView extensions;

  bool is_valid_at(time_t now) const { return begins <= now && now < ends; }
};

// The content of an element. DER has only the shortest form of each size.
ByteView element(Fields& fields, uint8_t tag) {
  fields.demand(fields.number(1) == tag);
  const size_t first = fields.number(1);
  if (first < 0x80) return fields.take(first);
  fields.demand(first == 0x81 || first == 0x82);
  const size_t size = fields.number(first - 0x80);
  fields.demand(size >= (first == 0x81 ? 0x80 : 0x100));
  return fields.take(size);
}

// Only a common name of plain letters.
ByteView name(Fields& fields) {
  constexpr uint8_t kSet = 0x31;
  Fields sets(element(fields, kSequence));
  Fields set(element(sets, kSet));
  Fields attribute(element(set, kSequence));
  attribute.expect(kCommonName);
  const ByteView text = attribute.take_sized(1);
  const auto is_plain = [](std::byte letter) {
    return letter >= std::byte{' '} && letter <= std::byte{'~'};
  };
  fields.demand(sets.has_ended_well() && set.has_ended_well() && attribute.has_ended_well() &&
                text.size() <= ub_common_name && std::ranges::all_of(text, is_plain));
  return text;
}

time_t moment(Fields& fields) {
  constexpr size_t kShortBytes = sizeof "YYMMDDHHMMSSZ" - 1;
  const bool is_short = !fields.rest().empty() && fields.rest()[0] == std::byte{V_ASN1_UTCTIME};
  const int type = is_short ? V_ASN1_UTCTIME : V_ASN1_GENERALIZEDTIME;
  const ByteView text = element(fields, type);
  const Owned<ASN1_STRING, ASN1_STRING_free> given(ASN1_STRING_type_new(type));
  tm parts{};
  fields.demand(text.size() == (is_short ? kShortBytes : kShortBytes + 2) &&
                text.back() == std::byte{'Z'} && given &&
                ASN1_STRING_set(given.get(), text.data(), static_cast<int>(text.size())) == 1 &&
                ASN1_TIME_to_tm(given.get(), &parts) == 1);
  using namespace std::chrono;  // `timegm` would read the host's time zone first.
  const sys_days date = year(1900 + parts.tm_year) / (1 + parts.tm_mon) / parts.tm_mday;
  return (date + hours(parts.tm_hour) + minutes(parts.tm_min) + seconds(parts.tm_sec))
      .time_since_epoch()
      .count();
}

// A positive number in its shortest form.
bool is_serial(ByteView number) {
  const auto is_high = [](std::byte byte) { return byte >= std::byte{0x80}; };
  return !number.empty() && !is_high(number[0]) &&
         (number[0] != std::byte{0} || (number.size() > 1 && is_high(number[1])));
}

std::optional<Certificate> parse(ByteView der) {
  Certificate found;
  Fields all(der);
  Fields outer(element(all, kSequence));
  found.signed_part = outer.rest();
  Fields inner(element(outer, kSequence));
  found.signed_part = found.signed_part.first(found.signed_part.size() - outer.rest().size());
  outer.expect(kEcdsaWithSha256);
  Fields signature(element(outer, kBitString));
  signature.expect(bytes_in("00"));  // No bit is unused.
  found.signature = signature.take(signature.rest().size());

  inner.expect(kVersion3);
  inner.demand(is_serial(element(inner, kInteger)));
  inner.expect(kEcdsaWithSha256);
  found.issuer = name(inner);
  Fields validity(element(inner, kSequence));
  found.begins = moment(validity);
  found.ends = moment(validity);
  found.subject = name(inner);
  inner.expect(kKeyOfP256);
  found.key = inner.take<PublicKey>();
  found.extensions = element(inner, kExtensions);
  for (const Fields* fields : {&all, &outer, &signature, &inner, &validity}) {
    if (!fields->has_ended_well()) return std::nullopt;
  }
  return found;
}

bool is_authority(ByteView der) {
  const auto found = parse(der);
  if (!found) return false;
  Fields extensions(found->extensions);
  extensions.expect(kOfAnAuthority);
  extensions.take(kKeyIdBytes);
  return extensions.has_ended_well() && std::ranges::equal(found->issuer, found->subject);
}

// Gives nothing at the end, or after an error.
std::optional<ByteString> next_block(BIO* pem, bool& is_certificate) {
  char* kind = nullptr;
  char* header = nullptr;
  unsigned char* content = nullptr;
  long bytes = 0;
  if (PEM_read_bio(pem, &kind, &header, &content, &bytes) != 1) return std::nullopt;
  is_certificate = std::string_view(kind) == PEM_STRING_X509 && *header == '\0';
  ByteString block = joined({std::as_bytes(std::span(content, bytes))});
  for (void* part : std::array<void*, 3>{kind, header, content}) OPENSSL_free(part);
  return block;
}

}  // namespace

// It counts the blocks first, since an error at the end would make OpenSSL load all its messages.
std::optional<OwnAuthorities> OwnAuthorities::in(std::string_view pem) {
  constexpr std::string_view kBegin = "-----BEGIN";
  const Owned<BIO, BIO_free> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  OwnAuthorities own;
  for (size_t at = pem.find(kBegin); text && at != pem.npos; at = pem.find(kBegin, at + 1)) {
    bool is_certificate = false;
    auto block = next_block(text.get(), is_certificate);
    if (!block) ERR_clear_error();
    if (!block || !is_certificate || !is_authority(*block)) return std::nullopt;
    own.certificates_.push_back(*std::move(block));
  }
  return own.certificates_.empty() ? std::nullopt : std::optional(std::move(own));
}

std::optional<OwnAuthorities::Node> OwnAuthorities::verify(ByteView certificate, time_t now) const {
  const auto node = parse(certificate);
  if (!node || !node->is_valid_at(now) || !is_on_the_curve(node->key)) return std::nullopt;
  for (const ByteString& der : certificates_) {
    const auto authority = parse(der);
    if (!authority || !authority->is_valid_at(now)) continue;
    const ByteView key_id = authority->extensions.last(kKeyIdBytes);
    if (std::ranges::equal(node->issuer, authority->subject) &&
        std::ranges::equal(node->extensions,
                           joined({kOfANode, key_id, kOneDnsName, bytes_of(kNodeName)})) &&
        is_signed_by(authority->key, node->signed_part, node->signature)) {
      return Node{node->key, std::min(node->ends, authority->ends)};
    }
  }
  return std::nullopt;
}

}  // namespace shardkeep
