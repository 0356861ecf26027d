#include "core/session/write/writer.h"

#include <algorithm>

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/session/tuning.h"
#include "core/stripe/scatter.h"

namespace shardkeep {
namespace {

Spread spread_of(const Plan& plan, const wire::Code& code) {
  return plan.stored_as_critical ? critical_spread(code) : bulk_spread(code);
}

// A block that is stored as critical although it is bulk has fragments to be trimmed.
Owner::Fit fit_of(const Plan& plan, const wire::Code& code, SlotMask holders, SlotMask sent) {
  using enum Owner::Fit;
  const auto held = static_cast<int>(holders.count());
  check(held >= spread_of(plan, code).least, "a record enters the mark only once it is on n slots");
  if (held < spread_of(plan, code).target || plan.makes_blocks_critical) return kShort;
  if (plan.makes_a_block_bulk) return kMayHaveSurplus;
  const bool is_bulk = plan.header.block().tier() == wire::RecordHeader::BULK;
  const bool has_no_more = static_cast<int>(sent.count()) == spread_of(plan, code).target;
  return has_no_more && is_bulk != plan.stored_as_critical ? kExact : kMayHaveSurplus;
}

Error in_doubt(const Error& cause) {
  return {ErrorCode::kInDoubt, "the write may or may not take effect: " + cause.message};
}

// What the writes behind a failed one are told. Programs act on the code, so one that says
// something about the failed write's own name, block or arguments is not passed on.
Error behind(const Error& cause) {
  const std::string message = "an earlier write of the pipeline failed: " + cause.message;
  using enum ErrorCode;
  const bool is_shared = cause.code == kFull || cause.code == kFenced || cause.code == kDenied;
  return {.code = is_shared ? cause.code : kUnavailable,
          .message = message,
          .overloaded = cause.overloaded};
}

// Whether the write is answered from this handle's table alone, without a record.
bool rests_on_the_table(const Change& change, const Result<std::optional<Plan>>& plan) {
  if (plan) return !*plan;
  if (plan.is(ErrorCode::kInvalid)) {
    return change.data.size() <= kMaxBlockBytes && change.name.size() <= kMaxNameBytes;
  }
  return !plan.is(ErrorCode::kUnavailable);
}

}  // namespace

Writer::Writer(Context& context, Log& log, Reader& reader, Outbox& outbox, HandleId handle,
               std::function<void()> on_progress)
    : context_(context),
      log_(log),
      reader_(reader),
      outbox_(outbox),
      on_progress_(std::move(on_progress)),
      owner_(context, log, handle, *this),
      roller_(context, log, owner_, [this](const Error& full) { on_full(full); }),
      releaser_(context.peers, log),
      protection_(context, log, owner_, outbox) {
  if (roller_.must_seal_truncation()) pump_soon();
}

Writer::~Writer() {
  context_.pipeline_bytes -= record_bytes_;
  context_.pipeline_records -= records_.size();
}

void Writer::submit(Change change, std::optional<Duration> timeout, Callback<uint32_t> done) {
  if (owner_.fenced()) return outbox_.post(std::move(done), *owner_.fenced());
  if (timeout && change.failures_known.value_or(*failures_reported_) < failures_) {
    context_.runtime.counters.add("write.behind_a_failure");
    return outbox_.post(std::move(done), last_failure_);
  }
  if (queue_.size() >= context_.limits.queued_writes && !change.chained && !change.refusal) {
    change.refusal = {ErrorCode::kUnavailable, "too many writes are queued: wait for some"};
  }
  if (timeout && !change.refusal && is_overloaded_for(change, *timeout)) {
    context_.runtime.counters.add("write.shed");
    change.refusal = {.code = ErrorCode::kUnavailable,
                      .message =
                          "this process is overloaded: it asks for writes faster than they "
                          "can be served, so ask for fewer at a time",
                      .overloaded = true};
  }
  if (change.refusal) {
    if (timeout) note_failure(*change.refusal);
    return outbox_.post(std::move(done), *change.refusal);
  }
  const bool overtakes = holds_callers_ && !timeout;
  Write& write = *queue_.insert(overtakes ? queue_.begin() : queue_.end(),
                                Write{next_id_++, std::move(change), timeout, std::move(done)});
  if (!write.change.chained) arm(write);
  pump_soon();
}

// A batch is taken or refused as a whole. A change without data costs little, and may free memory.
bool Writer::is_overloaded_for(const Change& change, Duration timeout) const {
  const Time now = context_.runtime.clock.now();
  if (change.chained || change.continues_a_batch || change.data.empty()) return false;
  // Beside reads that pile up, a longer queue would keep writes late for long after the overload.
  const bool is_crowded = context_.flows.of(wire::PACED).backlog().is_growing() &&
                          context_.pipeline_records >= kWritesOfAnOverload;
  // The queued writes are taken to be like this one, since there may be a million.
  const size_t bytes = context_.pipeline_bytes + queue_.size() * change.data.size();
  return context_.write_pace.time_for(context_.pipeline_records + queue_.size(), bytes, now) >
         (is_crowded ? timeout / flow::kTimeoutOverLongWait : timeout);
}

void Writer::cancel(CallRange calls, const Error& error) {
  protection_.cancel(calls, error);
  untold_.disown(calls);
  for (const Record& record : records_) {
    if (record.given_up || !calls.contains(record.write.change.call)) continue;
    return fail_from(record.write.id, error);
  }
  for (const Write& write : queue_) {
    if (calls.contains(write.change.call)) return fail_from(write.id, error);
  }
}

void Writer::hold_callers(bool hold) {
  holds_callers_ = hold;
  pump_soon();
}

bool Writer::is_superseding() const {
  const auto supersedes = [](const Write& write) { return write.change.supersedes(); };
  return std::ranges::any_of(records_, supersedes, &Record::write) ||
         std::ranges::any_of(queue_, supersedes);
}

void Writer::arm(Write& write) {
  if (write.deadline || !write.timeout) return;
  const Duration timeout = *write.timeout;
  write.due = context_.runtime.clock.now() + timeout;
  write.deadline = context_.runtime.clock.after(
      timeout, [this, id = write.id, timeout] { on_deadline(id, timeout); });
}

void Writer::on_deadline(uint64_t id, Duration timeout) {
  fail_from(id, {ErrorCode::kUnavailable,
                 context_.catalog_client.with_last_failure(why_late(), timeout)});
}

// The message for a write that timed out. Full slots alone do not show that the cluster is full:
// only a roll can, and that needs etcd.
std::string Writer::why_late() {
  const std::string& why = roller_.why_no_successor();
  if (records_.empty() && !queue_.empty() && is_beyond_extent_limit(queue_.front())) {
    return "the session's open extent has as many records as it may, and no new one could be "
           "started in time: " +
           (why.empty() ? "see whether etcd is down or full in `shardkeep status`" : why);
  }
  Slots& slots = owner_.slots();
  if (!slots.is_short_of_room()) return "too few of the session's nodes answered in time";
  return "no other nodes were found in time (" + (why.empty() ? "is etcd down?" : why) + "), and " +
         (slots.why_full().empty() ? "the session's own are full" : slots.why_full());
}

void Writer::pump_soon() {
  if (!pump_) pump_ = context_.runtime.clock.after({}, [this] { pump(); });
}

void Writer::pump() {
  pump_ = nullptr;
  // A roll that is due and has its successor goes before a burst of writes, rather than after it.
  if (records_.empty() && !queue_.empty() && owner_.is_open()) roller_.consider(false, true);
  const size_t scattered = records_.size();
  while (!queue_.empty()) {
    arm(queue_.front());
    if (holds_callers_ && queue_.front().timeout) break;
    if (!owner_.is_open() || waits_for_roll() || !has_room_for(queue_.front())) break;
    Write& next = queue_.front();
    Result<std::optional<Plan>> plan = plan_next();
    if (!plan && puts_off_refusal(next, plan.error())) break;
    if (rests_on_the_table(next.change, plan) && confirms_first(next)) break;
    start_next(std::move(plan));
  }
  if (!owner_.is_open()) return;
  scatter_from(scattered);
  if (is_held_up_by_housekeeping()) {
    return give_up_housekeeping({ErrorCode::kUnavailable, "too few slots have taken the record"});
  }
  const bool drained = records_.empty() || records_.back().proposed;
  const bool idle = drained && (queue_.empty() || !waits_for_roll());
  watch_ = idle
               ? nullptr
               : context_.runtime.clock.after(context_.peers.silence_timeout(), [this] { pump(); });
  roller_.consider(is_stuck(), drained);
}

uint32_t Writer::next_number() const {
  return records_.empty() ? length_of(owner_.proposed()) : records_.back().plan.header.number() + 1;
}

bool Writer::is_beyond_extent_limit(const Write& write) const {
  const bool truncates = write.change.kind == Change::Kind::kTruncate;
  return next_number() >= context_.limits.unrolled_extent_records * (truncates ? 2 : 1);
}

// Compaction has no deadline, and would hold up a truncation. It fails instead, in plan_next().
bool Writer::waits_for_roll() const {
  const Write& next = queue_.front();
  return roller_.holds_writes() || (next.timeout && is_beyond_extent_limit(next));
}

bool Writer::has_room_for(const Write& write) const {
  const Limits& limits = context_.limits;
  const size_t bytes = write.change.data.size();
  if (is_trying_for_room_ || write.change.kind == Change::Kind::kNothing) return records_.empty();
  return records_.empty() || (records_.size() < limits.pipeline_records &&
                              record_bytes_ + bytes <= limits.pipeline_bytes &&
                              context_.pipeline_bytes + bytes <= limits.client_pipeline_bytes);
}

// Truncations and housekeeping go on when the manifest is full, since they are what shortens it.
Result<std::optional<Plan>> Writer::plan_next() const {
  const Change& change = queue_.front().change;
  const bool adds = change.kind == Change::Kind::kAppend || change.kind == Change::Kind::kOverwrite;
  if (adds && log_.manifest_bytes() >= context_.limits.manifest_bytes) {
    return Error{ErrorCode::kFull,
                 "the session has as many extents as it may: truncate it, or start another"};
  }
  if (is_beyond_extent_limit(queue_.front())) {
    return Error{ErrorCode::kUnavailable,
                 "the session's open extent has as many records as it may"};
  }
  return WritePlanner(log_, plans_, context_.limits.session_blocks).plan(change);
}

// A plan assumes that the records in flight will be chosen. If they are not, the write is not
// chosen either. A refusal has no such guard, so it waits until they have been.
bool Writer::puts_off_refusal(Write& write, const Error& refusal) {
  if (!write.timeout || refusal.code == ErrorCode::kFull) return false;
  if (!records_.empty()) {
    const std::deque<const Plan*> none;
    const WritePlanner without_them{log_, none, context_.limits.session_blocks};
    return refusal.code != ErrorCode::kInvalid ||
           !without_them.plan(write.change).is(ErrorCode::kInvalid);
  }
  if (!refusal.is_loss()) return false;
  // The holders of the missing headers may be back. A read of a hidden block asks them again.
  if (!std::exchange(write.has_sought_headers, true)) {
    header_search_ = reader_.read({.index = refusal.lost_blocks.front()}, [this](const auto&) {
      const Pending finished = std::move(header_search_);
      pump_soon();
    });
  }
  return header_search_ != nullptr;
}

// Such an answer is a read, and a deposed owner's table is out of date (R10).
bool Writer::confirms_first(Write& write) {
  if (!write.timeout || write.is_confirmed) return false;
  if (write.confirmation) return true;
  write.confirmation = owner_.confirm([this, id = write.id](const Status& status) {
    Write& waiting = *std::ranges::find(queue_, id, &Write::id);
    const Pending finished = std::move(waiting.confirmation);
    waiting.is_confirmed = status.ok();
    pump_soon();
  });
  return true;
}

void Writer::start_next(Result<std::optional<Plan>> plan) {
  Write write = std::move(queue_.front());
  queue_.pop_front();
  write.confirmation = nullptr;  // The cause of a refusal may have gone meanwhile.
  if (!plan && !write.timeout) return outbox_.post(std::move(write.done), plan.error());
  if (!plan) {
    note_failure(plan.error());
    outbox_.post(std::move(write.done), plan.error());
    return fail_queued(0, last_failure_);
  }
  if (!*plan) return outbox_.post(std::move(write.done), write.change.index);
  add_record(std::move(write), **std::move(plan));
}

void Writer::add_record(Write write, Plan plan) {
  // A slot that was too full for an earlier block may still take this one, which may be smaller.
  if (records_.empty()) owner_.slots().clear_who_is_full();
  const wire::Extent& extent = owner_.slots().extent();
  plan.header.set_ballot(owner_.proposed().ballot());
  plan.header.set_number(next_number());
  if (plan.header.number() == length_of(owner_.proposed()) &&
      next_record_starts_a_run(owner_.proposed())) {
    *plan.header.mutable_previous_run() = owner_.proposed().last_run();
  }
  const ByteView data = write.change.data;
  record_bytes_ += data.size();
  context_.pipeline_bytes += data.size();
  ++context_.pipeline_records;
  roller_.on_record(write.change);
  if (!write.first_sent) write.first_sent = context_.runtime.clock.now();

  records_.push_back(Record{std::move(write), std::move(plan), ExtentId{extent.id()}});
  plans_.push_back(&records_.back().plan);
}

// Small records that follow each other go together, if they need the same spread.
void Writer::scatter_from(size_t first) {
  while (first < records_.size()) {
    const bool is_critical = records_[first].plan.stored_as_critical;
    std::vector<Record*> group;
    for (size_t bytes = 0; first + group.size() < records_.size();) {
      Record& next = records_[first + group.size()];
      const size_t size = next.write.change.data.size();
      const bool joins = next.plan.stored_as_critical == is_critical &&
                         can_join(size, group.size(), bytes, owner_.slots().extent().code());
      if (joins || group.empty()) group.push_back(&next);
      if (!joins) break;
      bytes += size;
    }
    scatter_together(group);
    first += group.size();
  }
}

void Writer::scatter_together(const std::vector<Record*>& group) {
  std::vector<RecordToWrite> records;
  records.reserve(group.size());
  for (Record* record : group) records.push_back({record->plan.header, record->write.change.data});
  group.back()->scatter =
      scatter(owner_.slots(), context_.flows.of(wire::WRITE), std::move(records),
              spread_of(group.back()->plan, owner_.slots().extent().code()),
              [this, group](const Scattered& result) { on_scattered(group, result); });
}

void Writer::on_scattered(const std::vector<Record*>& group, const Scattered& result) {
  if (result.refusal) return owner_.on_refused(result.refusal->mark());
  const Pending finished = std::move(group.back()->scatter);
  for (size_t i = 0; i < group.size(); ++i) {
    Record& record = *group[i];
    record.sent |= result.sent;
    if (result.must_go_alone) {
      scatter_together({&record});
      continue;
    }
    record.held = result.held;
    record.fit = fit_of(record.plan, owner_.slots().extent().code(), result.held, record.sent);
    if (record.plan.header.has_block()) {
      record.plan.header.mutable_block()->set_checksum(result.block_checksums[i]);
    }
  }
  propose_stored();
}

void Writer::propose_stored() {
  for (Record& record : records_) {
    if (!record.held) return;
    if (std::exchange(record.proposed, true)) continue;
    owner_.propose(record.plan.header, record.plan.blocks_after, record.fit);
  }
}

bool Writer::is_stuck() {
  const auto oldest = std::ranges::find(records_, false, &Record::proposed);
  if (oldest == records_.end()) return false;
  Slots& slots = owner_.slots();
  const Duration silence = std::max(kSilenceBeforeStuck, 2 * context_.peers.silence_timeout());
  const bool is_empty = oldest->write.change.data.empty();
  // Even a full node takes a truncation, so that a full cluster can be emptied.
  const SlotMask unfit =
      is_truncation(oldest->plan.header) ? slots.failed(silence) : slots.unfit(silence);
  const int fit = slots.size() - static_cast<int>(unfit.count());
  const Spread spread = spread_of(oldest->plan, slots.extent().code());
  return fit < (is_empty ? spread.least : spread.needed_on(slots));
}

// Housekeeping has no deadline. Without etcd it would wait for a roll for ever, and so would a
// truncation behind it. Or it would wait for its own session to be evicted, while each of its rolls
// counts as a use.
bool Writer::is_held_up_by_housekeeping() {
  const auto oldest = std::ranges::find(records_, false, &Record::proposed);
  return oldest != records_.end() && !oldest->write.timeout &&
         context_.runtime.clock.now() - *oldest->write.first_sent >= kHousekeepingWaitsForSlots &&
         is_stuck();
}

void Writer::on_interrupted() {
  met_quota_ = owner_.slots().has_met_quota();
  for (Record& record : records_) record.scatter = nullptr;
  roller_.on_interrupted();
  watch_ = nullptr;
}

void Writer::on_chosen(std::vector<Version> truncated) {
  std::vector<Version> superseded = std::move(truncated);
  const size_t in_flight = records_.size();
  while (!records_.empty() &&
         log_.includes(records_.front().extent, id_of(records_.front().plan.header))) {
    Record& record = records_.front();
    const wire::RecordHeader& header = record.plan.header;
    const auto old = log_.learn(record.extent, header, record.held.value_or(SlotMask{}));
    if (old) {
      superseded.push_back(*old);
    } else if (header.has_block() && record.plan.index >= log_.table().size()) {
      superseded.push_back(Version::of({.number = header.number()}, record.extent, header));
    }
    acknowledge(record, !old || old->size != header.block().size());
    record_bytes_ -= header.block().size();
    context_.pipeline_bytes -= header.block().size();
    --context_.pipeline_records;
    records_.pop_front();
    plans_.pop_front();
  }
  if (records_.size() == in_flight) return;
  is_trying_for_room_ = false;
  roller_.on_acknowledged();
  releaser_.release(superseded);
  pump_soon();
  on_progress_();
}

// A truncation has taken effect by now, so it succeeds however its wait for the steward ends.
void Writer::acknowledge(Record& record, bool resizes) {
  Write& write = record.write;
  if (write.timeout) {
    ++callers_writes_;
    if (record.plan.header.has_block()) {
      untold_.on_written(write.change.call, record.plan.index, resizes, !record.given_up);
    }
    const Time now = context_.runtime.clock.now();
    context_.write_pace.on_acknowledged(write.change.data.size(),
                                        now - (write.due - *write.timeout), now);
  }
  if (is_truncation(record.plan.header)) {
    protection_.on_truncated(record.plan.blocks_after);
    untold_.on_truncated(write.change.call, record.plan.blocks_after, !record.given_up);
  }
  if (record.plan.makes_blocks_critical) protection_.on_blocks_returned();
  Callback<uint32_t> done = std::exchange(write.done, nullptr);
  if (!done || !is_truncation(record.plan.header) || !protection_.is_owed()) {
    return outbox_.post(std::move(done), record.plan.index);
  }
  context_.runtime.counters.add("write.waits_for_parity");
  const Duration left = write.due - context_.runtime.clock.now();
  protection_.wait(
      write.change.call, std::clamp(left, Duration{}, kTruncationWaitsForParity),
      Protection::Patience::kWhileTheStewardWorks,
      [done = std::move(done), blocks = record.plan.index](const Status&) { done(blocks); });
}

void Writer::on_open() {
  is_trying_for_room_ = met_quota_;
  for (auto record = records_.rbegin(); record != records_.rend(); ++record) {
    context_.runtime.counters.add("write.sent_again");
    if (!record->given_up) queue_.push_front(std::move(record->write));
  }
  drop_records_from(0);
  roller_.on_open();
  pump_soon();
  on_progress_();
}

void Writer::on_sealed() {
  pump_soon();
  on_progress_();
}

// The next owner decides the records in doubt. They are dropped here, so that they do not count
// against the client's pipeline.
void Writer::on_fenced() {
  protection_.cancel({0, UINT64_MAX}, *owner_.fenced());
  fail(0, 0, *owner_.fenced());
  context_.pipeline_records -= records_.size();
  records_.clear();
  plans_.clear();
  context_.pipeline_bytes -= std::exchange(record_bytes_, 0);
}

void Writer::fail_queued(size_t first, const Error& error) {
  for (size_t i = first; i < queue_.size(); ++i) outbox_.post(std::move(queue_[i].done), error);
  queue_.resize(first);
}

// The caller must ensure that no mark can ever include them. Earlier records that share a scatter
// with them stop too, and are sent again under the next ballot.
void Writer::drop_records_from(size_t first) {
  if (first == records_.size()) return;
  const ExtentId extent = records_.back().extent;
  std::vector<RecordId> dropped;
  for (; records_.size() > first; records_.pop_back(), plans_.pop_back()) {
    const wire::RecordHeader& header = records_.back().plan.header;
    check(records_.back().extent == extent, "the records in flight are of one extent");
    dropped.push_back(id_of(header));
    --context_.pipeline_records;
    record_bytes_ -= header.block().size();
    context_.pipeline_bytes -= header.block().size();
  }
  release_abandoned(context_.peers, log_, extent, dropped);
}

// Fails the stuck write. Housekeeping is abandoned too, because it must not block a truncation,
// which is how a full cluster gets free memory.
void Writer::on_full(const Error& full) {
  const auto stuck = std::ranges::find(records_, false, &Record::proposed);
  // A truncation has a reserve of memory. It waits for its slots, or for the steward's roll.
  if (stuck == records_.end() || is_truncation(stuck->plan.header)) return;
  stuck->write.timeout ? fail_from(stuck->write.id, full) : give_up_housekeeping(full);
}

// All of it goes, or each further move would wait for as long again.
void Writer::give_up_housekeeping(const Error& why) {
  context_.runtime.counters.add("write.housekeeping_given_up");
  for (Record& record : records_) {
    if (record.proposed || record.write.timeout) continue;
    outbox_.post(std::exchange(record.write.done, nullptr), why);
    record.given_up = true;
  }
  for (Write& write : queue_) {
    if (!write.timeout) outbox_.post(std::move(write.done), why);
  }
  std::erase_if(queue_, [](const Write& write) { return !write.timeout; });
  owner_.retake();
}

// Until its caller has been told, later writes count as queued behind the one that failed.
void Writer::note_failure(const Error& error) {
  last_failure_ = behind(error);
  outbox_.post<Ok>([told = failures_reported_, count = ++failures_](auto) { *told = count; }, Ok{});
}

void Writer::fail_from(uint64_t id, const Error& error) {
  const auto record = std::ranges::find(records_, id, [](auto& r) { return r.write.id; });
  if (record != records_.end()) return fail(record - records_.begin(), 0, error);
  fail(records_.size(), std::ranges::find(queue_, id, &Write::id) - queue_.begin(), error);
}

// A record that no mark has named can be withdrawn, so its failure is definite. Its number must not
// be used again under this ballot (R1).
void Writer::fail(size_t first_record, size_t first_queued, const Error& error) {
  note_failure(error);
  for (size_t i = first_record; i < records_.size(); ++i) {
    Record& record = records_[i];
    outbox_.post(std::exchange(record.write.done, nullptr),
                 record.proposed ? in_doubt(error) : error);
    record.write.deadline = nullptr;
    record.given_up = true;
  }
  fail_queued(first_queued, error);

  const size_t in_flight = records_.size();
  size_t kept = in_flight;
  while (kept > first_record && !records_[kept - 1].proposed) --kept;
  drop_records_from(kept);
  if (records_.size() < in_flight && owner_.is_open()) owner_.retake();
}

}  // namespace shardkeep
