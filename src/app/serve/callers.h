// The client and the handles of each token. Nothing is shared between tokens, so the nodes judge
// every call by the token of whoever has asked for it.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "app/serve/descriptions.h"
#include "app/serve/fiber.h"
#include "app/serve/idle_table.h"
#include "app/serve/limits.h"
#include "shardkeep/client.h"

namespace shardkeep::serve {

class OwnersWrite;

// One caller's hold on a session, from a create or resume on. It outlasts its handles: whenever
// there is none, the next write claims `generation` again (see ownership.h).
struct Tenancy {
  uint64_t generation = 0;
  std::optional<View> view = {};
  Turns writes = {};
  // For each path and query, the latest of the writes in progress.
  std::map<std::vector<std::string>, const OwnersWrite*> latest = {};
};

struct Caller {
  Client client;
  // By a session's name and each generation that the tenancy has had, since the caller may have
  // missed the answer with the latest.
  IdleTable<std::pair<std::string, uint64_t>, std::shared_ptr<Tenancy>> tenancies{kMaxHandles};
  IdleTable<std::string, Session> readers{kMaxHandles};
  bool has_been_served = false;
  Deadline last_used = {};
};

class Callers {
 public:
  // The token of `options` and of the environment are never used.
  explicit Callers(ClientOptions options);

  bool need_tokens() const { return options_.tls != "off"; }
  // `token` is empty if the request has none.
  std::shared_ptr<Caller> with(const std::string& token);
  void forget_idle_handles();

 private:
  void make_room();

  ClientOptions options_;
  std::map<std::string, std::shared_ptr<Caller>> by_token_;
};

}  // namespace shardkeep::serve
