// The times that the simulator charges for the network, the CPU and etcd. journal/fleet.md says
// where each figure comes from.
#pragma once

#include "base/runtime.h"

namespace shardkeep::fleet {

// From one process to another over idle links. That is slow for a data centre, but it is also the
// engine's window, and with shorter ones the threads mostly wait for each other.
inline constexpr Duration kLatency = 250us;
// Until the last second of the preload. Longer windows share the work out better.
inline constexpr Duration kLatencyInPreload = 3ms;
inline constexpr double kWireBytesPerByte = 1514.0 / 1448;
inline constexpr size_t kMessageOverheadBytes = 86;
inline constexpr Duration kRetransmission = 20ms;
inline constexpr Duration kGiveUpOnSilentHost = 3s;

// Of a process's one thread. A message costs this at each end.
inline constexpr Duration kCpuPerMessage = 2500ns;
inline constexpr Duration kCpuPerDial = 40us;
inline constexpr double kCpuNsPerPayloadByte = 0.31;
inline constexpr double kCpuNsPerHeaderByte = 5;
inline constexpr double kCpuNsPerChecksumByte = 0.03;
inline constexpr double kCpuNsPerCodedByte = 0.025;  // For each byte read, and each one made of it.

// A thread that shares its core runs for this long in all, and then each of the others does.
inline constexpr Duration kSchedulerSlice = 2ms;

// A member of etcd serves one thing at a time, and so does its leader for those that write.
inline constexpr Duration kEtcdPerTransaction = 130us;
inline constexpr Duration kEtcdPerKey = 10us;
inline constexpr double kEtcdNsPerByte = 15;
inline constexpr Duration kEtcdLeaderPerWrite = 300us;
inline constexpr Duration kEtcdConsensus = 2ms;
inline constexpr Duration kEtcdElection = 900ms;

inline Duration nanoseconds_for(size_t bytes, double ns_per_byte) {
  return Duration(static_cast<int64_t>(static_cast<double>(bytes) * ns_per_byte));
}

// The CPU that the running process has used and not yet been charged for. The fakes of the
// coding functions have no other way to tell it.
inline thread_local Duration uncharged_cpu{};

}  // namespace shardkeep::fleet
