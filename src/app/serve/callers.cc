#include "app/serve/callers.h"

#include <algorithm>

#include "app/client/settings.h"
#include "io/crypto/token.h"

namespace shardkeep::serve {

Callers::Callers(ClientOptions options) : options_(std::move(options)) {
  options_.tls = given_or_inherited(options_.tls, "SHARDKEEP_TLS");
  if (options_.tls.empty()) options_.tls = "off";
}

std::shared_ptr<Caller> Callers::with(const std::string& token) {
  if (!by_token_.contains(token)) {
    // An empty one would make the library take that of the environment.
    if (need_tokens() && !claims_in(trimmed_token(token))) {
      throw Refusal(401, {ErrorCode::kDenied, "send a token as \"Authorization: Bearer TOKEN\""});
    }
    options_.token = token;
    auto caller = std::make_shared<Caller>(Caller{or_refuse(Client::connect(options_))});
    if (by_token_.size() == kMaxTokens) make_room();
    by_token_[token] = std::move(caller);
  }
  const std::shared_ptr<Caller>& caller = by_token_.at(token);
  caller->last_used = Deadline::clock::now();
  return caller;
}

// Tokens that have never worked go first, so that bad ones cannot push out good ones.
void Callers::make_room() {
  const auto is_busy = [](const auto& entry) { return entry.second.use_count() > 1; };
  const auto first = std::ranges::min_element(by_token_, {}, [&](const auto& entry) {
    return std::tuple(is_busy(entry), entry.second->has_been_served, entry.second->last_used);
  });
  if (is_busy(*first)) throw overloaded("too many different tokens have requests in progress");
  by_token_.erase(first);
}

void Callers::forget_idle_handles() {
  const Deadline long_ago = Deadline::clock::now() - kIdleHandleTime;
  for (const auto& [token, caller] : by_token_) {
    caller->tenancies.forget_unused_since(long_ago);
    caller->readers.forget_unused_since(long_ago);
  }
}

}  // namespace shardkeep::serve
