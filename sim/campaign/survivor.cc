#include "sim/campaign/survivor.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/flow/tuning.h"
#include "core/session/tuning.h"
#include "sim/cluster/script.h"
#include "sim/world/random.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;

const std::string kName = "survivor";
const std::string kLost = "<lost>";
constexpr uint32_t kRecords = 16;
constexpr int kDisasters = 2;
constexpr int kExtentsOfWork = 24;
// Long enough for every node to be back, and to have read the manifest.
constexpr Duration kTimeToSettle = 10s;

// A recovery needs racks for a new extent while most of the old one's are forgotten.
Shape draw_shape(Random& random) {
  const int tolerance = one_of(random, {1, 1, 2});
  const int k = between(random, 1, 3);
  Shape shape{.racks = 2 * (k + 2 * tolerance)};
  shape.server.founding.set_tolerance(tolerance);
  shape.server.founding.set_max_k(k);
  shape.limits.extent_records = kRecords;
  shape.limits.sparse_extents = 1;
  shape.limits.records_listed_at_once = one_of(random, {0, 1024});
  shape.limits.headers_without_outline = one_of(random, {0, 8});
  return shape;
}

// Whether `found` is that state, except for blocks that are lost.
bool is_remnant_of(const Texts& found, const Texts& state) {
  return std::ranges::equal(found, state,
                            [](const auto& a, const auto& b) { return a == kLost || a == b; });
}

class Survivor {
 public:
  Survivor(uint64_t seed, std::ostream* trace)
      : random_(seed), cluster_(draw_shape(random_), seed) {
    world().trace().write_to(trace);
    cluster_.network().conditions().delay = spread(random_, 50us, 2ms);
    cluster_.etcd().behaviour().commit_time = spread(random_, 1ms, 10ms);
  }

  RunResult run() {
    owner_ = *ScriptedSession::create(client(), kName, {.critical_first = 1});
    work(between(random_, 1, 6));
    for (int i = 0; i < kDisasters && !failed(); ++i) {
      (this->*one_of(random_, {&Survivor::cut_power, &Survivor::cut_power, &Survivor::roll_back,
                               &Survivor::forget_recover_and_roll_back_etcd}))();
      if (!failed()) live_on();
    }
    for (const auto& [name, count] : world().counters().values()) {
      if (name.starts_with("survivor.")) result_.counters[std::string(name)] = count;
    }
    return result_;
  }

 private:
  World& world() { return cluster_.world(); }
  Client& client() { return cluster_.client("worker"); }
  bool failed() const { return !result_.violation.empty(); }
  uint32_t size() const { return blocks_.size(); }
  uint64_t position() { return open_extent(*cluster_.manifest(kName)).position(); }

  bool require(bool holds, const std::string& otherwise) {
    if (!holds && !failed()) result_.violation = "after a disaster, " + otherwise;
    return !failed();
  }

  void close() {
    if (owner_) owner_->close();
    owner_.reset();
  }

  void resume() {
    close();
    if (failed()) return;
    if (chance(random_, 0.2)) client().restart();  // It drops the logs that it has closed.
    const Duration began = world().now();
    const Future<ScriptedSession> resumed = ScriptedSession::resume(client(), kName);
    if (!require(resumed.ok(), "a resume ends " + resumed.outcome())) return;
    owner_ = *resumed;
    require(world().now() - began < flow::kSilenceBeforeLost / 2,
            "a resume waits although all nodes answer");
  }

  // Writes a new block at that index, or truncates to it.
  void write(uint32_t index, bool truncates = false) {
    if (!failed() && takes_turns_) resume();
    if (failed()) return;
    const std::string text = fmt::format("write-{}", history_.size());
    const WriteOptions options{.critical = chance(random_, 0.3)};
    const Future<uint32_t> written = truncates         ? owner_->truncate(index)
                                     : index == size() ? owner_->append(text, options)
                                                       : owner_->write(index, text, options);
    require(written.ok(), "a write ends " + written.outcome());
    blocks_.resize(truncates ? index : std::max(size(), index + 1));
    if (!truncates) blocks_[index] = text;
    history_.push_back(blocks_);
  }

