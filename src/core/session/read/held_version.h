// One version of a session, which stays readable while the log moves on (R10). It copies nothing of
// the table but the entries that are replaced after it, and has the nodes hold their fragments.
#pragma once

#include <map>
#include <optional>

#include "core/session/read/hold.h"
#include "core/session/read/reader.h"

namespace shardkeep {

class HeldVersion {
 public:
  HeldVersion(Context& context, Reader& reader) : context_(context), reader_(reader) {}

  // Another process may release a version at any time, so its reader calls this before the round
  // that finds the version. It returns whether some nodes had not been told, and so whether that
  // round must be a new one. An owner needs no hold until it writes.
  bool hold_ahead();
  // The owner is about to supersede something. The hold must go out before that write's mark does,
  // because the steward may free the old version before the owner knows that the mark is chosen.
  void expect_changes();
  // The version is now that of the log as it is, which must have been confirmed.
  void take();
  // Its hold outlasts the latest such call by kLongestIdleHold.
  void keep_alive();
  // Nothing more will be read.
  void end();

  // For a ReadRequest. It has a value once the snapshot is taken.
  const std::optional<LogPlace>& log_end() const { return log_end_; }
  BlockInfo info(uint32_t index) const;
  // Whether the block's version is known, and is no longer the table's.
  bool has_superseded(uint32_t index) const { return superseded_.contains(index); }
  // Reads such a version. It fails with `changed_error` if too few nodes have held it.
  [[nodiscard]] std::unique_ptr<Fetch> read_superseded(const ReadRequest& request,
                                                       Callback<Block> done) const;
  // Whether a gap hid the block's version (R9), and it has been overwritten or truncated since.
  bool has_missed(uint32_t index) const;

 private:
  struct Superseded {
    Version version;
    BlockInfo info;
    SlotMask likely;
  };
  class Read;

  void end_hold_when_idle();
  void on_replacing(const Version& old, std::optional<LogPlace> by);

  Context& context_;
  Reader& reader_;
  std::optional<LogPlace> log_end_;
  wire::SessionView view_;  // It has the extents that are dropped later.
  std::vector<Gap> gaps_;
  std::vector<uint32_t> hidden_;
  std::map<uint32_t, Superseded> superseded_;
  std::shared_ptr<Table::Watcher> watcher_;
  std::optional<Hold> hold_;
  bool wants_hold_ = false;
  bool has_ended_ = false;
  Time used_at_{};
  Pending idle_;
};

}  // namespace shardkeep
