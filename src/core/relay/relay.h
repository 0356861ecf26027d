// A node's part in spreading a hot base (F8). As a holder, it names relays to readers that come in
// a crowd. As a relay, it fetches each record once for all who ask, and keeps it for a moment.
#pragma once

#include <list>

#include "core/relay/cache.h"
#include "core/relay/crowds.h"
#include "core/relay/settings.h"
#include "core/relay/tree.h"
#include "core/stripe/relayed_fetch.h"

namespace shardkeep::relay {

class Relay {
 public:
  Relay(Peers& peers, Flows& flows, const Membership& membership, const Settings& settings,
        size_t arena_bytes);

  // For a request that `is_for_a_relay`.
  void handle(const wire::Request& request, Responder respond);
  // For one that `needs_its_host`, and goes on to the holder.
  Responder naming_relays(const wire::Request& request, Responder respond);

 private:
  struct Fetching {
    std::vector<CachedRecord*> entries;
    std::unique_ptr<RelayedFetch> from_relays;
    std::optional<Gather> from_holders;
    size_t verified = 0;
    Pending giving_up;
  };
  using FetchingAt = std::list<Fetching>::iterator;

  void get(const wire::Get& get, const Responder& respond);
  std::optional<Bytes> bytes_of(const wire::Get& get, uint32_t number);
  void load(const wire::Request& request, Responder respond);
  CachedRecord* find_sound(const wire::Load& load, int record);
  void fetch(const wire::Request& request, const std::vector<int>& records);
  void ask_holders(FetchingAt fetching, const wire::Load& load, wire::Priority priority);
  void ask_relays(FetchingAt fetching, wire::Load load, wire::Priority priority);
  void give_up_after(FetchingAt fetching, Duration time);
  void end(FetchingAt fetching, bool is_verified);

  Runtime& runtime_;
  Flows& flows_;
  const Membership& membership_;
  const size_t least_members_;
  Tree tree_{membership_};
  Crowds at_this_holder_;
  Crowds on_this_host_{2, kSharingWindow};
  RecordCache cache_;
  std::list<Fetching> fetchings_;
};

}  // namespace shardkeep::relay
