#include "tests/core/repair/rig.h"

#include "core/manifests/announcer.h"
#include "core/paxos/mark.h"
#include "tests/rig/arena.h"

namespace shardkeep::sim {

std::string text_of(const std::string& word, size_t bytes) {
  std::string text;
  for (int i = 0; text.size() < bytes; ++i) text += word + std::to_string(i);
  return text.substr(0, bytes);
}

bool RepairTest::within(Duration limit, const std::function<bool()>& holds) {
  for (Duration waited{}; waited < limit && !holds(); waited += 100ms) run_for(100ms);
  return holds();
}

ScriptedSession RepairTest::fill(const std::string& session, int critical, int bulk,
                                 CreateOptions options) {
  ScriptedSession scripted =
      *ScriptedSession::create(cluster().client("owner of " + session), session, options);
  for (int i = 0; i < critical + bulk; ++i) {
    written_[session].push_back(text_of(session + "/" + std::to_string(i) + " "));
    wanted_[session].push_back(i < critical ? kCriticalCopies : kBulkCopies);
    EXPECT_TRUE(scripted.append(written_[session].back(), {.critical = i < critical}).ok());
  }
  return scripted;
}

void RepairTest::leave(const std::string& session, int critical, int bulk) {
  fill(session, critical, bulk).client().crash();
}

Texts RepairTest::resume_and_read(const std::string& session) {
  const auto scripted =
      ScriptedSession::resume(cluster().client("heir " + std::to_string(++clients_)), session);
  return scripted.ok() ? (*scripted).blocks() : Texts{"<" + scripted.outcome() + ">"};
}

void RepairTest::expect_intact(const std::string& session) {
  EXPECT_TRUE(resume_and_read(session) == written_[session]) << session;
}

Counts RepairTest::copies(const std::string& session) {
  const ArenaSnapshot inventory(cluster());
  const wire::Manifest now = manifest(session);
  Counts counts;
  for (const wire::Extent& extent : now.extents()) {
    std::set<RecordId> records;
    for (const auto& fragment : inventory.fragments()) {
      if (raw(fragment.extent) == extent.id() && fragment.size > 0) records.insert(fragment.record);
    }
    for (const RecordId record : records) counts.push_back(inventory.racks_with(extent, record));
  }
  return counts;
}

bool RepairTest::is_whole(const std::string& session, bool may_have_a_surplus) {
  const wire::Manifest now = manifest(session);
  for (const wire::Extent& extent : now.extents()) {
    if (std::ranges::any_of(extent.slots(), &wire::Slot::has_incoming)) return false;
    if (std::ranges::any_of(extent.slots(), &wire::Slot::parked_size)) return false;
  }
  return may_have_a_surplus
             ? std::ranges::equal(copies(session), wanted_[session], std::ranges::greater_equal())
             : copies(session) == wanted_[session];
}

bool RepairTest::all_are_whole() {
  return std::ranges::all_of(wanted_, [&](const auto& entry) { return is_whole(entry.first); });
}

bool RepairTest::names(const std::string& session, const Node& node) {
  return nodes_of(manifest(session)).contains(node.id());
}

uint64_t RepairTest::fragment_bytes(Node& node) {
  const auto fragments = list_fragments(node.memory());
  uint64_t bytes = 0;
  for (const auto& fragment : *fragments) bytes += fragment.size;
  return bytes;
}

uint64_t RepairTest::fragment_bytes() {
  uint64_t bytes = 0;
  for (Node& node : cluster().nodes()) bytes += node.is_up() ? fragment_bytes(node) : 0;
  return bytes;
}

wire::Reply RepairTest::ask(Node& node, const wire::Request& request) {
  return sim::ask(cluster().client("operator"), node, request);
}

wire::Reply RepairTest::steer(const std::function<void(wire::Steer&)>& set) {
  wire::Request request;
  set(*request.mutable_steer());
  wire::Reply reply = ask(*std::ranges::find_if(cluster().nodes(), &Node::is_answering), request);
  run_for(500ms);
  return reply;
}

wire::RepairReport RepairTest::status() {
  wire::RepairReport sum;
  for (Node& node : cluster().nodes()) {
    if (!node.is_up()) continue;
    const wire::RepairReport part = node.server().report().repair();
    sum.set_sessions(sum.sessions() + part.sessions());
    sum.set_busy_sessions(sum.busy_sessions() + part.busy_sessions());
    sum.set_waiting_sessions(sum.waiting_sessions() + part.waiting_sessions());
    sum.set_degraded_blocks(sum.degraded_blocks() + part.degraded_blocks());
    sum.set_lost_blocks(sum.lost_blocks() + part.lost_blocks());
    sum.set_bytes_left(sum.bytes_left() + part.bytes_left());
    sum.mutable_margins()->MergeFrom(part.margins());
    sum.mutable_troubles()->MergeFrom(part.troubles());
  }
  return sum;
}

Node& RepairTest::steward(const std::string& session) {
  wire::Request request;
  request.mutable_alert()->set_session(session);
  for (Node* node : holders(session)) {
    if (node->is_answering() && ask(*node, request).status() == wire::Reply::OK) return *node;
  }
  throw std::runtime_error(session + " has no steward");
}

void RepairTest::corrupt(Node& node) {
  const auto fragments = list_fragments(node.memory());
  for (const auto& fragment : *fragments) node.memory()[fragment.offset] ^= std::byte{1};
}

}  // namespace shardkeep::sim
