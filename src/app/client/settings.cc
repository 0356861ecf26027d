#include "app/client/settings.h"

#include <fmt/core.h>
#include <google/protobuf/struct.pb.h>
#include <google/protobuf/util/json_util.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "io/crypto/tls.h"
#include "io/crypto/token.h"
#include "io/net/address.h"

namespace shardkeep {
namespace {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Result<std::vector<Address>> parse_seeds(const std::string& list, const std::string& source) {
  auto seeds = parse_address_list(list);
  if (seeds) return seeds;
  return Error{ErrorCode::kInvalid, fmt::format("{}: {}", source, seeds.error().message)};
}

Result<std::vector<Address>> seeds_of_local_cluster() {
  const std::string path = default_cluster_dir() / "cluster.json";
  std::ifstream file(path);
  if (!file) {
    return Error{ErrorCode::kInvalid,
                 "no cluster was named: give seeds (host:port,...), set SHARDKEEP_SEEDS, or start "
                 "a local cluster with `shardkeep up`"};
  }
  std::ostringstream text;
  text << file.rdbuf();
  google::protobuf::Struct cluster;
  if (!google::protobuf::util::JsonStringToMessage(text.str(), &cluster).ok()) {
    return Error{ErrorCode::kInvalid, path + " is damaged: run `shardkeep up` again"};
  }
  return parse_seeds((*cluster.mutable_fields())["seeds"].string_value(), path);
}

}  // namespace

Result<std::vector<Address>> find_seeds(const std::string& given) {
  if (!given.empty()) return parse_seeds(given, "seeds");
  const std::string inherited = variable("SHARDKEEP_SEEDS");
  if (!inherited.empty()) return parse_seeds(inherited, "SHARDKEEP_SEEDS");
  return seeds_of_local_cluster();
}

std::string cluster_name(const ClientOptions& options) {
  return given_or_inherited(options.cluster, "SHARDKEEP_CLUSTER");
}

std::filesystem::path default_cluster_dir() {
  std::filesystem::path state = variable("XDG_STATE_HOME");
  if (state.empty()) state = std::filesystem::path(variable("HOME")) / ".local/state";
  return state / "shardkeep";
}

Result<Credentials> find_credentials(const ClientOptions& options) {
  std::string token = given_or_inherited(options.token, "SHARDKEEP_TOKEN");
  const std::string authority = given_or_inherited(options.tls, "SHARDKEEP_TLS");
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (!token.empty() && !claims_in(token)) {
    return Error{ErrorCode::kInvalid, "that is not a token: `shardkeep token` makes one"};
  }
  if (authority.empty()) {
    if (token.empty()) return Credentials{};
    return Error{ErrorCode::kInvalid,
                 "a token is never sent in the clear: give the cluster's ca.pem as tls, or in "
                 "SHARDKEEP_TLS"};
  }
  auto tls = Tls::for_client(authority);
  if (!tls) return tls.error();
  return Credentials{*std::move(tls), std::move(token)};
}

std::string given_or_inherited(const std::string& given, const char* name) {
  return given.empty() ? variable(name) : given;
}

}  // namespace shardkeep
