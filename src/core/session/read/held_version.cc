#include "core/session/read/held_version.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/session/tuning.h"
#include "core/stripe/gather.h"

namespace shardkeep {

class HeldVersion::Read : public Fetch {
 public:
  Read(const HeldVersion& snapshot, const ReadRequest& request, Callback<Block> done)
      : is_placed_(request.place != nullptr), done_(std::move(done)) {
    Context& context = snapshot.context_;
    const auto& [version, info, likely] = snapshot.superseded_.at(request.index);
    const Log& log = snapshot.reader_.log();
    const wire::SessionView& view =
        find_extent(log.manifest(), version.extent) ? log.view() : snapshot.view_;
    const wire::Extent* extent = find_extent(view.manifest(), version.extent);
    Result<Block> placed = extent ? place_block(context, request, info) : changed_error(info.index);
    if (!placed) {
      timer_ = context.runtime.clock.after({}, [this, placed] { finish(done_, placed); });
      return;
    }
    block_ = *std::move(placed);
    context.runtime.counters.add("read.superseded_versions");
    GatherPlan plan{
        .route = {.extent = version.extent,
                  .ballot = version.ballot,
                  .k = static_cast<int>(extent->code().k()),
                  .sources = std::make_shared<std::vector<Source>>(sources_of(view, *extent)),
                  .likely = likely,
                  .priority = request.priority,
                  .stream = request.stream,
                  .pass = log.pass(version.extent)}};
    plan.blocks.push_back({version.place.number, version.checksum, block_.data});
    gather_.emplace(context.flows.of(request.priority), std::move(plan),
                    [this](const Status& status) { end(status); });
  }

  void hurry() override {
    if (gather_) gather_->hurry();
  }

 private:
  // The block is not lost, whatever has become of this version.
  void end(const Status& status) {
    if (status) return finish(done_, std::move(block_));
    if (is_placed_) std::ranges::fill(block_.data, std::byte{0});
    finish(done_, changed_error(block_.info.index));
  }

  const bool is_placed_;
  Callback<Block> done_;
  Block block_;
  std::optional<Gather> gather_;
  Pending timer_;
};

bool HeldVersion::hold_ahead() {
  if (hold_) return hold_->add_new_nodes();
  wants_hold_ = true;
  keep_alive();
  return true;
}

void HeldVersion::expect_changes() {
  if (!std::exchange(wants_hold_, true) && log_end_) keep_alive();
}

void HeldVersion::take() {
  const Log& log = reader_.log();
  log_end_ = {open_extent(log.manifest()).position(), length_of(log.mark())};
  view_ = log.view();
  gaps_ = log.gaps();
  hidden_ = log.hidden_blocks();
  watcher_ = std::make_shared<Table::Watcher>(std::bind_front(&HeldVersion::on_replacing, this));
  log.table().watch(watcher_);
  hold_ ? hold_->narrow({}, *log_end_) : keep_alive();
}

void HeldVersion::keep_alive() {
  Clock& clock = context_.runtime.clock;
  used_at_ = clock.now();
  if (!wants_hold_ || has_ended_ || hold_) return;
  hold_.emplace(context_, reader_.log(), LogPlace{}, log_end_.value_or(Hold::kNoEnd));
  end_hold_when_idle();
}

// A reader that has been abandoned must not keep a session's old versions for ever.
void HeldVersion::end_hold_when_idle() {
  Clock& clock = context_.runtime.clock;
  const Duration left = used_at_ + kLongestIdleHold - clock.now();
  if (left <= Duration{}) return hold_.reset();
  idle_ = clock.after(left, [this] { end_hold_when_idle(); });
}

void HeldVersion::end() {
  has_ended_ = true;
  watcher_ = nullptr;
  idle_ = nullptr;
  hold_.reset();
}

void HeldVersion::on_replacing(const Version& old, std::optional<LogPlace> by) {
  // A takeover's copy of the table has its watchers too.
  if (&old != reader_.log().table().version(old.index)) return;
  // Headers come in any order, so a record from before the snapshot may replace another.
  if (old.place >= *log_end_ || (by && *by < *log_end_)) return;
  if (std::ranges::any_of(gaps_, [&](const Gap& gap) { return gap.may_hide(old.index, &old); })) {
    return;
  }
  const Log& log = reader_.log();
  superseded_.try_emplace(old.index,
                          Superseded{old, log.table().info(old.index), log.likely_holders(old)});
  expect_changes();
}

bool HeldVersion::has_missed(uint32_t index) const {
  const Table& table = reader_.log().table();
  return std::ranges::binary_search(hidden_, index) && !has_superseded(index) &&
         (index >= table.size() || (table.version(index) && table.origin(index) >= *log_end_));
}

BlockInfo HeldVersion::info(uint32_t index) const {
  if (has_missed(index)) return {.index = index};
  const auto found = superseded_.find(index);
  return found == superseded_.end() ? reader_.log().table().info(index) : found->second.info;
}

std::unique_ptr<Fetch> HeldVersion::read_superseded(const ReadRequest& request,
                                                    Callback<Block> done) const {
  return std::make_unique<Read>(*this, request, std::move(done));
}

}  // namespace shardkeep