  void commit() {
    if (failed()) return;
    int part = 0;
    const auto next_text = [&] { return fmt::format("commit-{}.{}", history_.size(), ++part); };
    TextCommit commit = TextCommit::draw(random_, blocks_, next_text);
    // A block behind a gap has no class to keep.
    const auto is_hidden = [&](const auto& write) {
      return !owner_->handle().log().certain_version(write.first);
    };
    if (std::ranges::any_of(commit.writes, is_hidden)) commit.critical = true;
    const Future<uint32_t> committed = owner_->commit(commit);
    require(committed.ok(), "a commit ends " + committed.outcome());
    history_.push_back(blocks_);
  }

  // Each extent keeps one new block, so only compaction can make the extents fewer.
  void work(int extents) {
    for (int extent = 0; extent < extents; ++extent) {
      const uint32_t kept = size() + 1;
      for (uint32_t i = 1; i < kRecords; ++i) {
        write(size() > 0 && chance(random_, 0.02) ? random_.below(size()) : size());
      }
      write(std::min(kept, size()), true);
      world().run_for(20ms);
    }
  }

  void live_on() {
    takes_turns_ = chance(random_, 0.4);
    if (chance(random_, 0.3)) write(random_.below(size() + 1), true);
    const bool overwrites_lost_blocks = chance(random_, 0.3);
    for (uint32_t index = 0; overwrites_lost_blocks && index < size(); ++index) {
      if (blocks_[index] == kLost) write(index);
    }
    const bool has_lost_blocks = std::ranges::count(blocks_, kLost) > 0;
    if (has_lost_blocks) world().counters().add("survivor.lives_with_lost_blocks");
    // Lost blocks may keep the extents that exist now, but none of those that follow.
    const uint64_t first = has_lost_blocks ? position() + 1 : 0;
    work(kExtentsOfWork);
    world().run_for(1s);
    const wire::Manifest manifest = *cluster_.manifest(kName);
    const size_t extents = std::ranges::count_if(
        manifest.extents(), [&](const wire::Extent& extent) { return extent.position() >= first; });
    // Besides dense and sparse ones: the open extent, and those that wait for the next roll (R9).
    const size_t movable = size() - std::ranges::count(blocks_, kLost);
    const size_t most = movable / (kRecords / kSparseBelowOneIn) + kCompactionOverdueFactor + 4;
    require(extents <= most, fmt::format("{} blocks take {} extents", size(), extents));
    require_unchanged("ordinary work");
  }

  Future<ScriptedSession> open() {
    cluster_.client("reader").restart();
    return ScriptedSession::open(cluster_.client("reader"), kName);
  }

  Texts look() {
    const Future<ScriptedSession> opened = open();
    if (!opened.ok()) return {"an open that ends " + opened.outcome()};
    Texts found = (*opened).blocks();
    std::ranges::replace(found, std::string("<lost_for_now>"), kLost);
    return found;
  }

  void require_unchanged(std::string_view cause) {
    const Texts found = look();
    require(found == blocks_, fmt::format("{} turns [{}] into [{}]", cause, fmt::join(blocks_, " "),
                                          fmt::join(found, " ")));
  }

  bool recover() {
    Future<Recovery> recovery(world());
    cluster_.client("operator").recover(kName, {}, kScriptTimeout, recovery.callback());
    if (!require(recovery.ok(), "a recovery ends " + recovery.outcome())) return false;
    may_lack_writes_ = (*recovery).writes_may_be_missing;
    return (*recovery).was_lost;
  }

  // Whatever is left is the session's state from now on. Only a recovery that says so may lose
  // writes.
  void take_stock() {
    world().run_for(kTimeToSettle);
    const Texts found = look();
    const auto fits = [&](const Texts& state) { return is_remnant_of(found, state); };
    require(fits(blocks_) || (may_lack_writes_ && std::ranges::any_of(history_, fits)),
            fmt::format("[{}] is left of [{}]", fmt::join(found, " "), fmt::join(blocks_, " ")));
    history_.push_back(blocks_ = found);
  }

