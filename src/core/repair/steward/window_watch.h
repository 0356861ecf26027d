// Tells a session's owner whether the critical window has its parity (R2). The verdict comes from a
// full pass whose mark is no earlier than the owner's. That pass's listing also voids any trim that
// was planned before the truncation (spec/window.pml). It counts no node that a swap may be about
// to take out (rebuild/notices.h).
#pragma once

#include <optional>
#include <utility>

#include "core/repair/scan/block_table.h"
#include "core/session/records/table.h"
#include "wire/message.pb.h"

namespace shardkeep::repair {

class WindowWatch {
 public:
  struct Verdict {
    LogPlace end;          // Of the log, when the pass began.
    uint64_t changes = 0;  // As in SessionCondition, at that time.
    WindowState state = WindowState::kShort;
    const char* obstacle = nullptr;  // Why the pass adds no parity now, if it does not.
    bool may_pass = false;           // Silent holders may be the cause, so a truncation waits on.
  };

  // Returns whether the question needs a new pass.
  bool ask(LogPlace end);
  // Whether a pass may be ended for the question's sake: once, and only until one has judged it.
  bool claim_interruption() { return std::exchange(may_interrupt_, false); }
  // Whether an owner has asked, and the window has not been found protected since.
  bool is_awaited() const { return is_awaited_; }

  // Whether the next pass should add the parity before it turns to etcd, which may not answer. That
  // is so once for each question.
  bool goes_first() const {
    return goes_first_ && verdict_ && verdict_->state == WindowState::kShort;
  }
  void on_gone_first() { goes_first_ = false; }

  bool was_asked() const { return asked_.has_value(); }
  // The notices for this manifest that have been heard so far.
  wire::Notice notice_at(int64_t revision) const;
  // Returns whether a pass that went by `notice_at(revision)` has missed nothing in this one.
  bool hear(const wire::Notice& notice, int64_t revision);

  // Leaves it to another pass, which the owner's next question brings.
  void withhold();
  void judge(const Verdict& verdict);
  wire::Reply answer(LogPlace end, uint64_t changes) const;

 private:
  bool has_verdict_for(LogPlace end) const;

  std::optional<LogPlace> asked_;
  bool may_interrupt_ = false;
  bool is_awaited_ = false;
  bool goes_first_ = false;
  std::optional<Verdict> verdict_;
  wire::Notice notice_;
};

}  // namespace shardkeep::repair
