// The owner's pipeline. A change waits in the queue, becomes a record, is scattered over the slots,
// enters the mark once all earlier records have, and is acknowledged when that mark is chosen (R2).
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

  // Without a timeout, the change is housekeeping: nothing fails for being queued behind it.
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
    Time due{};  // When that runs out.
    std::optional<Time> first_sent;
    bool has_sought_headers = false;
    Pending confirmation;
    bool is_confirmed = false;  // The handle has been the owner at some time since the call.
  };

  struct Record {
    Write write;
    Plan plan;
    ExtentId extent{};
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

  bool is_overloaded_for(const Change& change, Duration timeout) const;
  void arm(Write& write);
  void on_deadline(uint64_t id, Duration timeout);
  std::string why_late();
  void pump_soon();
  void pump();
  uint32_t next_number() const;
  bool is_beyond_extent_limit(const Write& write) const;
  bool waits_for_roll() const;
  bool has_room_for(const Write& write) const;
  Result<std::optional<Plan>> plan_next() const;
  bool puts_off_refusal(Write& write, const Error& refusal);
  bool confirms_first(Write& write);
  void start_next(Result<std::optional<Plan>> plan);
  void add_record(Write write, Plan plan);
  void scatter_from(size_t first);
  void scatter_together(const std::vector<Record*>& group);
  void on_scattered(const std::vector<Record*>& group, const Scattered& result);
  void propose_stored();
  bool is_stuck();
  bool is_held_up_by_housekeeping();
  void acknowledge(Record& record, bool resizes);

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
  std::deque<const Plan*> plans_;  // Theirs.
  size_t record_bytes_ = 0;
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
