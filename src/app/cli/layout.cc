#include "app/cli/layout.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <random>

#include "app/cli/progress.h"
#include "app/daemon/config.h"
#include "app/daemon/fatal_error.h"
#include "core/placement/code.h"
#include "wire/cluster_id.h"

namespace shardkeep::cli {
namespace {

constexpr uint64_t kUsualMemoryBytes = 256 * kMiB;
constexpr uint64_t kLeastUsefulMemoryBytes = 32 * kMiB;
constexpr int kMaxNodes = 1000;
const char* const kSharedMemory = "/dev/shm";

// Below the ports that the kernel hands to outgoing connections, which could take a stopped node's.
// Clusters start at a multiple of the stride, so none fits into the gaps of another.
constexpr int kFirstPort = 10'240;
constexpr int kLastPort = 32'767;
constexpr int kPortStride = 64;
constexpr int kPortAttempts = 200;

void check_racks(const UpOptions& options) {
  wire::ClusterSettings settings;
  settings.set_tolerance(options.tolerance);
  or_throw(validate(settings));
  if (options.racks * options.nodes_per_rack > kMaxNodes) {
    throw FatalError(ErrorCode::kInvalid, fmt::format("`up` starts at most {} nodes", kMaxNodes));
  }
  if (options.racks >= fewest_racks(settings)) return;

  std::string message = fmt::format("a tolerance of {} needs --racks {} or more",
                                    tolerance_of(settings), fewest_racks(settings));
  for (uint32_t lower = tolerance_of(settings) - 1; lower > 0; --lower) {
    settings.set_tolerance(lower);
    if (options.racks < fewest_racks(settings)) continue;
    message += fmt::format("; for {} racks, add --tolerance {}", options.racks, lower);
    break;
  }
  throw FatalError(ErrorCode::kInvalid, message);
}

uint64_t available_memory_bytes() {
  uint64_t bytes = std::numeric_limits<uint64_t>::max();
  std::ifstream meminfo("/proc/meminfo");
  for (std::string word; meminfo >> word;) {
    if (uint64_t kib = 0; word == "MemAvailable:" && meminfo >> kib) bytes = kib * kKiB;
  }
  std::ifstream container("/sys/fs/cgroup/memory.max");
  if (uint64_t limit = 0; container >> limit) bytes = std::min(bytes, limit);
  return bytes;
}

struct Arenas {
  uint64_t bytes_each = 0;
  bool in_shared_memory = true;
};

Arenas fit_arenas(uint64_t asked_bytes, uint64_t nodes) {
  const uint64_t memory_each = available_memory_bytes() / nodes;
  std::error_code missing;
  const auto shared = std::filesystem::space(kSharedMemory, missing);
  const uint64_t shared_each = missing ? 0 : shared.available / nodes;

  uint64_t bytes = asked_bytes;
  if (asked_bytes == 0) {
    bytes = std::min(kUsualMemoryBytes, memory_each / 2);
    if (shared_each >= 2 * kLeastUsefulMemoryBytes) bytes = std::min(bytes, shared_each * 9 / 10);
    bytes -= bytes % kMiB;
    if (bytes < kUsualMemoryBytes) {
      fmt::print(stderr, "Memory is short, so each node gets {}.\n", format_bytes(bytes));
    }
  }
  if (bytes < kMinMemoryBytes) throw FatalError(ErrorCode::kInvalid, "--memory: a node needs 1MiB");
  if (bytes > memory_each) {
    throw FatalError(ErrorCode::kFull,
                     fmt::format("this machine has only {} for each of {} nodes: lower --memory",
                                 format_bytes(memory_each), nodes));
  }
  if (bytes > shared_each) {
    fmt::print(stderr, "{} is too small, so the arenas are ordinary files, which is slower.\n",
               kSharedMemory);
  }
  return Arenas{bytes, bytes <= shared_each};
}

// Binding fails if the port is in use. Reuse is allowed only afterwards, so that the cluster's own
// process can bind it.
bool reserve(int port, std::vector<File>& reserved) {
  const File& socket = reserved.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in at{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int yes = 1;
  return bind(socket.descriptor(), reinterpret_cast<const sockaddr*>(&at), sizeof at) == 0 &&
         setsockopt(socket.descriptor(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes) == 0;
}

// Gives the first of `count` ports in a row.
int reserve_ports(int count, Random& random, std::vector<File>& reserved) {
  const int strides = (kLastPort - kFirstPort - count) / kPortStride;
  for (int attempt = 0; attempt < kPortAttempts; ++attempt) {
    reserved.clear();
    const int first = kFirstPort + kPortStride * static_cast<int>(random.below(strides));
    int port = first;
    while (port < first + count && reserve(port, reserved)) ++port;
    if (port == first + count) return first;
  }
  throw FatalError(ErrorCode::kUnavailable,
                   fmt::format("cannot find {} free ports in a row", count));
}

Address loopback(int port) { return fmt::format("127.0.0.1:{}", port); }

std::string log_of(const UpOptions& options, const std::string& name) {
  return fmt::format("{}/logs/{}.log", options.dir, name);
}

// Takes two ports for each member.
std::string etcd_url(const UpOptions& options, const Address& address) {
  return (options.tls.empty() ? "http://" : "https://") + address;
}

// For its clients, and for the other members.
void secure_etcd(const std::string& folder, std::vector<std::string>& command) {
  for (const char* side : {"", "peer-"}) {
    command.insert(command.end(), {fmt::format("--{}cert-file={}/etcd.pem", side, folder),
                                   fmt::format("--{}key-file={}/etcd.key", side, folder),
                                   fmt::format("--{}trusted-ca-file={}/ca.pem", side, folder),
                                   fmt::format("--{}client-cert-auth", side)});
  }
}

void lay_out_etcd(const UpOptions& options, const std::string& program, int first_port,
                  LocalCluster& cluster) {
  const auto peer_url = [&](int i) { return etcd_url(options, loopback(first_port + 2 * i + 1)); };
  std::vector<std::string> peers;
  for (int i = 0; i < options.etcd_members; ++i) {
    peers.push_back(fmt::format("etcd-{}={}", i, peer_url(i)));
  }
  for (int i = 0; i < options.etcd_members; ++i) {
    const std::string name = fmt::format("etcd-{}", i);
    const Address address = loopback(first_port + 2 * i);
    cluster.etcd.push_back(
        {.name = name,
         .address = address,
         .log = log_of(options, name),
         .command = {program, "--name=" + name, "--data-dir=" + cluster.data + "/" + name,
                     "--listen-client-urls=" + etcd_url(options, address),
                     "--advertise-client-urls=" + etcd_url(options, address),
                     "--listen-peer-urls=" + peer_url(i),
                     "--initial-advertise-peer-urls=" + peer_url(i),
                     fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                     "--initial-cluster-token=" + cluster.data, "--logger=zap"}});
    if (!options.tls.empty()) secure_etcd(options.tls, cluster.etcd.back().command);
  }
}

// Takes two ports for each node.
void lay_out_nodes(const UpOptions& options, const Arenas& arenas, int first_port,
                   LocalCluster& cluster) {
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  const std::string id = std::filesystem::path(cluster.data).filename();
  std::vector<Address> etcd;
  for (const auto& member : cluster.etcd) etcd.push_back(etcd_url(options, member.address));

  for (int i = 0; i < options.racks * options.nodes_per_rack; ++i) {
    LocalProcess& node = cluster.nodes.emplace_back();
    node.name = fmt::format("node-{:02}", i);
    node.rack = fmt::format("rack-{:02}", i / options.nodes_per_rack);
    node.address = loopback(first_port + 2 * i);
    node.http = loopback(first_port + 2 * i + 1);
    node.arena = fmt::format("{}/{}-{}", arenas.in_shared_memory ? kSharedMemory : cluster.data, id,
                             node.name);
    node.log = log_of(options, node.name);
    node.command = {program,        "node",
                    "--name",       node.name,
                    "--rack",       node.rack,
                    "--listen",     node.address,
                    "--http",       node.http,
                    "--dir",        cluster.data + "/" + node.name,
                    "--arena",      node.arena,
                    "--memory",     std::to_string(arenas.bytes_each),
                    "--etcd",       fmt::format("{}", fmt::join(etcd, ",")),
                    "--cluster-id", text_of(cluster.id)};
    if (!options.tls.empty()) node.command.insert(node.command.end(), {"--tls", options.tls});
    if (options.disk_bytes > 0) {
      node.command.insert(node.command.end(), {"--disk", std::to_string(options.disk_bytes)});
    }
  }
}

}  // namespace

ClusterLayout lay_out_cluster(const UpOptions& options) {
  check_racks(options);
  const auto etcd = find_etcd();
  const int nodes = options.racks * options.nodes_per_rack;
  const auto arenas = fit_arenas(options.memory_bytes, nodes);

  ClusterLayout layout;
  Random random(std::random_device{}());
  const int etcd_ports = 2 * options.etcd_members;
  const auto first_port = reserve_ports(etcd_ports + 2 * nodes, random, layout.ports);

  layout.cluster.id = random.id<ClusterId>();
  layout.cluster.data = fmt::format("{}/shardkeep-{:08x}", options.dir, random.next() >> 32);
  lay_out_etcd(options, etcd, first_port, layout.cluster);
  lay_out_nodes(options, arenas, first_port + etcd_ports, layout.cluster);
  return layout;
}

}  // namespace shardkeep::cli
