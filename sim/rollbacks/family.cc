#include "sim/rollbacks/family.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/campaign/redundancy.h"
#include "sim/world/random.h"

namespace shardkeep::sim::rollbacks {

// The parent goes on after the snapshot, so that it has blocks to free.
ScriptedSession Family::found(Client& client, std::vector<std::string>& blocks) {
  const std::string name = "parent";
  ScriptedSession parent = *ScriptedSession::create(client, name, {.forkable = true});
  for (int i = 0; i < 5; ++i) *parent.append(blocks.emplace_back(fmt::format("inherited-{}", i)));
  const Snapshot base = *parent.snapshot();
  for (int i = 0; i < 4; ++i) *parent.write(i % 2, "later");
  ScriptedSession fork = *ScriptedSession::fork(client, base, name_, {.forkable = true});
  *ScriptedSession::remove(client, name);
  return fork;
}

bool Family::take_snapshot(ScriptedSession& owner, const std::vector<std::string>& blocks) {
  const Future<Snapshot> taken = owner.snapshot({.label = std::to_string(taken_.size())});
  if (taken.ok()) taken_.push_back({*taken, blocks});
  return taken.ok();
}

const Snapshot* Family::draw_snapshot(Random& random, std::vector<std::string>& blocks) const {
  const Taken* drawn = taken_.empty() ? nullptr : &one_of(random, taken_);
  if (drawn == nullptr || drawn->was_undone) return nullptr;
  blocks = drawn->blocks;
  return &drawn->snapshot;
}

void Family::note_rollback() {
  for (Taken& taken : taken_) taken.was_undone |= !is_listed(cluster_, taken.snapshot);
}

std::string Family::check() {
  Client& reader = cluster_.client("reader");
  for (const Taken& taken : taken_) {
    reader.restart();
    const Future<ScriptedSession> opened = ScriptedSession::open_snapshot(reader, taken.snapshot);
    if (!opened.ok() && taken.was_undone) continue;
    if (!opened.ok())
      return fmt::format("opening snapshot {} ends {}", taken.snapshot.label, opened.outcome());
    const std::vector<std::string> found = (*opened).blocks();
    const auto will_do = [&](const std::string& text, const std::string& written) {
      return text == written || (taken.was_undone && text.starts_with("<lost"));
    };
    if (std::ranges::equal(found, taken.blocks, will_do)) continue;
    return fmt::format("snapshot {} has [{}], and not [{}]", taken.snapshot.label,
                       fmt::join(found, " "), fmt::join(taken.blocks, " "));
  }
  return "";
}

}  // namespace shardkeep::sim::rollbacks
