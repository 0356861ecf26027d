#include "core/session/write/promoter.h"

#include "core/session/tuning.h"
#include "core/stripe/scatter.h"

namespace shardkeep {
namespace {

constexpr Duration kFirstBlindTry = 5min;
constexpr uint64_t kRoomGrowth = 4;

}  // namespace

Promoter::Promoter(Context& context, const Log& log, Reader& reader, Writer& writer)
    : context_(context), log_(log), reader_(reader), writer_(writer) {
  begin_pass();
}

void Promoter::on_progress() {
  if (std::exchange(truncations_seen_, writer_.truncations()) == writer_.truncations()) return;
  if (is_busy_) {
    needs_another_pass_ = true;
    return;
  }
  retries_ = 0;
  step_ = context_.runtime.clock.after({}, [this] { begin_pass(); });
}

void Promoter::begin_pass() {
  pings_.clear();
  is_busy_ = true;
  needs_another_pass_ = false;
  next_below_ = log_.table().size();
  promote_next();
}

void Promoter::promote_next() {
  const WritePlanner planner = writer_.planner();
  const uint32_t blocks = log_.table().size();
  const uint32_t first = blocks - std::min(blocks, log_.manifest().critical_last());
  const uint32_t certain_below = log_.certain_below();
  for (next_below_ = std::min(next_below_, blocks); next_below_ > first;) {
    const uint32_t index = --next_below_;
    const Version* version =
        index < certain_below ? log_.table().version(index) : log_.certain_version(index);
    if (!version) {  // A gap hides its class, and nothing else may ever ask for those headers.
      reader_.seek_missing_headers();
      needs_another_pass_ = true;
      continue;
    }
    if (lost_for_good_.contains(version->place)) continue;
    if (!planner.is_owed_a_promotion(index)) continue;
    const auto on_read = [this, place = version->place](const Result<Block>& block) {
      if (block) return submit(*block, place);
      if (!block.is_loss() || block.error().lost_blocks.empty()) {
        needs_another_pass_ = true;
        return end_pass();
      }
      if (block.is(ErrorCode::kLost)) lost_for_good_.insert(place);
      needs_another_pass_ |= block.is(ErrorCode::kLostForNow);
      promote_next();
    };
    step_ = reader_.read({.index = index, .priority = wire::RESUME_BULK}, on_read);
    return;
  }
  end_pass();
}

void Promoter::submit(const Block& block, LogPlace place) {
  context_.runtime.counters.add("write.late_promotions");
  Change change{.kind = Change::Kind::kPromoteLate,
                .index = block.info.index,
                .data = block.data,
                .place = place,
                .keep_alive = block.owner};
  const auto on_written = [weak = std::weak_ptr(self_),
                           bytes = block.data.size()](const Result<uint32_t>& written) {
    const auto self = weak.lock();
    if (!self) return;
    // The next pass checks it, because nothing is written if compaction has just moved the block.
    (*self)->needs_another_pass_ = true;
    if (written) (*self)->shortage_.reset();
    if (written.is(ErrorCode::kFull)) (*self)->note_shortage(bytes);
    written ? (*self)->promote_next() : (*self)->end_pass();
  };
  writer_.submit(std::move(change), std::nullopt, on_written);
}

void Promoter::end_pass() {
  is_busy_ = false;
  step_ = nullptr;
  needs_another_pass_ ? retry_later() : shortage_.reset();
}

void Promoter::note_shortage(size_t block_bytes) {
  const Time now = context_.runtime.clock.now();
  if (!shortage_ || shortage_->callers_writes != writer_.callers_writes()) {
    const uint64_t fragment = block_bytes / open_extent(log_.manifest()).code().k() + 1;
    shortage_ = Shortage{writer_.callers_writes(), fragment, kFirstBlindTry, now + kFirstBlindTry};
  } else if (now < shortage_->next_blind_try) {
    shortage_->room_wanted =
        kRoomGrowth * std::min(shortage_->room_wanted, UINT64_MAX / kRoomGrowth);
  } else {
    shortage_->patience *= 2;
    shortage_->next_blind_try = now + shortage_->patience;
  }
}

void Promoter::retry() {
  if (!shortage_ || shortage_->callers_writes != writer_.callers_writes() ||
      context_.runtime.clock.now() >= shortage_->next_blind_try) {
    return begin_pass();
  }
  look_for_room();
  retry_later();
}

void Promoter::look_for_room() {
  const wire::Extent& extent = open_extent(log_.manifest());
  const auto on_reply = [this, wanted = shortage_->room_wanted,
                         needed = critical_spread(extent.code()).least](const wire::Reply& reply) {
    if (reply.largest_free_bytes() < wanted || ++slots_with_room_ != needed) return;
    step_ = context_.runtime.clock.after({}, [this] { begin_pass(); });
  };
  wire::Request ping;
  ping.set_priority(wire::CONTROL);
  ping.mutable_ping();
  pings_.clear();
  slots_with_room_ = 0;
  for (const Source& source : sources_of(log_.view(), extent)) {
    pings_.push_back(context_.peers.at(source.address, source.node).call(ping, on_reply));
  }
}

void Promoter::retry_later() {
  if (writer_.owner().fenced()) return;
  const Duration pause = context_.runtime.random.around(kPromotionBackoff.delay(retries_++));
  step_ = context_.runtime.clock.after(pause, [this] { retry(); });
}

}  // namespace shardkeep
