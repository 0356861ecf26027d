// What the traffic generator needs from its surroundings: a clock, timers, blocks to write, and a
// client that records its calls in the history. real_backend.h implements this on the public client
// library, and lab/fleet/client.h in the fleet simulator.
//
// Every callback runs on the generator's one thread, and never before the call has returned.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "plan.h"
#include "shardkeep/result.h"
#include "shardkeep/types.h"

namespace shardkeep::load {

using Time = std::chrono::steady_clock::time_point;

// The contents of a block that nobody has written yet. Simulated blocks have only a size.
struct Payload {
  std::span<const std::byte> bytes;
  std::shared_ptr<void> memory;  // Keeps `bytes` valid.
  uint64_t content_id = 0;
  uint64_t checksum = 0;  // By which the checker recognises its fragments in the arenas.
};

// Why a call is made ("preload", "load" or "resume"), and when it was due.
struct Reason {
  const char* name;
  Time due;
};

// A session that this process has created or resumed.
class OwnedSession {
 public:
  // Returns whether the generator expected a failure, so that the history can say so.
  using ReadCallback = std::function<bool(const Status&)>;
  // Reads a stream to its end, and then calls `done`.
  using StreamRunner = std::function<void(std::function<void()> done)>;

  virtual ~OwnedSession() = default;

  virtual void append(Payload block, bool pinned, Reason reason, Callback<uint32_t> done) = 0;
  virtual void overwrite(uint32_t index, Payload block, Reason reason, Callback<Ok> done) = 0;
  virtual void truncate(uint32_t blocks, Reason reason, Callback<Ok> done) = 0;
  virtual void read(uint32_t index, Reason reason, ReadCallback done) = 0;
  // Fixes which blocks will be read. Lost ones are recorded and skipped.
  virtual StreamRunner open_stream(Blocks which) = 0;
  // May wait for the client's thread.
  virtual std::vector<uint32_t> block_sizes() const = 0;
  // Calls in flight then fail, or are never answered.
  virtual void close() = 0;
};

class Backend {
 public:
  using SessionCallback = Callback<std::unique_ptr<OwnedSession>>;
  // An error that the history marks as expected, so that the report does not count it.
  using Expected = std::optional<ErrorCode>;

  virtual ~Backend() = default;

  virtual Time now() const = 0;
  // The task cannot be cancelled.
  virtual void at(Time time, std::function<void()> task) = 0;
  virtual Payload make_payload(uint32_t bytes) = 0;

  // `plan` outlives the session.
  virtual void create(const std::string& name, const SessionPlan& plan, Expected expected,
                      SessionCallback done) = 0;
  virtual void resume(const std::string& name, const SessionPlan& plan, Expected expected,
                      SessionCallback done) = 0;
  virtual void remove(const std::string& name, Expected expected, std::function<void()> done) = 0;

  Time time_at(double seconds) const {
    return start + std::chrono::round<Time::duration>(std::chrono::duration<double>(seconds));
  }
  double seconds_at(Time time) const { return std::chrono::duration<double>(time - start).count(); }

  // The timed part of the run. No call falls due after its end.
  Time start;
  Time end;
};

template <typename T>
Status status_of(const Result<T>& result) {
  return result ? Status(Ok{}) : Status(result.error());
}

}  // namespace shardkeep::load
