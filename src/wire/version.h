// The version of everything that programs send to each other. Two that differ in it do not talk,
// and only nodes of the version that etcd names may use a cluster's keys (R15).
#pragma once

#include <cstdint>

namespace shardkeep {

inline constexpr uint8_t kWireVersion = 5;

}  // namespace shardkeep
