// The timeouts and thresholds of gateways, and of their search for nodes.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// The requests that a gateway handles at once. It refuses more, and the client asks another.
inline constexpr size_t kMaxGatewayRequests = 4096;
// The extents that it places at once. Each takes some fifty calls and starts over if one is late,
// so without a limit they make each other late, and a busy cluster never recovers.
inline constexpr size_t kMaxPlacementsAtOnce = 2;
// One that has waited longer than this for its turn reads the manifest again.
inline constexpr Duration kReadAgainBeforePlacingAfter = 250ms;
// The most nodes or extents that one request may name, which bounds the work that it causes.
inline constexpr int kMaxIdsInRequest = 4096;
// How long members have to name their slots of a session whose manifest is damaged, and how many
// each names: enough for the open extent, and for the reserved successors of two.
inline constexpr Duration kFindSlotsTimeout = 3s;
inline constexpr size_t kMaxSlotsFound = 16;
// The most silent nodes that its refusal names.
inline constexpr size_t kMaxNodesNamed = 100;
// Placement probes this many racks beyond the code's width, so that a failed one costs no time.
inline constexpr size_t kSpareRacks = 3;
// For a session that could fill its racks, it looks at this many racks for emptier ones. That is
// about twice an extent's width, so that all its slots can move at once.
inline constexpr size_t kRacksSampledForRoom = 32;
// It probes this many nodes in each rack and takes the emptier. Two are enough to even out memory.
inline constexpr int kPlacementChoices = 2;
// In a roll, the session's steward counts as having this much more of its memory free. That is
// twice the noise in a placement's score, so it stays at least until it is a tenth fuller than the
// other.
inline constexpr double kStewardsLead = 0.2;
// A gateway that places this many extents within that time does not probe a node that has told it
// of its memory since then, if at least this part was free.
inline constexpr size_t kPlacementsBeforeRemembering = 6;
inline constexpr Duration kFreeMemoryRememberedFor = 1s;
inline constexpr uint64_t kRememberedIfFreeOneIn = 8;
// The second of them is awaited only briefly, because it merely improves the balance.
inline constexpr Duration kWaitForSecondChoice = 5ms;
// A probe is late after at least this long. A routine roll can afford to wait, and a rack that it
// gives up on leaves the session's set for good.
inline constexpr Duration kProbeTimeout = 100ms;
// A caller that names nodes to avoid has met a failure, and a resume may be waiting for it.
inline constexpr Duration kUrgentProbeTimeout = 15ms;
// The timeout grows up to this when all nodes answer slowly, since more probes would add to the
// load.
inline constexpr Duration kMaxProbeTimeout = 1s;
// Only a silence this long makes placement choose a narrower code, which costs more memory.
inline constexpr Duration kSilenceBeforeNarrowerCode = 500ms;
// Before it says that racks are too few, it waits this long for nodes that still count as up.
// Gossip takes less to find that one has failed.
inline constexpr Duration kSilenceBeforeRefusal = 6s;
// How long the chosen nodes have to agree to their slots. Placement then starts over with twice the
// timeout, up to this many rounds in all.
inline constexpr Duration kFirstAgreementTimeout = 100ms;
inline constexpr int kMaxPlacementRounds = 5;
// The last round waits this long for nodes that answer pings, and so does one that cannot do
// without a slow node. A disk that takes longer counts as hung.
inline constexpr Duration kLongestAgreement = 30s;
// A node that was that much later than most is taken only as a last resort, for this long.
inline constexpr Duration kSlowToAgreeAfter = kSilenceBeforeNarrowerCode;
inline constexpr Duration kSlowToAgreeFor = 30s;

// Forks (recent_parents.h).

// A crowd of forks reads its parent once in this time at each gateway.
inline constexpr Duration kParentsRememberedFor = 500ms;
inline constexpr size_t kMaxParentsRemembered = 256;
// A fork's swap fails if any drop or deletion has shared a tombstone with its snapshot.
inline constexpr int kMaxForkTries = 4;

}  // namespace shardkeep
