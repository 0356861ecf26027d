#include "session/compactor.h"

#include "mark/mark.h"

namespace shardkeep {
namespace {

constexpr uint32_t kLooksPerExtent = 8;
constexpr size_t kSparseBelowOneIn = 4;

}  // namespace

LogPlace Compactor::log_end() const {
  return {open_extent(log_.manifest()).position(), length_of(log_.mark())};
}

void Compactor::on_progress() {
  const LogPlace end = log_end();
  const bool truncated = log_.table().size() < last_size_;
  last_size_ = log_.table().size();
  const bool due =
      truncated || stalled_ || end.position != last_look_.position ||
      end.number > last_look_.number + context_.limits.extent_records / kLooksPerExtent;
  if (busy_ || !due) return;
  last_look_ = end;
  stalled_ = false;
  rest(true);
}

void Compactor::rest(bool look_again) {
  busy_ = look_again;
  step_ = look_again ? context_.runtime.clock.after({}, [this] { look(); }) : nullptr;
}

// A pass does nothing while other writes to its blocks are in flight. The next must wait for them.
void Compactor::end_pass() {
  stalled_ = log_end() == pass_began_at_;
  rest(!stalled_);
}

std::map<uint64_t, Compactor::Usage> Compactor::usage_by_position() const {
  std::map<uint64_t, Usage> usage;
  for (const wire::Extent& extent : log_.manifest().extents()) usage[extent.position()];
  for (uint32_t index = 0; index < log_.table().size(); ++index) {
    const Version* version = log_.table().version(index);
    if (!version) continue;
    usage[version->place.position].blocks.push_back(index);
    usage[version->place.position].bytes += version->size;
    const std::optional<LogPlace> demotion = log_.table().demotion(index);
    if (demotion && demotion->position != version->place.position) {
      usage[demotion->position].demotions.push_back(index);
    }
  }
  return usage;
}

void Compactor::look() {
  // With a gap in the log, we cannot know what is live.
  if (writer_.owner().fenced() || log_.last_gap()) return rest(false);
  const std::map<uint64_t, Usage> usage = usage_by_position();
  std::vector<ExtentId> unused;
  for (const wire::Extent& extent : log_.manifest().extents()) {
    if (extent.mark().closed() && usage.at(extent.position()).records() == 0) {
      unused.push_back(ExtentId{extent.id()});
    }
  }
  if (!unused.empty()) return drop(unused);
  // A move that finds no room may force a roll, and so leave one more sparse extent to compact.
  if (failed_after_writes_ == writer_.callers_writes()) return rest(false);
  const std::optional<uint64_t> victim = choose_victim(usage);
  if (!victim) return rest(false);
  context_.runtime.counters.add("compaction.extents_emptied");
  to_move_ = usage.at(*victim);
  pass_began_at_ = log_end();
  move_next();
}

// Most sparse extents empty by themselves, so one is taken only when they have piled up.
std::optional<uint64_t> Compactor::choose_victim(const std::map<uint64_t, Usage>& usage) const {
  const Limits& limits = context_.limits;
  size_t sparse = 0;
  size_t dead = 0;
  std::optional<uint64_t> victim;
  for (const wire::Extent& extent : log_.manifest().extents()) {
    if (!extent.mark().closed()) continue;
    const Usage& own = usage.at(extent.position());
    const size_t records = length_of(extent.mark());
    dead += records - std::min(records, own.records());
    const bool is_sparse = own.bytes * kSparseBelowOneIn < limits.extent_bytes &&
                           own.records() * kSparseBelowOneIn < limits.extent_records;
    if (is_sparse) ++sparse;
    if (!is_sparse && own.records() * 2 >= records) continue;
    if (!victim || own.bytes < usage.at(*victim).bytes) victim = extent.position();
  }
  const bool due = sparse > limits.sparse_extents ||
                   dead > 2 * size_t{log_.table().size()} + limits.dead_record_slack;
  return due ? victim : std::nullopt;
}

void Compactor::drop(const std::vector<ExtentId>& extents) {
  wire::Request request;
  request.mutable_drop()->set_session(log_.manifest().name());
  request.mutable_drop()->set_session_id(log_.manifest().id());
  for (const ExtentId extent : extents) request.mutable_drop()->add_extents(raw(extent));
  step_ = context_.directory.ask(std::move(request), [this, extents](const wire::Reply& reply) {
    if (reply.status() != wire::Reply::OK) return rest(false);
    context_.runtime.counters.add("compaction.extents_dropped", extents.size());
    log_.forget_extents(extents);
    rest(true);
  });
}

void Compactor::move_next() {
  const bool is_block = !to_move_.blocks.empty();
  std::vector<uint32_t>& indexes = is_block ? to_move_.blocks : to_move_.demotions;
  while (!indexes.empty() && !log_.table().version(indexes.back())) indexes.pop_back();
  if (indexes.empty()) return end_pass();
  const uint32_t index = indexes.back();
  indexes.pop_back();
  const LogPlace place = log_.table().version(index)->place;
  if (!is_block) {
    if (!log_.table().demotion(index)) return end_pass();  // It has been written again since.
    return submit({.kind = Change::Kind::kRepeatDemotion, .index = index, .place = place});
  }
  step_ = reader_.read({.index = index, .priority = wire::RESUME_BULK},
                       [this, index, place](Result<Block> block) {
                         if (!block)
                           return block.is(ErrorCode::kNotFound) ? end_pass() : rest(false);
                         submit({.kind = Change::Kind::kMove,
                                 .index = index,
                                 .data = block->data,
                                 .place = place,
                                 .keep_alive = block->owner});
                       });
}

void Compactor::give_up() {
  failed_after_writes_ = writer_.callers_writes();
  rest(false);
}

void Compactor::submit(Change change) {
  writer_.submit(std::move(change), std::nullopt,
                 [weak = std::weak_ptr(self_)](const Result<uint32_t>& moved) {
                   if (const auto self = weak.lock()) {
                     moved ? (*self)->move_next() : (*self)->give_up();
                   }
                 });
}

}  // namespace shardkeep
