#include "sim/cluster/script.h"

#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

World& world_of(Client& client) { return client.process().world(); }
Duration or_default(Timeout timeout) { return timeout ? *timeout : kScriptTimeout; }

}  // namespace

Callback<HandlePtr> Player::adopting(Client& client, const Later<Player>& later) {
  return [&client, done = later.callback()](const Result<HandlePtr>& handle) {
    handle ? done(Player(client, *handle)) : done(handle.error());
  };
}

Later<Player> Player::create(Client& client, const std::string& session, CreateOptions options) {
  Later<Player> later(world_of(client));
  client.create(session, options, or_default(options.timeout), adopting(client, later));
  return later;
}

Later<Player> Player::resume(Client& client, const std::string& session) {
  Later<Player> later(world_of(client));
  client.resume(session, kScriptTimeout, adopting(client, later));
  return later;
}

Later<Player> Player::open(Client& client, const std::string& session, OpenOptions options) {
  Later<Player> later(world_of(client));
  client.open(session, options, or_default(options.timeout), adopting(client, later));
  return later;
}

Later<Ok> Player::remove(Client& client, const std::string& session, RemoveOptions options) {
  Later<Ok> later(world_of(client));
  client.remove(session, options, or_default(options.timeout), later.callback());
  return later;
}

Later<uint32_t> Player::append(std::string text, WriteOptions options) {
  return change(Change::Kind::kAppend, 0, std::move(text), std::move(options));
}

Later<uint32_t> Player::write(uint32_t index, std::string text, WriteOptions options) {
  return change(Change::Kind::kOverwrite, index, std::move(text), std::move(options));
}

Later<uint32_t> Player::truncate(uint32_t blocks) {
  return change(Change::Kind::kTruncate, blocks, "", {});
}

Later<uint32_t> Player::demote(uint32_t index) {
  return change(Change::Kind::kDemote, index, "", {});
}

Later<uint32_t> Player::change(Change::Kind kind, uint32_t index, std::string text,
                               WriteOptions options) {
  Later<uint32_t> later(world_of(client()));
  const auto data = std::make_shared<std::string>(std::move(text));
  handle().change({.kind = kind,
                   .index = index,
                   .data = std::as_bytes(std::span(*data)),
                   .critical = options.critical,
                   .name = options.name,
                   .keep_alive = data},
                  or_default(options.timeout), later.callback());
  return later;
}

Later<std::string> Player::read(uint32_t index) {
  Later<std::string> later(world_of(client()));
  handle().read(index, {}, kScriptTimeout, [done = later.callback()](const Result<Block>& block) {
    if (!block) return done(block.error());
    done(std::string(reinterpret_cast<const char*>(block->data.data()), block->data.size()));
  });
  return later;
}

std::vector<std::string> Player::blocks() {
  const Later<Ok> refreshed(world_of(client()));
  handle().refresh(kScriptTimeout, refreshed.callback());
  if (!refreshed.ok()) return {"<" + refreshed.outcome() + ">"};
  std::vector<std::string> texts;
  for (uint32_t index = 0; index < handle().log().table().size(); ++index) {
    const Later<std::string> text = read(index);
    texts.push_back(text.ok() ? *text : "<" + text.outcome() + ">");
  }
  return texts;
}

Handle& Player::handle() const {
  check(!handle_.expired(), "a player's client is alive");
  return *handle_.lock();
}

std::vector<Node*> holders_of(Cluster& cluster, const wire::Extent& extent) {
  std::vector<Node*> nodes;
  for (const wire::Slot& slot : extent.slots()) {
    nodes.push_back(cluster.find_node(NodeId{slot.holder().node()}));
  }
  return nodes;
}

std::vector<Node*> holders_of(Cluster& cluster, const std::string& session) {
  return holders_of(cluster, open_extent(cluster.manifest(session).value()));
}

std::vector<Host*> hosts_of(const std::vector<Node*>& nodes, size_t first, size_t count) {
  std::vector<Host*> hosts;
  for (size_t i = first; i < nodes.size() && hosts.size() < count; ++i) {
    hosts.push_back(&nodes[i]->host());
  }
  return hosts;
}

}  // namespace shardkeep::sim
