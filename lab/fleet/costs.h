// The times that the simulator charges for the network, the CPU and etcd. Where each figure comes
// from, and how well runs agree with real ones, is in journal/decisions/testing/fleet-simulator.md.
#pragma once

#include "base/runtime.h"

namespace shardkeep::fleet {

// What depends on the machines. `--costs` replaces any of these from a file, as in costs/.
struct Costs {
  // From one process to another over idle links. That is slow for a data centre, but it is also the
  // engine's window, and with shorter ones the threads mostly wait for each other.
  Duration latency = 250us;
  // If not 0, all processes of so many racks run on one machine, and share its cores.
  uint32_t cores_per_machine = 0;
  uint32_t racks_per_machine = 1;
  // The threads over which a process may spread its work on bytes.
  uint32_t threads = 4;
  // Of a node's threads against those of `busy`. This is nice -10, and 1 is no preference.
  uint32_t node_weight = 9;

  // CPU time with TLS, including the kernel's. Each end of a message or a connection pays its own.
  Duration per_wake_up = 15us;  // For a thread that was idle: the switch, and its cold caches.
  // One wake-up in fifty also waits for up to this long, as on a virtual machine with neighbours.
  Duration longest_stall = 0us;
  Duration per_message = 18us;
  Duration per_connection = 300us;
  uint32_t handshake_round_trips = 2;
  double ns_per_sent_byte = 1.0;
  double ns_per_received_byte = 0.75;
  double ns_per_header_byte = 5;
  double ns_per_checksum_byte = 0.03;
  double ns_per_coded_byte = 0.025;  // For each byte read, and each one made of it.

  // A member of etcd serves one thing at a time, and so does its leader for those that write.
  Duration etcd_per_transaction = 130us;
  Duration etcd_leader_per_write = 300us;
  Duration etcd_consensus = 2ms;
};

// It is set once, before the world is built. It is global because the fakes of the coding functions
// have no arguments through which to get it.
inline Costs costs;

// Until the last second of the preload. Longer windows share the work out better.
inline constexpr Duration kLatencyInPreload = 3ms;
inline constexpr double kWireBytesPerByte = 1514.0 / 1448;
inline constexpr size_t kMessageOverheadBytes = 86;
inline constexpr Duration kRetransmission = 20ms;
inline constexpr Duration kGiveUpOnSilentHost = 3s;

// A thread that shares its core runs for this long in all, and then each of the others does.
inline constexpr Duration kSchedulerSlice = 2ms;

inline constexpr Duration kEtcdPerKey = 10us;
inline constexpr Duration kEtcdPerPart = 60us;
inline constexpr double kEtcdNsPerByte = 15;
inline constexpr Duration kEtcdElection = 900ms;
inline constexpr int kEtcdMaxUnappliedWrites = 5000;  // etcd refuses further ones.

inline Duration nanoseconds_for(size_t bytes, double ns_per_byte) {
  return Duration(static_cast<int64_t>(static_cast<double>(bytes) * ns_per_byte));
}

// The work on bytes that the running process has done and not yet been charged for. The fakes of
// the coding functions have no other way to tell it.
inline thread_local Duration uncharged_cpu{};

}  // namespace shardkeep::fleet
