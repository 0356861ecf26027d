// When a holder sends readers to relays (F8). Only tests change this.
#pragma once

#include <cstddef>

namespace shardkeep::relay {

struct Settings {
  // An extent's holders can send to so many readers as fast as those can receive.
  size_t crowd_readers = 8;
  // In a smaller cluster, the holders are about all the nodes that there are.
  size_t least_members = 16;
};

}  // namespace shardkeep::relay
