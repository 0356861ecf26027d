#include "app/cli/local_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>

#include "app/daemon/fatal_error.h"
#include "app/daemon/file.h"
#include "app/daemon/witness_segment.h"

namespace shardkeep::cli {
namespace {

namespace json = boost::json;

json::array to_json(const std::vector<LocalProcess>& processes) {
  json::array list;
  for (const LocalProcess& process : processes) {
    list.push_back({{"name", process.name},
                    {"rack", process.rack},
                    {"address", process.address},
                    {"http", process.http},
                    {"pid", process.pid},
                    {"arena", process.arena},
                    {"log", process.log},
                    {"command", json::value_from(process.command)}});
  }
  return list;
}

std::vector<LocalProcess> from_json(const json::value& list) {
  std::vector<LocalProcess> processes;
  for (const json::value& item : list.as_array()) {
    const auto text = [&](const char* key) { return json::value_to<std::string>(item.at(key)); };
    processes.push_back({.name = text("name"),
                         .rack = text("rack"),
                         .address = text("address"),
                         .http = item.as_object().contains("http") ? text("http") : "",
                         .pid = json::value_to<pid_t>(item.at("pid")),
                         .arena = text("arena"),
                         .log = text("log"),
                         .command = json::value_to<Command>(item.at("command"))});
  }
  return processes;
}

std::vector<pid_t> processes_of(const LocalCluster& cluster) {
  std::vector<Command> commands;
  for (const auto& member : cluster.etcd) commands.push_back(member.command);
  for (const auto& node : cluster.nodes) commands.push_back(node.command);
  return running(commands);
}

}  // namespace

LocalCluster LocalCluster::load(const std::filesystem::path& file) {
  std::ifstream input(file);
  if (!input) throw FatalError(file_error("read", file));
  try {
    const json::value root = json::parse(std::string(std::istreambuf_iterator(input), {}));
    return LocalCluster{.data = json::value_to<std::string>(root.at("data")),
                        .etcd = from_json(root.at("etcd")),
                        .nodes = from_json(root.at("nodes"))};
  } catch (const std::exception&) {
    throw FatalError(ErrorCode::kInvalid,
                     file.string() + " is damaged, or is not from `shardkeep up`: move it away");
  }
}

void LocalCluster::save(const std::filesystem::path& file) const {
  const json::object root{{"seeds", fmt::format("{}", fmt::join(seeds(), ","))},
                          {"nodes", to_json(nodes)},
                          {"etcd", to_json(etcd)},
                          {"data", data}};
  or_throw(write_durably(file, json::serialize(root) + "\n"));
}

std::vector<Address> LocalCluster::seeds() const {
  std::vector<Address> addresses;
  for (const auto& node : nodes) addresses.push_back(node.address);
  return addresses;
}

bool LocalCluster::has_remains() const {
  return !processes_of(*this).empty() || std::ranges::any_of(nodes, [](const auto& node) {
    return std::filesystem::exists(node.arena);
  });
}

void LocalCluster::destroy() const {
  kill_and_wait(processes_of(*this));
  for (const auto& node : nodes) std::filesystem::remove(node.arena);
  remove_orphaned_witnesses();
  std::filesystem::remove_all(data);
}

}  // namespace shardkeep::cli
