#include "io/crypto/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>

#include "io/crypto/tls.h"
#include "io/file/output_file.h"

namespace shardkeep {
namespace {

constexpr int kAuthorityDays = 3650;
constexpr long kClockSlackSeconds = 3600;

using Bio = Owned<BIO, BIO_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

struct Identity {
  Owned<EVP_PKEY, EVP_PKEY_free> key;
  Owned<X509, X509_free> certificate;
};

Error failure(const std::string& what) {
  return {ErrorCode::kInvalid, fmt::format("cannot {}: {}", what, take_openssl_error())};
}

Owned<X509, X509_free> read_certificate(const std::string& path) {
  const Bio file(BIO_new_file(path.c_str(), "r"));
  return Owned<X509, X509_free>(file ? PEM_read_bio_X509(file.get(), {}, {}, {}) : nullptr);
}

// etcd takes a certificate's common name for its user, so a renewal keeps the subject. An
// authority's name has its serial, which keeps two apart while one replaces the other.
bool describe(X509* certificate, const std::string& title, int days, bool is_authority,
              const X509* earlier) {
  uint64_t serial = 0;
  if (RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) != 1) return false;
  std::string name = "shardkeep " + title;
  if (is_authority) name += fmt::format(" {:08x}", serial >> 32);
  const auto* text = reinterpret_cast<const unsigned char*>(name.c_str());
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) == 1 &&
         X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSlackSeconds) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) != nullptr &&
         (earlier ? X509_set_subject_name(certificate, X509_get_subject_name(earlier))
                  : X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN",
                                               MBSTRING_ASC, text, -1, -1, 0)) == 1;
}

// Without an issuer, the certificate is self-signed.
Result<Identity> issue(const std::string& title, int days, const Extensions& extensions,
                       const Identity* issuer, const X509* earlier = nullptr) {
  Identity made;
  made.key.reset(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  made.certificate.reset(X509_new());
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  bool good = made.key && certificate != nullptr &&
              describe(certificate, title, days, issuer == &made, earlier) &&
              X509_set_pubkey(certificate, made.key.get()) == 1 &&
              X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        good ? X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()) : nullptr);
    good = extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  if (good && X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0) return made;
  return failure("make the certificate of the " + title);
}

std::string_view text_in(const Bio& memory) {
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<size_t>(size)};
}

Status save(const Identity& identity, const std::string& stem) {
  const Bio key(BIO_new(BIO_s_secmem()));
  const Bio certificate(BIO_new(BIO_s_mem()));
  if (PEM_write_bio_PrivateKey(key.get(), identity.key.get(), {}, {}, 0, {}, {}) != 1 ||
      PEM_write_bio_X509(certificate.get(), identity.certificate.get()) != 1) {
    return failure("write " + stem);
  }
  const Status saved = replace_file(stem + ".key", text_in(key), kSecret);
  return saved ? replace_file(stem + ".pem", text_in(certificate), {.if_new = 0644}) : saved;
}

Result<Identity> load(const std::string& stem) {
  const Bio key(BIO_new_file((stem + ".key").c_str(), "r"));
  Identity identity;
  if (key) identity.key.reset(PEM_read_bio_PrivateKey(key.get(), {}, {}, {}));
  identity.certificate = read_certificate(stem + ".pem");
  if (identity.key && identity.certificate &&
      X509_check_private_key(identity.certificate.get(), identity.key.get()) == 1) {
    return identity;
  }
  return failure(fmt::format("sign with {0}.key and the first certificate in {0}.pem", stem));
}

Result<Identity> find_or_make_authority(const std::filesystem::path& folder) {
  std::error_code ignored;
  if (exists(folder / kAuthorityFile, ignored)) return load(folder / "ca");
  if (exists(folder / "ca.key", ignored)) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("{} has ca.key but no ca.pem: put that key's certificate there, or use "
                    "another folder for a new authority",
                    folder.string())};
  }
  auto authority = issue("authority", kAuthorityDays,
                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                          {NID_key_usage, "critical,keyCertSign"},
                          {NID_subject_key_identifier, "hash"}},
                         nullptr);
  if (!authority) return authority;
  if (Status saved = save(*authority, folder / "ca"); !saved) return saved.error();
  return authority;
}