  bool recover_if_lost() {
    world().run_for(kTimeToSettle);
    const bool was_recovered = recover();
    take_stock();
    return was_recovered;
  }

  void cut_power() {
    std::vector<Node*> nodes;
    const double share = one_of(random_, {0.4, 0.7, 1.0});
    for (Node& node : cluster_.nodes()) {
      if (chance(random_, share)) nodes.push_back(&node);
    }
    world().trace().say("FAULT {} nodes lose power", nodes.size());
    for (Node* node : nodes) node->power_off();
    for (Node* node : nodes) node->power_on();
    if (recover_if_lost() || chance(random_, 0.5)) resume();
  }

  // The nodes lose the last writes. What those were to free arrives only after the recovery.
  void roll_back() {
    std::vector<Memory> copies;
    for (Node& node : cluster_.nodes()) copies.push_back(node.copy_memory());
    GatePtr late =
        cluster_.network().hold(requests(wire::Request::kDrop) | requests(wire::Request::kRelease));
    takes_turns_ = false;
    for (int i = between(random_, 1, 3); i > 0; --i) {
      chance(random_, 0.3) ? commit() : write(random_.below(size() + 1), chance(random_, 0.5));
    }
    world().run_for(100ms);
    world().trace().say("FAULT every node goes back to its earlier memory");
    for (Node& node : cluster_.nodes()) node.crash();
    for (size_t i = 0; i < copies.size(); ++i) {
      cluster_.nodes()[i].set_memory(copies[i]);
      cluster_.nodes()[i].start();
    }
    recover_if_lost();
    if (!late->held().empty()) world().counters().add("survivor.late_edits");
    late.reset();
    world().run_for(1s);
    require_unchanged("an edit from before the recovery");
    resume();
  }

  void forget_recover_and_roll_back_etcd() {
    close();
    world().run_for(kTimeToSettle);
    const Revision backup = cluster_.etcd().commit({}).revision;
    std::vector<Node*> silent = holders_of(cluster_, kName);
    silent.resize(silent.size() / 2 + 1);
    world().trace().say("FAULT most of the open extent's nodes crash, and are forgotten");
    for (Node* node : silent) node->crash();
    require(forget(cluster_, silent), "nodes that are off cannot be forgotten");
    require(recover(), "a session whose nodes were forgotten is not lost");
    for (Node* node : silent) node->start();
    take_stock();
    resume();
    write(size());
    close();

    world().trace().say("FAULT etcd is rolled back");
    world().counters().add("survivor.rollbacks");
    for (Node& node : cluster_.nodes()) node.crash();
    world().run_for(1min);
    cluster_.etcd().roll_back_to(backup);
    for (Node& node : cluster_.nodes()) node.start();
    Future<epoch::Acceptance> accepted(world());
    cluster_.client("operator").restart();
    cluster_.client("operator")
        .accept_rollback({.cluster = cluster_.id(), .even_if_unnoticed = true},
                         accepted.callback());
    if (!require(accepted.ok() && (*accepted).left.empty(), "the rollback is not finished")) return;
    if (!(*accepted).lost.empty() || !(*accepted).held_back.empty()) recover();
    may_lack_writes_ = !cluster_.manifest(kName)->recoveries_were_exact();
    take_stock();
    if (!(*accepted).held_back.empty()) {
      const uint32_t lost = std::ranges::count(blocks_, kLost);
      require(lost > 0 && lost == (*accepted).incomplete[kName],
              "the session is held back for blocks that it does not lack");
    }
    resume();
  }

  Random random_;
  Cluster cluster_;
  std::optional<ScriptedSession> owner_;
  bool takes_turns_ = false;      // Every write has a handle of its own.
  bool may_lack_writes_ = false;  // As the last recovery has said.
  Texts blocks_;
  std::vector<Texts> history_{{}};
  RunResult result_;
};

}  // namespace

RunResult run_survivor(uint64_t seed, std::ostream* trace) { return Survivor(seed, trace).run(); }

}  // namespace shardkeep::sim
