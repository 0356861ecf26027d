#include "app/cli/local_cluster.h"

#include <algorithm>
#include <boost/describe.hpp>
#include <boost/json.hpp>
#include <fstream>

#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "app/daemon/witness_segment.h"
#include "io/file/output_file.h"
#include "wire/cluster_id.h"

namespace shardkeep::cli {

BOOST_DESCRIBE_STRUCT(LocalProcess, (), (name, rack, address, http, pid, arena, log, command))

namespace {

namespace json = boost::json;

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
    const json::value* id = root.as_object().if_contains("id");
    // `down` deletes this folder.
    const std::filesystem::path data = json::value_to<std::string>(root.at("data"));
    if (!data.filename().string().starts_with("shardkeep-")) throw std::invalid_argument("data");
    return LocalCluster{.id = id ? or_throw(parse_cluster_id(id->as_string())) : ClusterId{},
                        .data = data,
                        .etcd = json::value_to<std::vector<LocalProcess>>(root.at("etcd")),
                        .nodes = json::value_to<std::vector<LocalProcess>>(root.at("nodes"))};
  } catch (const std::exception&) {
    throw FatalError(ErrorCode::kInvalid,
                     file.string() + " is damaged, or is not from `shardkeep up`: move it away");
  }
}

void LocalCluster::save(const std::filesystem::path& file) const {
  json::object root{{"seeds", seeds_with_id()},
                    {"nodes", json::value_from(nodes)},
                    {"etcd", json::value_from(etcd)},
                    {"data", data}};
  if (id != ClusterId{}) root["id"] = text_of(id);
  or_throw(replace_file(file, json::serialize(root) + "\n", kPrivateIfNew));
}

std::vector<Address> LocalCluster::seeds() const {
  std::vector<Address> addresses;
  for (const auto& node : nodes) addresses.push_back(node.address);
  return addresses;
}

std::string LocalCluster::seeds_with_id() const { return text_of_seeds(id, seeds()); }

bool LocalCluster::has_remains() const {
  return is_switched_off() || !processes_of(*this).empty() ||
         std::ranges::any_of(nodes,
                             [](const auto& node) { return std::filesystem::exists(node.arena); });
}

bool LocalCluster::has_disks() const {
  return std::ranges::any_of(nodes, [this](const auto& node) {
    return std::filesystem::exists(data + "/" + node.name + "/disk");
  });
}

bool LocalCluster::is_switched_off() const { return processes_of(*this).empty() && has_disks(); }

void LocalCluster::switch_off() const { kill_and_wait(processes_of(*this)); }

void LocalCluster::destroy() const {
  switch_off();
  for (const auto& node : nodes) std::filesystem::remove(node.arena);
  remove_orphaned_witnesses();
  std::filesystem::remove_all(data);
}

}  // namespace shardkeep::cli
