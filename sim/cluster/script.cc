#include "sim/cluster/script.h"

#include "core/membership/member_list.h"
#include "sim/world/random.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep::sim {
namespace {

World& world_of(Client& client) { return client.process().world(); }
Duration or_default(Timeout timeout) { return timeout ? *timeout : kScriptTimeout; }

}  // namespace

TextCommit TextCommit::draw(Random& random, std::vector<std::string>& blocks,
                            const std::function<std::string()>& next_text) {
  TextCommit commit;
  if (chance(random, 0.5)) {
    commit.truncate = blocks.size() - random.below(std::min<size_t>(blocks.size(), 4) + 1);
    blocks.resize(*commit.truncate);
  }
  for (int i = blocks.empty() ? 0 : between(random, 0, 4); i > 0; --i) {
    const uint32_t index = random.below(blocks.size());
    commit.writes[index] = blocks[index] = next_text();
  }
  for (int i = between(random, 1, 2); i > 0; --i) {
    commit.appends.push_back(blocks.emplace_back(next_text()));
  }
  return commit;
}

Change TextCommit::change() const {
  const auto copy = std::make_shared<TextCommit>(*this);
  copy->names.resize(appends.size());
  Commit commit{.truncate = truncate};
  for (const auto& [index, text] : copy->writes) {
    commit.writes.push_back({index, std::as_bytes(std::span(text)), critical});
  }
  for (size_t i = 0; i < appends.size(); ++i) {
    commit.appends.push_back(
        {std::as_bytes(std::span(copy->appends[i])), copy->names[i], critical});
  }
  Change change = change_of(commit);
  change.keep_alive = copy;
  return change;
}

Callback<HandlePtr> ScriptedSession::adopting(Client& client,
                                              const Future<ScriptedSession>& future) {
  return [&client, done = future.callback()](const Result<HandlePtr>& handle) {
    handle ? done(ScriptedSession(client, *handle)) : done(handle.error());
  };
}

Future<ScriptedSession> ScriptedSession::create(Client& client, const std::string& session,
                                                CreateOptions options) {
  Future<ScriptedSession> future(world_of(client));
  client.create(session, options, or_default(options.timeout), adopting(client, future));
  return future;
}

Future<ScriptedSession> ScriptedSession::fork(Client& client, const Snapshot& from,
                                              const std::string& session, CreateOptions options) {
  Future<ScriptedSession> future(world_of(client));
  client.fork(from, session, options, or_default(options.timeout), adopting(client, future));
  return future;
}

Future<ScriptedSession> ScriptedSession::open_snapshot(Client& client, const Snapshot& snapshot) {
  Future<ScriptedSession> future(world_of(client));
  client.open_snapshot(snapshot, kScriptTimeout, adopting(client, future));
  return future;
}

Future<std::vector<Snapshot>> ScriptedSession::snapshots(Client& client,
                                                         const std::string& session) {
  Future<std::vector<Snapshot>> future(world_of(client));
  client.snapshots(session, kScriptTimeout, future.callback());
  return future;
}

Future<Ok> ScriptedSession::drop(Client& client, const Snapshot& snapshot) {
  Future<Ok> future(world_of(client));
  client.drop(snapshot, kScriptTimeout, future.callback());
  return future;
}

Future<Snapshot> ScriptedSession::snapshot(const SnapshotOptions& options) {
  Future<Snapshot> future(world_of(*client_));
  handle().snapshot(options, or_default(options.timeout), future.callback());
  return future;
}

Future<uint32_t> ScriptedSession::rewind(const Snapshot& to) {
  Future<uint32_t> future(world_of(*client_));
  handle().rewind(to, kScriptTimeout, future.callback());
  return future;
}

Future<ScriptedSession> ScriptedSession::resume(Client& client, const std::string& session,
                                                const ResumeOptions& options) {
  Future<ScriptedSession> future(world_of(client));
  client.claim(session, options, or_default(options.timeout), adopting(client, future));
  return future;
}

Future<ScriptedSession> ScriptedSession::open(Client& client, const std::string& session,
                                              OpenOptions options) {
  Future<ScriptedSession> future(world_of(client));
  client.open(session, options, or_default(options.timeout), adopting(client, future));
  return future;
}

Future<Ok> ScriptedSession::remove(Client& client, const std::string& session,
                                   RemoveOptions options) {
  Future<Ok> future(world_of(client));
  client.remove(session, options, or_default(options.timeout), future.callback());
  return future;
}

Future<uint32_t> ScriptedSession::append(std::string text, WriteOptions options) {
  return change(Change::Kind::kAppend, 0, std::move(text), std::move(options));
}

Future<uint32_t> ScriptedSession::write(uint32_t index, std::string text, WriteOptions options) {
  return change(Change::Kind::kOverwrite, index, std::move(text), std::move(options));
}

Future<uint32_t> ScriptedSession::truncate(uint32_t blocks) {
  return change(Change::Kind::kTruncate, blocks, "", {});
}

Future<uint32_t> ScriptedSession::demote(uint32_t index) {
  return change(Change::Kind::kDemote, index, "", {});
}

