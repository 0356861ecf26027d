#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "app/cli/commands.h"
#include "app/cli/size_flag.h"
#include "app/daemon/fatal_error.h"
#include "io/crypto/certificates.h"
#include "io/crypto/tls.h"
#include "io/crypto/token.h"

namespace shardkeep::cli {
namespace {

struct SecretOptions {
  std::string folder;
  CertificateOptions certificates;
  bool add_key = false;
  Claims claims;
  uint64_t lifetime_s = 0;

  std::filesystem::path keys_file() const { return std::filesystem::path(folder) / kTokenKeysFile; }
};

void run_certs(const SecretOptions& options) {
  or_throw(make_certificates(options.folder, options.certificates));
  if (!exists(options.keys_file())) {
    TokenKeys keys;
    or_throw(keys.add_key());
    or_throw(keys.save(options.keys_file()));
  }
  fmt::print(
      "In {}:\n"
      "  for clients     ca.pem\n"
      "  for nodes       ca.pem node.pem node.key token.keys\n"
      "  for etcd        ca.pem etcd.pem etcd.key\n"
      "  for you alone   ca.key\n"
      "etcd.pem is valid for {}.\n",
      options.folder, fmt::join(or_throw(etcd_hosts_in(options.folder)), ", "));
}

void run_keys(const SecretOptions& options) {
  auto keys = or_throw(TokenKeys::load(options.keys_file()));
  if (options.add_key) {
    or_throw(keys.add_key());
  } else {
    keys.retire_all_but_newest();
  }
  or_throw(keys.save(options.keys_file()));
  fmt::print("Copy {} to every node{}.\n", options.keys_file().string(),
             options.add_key ? ", and then issue new tokens" : "");
}

void run_token(const SecretOptions& options) {
  const auto keys = or_throw(TokenKeys::load(options.keys_file()));
  Claims claims = options.claims;
  if (options.lifetime_s != 0) claims.expiry_unix_s = time(nullptr) + options.lifetime_s;
  fmt::print("{}\n", or_throw(keys.issue(claims)));
}

}  // namespace

void add_secret_commands(CLI::App& app) {
  const auto options = std::make_shared<SecretOptions>();
  const auto add = [&](const char* name, const char* help, void (*run)(const SecretOptions&)) {
    CLI::App* command = app.add_subcommand(name, help);
    command->add_option("DIR", options->folder, "The folder of credentials")->required();
    return command->callback([options, run] { run(*options); });
  };

  auto* certs = add("certs", "Make a cluster's certificates and keys, or renew them", run_certs);
  certs
      ->add_option("--etcd-hosts", options->certificates.etcd_hosts,
                   "As the nodes will dial them (default: those of DIR/etcd.pem, or else "
                   "localhost,127.0.0.1)")
      ->delimiter(',')
      ->transform([](const std::string& host) { return boost::trim_copy(host); });
  certs->add_option("--days", options->certificates.days)
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();

  auto* step = add("keys", "Rotate the keys that sign tokens", run_keys)->add_option_group("Step");
  step->add_flag("--add", options->add_key, "A new key signs, and the old ones are still accepted")
      ->disable_flag_override();
  step->add_flag("--retire")
      ->description("Only the newest key is accepted")
      ->disable_flag_override();
  step->require_option(1);

  auto* token = add("token", "Print a token", run_token);
  auto* bearer = token->add_option_group("Bearer");
  auto* tenant =
      bearer->add_option("--tenant", options->claims.tenant, "Sees only its own sessions")
          ->check([](const std::string& name) { return name.empty() ? "empty" : ""; });
  bearer->add_flag("--admin")
      ->description("Sees every session, and steers the cluster")
      ->disable_flag_override();
  bearer->require_option(1);
  const auto add_quota = [&](const char* flag, uint64_t& bytes, const char* help) {
    token->add_option(flag, bytes, help)
        ->transform(as_bytes())
        ->check(between(1, 1e18).description(""))
        ->type_name("SIZE")
        ->needs(tenant);
  };
  add_quota("--quota", options->claims.quota_bytes,
            "The most memory that the tenant may fill in the whole cluster, parity included. "
            "Each node allows an even share of it (default: no limit)");
  add_quota("--etcd-quota", options->claims.etcd_quota_bytes,
            "The most that the tenant's manifests may take in etcd. Give 5KiB for each "
            "session, and 3KiB for each GiB of its blocks (default: 512MiB)");
  token
      ->add_option("--prefix", options->claims.prefixes,
                   "Reaches only the tenant's names that start with this. It may be repeated")
      ->allow_extra_args(false)
      ->needs(tenant);
  token->add_flag("--read-only", options->claims.is_read_only, "Can only open, read and follow")
      ->disable_flag_override()
      ->needs(tenant);
  token->add_option("--expires-in", options->lifetime_s, "(default: when its key is retired)")
      ->check(between(1, 1e10).description(""))
      ->type_name("SECONDS");
}

}  // namespace shardkeep::cli
