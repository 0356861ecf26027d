// The state and the limits that all sessions of one process share.
#pragma once

#include <map>
#include <vector>

#include "core/flow/flow.h"
#include "core/session/context/catalog_client.h"
#include "core/session/context/coalescer.h"
#include "core/session/context/turnstile.h"
#include "core/session/context/write_pace.h"
#include "core/session/records/log_cache.h"
#include "core/stripe/relay_routes.h"
#include "shardkeep/types.h"
#include "wire/extent.h"

namespace shardkeep {

// The bounds on what a client holds, and on what it lets a session grow to.
struct Limits {
  // An extent is rolled once it reaches any of these.
  size_t extent_bytes = kUsualExtentBytes;
  uint32_t extent_records = 4096;
  // If an extent cannot be rolled, writes wait once it has this many records. Truncations may go
  // on to twice as many, which is all that nodes take.
  uint32_t unrolled_extent_records = kMaxExtentRecords / 2;

  // A session whose manifest is this large takes no more data until some has been truncated or
  // compacted away. That is about 1,100 extents, and `session_blocks` small blocks fill 1,024.
  size_t manifest_bytes = 600 * kKiB;

  uint32_t session_blocks = kMaxBlocks;  // Nodes refuse more than that in any case.

  // Records that are sent and not yet acknowledged. A session may always have one.
  size_t pipeline_records = 1024;
  size_t pipeline_bytes = 16 * kMiB;
  size_t client_pipeline_bytes = 128 * kMiB;
  size_t queued_writes = size_t{1} << 20;

  size_t read_ahead_blocks = 4096;

  // A slot with no more headers to list than this sends them at once, which saves a round trip.
  uint32_t headers_without_outline = 8;
  // A resume that may leave headers for later still lists a session of this many records at once.
  size_t records_listed_at_once = 1024;
  // The size of the LogCache. A record takes 100 to 200 bytes, and twice its name.
  size_t cached_records = size_t{1} << 16;

  // A session is compacted when it has more sparse extents than this, or when its sealed extents
  // have more dead records than twice the live ones plus this slack.
  size_t sparse_extents = 8;
  size_t dead_record_slack = 1024;
};

// What a fork needs to know of the session that has its snapshot.
struct Parent {
  std::string stored_name;
  int ancestors = 0;
};

// The forks of one snapshot that are waiting for that.
struct ParentInUse {
  ParentInUse(Clock& clock, Coalescer<Parent>::Start start) : rounds(clock, std::move(start)) {}

  Coalescer<Parent> rounds;
  size_t forks = 0;
};

// It must outlive the sessions that use it.
struct Context {
  Context(Runtime& runtime, Transport& transport, std::vector<Address> seeds, Limits limits = {})
      : runtime(runtime),
        limits(limits),
        peers(runtime, transport),
        flows(peers),
        catalog_client(peers, std::move(seeds)),
        closed_logs(limits.cached_records) {}

  Runtime& runtime;
  const Limits limits;
  Peers peers;
  Flows flows;
  CatalogClient catalog_client;
  LogCache closed_logs;
  std::map<std::pair<std::string, uint64_t>, ParentInUse> parents;  // By session and snapshot.
  RelayRoutes relays{peers};
  size_t pipeline_bytes = 0;
  size_t pipeline_records = 0;
  WritePace write_pace;
  Turnstile openings{runtime.clock};
  // Sessions whose slots are silent take turns at asking for the verdict on them, and all ask once
  // one has got it (log_end.cc).
  Time asked_for_a_verdict_at = Time::min();
  Time got_a_verdict_at = Time::min();
  // Whether a closed mark is enough to enter the successor that it names. A node has etcd record
  // the roll first, because a tenant can write any mark, and could point it at another tenant's
  // extent.
  bool trusts_marks = true;
  // False with a read-only token. A node then writes marks back for this process (R24).
  bool may_write = true;
};

}  // namespace shardkeep