Future<uint32_t> ScriptedSession::change(Change::Kind kind, uint32_t index, std::string text,
                                         WriteOptions options) {
  Future<uint32_t> future(world_of(client()));
  const auto data = std::make_shared<std::string>(std::move(text));
  handle().change({.kind = kind,
                   .index = index,
                   .data = std::as_bytes(std::span(*data)),
                   .critical = options.critical,
                   .name = options.name,
                   .keep_alive = data},
                  or_default(options.timeout), future.callback());
  return future;
}

Future<uint32_t> ScriptedSession::commit(const TextCommit& commit, Duration timeout) {
  Future<uint32_t> future(world_of(client()));
  handle().change(commit.change(), timeout, future.callback());
  return future;
}

Future<Ok> ScriptedSession::set_ttl(std::chrono::milliseconds ttl, Duration timeout) {
  Future<Ok> future(world_of(client()));
  handle().set_ttl(ttl, timeout, future.callback());
  return future;
}

Future<std::optional<Changes>> ScriptedSession::await_changes(Duration timeout) {
  Future<std::optional<Changes>> future(world_of(client()));
  handle().await_changes(timeout, future.callback());
  return future;
}

Future<Ok> ScriptedSession::release() {
  Future<Ok> future(world_of(client()));
  handle().release(kScriptTimeout, future.callback());
  return future;
}

Future<std::string> ScriptedSession::read(uint32_t index) {
  Future<std::string> future(world_of(client()));
  handle().read(index, {}, kScriptTimeout, [done = future.callback()](const Result<Block>& block) {
    if (!block) return done(block.error());
    done(std::string(reinterpret_cast<const char*>(block->data.data()), block->data.size()));
  });
  return future;
}

std::vector<std::string> ScriptedSession::blocks() {
  const Future<Ok> refreshed(world_of(client()));
  handle().refresh(kScriptTimeout, refreshed.callback());
  if (!refreshed.ok()) return {"<" + refreshed.outcome() + ">"};
  std::vector<std::string> texts;
  for (uint32_t index = 0; index < handle().log().table().size(); ++index) {
    const Future<std::string> text = read(index);
    texts.push_back(text.ok() ? *text : "<" + text.outcome() + ">");
  }
  return texts;
}

Handle& ScriptedSession::handle() const {
  check(!handle_.expired(), "a player's client is alive");
  return *handle_.lock();
}

wire::Reply ask(Client& client, Node& node, const wire::Request& request) {
  const Future<wire::Reply> reply(world_of(client));
  const Pending call = client.process().call(
      node.host().address, request, {}, [done = reply.callback()](auto& answer) { done(answer); });
  wire::Reply answer = *reply;
  if (answer.has_view()) unpack(*answer.mutable_view()->mutable_manifest());
  return answer;
}

bool forget(Cluster& cluster, const std::vector<Node*>& nodes) {
  wire::Request request;
  for (Node* node : nodes) {
    const wire::Member member = cluster.member(node->name()).value_or(wire::Member());
    if (member.departed() && !keeps_its_fragments(member, cluster.epoch())) continue;
    wire::Steer& steer = *request.mutable_steer();
    steer.has_forget() ? steer.add_forget_too(node->name()) : steer.set_forget(node->name());
  }
  World& world = cluster.world();
  for (const Duration end = world.now() + 1min; request.has_steer(); world.run_for(1s)) {
    std::vector<Node*> others;
    for (Node& node : cluster.nodes()) {
      if (node.is_answering() && std::ranges::count(nodes, &node) == 0) others.push_back(&node);
    }
    if (others.empty() || world.now() >= end) return false;
    const Future<wire::Reply> reply(world);
    others[world.random().below(others.size())]->server().handle(
        request, {}, [done = reply.callback()](const auto& answer, const Bytes&) { done(answer); });
    if (world.run_until([&] { return reply.is_ready(); }, 20s) &&
        (*reply).status() == wire::Reply::OK) {
      break;
    }
  }
  return true;
}

void restart_without_witness(Node& node) {
  node.crash();
  node.lose_witness();
  node.start();
}

void restart_empty(Node& node) {
  node.crash();
  node.wipe();
  node.start();
}

void power_cycle(const std::vector<Node*>& nodes) {
  for (Node* node : nodes) node->power_off();
  for (Node* node : nodes) node->power_on();
}

std::vector<Node*> holders_of(Cluster& cluster, const wire::Extent& extent) {
  std::vector<Node*> nodes;
  for (const wire::Slot& slot : extent.slots()) {
    nodes.push_back(cluster.find_node(NodeId{slot.holder().node()}));
  }
  return nodes;
}

std::vector<Node*> holders_of(Cluster& cluster, const std::string& session) {
  return holders_of(cluster, open_extent(cluster.session(session).value()));
}

std::vector<Host*> hosts_of(const std::vector<Node*>& nodes, size_t first, size_t count) {
  std::vector<Host*> hosts;
  for (size_t i = first; i < nodes.size() && hosts.size() < count; ++i) {
    hosts.push_back(&nodes[i]->host());
  }
  return hosts;
}

}  // namespace shardkeep::sim
