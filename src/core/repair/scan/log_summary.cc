#include "core/repair/scan/log_summary.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/repair/context/steps.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

class LearnUpToNow : public Operation {
 public:
  LearnUpToNow(RepairContext& ctx, LogSummary& summary, wire::SessionView view,
               std::set<NodeId>& silent, Callback<wire::SessionView> done)
      : ctx_(ctx), summary_(summary), silent_(silent), done_(std::move(done)) {
    step_ = find_log_end(
        ctx.client, std::move(view), log_end::Observe{},
        [this](Result<LogEnd> end) { end ? on_end(*std::move(end)) : fail(end.error()); });
    deadline_ = ctx.runtime.clock.after(kLogEndTimeout, [this] { fail(outdated()); });
  }

 private:
  void on_end(LogEnd end) {
    deadline_ = nullptr;
    end_ = std::move(end);
    if (end_.view.revision() != summary_.revision) learn(ctx_, end_.view);
    if (summary_.is_cut_deeply_by(end_.mark)) return fail(outdated());
    summary_.blocks.resize(end_.mark.blocks());
    const auto& extents = end_.view.manifest().extents();
    list_from(static_cast<int>(
        std::ranges::lower_bound(extents, summary_.position, {}, &wire::Extent::position) -
        extents.begin()));
  }

  void list_from(int index) {
    const wire::Manifest& manifest = end_.view.manifest();
    for (; index < manifest.extents_size(); ++index) {
      const wire::Extent& extent = manifest.extents(index);
      const ExtentId id{extent.id()};
      const uint32_t from = id == summary_.open ? summary_.length : 0;
      if (from >= length_of(mark_of(extent, end_.mark))) continue;
      step_ = take_inventory(
          ctx_, manifest, {{id, from}}, {}, silent_,
          [=, this](Inventory inventory) { on_inventory(index, std::move(inventory)); });
      return;
    }
    summary_.set_end(end_.view, end_.mark);
    finish(done_, std::move(end_.view));
  }

  void on_inventory(int index, Inventory inventory) {
    inventory_ = std::move(inventory);
    const ExtentInventory& contents = inventory_.extents.front();
    step_ =
        learn_newer(ctx_, summary_, contents, mark_of(contents.extent, end_.mark), contents.from,
                    [=, this](bool whole) { whole ? list_from(index + 1) : fail(outdated()); });
  }

  void fail(Error error) {
    step_ = nullptr;
    deadline_ = nullptr;
    finish(done_, std::move(error));
  }

  RepairContext& ctx_;
  LogSummary& summary_;
  std::set<NodeId>& silent_;
  Callback<wire::SessionView> done_;
  LogEnd end_;
  Inventory inventory_;
  Pending step_;
  Pending deadline_;
};

}  // namespace

void LogSummary::set_end(const wire::SessionView& view, const wire::Mark& mark) {
  blocks.set_window(protected_window_of(view.manifest()));
  revision = view.revision();
  open = ExtentId{open_extent(view.manifest()).id()};
  position = open_extent(view.manifest()).position();
  length = length_of(mark);
}

bool LogSummary::is_cut_deeply_by(const wire::Mark& mark) const {
  return blocks.size() > mark.blocks() + kBlocksCutAtOnce;
}

const wire::Mark& mark_of(const wire::Extent& extent, const wire::Mark& open) {
  return extent.mark().closed() ? extent.mark() : open;
}

Pending learn_older(RepairContext& ctx, LogSummary& summary, const Inventory& inventory,
                    const wire::Mark& open, std::function<void()> done) {
  std::vector<size_t> sizes = inventory.sizes();
  std::ranges::reverse(sizes);
  auto work = [&, learned_from = uint32_t{0}](const Step& step) mutable {
    const ExtentInventory& contents = inventory.extents[inventory.extents.size() - 1 - step.list];
    const wire::Mark& mark = mark_of(contents.extent, open);
    if (step.begin == 0) {
      learned_from = length_of(mark);
      summary.blocks.enter_older(contents.extent.position(), [&](const wire::Mark& earlier) {
        const RecordId last{length_of(earlier) - 1, Ballot{earlier.last_run().ballot()}};
        return contents.runs.includes(mark, last);
      });
    }
    for (size_t i = step.begin; i < step.end; ++i) {
      const ListedRecord record = contents.at(contents.size() - 1 - i);
      if (!contents.runs.includes(mark, record.id)) continue;
      if (record.id.number + 1 != learned_from)
        summary.blocks.note_gap(mark.unchanged_below(), record.id.number + 1);
      learned_from = record.id.number;
      summary.blocks.learn_older(ExtentId{contents.extent.id()}, *record.header);
    }
    if (step.ends_list && learned_from > 0) summary.blocks.note_gap(mark.unchanged_below());
  };
  return in_steps(ctx.runtime.clock, std::move(sizes), work, std::move(done));
}

Pending learn_newer(RepairContext& ctx, LogSummary& summary, const ExtentInventory& contents,
                    const wire::Mark& mark, uint32_t from, std::function<void(bool)> done) {
  const auto next = std::make_shared<uint32_t>(from);
  const auto work = [&, next](const Step& step) {
    for (size_t i = step.begin; i < step.end; ++i) {
      const ListedRecord record = contents.at(i);
      if (record.id.number != *next || !contents.runs.includes(mark, record.id)) continue;
      summary.blocks.learn_newer(ExtentId{contents.extent.id()}, *record.header);
      ++*next;
    }
  };
  return in_steps(ctx.runtime.clock, {contents.size()}, work,
                  [&mark, next, done = std::move(done)] { done(*next == length_of(mark)); });
}

Pending learn_up_to_now(RepairContext& ctx, LogSummary& summary, wire::SessionView view,
                        std::set<NodeId>& silent, Callback<wire::SessionView> done) {
  return std::make_unique<LearnUpToNow>(ctx, summary, std::move(view), silent, std::move(done));
}

Error outdated() { return {ErrorCode::kUnavailable, "the session has changed"}; }

}  // namespace shardkeep::repair
