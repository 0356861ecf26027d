// The catalog as a client sees it: through any node, hedged. Every call keeps trying until it has a
// definite answer or is cancelled.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/flow/peers.h"
#include "shardkeep/result.h"

namespace shardkeep {

enum class Freshness : uint8_t {
  kMaybeStale,
  kLinearizable,
  kWritable,  // Linearizable, from an etcd that has just taken a write.
};

struct Refreshed {
  wire::SessionView view;
  Freshness freshness;
};

// The first extent of a session that is yet to be created. Otherwise the view, which has a new
// successor or has moved beyond the position that was asked for.
struct Preparation {
  std::optional<wire::Prepared> prepared;
  wire::SessionView view;
};

// Nodes to keep out of a new extent: `avoid` if others will do, and `full` in any case.
struct BannedNodes {
  std::vector<NodeId> avoid;
  std::set<NodeId> full;
  bool even_if_full = false;  // See wire::Prepare.
};

class CatalogClient {
 public:
  CatalogClient(Peers& peers, std::vector<Address> seeds);

  [[nodiscard]] Pending lookup(const std::string& name, Freshness freshness,
                               Callback<wire::SessionView> done);
  // As lookup, but a later session of the same name is kNotFound.
  [[nodiscard]] Pending reload(const wire::Manifest& known, Freshness freshness,
                               Callback<wire::SessionView> done);
  // A linearizable reload. But etcd may have no majority, so if that takes long it makes do with a
  // member's copy that is newer than `seen`. Such a copy is news, and proves no absence of news.
  [[nodiscard]] Pending refresh(const wire::Manifest& known, int64_t seen_revision,
                                Callback<Refreshed> done);

  // For the extent after the manifest's last one, or for its first if it has none yet.
  [[nodiscard]] Pending prepare(const wire::Manifest& manifest, const BannedNodes& banned,
                                Callback<Preparation> done);
  // Ends with kLost if etcd does not know the successor, which only a restore can bring about.
  [[nodiscard]] Pending seal(const wire::Manifest& manifest, const wire::Roll& roll,
                             Callback<wire::SessionView> done);
  // Deletes the session, if `closed` is its open extent or is 0. Gives the view if it is neither,
  // and kNotFound once the session is gone.
  [[nodiscard]] Pending erase(const wire::Manifest& manifest, ExtentId closed,
                              Callback<wire::SessionView> done);

  // Any request of wire/gateway.proto. A view in the reply is well formed.
  [[nodiscard]] Pending ask(wire::Request request, ReplyHandler done);

  // For a caller that gives up after `span`: `message`, and why the latest attempt in that time
  // failed, unless a request of the same kind has been answered since.
  std::string with_last_failure(const std::string& message, Duration span) const;

 private:
  class HedgedRequest;
  class Refresh;
  struct Failure {
    std::string why;
    wire::Request::BodyCase kind = wire::Request::BODY_NOT_SET;
    Time at = Time::min();
  };

  Pending ask_for_view(wire::Request request, uint64_t session_id,
                       Callback<wire::SessionView> done);
  void learn_gateways(const wire::SessionView& view);

  Peers& peers_;
  std::vector<Address> gateways_;  // The seeds, then some nodes met since, in case all seeds die.
  size_t max_gateways_;
  size_t preferred_ = 0;              // The last one that answered.
  Time next_trial_at_ = Time::min();  // Of another, while that one is alive but slow.
  Failure last_failure_;
};

// For a reply that is neither OK nor expected by its caller.
Error error_of(const wire::Reply& reply);

// For a session whose log goes on in an extent that etcd has forgotten.
Error forgotten_end();

}  // namespace shardkeep
