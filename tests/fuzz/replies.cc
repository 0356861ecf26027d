// A new client runs one short task. Its answers are those that real nodes gave to the same
// task, altered as the input says. It may fail, but not crash.
#include "core/session/sessions.h"
#include "tests/fuzz/small_cluster.h"
#include "tests/fuzz/tamper.h"
#include "tests/fuzz/tape.h"

namespace shardkeep::fuzz {
namespace {

constexpr Duration kRoundTrip = 1ms;
constexpr Duration kDeadline = 300ms;
// A client that is misled would go on asking until its deadline.
constexpr size_t kMostCalls = 64;

class Task final : public Clock, public Transport {
 public:
  enum Kind : uint8_t {
    kCreate,
    kWrite,
    kShrink,
    kRead,
    kStream,
    kSalvage,
    kDelete,
    kList,
    kKinds
  };
  using Answerer = std::function<Tape::Answer(const Address&, const wire::Request&, CallBuffers)>;

  Task(std::vector<Address> seeds, Answerer answerer)
      : answerer_(std::move(answerer)), context_(runtime_, *this, std::move(seeds), limits()) {}

  // Whether it succeeded.
  bool run(Kind kind) {
    const Pending call = start(kind);
    scheduler_.run_until([this] { return succeeded_ || calls_ > kMostCalls; }, 2 * kDeadline);
    return succeeded_.value_or(false);
  }

  Time now() const override { return Time(1h) + scheduler_.now(); }
  Duration wall_time() const override { return now().time_since_epoch(); }
  Pending after(Duration delay, std::function<void()> fire) override {
    return scheduler_.after(std::min<Duration>(delay, 24h), std::move(fire));
  }

  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override {
    ++calls_;
    return after(kRoundTrip, [answer = answerer_(to, request, buffers), buffers,
                              on_reply = std::move(on_reply)]() mutable {
      answer.payload.resize(buffers.receive_bytes());
      if (answer.reply.status() == wire::Reply::OK) buffers.fill_from(answer.payload);
      on_reply(answer.reply);
    });
  }

 private:
  static Limits limits() { return {.extent_records = 2}; }

  Pending start(Kind kind) {
    const auto opened = [this, kind](Result<std::unique_ptr<Handle>> handle) {
      if (!handle) return end(handle);
      handle_ = *std::move(handle);
      use_handle(kind);
    };
    const auto ended = [this](const auto& result) { end(result); };
    switch (kind) {
      case kCreate:
        return create_session(context_, "new", {}, kDeadline, opened);
      case kWrite:
      case kShrink:
      case kRead:
        return resume_session(context_, kSession, kDeadline, opened);
      case kStream:
      case kSalvage:
        return open_session(context_, kSession, {.salvage = kind == kSalvage, .touch = true},
                            kDeadline, opened);
      case kDelete:
        return delete_session(context_, kSession, kDeadline, ended);
      default:
        return list_sessions(context_, "", kDeadline, ended);
    }
  }

  void use_handle(Kind kind) {
    const auto ended = [this](const auto& result) { end(result); };
    const ByteView data = std::as_bytes(std::span("data"));
    switch (kind) {
      case kCreate:
        return handle_->change({.data = data}, kDeadline, ended);
      case kWrite:
        handle_->change({.kind = Change::Kind::kOverwrite, .data = data}, kDeadline, [](auto) {});
        return handle_->change({.data = data}, kDeadline, ended);
      case kShrink:
        return handle_->change({.kind = Change::Kind::kTruncate, .index = 1}, kDeadline, ended);
      case kStream:
        return handle_->next(handle_->open_stream(Blocks::kAll, {}), kDeadline, ended);
      default:
        return handle_->read(kind == kRead ? 1 : 0, {}, kDeadline, ended);
    }
  }

  template <typename T>
  void end(const Result<T>& result) {
    succeeded_ = result.ok();
  }

  sim::Scheduler scheduler_;
  Random random_{1};  // The same ids as in the recording.
  Counters counters_;
  BufferPool buffers_;
  Runtime runtime_{*this, random_, counters_, buffers_};
  Answerer answerer_;
  size_t calls_ = 0;
  std::optional<bool> succeeded_;
  Context context_;
  std::unique_ptr<Handle> handle_;
};

struct Recording {
  std::vector<Address> seeds;
  Tape tape;
  int calls = 0;
};

Recording record(Task::Kind kind) {
  sim::Cluster cluster(small_shape());
  leave_a_session(cluster);
  Recording recording;
  for (const sim::Node& node : cluster.nodes()) recording.seeds.push_back(node.host().address);
  Task task(recording.seeds, [&](const auto& to, const auto& request, CallBuffers buffers) {
    ++recording.calls;
    return recording.tape.record(cluster, to, request, buffers);
  });
  check(task.run(kind), "an errand succeeds if nothing is altered");
  return recording;
}

void alter(Tape::Answer& answer, FuzzedDataProvider& input) {
  if (!answer.payload.empty() && input.ConsumeBool()) {
    answer.payload.front() ^= std::byte{1};
    return;
  }
  do tamper(answer.reply, input);
  while (input.ConsumeBool());
}

void mislead(FuzzedDataProvider& input) {
  static std::map<Task::Kind, Recording> recordings;
  const auto kind = static_cast<Task::Kind>(input.ConsumeIntegralInRange(0, Task::kKinds - 1));
  if (!recordings.contains(kind)) recordings[kind] = record(kind);
  const Recording& recording = recordings[kind];

  std::map<Tape::Track, size_t> played;
  int to_spare = input.ConsumeIntegralInRange(0, recording.calls - 1);
  Task task(recording.seeds, [&](const Address& to, const wire::Request& request, CallBuffers) {
    const Tape::Track track{to, request.body_case()};
    Tape::Answer answer = recording.tape.play(track, played[track]++);
    if (input.remaining_bytes() == 0 || to_spare-- > 0) return answer;
    alter(answer, input);
    to_spare = input.ConsumeIntegralInRange(0, 7);
    return answer;
  });
  task.run(kind);
}

}  // namespace
}  // namespace shardkeep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  shardkeep::fuzz::mislead(input);
  return 0;
}
