// The classes of traffic. Long traffic of a class has its own connection, so that others do not
// wait in TCP behind it, and its own DSCP mark, by which switches may serve the more urgent first.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "shardkeep/result.h"
#include "wire/message.pb.h"

namespace shardkeep {

enum class TrafficClass : uint8_t {
  kInteractive,  // Votes, the catalog, gossip, and the reads of working sessions.
  kWrite,
  kCriticalStream,
  kBulkStream,
  kBackground,
};
inline constexpr size_t kTrafficClasses = 5;

inline bool is_background(wire::Priority priority) { return priority >= wire::REPAIR_NO_MARGIN; }

inline TrafficClass class_of(wire::Priority priority) {
  if (is_background(priority)) return TrafficClass::kBackground;
  if (priority == wire::RESUME_BULK) return TrafficClass::kBulkStream;
  if (priority == wire::RESUME_CRITICAL) return TrafficClass::kCriticalStream;
  return priority == wire::WRITE ? TrafficClass::kWrite : TrafficClass::kInteractive;
}

// By class. The defaults are AF41, AF41, AF21, none, and CS1, as RFC 4594 uses them.
using DscpMarks = std::array<uint8_t, kTrafficClasses>;
inline constexpr DscpMarks kDefaultDscp{34, 34, 18, 0, 8};

inline uint8_t mark_of(TrafficClass traffic, const DscpMarks& marks) {
  return marks[static_cast<size_t>(traffic)];
}

// The class by which a caller marks its packets. A stream sends only requests and acknowledgements,
// and if those waited behind other data on the way out, its link would idle on the way in.
inline TrafficClass outbound_class(TrafficClass traffic) {
  const bool is_stream =
      traffic == TrafficClass::kCriticalStream || traffic == TrafficClass::kBulkStream;
  return is_stream ? TrafficClass::kInteractive : traffic;
}

// Reads a setting: "off", or changes to the defaults such as "critical=26,bulk=10".
Result<DscpMarks> parse_dscp(std::string_view text);

}  // namespace shardkeep
