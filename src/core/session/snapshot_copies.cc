#include "core/session/snapshot_copies.h"

#include "core/session/tuning.h"

namespace shardkeep {
namespace {

using Kind = Change::Kind;

Change restoring(const Table& snapshot, Block block, Kind kind) {
  const uint32_t index = block.info.index;
  return {.kind = kind,
          .index = index,
          .data = block.data,
          .critical = snapshot.is_pinned(index),
          .name = std::move(block.info.name),
          .keep_alive = std::move(block.owner),
          .version = block.info.version};
}

class PlanRewind : public Operation {
 public:
  PlanRewind(Context& context, const Log& log, const Snapshot& to, Duration timeout,
             Callback<Change> done)
      : log_(log), timeout_(timeout), done_(std::move(done)) {
    opening_ = open_snapshot(context, to, timeout, [this](auto opened) {
      if (!opened) return finish(done_, opened.error());
      source_ = *std::move(opened);
      compare();
    });
  }

 private:
  const Table& snapshot() const { return source_->log().table(); }

  bool differs(uint32_t index) const {
    const Table& own = log_.table();
    const Version* ours = log_.certain_version(index);
    const Version* theirs = source_->log().certain_version(index);
    return !ours || !theirs || own.identity_of(*ours) != snapshot().identity_of(*theirs) ||
           own.is_pinned(index) != snapshot().is_pinned(index);
  }

  void compare() {
    if (source_->log().manifest().id() != log_.manifest().id())
      return finish(done_, fenced_error());
    const uint32_t blocks = snapshot().size();
    if (blocks < log_.table().size()) commit_.parts.push_back({Kind::kTruncate, blocks});
    size_t changes = commit_.parts.size();
    size_t bytes = 0;
    is_kept_.resize(blocks);
    for (uint32_t index = 0; index < blocks; ++index) {
      is_kept_[index] = !differs(index);
      if (is_kept_[index]) continue;
      ++changes;
      if (const Version* version = snapshot().version(index)) bytes += version->size;
    }
    if (const Status fits = check_commit_limits(changes, bytes); !fits) {
      return finish(done_, Error{ErrorCode::kInvalid,
                                 "too much has changed since the snapshot, so fork it instead: " +
                                     fits.error().message});
    }
    stream_ = source_->open_stream(Blocks::kAll, {}, nullptr,
                                   [this](uint32_t index) -> bool { return is_kept_[index]; });
    read_next();
  }

  void read_next() {
    source_->next(stream_, timeout_, [this](Result<std::optional<Block>> block) {
      if (!block) return finish(done_, block.error());
      if (!*block) return conclude();
      const Kind kind =
          (*block)->info.index < log_.table().size() ? Kind::kOverwrite : Kind::kAppend;
      commit_.parts.push_back(restoring(snapshot(), **std::move(block), kind));
      read_next();
    });
  }

  void conclude() {
    if (commit_.parts.empty()) commit_ = {Kind::kNothing, snapshot().size()};
    finish(done_, std::move(commit_));
  }

  const Log& log_;
  const Duration timeout_;
  Callback<Change> done_;
  std::vector<bool> is_kept_;  // By block.
  Change commit_{.kind = Kind::kCommit};
  std::unique_ptr<Handle> source_;
  StreamId stream_{};
  Pending opening_;
};

class CopySnapshot : public Operation {
 public:
  CopySnapshot(Context& context, SnapshotCopy how, Doubt& doubt, HandleCallback done)
      : context_(context), how_(std::move(how)), doubt_(doubt), done_(std::move(done)) {
    step_ = open_snapshot(context, how_.from, how_.timeout, [this](auto opened) {
      if (!opened) return fail(opened.error());
      source_ = *std::move(opened);
      stream_ = source_->open_stream(Blocks::kAll, {});
      create();
    });
  }

 private:
  // A handle runs the callbacks that are due even if the first of them destroys it.
  template <typename T>
  Callback<T> while_alive(Callback<T> then) {
    return [alive = std::weak_ptr(alive_), then = std::move(then)](Result<T> result) {
      if (!alive.expired()) then(std::move(result));
    };
  }

  void create() {
    CreateOptions options = how_.options;
    options.draft = true;
    const auto on_created = [this](auto created) {
      if (!created) return fail(created.error());
      draft_ = *std::move(created);
      go_on();
    };
    step_ = create_session(context_, how_.name, options, how_.timeout, on_created,
                           source_->log().table().size());
  }

  void go_on() {
    how_.on_progress();
    if (has_read_all_ && writes_ == 0) return publish();
    if (has_read_all_ || is_reading_ || writes_ >= context_.limits.pipeline_records ||
        bytes_ >= 2 * context_.limits.pipeline_bytes) {
      return;
    }
    is_reading_ = true;
    source_->next(stream_, how_.timeout, while_alive<std::optional<Block>>([this](auto block) {
                    is_reading_ = false;
                    if (!block) return fail(block.error());
                    *block ? write(**std::move(block)) : void(has_read_all_ = true);
                    go_on();
                  }));
  }

  void write(Block block) {
    const size_t bytes = block.data.size();
    ++writes_;
    bytes_ += bytes;
    Change append = restoring(source_->log().table(), std::move(block), Kind::kAppend);
    append.chained = true;
    draft_->change(std::move(append), how_.timeout,
                   while_alive<uint32_t>([this, bytes](const Result<uint32_t>& written) {
                     if (!written) return fail(written.error());
                     --writes_;
                     bytes_ -= bytes;
                     go_on();
                   }));
  }

  void publish() {
    if (how_.options.draft) return finish(done_, std::move(draft_));
    doubt_.raise("the session may have been created, so resume it or fork again");
    draft_->publish({.kind = Kind::kNothing}, /*replaces=*/false, how_.timeout,
                    while_alive<Ok>([this](const Status& named) {
                      if (named) return finish(done_, std::move(draft_));
                      if (!named.is(ErrorCode::kInDoubt)) doubt_.dispel();
                      fail(named.error());
                    }));
  }

  // Nobody can see the draft, and its steward discards it.
  void fail(Error error) {
    if (error.code == ErrorCode::kInDoubt || error.code == ErrorCode::kFenced)
      error.code = ErrorCode::kUnavailable;
    alive_ = nullptr;
    finish(done_, std::move(error));
  }

  Context& context_;
  const SnapshotCopy how_;
  Doubt& doubt_;
  HandleCallback done_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::unique_ptr<Handle> source_;
  std::unique_ptr<Handle> draft_;
  StreamId stream_{};
  bool is_reading_ = false;
  bool has_read_all_ = false;
  size_t writes_ = 0;  // In progress, and their size.
  size_t bytes_ = 0;
  Pending step_;
};

}  // namespace

Pending plan_rewind(Context& context, const Log& log, const Snapshot& to, Duration timeout,
                    Callback<Change> done) {
  return std::make_unique<PlanRewind>(context, log, to, timeout, std::move(done));
}

Pending copy_snapshot(Context& context, SnapshotCopy how, Doubt& doubt, HandleCallback done) {
  return std::make_unique<CopySnapshot>(context, std::move(how), doubt, std::move(done));
}

}  // namespace shardkeep
