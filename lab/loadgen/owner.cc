#include "owner.h"

#include "coding/checksum.h"

namespace shardkeep::load {

Fresh make_fresh(Context& context, size_t bytes) {
  const ContentId id = context.ids.next(bytes);
  Fresh fresh{id, context.buffers.take(size_of(id))};
  fill(id, *fresh.bytes);
  fresh.checksum = checksum(*fresh.bytes);
  return fresh;
}

Owner::Owner(Context& context, Handle handle, uint32_t largest_block_bytes)
    : context_(context), handle_(std::move(handle)), largest_block_bytes_(largest_block_bytes) {
  adopt_the_handles_view();
}

void Owner::append(Fresh block, bool pinned, Reason reason, Done done) {
  boost::json::object keys{
      {"content", block.id}, {"bytes", block.bytes->size()}, {"checksum", block.checksum}};
  WriteOptions options;
  if (pinned) {
    options.critical = true;
    keys["critical"] = true;
  }
  const CallId call = begin("append", reason, std::move(keys));
  const uint32_t planned_index = planned_sizes_.size();
  planned_sizes_.push_back(block.bytes->size());
  ++writes_in_flight_;
  const auto answered = [=, this, kept = block](Result<uint32_t> index, Time time) {
    boost::json::object answer;
    if (index) {
      answer["index"] = *index;
      acknowledged_blocks_ = *index + 1;
      plan_is_off_ |= *index != planned_index;  // A write that was in doubt has landed after all.
    }
    end_write(call, index, time, std::move(answer));
    if (done) done(index.ok());
  };
  handle_.session.append_async(*block.bytes, options, context_.on_answer<uint32_t>(answered));
}

void Owner::overwrite(uint32_t index, Fresh block, Reason reason, Done done) {
  const CallId call = begin("write", reason,
                            {{"index", index},
                             {"content", block.id},
                             {"bytes", block.bytes->size()},
                             {"checksum", block.checksum}});
  planned_sizes_.at(index) = block.bytes->size();
  ++writes_in_flight_;
  handle_.session.write_async(
      index, *block.bytes, {},
      context_.on_answer<Ok>([this, call, block, done](Status status, Time time) {
        end_write(call, status, time, {});
        if (done) done(status.ok());
      }));
}

void Owner::truncate(uint32_t blocks, Reason reason) {
  const CallId call = begin("truncate", reason, {{"blocks", blocks}});
  planned_sizes_.resize(blocks);
  ++writes_in_flight_;
  ++truncations_begun_;
  const auto entry = truncations_in_flight_.insert(blocks);
  handle_.session.truncate_async(
      blocks, {}, context_.on_answer<Ok>([this, call, entry](Status status, Time time) {
        acknowledged_blocks_ = std::min(acknowledged_blocks_, *entry);
        truncations_in_flight_.erase(entry);
        end_write(call, status, time, {});
      }));
}

void Owner::read(uint32_t index, Reason reason, Done done) {
  const CallId call = begin("read", reason, {{"index", index}});
  // An overwrite may change the size meanwhile.
  const Buffer buffer = context_.buffers.take(largest_block_bytes_);
  ++reads_in_flight_;
  const auto answered = [this, call, buffer, done, truncations = truncations_begun_](
                            Result<Block> block, Time time) {
    --reads_in_flight_;
    fenced_ |= block.is(ErrorCode::kFenced);
    if (done) done(block.ok());  // First, so that the check overlaps the next read.
    boost::json::object keys;
    if (block) {
      keys = {{"content", identify(block->data)}, {"bytes", block->data.size()}};
      context_.bytes_read += block->data.size();
    } else if (truncations != truncations_begun_ &&
               (block.is(ErrorCode::kNotFound) || block.is(ErrorCode::kInvalid))) {
      keys["expected"] = true;  // Our own truncation overtook it. The checker has the last word.
    }
    context_.record(call, block, time, std::move(keys));
  };
  handle_.session.read_into_async(index, *buffer, {}, context_.on_answer<Block>(answered));
}

void Owner::close() {
  context_.history.call("close", {{"handle", handle_.id}});
  handle_.session.close();
}

uint32_t Owner::settled_blocks() const {
  uint32_t blocks = std::min<size_t>(acknowledged_blocks_, planned_sizes_.size());
  if (!truncations_in_flight_.empty()) blocks = std::min(blocks, *truncations_in_flight_.begin());
  return blocks;
}

CallId Owner::begin(const char* call, Reason reason, boost::json::object keys) {
  keys["handle"] = handle_.id;
  keys["for"] = reason.name;
  keys["due"] = to_ns(reason.due);
  return context_.history.call(call, std::move(keys));
}

template <typename T>
void Owner::end_write(CallId call, const Result<T>& result, Time time, boost::json::object keys) {
  context_.record(call, result, time, std::move(keys));
  fenced_ |= result.is(ErrorCode::kFenced);
  plan_is_off_ |= !result.ok();
  if (--writes_in_flight_ == 0 && plan_is_off_) adopt_the_handles_view();
}

// This waits for the client's thread, so the load keeps its own account and seldom asks.
void Owner::adopt_the_handles_view() {
  planned_sizes_.clear();
  for (const BlockInfo& block : handle_.session.list()) planned_sizes_.push_back(block.size);
  acknowledged_blocks_ = planned_sizes_.size();
  plan_is_off_ = false;
}

}  // namespace shardkeep::load