bool is_numeric(const std::string& host) {
  in6_addr number{};
  return inet_pton(AF_INET, host.c_str(), &number) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &number) == 1;
}

// own_certificates.cc has these extensions and the authority's, byte for byte.
Extensions leaf_for(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    names.push_back((is_numeric(host) ? "IP:" : "DNS:") + host);
  }
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, "serverAuth,clientAuth"},
          {NID_authority_key_identifier, "keyid"},
          {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}};
}

// Empty if it is neither a host's name nor an address.
std::string host_of(const GENERAL_NAME& name) {
  int type = 0;
  const auto* value = static_cast<const ASN1_STRING*>(GENERAL_NAME_get0_value(&name, &type));
  if (type != GEN_DNS && type != GEN_IPADD) return "";
  const auto* bytes = reinterpret_cast<const char*>(ASN1_STRING_get0_data(value));
  const auto size = static_cast<size_t>(ASN1_STRING_length(value));
  if (type == GEN_DNS) return {bytes, size};
  if (size != sizeof(in_addr) && size != sizeof(in6_addr)) return "";
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(size == sizeof(in_addr) ? AF_INET : AF_INET6, bytes, text.data(), text.size());
  return text.data();
}

// A renewal keeps the hosts, because nodes would refuse an etcd whose certificate lacks them.
Result<std::vector<std::string>> choose_etcd_hosts(const std::filesystem::path& folder,
                                                   const CertificateOptions& options) {
  for (const std::string& host : options.etcd_hosts) {
    if (!is_numeric(host) && host.find_first_of(":/ ") != std::string::npos)
      return Error{ErrorCode::kInvalid, host + " is no host: leave out any scheme and port"};
  }
  if (!options.etcd_hosts.empty()) return options.etcd_hosts;
  if (std::error_code ignored; exists(folder / "etcd.pem", ignored)) return etcd_hosts_in(folder);
  return std::vector<std::string>{"localhost", "127.0.0.1"};
}

}  // namespace

Result<std::vector<std::string>> etcd_hosts_in(const std::filesystem::path& folder) {
  const std::string path = folder / "etcd.pem";
  const auto certificate = read_certificate(path);
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      certificate ? X509_get_ext_d2i(certificate.get(), NID_subject_alt_name, {}, {}) : nullptr));
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    std::string host = host_of(*sk_GENERAL_NAME_value(names.get(), i));
    if (!host.empty()) hosts.push_back(std::move(host));
  }
  if (!hosts.empty()) return hosts;
  take_openssl_error();
  return Error{ErrorCode::kInvalid,
               fmt::format("cannot read etcd's hosts from {}: give --etcd-hosts", path)};
}

Status make_certificates(const std::filesystem::path& folder, const CertificateOptions& options) {
  const auto etcd_hosts = choose_etcd_hosts(folder, options);
  if (!etcd_hosts) return etcd_hosts.error();
  std::error_code ignored;  // If this fails, writing a file there reports the error.
  create_directories(folder, ignored);
  const auto authority = find_or_make_authority(folder);
  if (!authority) return authority.error();
  const auto make = [&](const std::string& title, const std::vector<std::string>& hosts) -> Status {
    const auto earlier = read_certificate(folder / (title + ".pem"));
    ERR_clear_error();
    const auto leaf = issue(title, options.days, leaf_for(hosts), &*authority, earlier.get());
    return leaf ? save(*leaf, folder / title) : leaf.error();
  };
  const Status made = make("etcd", *etcd_hosts);
  return made ? make("node", {kNodeName}) : made;
}

}  // namespace shardkeep
