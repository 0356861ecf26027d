// The owner's pipeline. A change waits in the queue, becomes a record, is scattered over the slots,
// enters the mark once all earlier records have, and is acknowledged when that mark is chosen (R2).
// A commit is one write with many records, which enter the mark only when all are stored (R21).
// A caller's write that fails, of whatever kind and for whatever reason, fails all those behind it.
// A truncation may be acknowledged after later writes, because it also waits for the steward.
#pragma once

#include <deque>

#include "core/session/read/reader.h"
#include "core/session/write/outbox.h"
#include "core/session/write/plan.h"
#include "core/session/write/protection.h"
#include "core/session/write/release.h"
#include "core/session/write/roller.h"
#include "core/session/write/untold_writes.h"
#include "core/stripe/scatter.h"

namespace shardkeep {

class Writer : Owner::Listener {
 public:
  // `on_progress` runs when records have been acknowledged or the extent has changed.
  Writer(Context& context, Log& log, Reader& reader, Outbox& outbox, HandleId handle,
         std::function<void()> on_progress);
  ~Writer() override;

  // Without a timeout, the change is housekeeping: nothing fails for being queued behind it. The
  // result is as in Handle::change.
  void submit(Change change, std::optional<Duration> timeout, Callback<uint32_t> done);

  // Fails the first write of these calls that has not ended, and so all those behind it.
  void cancel(CallRange calls, const Error& error);

  // While this is set, callers' writes stay in the queue and housekeeping goes ahead of them.
  void hold_callers(bool hold);

  // Whether an overwrite or a truncation is queued or in flight.
  bool is_superseding() const;

  Owner& owner() { return owner_; }
  Protection& protection() { return protection_; }
  const UntoldWrites& untold() const { return untold_; }
  // How many of the caller's writes have been acknowledged. Housekeeping does not count.
  uint64_t callers_writes() const { return callers_writes_; }
  uint64_t failures_reported() const { return *failures_reported_; }

 private:
  struct Write {
    uint64_t id = 0;
    Change change;
    std::optional<Duration> timeout;
    Callback<uint32_t> done;
    Pending deadline;
    Pending touches;  // Of a commit.
    Time due{};       // When that runs out.
    std::optional<Time> first_sent;
    bool has_sought_headers = false;
    Pending working_out;
    Pending confirmation;
    bool is_confirmed = false;  // The handle has been the owner at some time since the call.
  };

  struct Record {
    std::shared_ptr<Write> write;  // The records of a commit share it.
    Plan plan;
    ByteView data;
    ExtentId extent{};
    bool ends_its_write = true;
    // From when it is sent until it is acknowledged. A commit can be larger than the pipeline, so
    // all its records but the last leave once they are stored.
    bool is_in_pipeline = false;
    Pending scatter;  // Of records that go together, the last has it.
    SlotMask sent;
    std::optional<SlotMask> held;
    Owner::Fit fit{};
    bool proposed = false;
    bool given_up = false;  // Its caller has been told that it is in doubt.
  };

  void on_interrupted() override;
  void on_chosen(std::vector<Version> truncated) override;
  void on_open() override;
  void on_sealed() override;
  void on_fenced() override;
  void on_denied(const Error& denial) override;

  bool is_overloaded_for(const Change& change, Duration timeout) const;
  void arm(Write& write);
  void on_deadline(uint64_t id, Duration timeout);
  std::string why_late();
  void pump_soon();
  void pump();
  void work_out(Write& write);
  uint32_t next_number() const;
  bool is_beyond_extent_limit(const Write& write) const;
  bool waits_for_roll() const;
  bool is_a_large_commit(const Write& write) const;
  bool has_room_for(const Write& write) const;
  bool has_room_for(size_t bytes) const;
  Result<std::vector<Plan>> plan_next();
  bool puts_off_refusal(Write& write, const Error& refusal);
  bool confirms_first(Write& write);
  void start_next(Result<std::vector<Plan>> plans);
  void add_records(Write write, std::vector<Plan> plans);
  void fill_pipeline();
  void leave_pipeline(Record& record);
  void scatter_from(size_t first);
  void scatter_together(const std::vector<Record*>& group);
  void on_scattered(const std::vector<Record*>& group, const Scattered& result);
  void propose_stored();
  const Record* oldest_unstored() const;
  bool awaits_eviction();
  bool is_stuck();
  bool is_held_up_by_housekeeping();
  void note_in_log(const Record& record, bool resizes);
  void acknowledge(Record& last);

  void on_full(const Error& full);
  void give_up_housekeeping(const Error& why);
  void note_failure(const Error& error);
  void fail_from(uint64_t id, const Error& error);
  void fail(size_t first_record, size_t first_queued, const Error& error);
  void fail_queued(size_t first, const Error& error);
  void drop_records_from(size_t first);

  Context& context_;
  Log& log_;
  Reader& reader_;
  Outbox& outbox_;
  std::function<void()> on_progress_;
  Owner owner_;
  Roller roller_;
  Releaser releaser_;
  Protection protection_;
  UntoldWrites untold_;
  uint64_t next_id_ = 1;
  std::deque<Write> queue_;
  std::deque<Record> records_;
  PlansInFlight plans_;  // Theirs.
  // They are freed only once the owner is open again. Until then, a copy of this handle may put
  // records of the same names into the log (R29).
  std::vector<RecordId> withdrawn_;
  ExtentId withdrawn_from_{};
  // So many of the first records have entered the pipeline, and are on their slots.
  size_t sent_ = 0;
  size_t stored_ = 0;
  Time last_stored_at_ = Time::min();
  size_t pipeline_records_ = 0;
  size_t pipeline_bytes_ = 0;
  uint64_t callers_writes_ = 0;
  uint64_t failures_ = 0;
  Error last_failure_;  // As it is reported to the writes behind it.
  // Shared with the outbox, whose callbacks may destroy this.
  std::shared_ptr<uint64_t> failures_reported_ = std::make_shared<uint64_t>(0);
  Pending header_search_;
  bool holds_callers_ = false;
  // After a quota has forced a roll, a single record tries the next extent. If that has a full slot
  // too, a whole pipeline would use up the other slots' quotas in vain, and make them look full.
  bool met_quota_ = false;
  bool is_trying_for_room_ = false;
  Pending pump_;
  Pending watch_;
};

}  // namespace shardkeep
