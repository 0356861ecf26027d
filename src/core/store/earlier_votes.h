// What a node's storage says of the votes that it gave in an earlier incarnation.
#pragma once

#include <cstdint>

namespace shardkeep {

enum class EarlierVotes : uint8_t {
  kNotKept,    // It has no disk.
  kUnchecked,  // It may neither give them nor call them gone yet (R17).
  kGone,
  kTestify,  // They are whole, but a release before 0.4 may have called them gone (R27).
  kCold,
};

}  // namespace shardkeep
