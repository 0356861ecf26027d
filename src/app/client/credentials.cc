#include "app/client/credentials.h"

#include "app/client/environment.h"
#include "io/crypto/tls.h"
#include "io/crypto/token.h"

namespace shardkeep {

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

}  // namespace shardkeep
