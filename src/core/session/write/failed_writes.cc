// The part of the Writer that fails writes: which ones, with which error, and what becomes of their
// records.
#include <algorithm>

#include "base/check.h"
#include "core/session/context/doubt.h"
#include "core/session/write/writer.h"

namespace shardkeep {
namespace {

constexpr const char* kMayBeWritten = "the write may or may not take effect";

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

}  // namespace

void Writer::cancel(CallRange calls, const Error& error) {
  protection_.cancel(calls, error);
  untold_.disown(calls);
  for (const Record& record : records_) {
    if (record.given_up || !calls.contains(record.write->change.call)) continue;
    return fail_from(record.write->id, error);
  }
  for (const Write& write : queue_) {
    if (calls.contains(write.change.call)) return fail_from(write.id, error);
  }
}

void Writer::on_deadline(uint64_t id, Duration timeout) {
  if (roller_.has_sought_room_in_vain()) {
    return fail_from(id, {ErrorCode::kFull,
                          "no nodes had room for the write in time, even by moves "
                          "and evictions: split it, delete sessions, or add memory"});
  }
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

// The next owner decides the records in doubt. They are dropped here, so that they do not count
// against the client's pipeline.
void Writer::on_fenced() {
  protection_.cancel({0, UINT64_MAX}, *owner_.fenced());
  fail(0, 0, *owner_.fenced());
  for (Record& record : records_) leave_pipeline(record);
  plans_ = {};
  records_.clear();
  sent_ = stored_ = 0;
}

// As at a deadline. Housekeeping just waits until the owner goes on.
void Writer::on_denied(const Error& denial) {
  protection_.cancel({0, UINT64_MAX}, denial);
  for (const Record& record : records_) {
    if (!record.given_up && record.write->timeout) return fail_from(record.write->id, denial);
  }
  for (const Write& write : queue_) {
    if (write.timeout) return fail_from(write.id, denial);
  }
}

void Writer::fail_queued(size_t first, const Error& error) {
  for (size_t i = first; i < queue_.size(); ++i) outbox_.post(std::move(queue_[i].done), error);
  queue_.resize(first);
}

// No mark of this handle may ever include them. Earlier records that share a scatter with them stop
// too, and are sent again under the next ballot.
void Writer::drop_records_from(size_t first) {
  for (; records_.size() > first; plans_.pop_back(), records_.pop_back()) {
    const Record& last = records_.back();
    check(withdrawn_.empty() || last.extent == withdrawn_from_,
          "the records in flight are of one extent");
    withdrawn_from_ = last.extent;
    if (records_.size() <= sent_) withdrawn_.push_back(id_of(last.plan.header));
    leave_pipeline(records_.back());
  }
  sent_ = std::min(sent_, first);
  stored_ = std::min(stored_, first);
}

// Fails the stuck write. Housekeeping is abandoned too, because it must not block a truncation,
// which is how a full cluster gets free memory.
void Writer::on_full(const Error& full) {
  const Record* stuck = oldest_unstored();
  // A truncation has a reserve of memory. It waits for its slots, or for the steward's roll.
  if (!stuck || is_truncation(stuck->plan.header)) return;
  stuck->write->timeout ? fail_from(stuck->write->id, full) : give_up_housekeeping(full);
}

// All of it goes, or each further move would wait for as long again.
void Writer::give_up_housekeeping(const Error& why) {
  context_.runtime.counters.add("write.housekeeping_given_up");
  for (Record& record : records_) {
    if (record.proposed || record.write->timeout) continue;
    outbox_.post(std::exchange(record.write->done, nullptr), why);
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
  const auto record = std::ranges::find(records_, id, [](auto& r) { return r.write->id; });
  if (record != records_.end()) return fail(record - records_.begin(), 0, error);
  fail(records_.size(), std::ranges::find(queue_, id, &Write::id) - queue_.begin(), error);
}

// A record that no mark has named can be withdrawn, so its failure is definite. Its number must not
// be used again under this ballot (R1).
void Writer::fail(size_t first_record, size_t first_queued, const Error& error) {
  note_failure(error);
  for (size_t i = first_record; i < records_.size(); ++i) {
    Record& record = records_[i];
    outbox_.post(std::exchange(record.write->done, nullptr),
                 record.proposed ? in_doubt(kMayBeWritten, error) : error);
    record.write->deadline = nullptr;
    record.write->touches = nullptr;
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
