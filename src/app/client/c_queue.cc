// The functions of shardkeep.h that do not block.
#include <sys/eventfd.h>

#include <system_error>

#include "app/client/c_values.h"
#include "app/client/completion_queue.h"

struct shardkeep_queue : shardkeep::CompletionQueue {  // NOLINT: named as in C.
  using CompletionQueue::CompletionQueue;
  pid_t process = shardkeep::process_id();
};

using namespace shardkeep;         // NOLINT: C's functions cannot be inside it.
using namespace shardkeep::for_c;  // NOLINT

namespace {

// In the child of a fork, its lock may be held by a thread that is gone.
bool is_usable(const shardkeep_queue* queue) {
  return queue != nullptr && queue->process == process_id();
}

// The end of one call.
struct CallsEnd {
  // Makes the call's callback. `deliver` hands the results out, and returns the Status.
  template <typename Deliver>
  auto with(Deliver deliver) const {
    return [end = *this, deliver](auto result) {
      shardkeep_error outcome{};
      run(&outcome, {}, [&] { return deliver(std::move(result)); });
      end.queue->end(end.ticket, outcome);
    };
  }
  template <typename Out>
  auto into(Out* out) const {
    return with([out](const auto& result) { return hand_out(result, out); });
  }
  auto into(shardkeep_session** session) const {
    return with([session](auto opened) { return hand_out_session(std::move(opened), session); });
  }

  CompletionQueue* queue;
  CompletionQueue::Ticket ticket;
};

// `begin` returns the Call that it has made, or why it could make none.
template <typename Begin>
bool start(shardkeep_queue* queue, uint64_t tag, std::initializer_list<Needed> pointers,
           Begin begin, const std::shared_ptr<QueuedWrites::Series>& series = nullptr) {
  if (!is_usable(queue)) return false;
  const CallsEnd end{queue, queue->begin(tag, series)};
  shardkeep_error refusal{};
  const shardkeep_code code = run(&refusal, pointers, [&]() -> Status {
    Result<Call> call = begin(end);
    if (!call) return call.error();
    queue->attach(end.ticket, *std::move(call));
    return Ok{};
  });
  if (code == SHARDKEEP_OK) return true;
  if (series) series->has_refusal = true;
  queue->end(end.ticket, refusal);
  return true;
}

template <typename Begin>
bool start_opening(shardkeep_queue* queue, uint64_t tag, const shardkeep_client* client,
                   const char* name, shardkeep_session** session, Begin begin) {
  if (session != nullptr) *session = nullptr;
  const Needed out{"session", session != nullptr};
  return start(queue, tag, {{"client", client != nullptr}, {"name", name != nullptr}, out}, begin);
}

Needed handle(const shardkeep_session* session) { return {"session", session != nullptr}; }

// Here `begin` is also given the write's pipeline.
template <typename Begin>
bool start_write(shardkeep_queue* queue, uint64_t tag, const shardkeep_session* session,
                 std::initializer_list<Needed> pointers, Begin begin) {
  const bool is_ours = session != nullptr && session->process == process_id();
  const auto series = is_ours ? session->queued->join(*session) : nullptr;
  const auto begin_in_series = [&](const CallsEnd& end) -> Result<Call> {
    if (!series) return inherited_error();
    if (series->has_refusal) return Error{ErrorCode::kUnavailable, "an earlier write was refused"};
    return begin(end, series->pipeline);
  };
  return start(queue, tag, pointers, begin_in_series, series);
}

WriteOptions in_pipeline(const shardkeep_write_options* options, Pipeline pipeline) {
  WriteOptions converted = write_options(options);
  converted.pipeline = pipeline;
  return converted;
}

}  // namespace

shardkeep_code shardkeep_queue_open(shardkeep_queue** queue, shardkeep_error* error) {
  if (queue != nullptr) *queue = nullptr;
  return run(error, {{"queue", queue != nullptr}}, [&]() -> Status {
    const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (descriptor < 0) {
      return Error{ErrorCode::kUnavailable,
                   "cannot make a queue: " + std::generic_category().message(errno)};
    }
    *queue = new shardkeep_queue(descriptor);
    return Ok{};
  });
}

void shardkeep_queue_close(shardkeep_queue* queue) {
  if (is_usable(queue)) delete queue;
}

int shardkeep_queue_descriptor(shardkeep_queue* queue) {
  return is_usable(queue) ? queue->descriptor : -1;
}

size_t shardkeep_queue_take(shardkeep_queue* queue, shardkeep_completion* into, size_t capacity) {
  return is_usable(queue) && into != nullptr ? queue->take({into, capacity}) : 0;
}

void shardkeep_queue_cancel(shardkeep_queue* queue, uint64_t tag) {
  if (is_usable(queue)) queue->cancel(tag);
}

bool shardkeep_start_create(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                            const char* name, const char* owner,
                            const shardkeep_create_options* options, shardkeep_session** session) {
  return start_opening(queue, tag, client, name, session, [&](const CallsEnd& end) {
    return client->create_async(name, create_options(options, owner), end.into(session));
  });
}

bool shardkeep_start_resume(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                            const char* name, const char* owner, uint64_t if_generation,
                            shardkeep_session** session, shardkeep_claim* found) {
  const auto deliver = [session, found](Result<Session> resumed) {
    hand_out_rival(resumed, found);
    return hand_out_session(std::move(resumed), session);
  };
  return start_opening(queue, tag, client, name, session, [&](const CallsEnd& end) {
    return client->resume_async(name, resume_options(owner, if_generation), end.with(deliver));
  });
}

bool shardkeep_start_open(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                          const char* name, bool touch, shardkeep_session** session) {
  return start_opening(queue, tag, client, name, session, [&](const CallsEnd& end) {
    return client->open_async(name, {.touch = touch}, end.into(session));
  });
}

bool shardkeep_start_fork(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                          const shardkeep_snapshot* snapshot, const char* name, const char* owner,
                          const shardkeep_create_options* options, shardkeep_session** session) {
  return start_opening(queue, tag, client, name, session, [&](const CallsEnd& end) -> Result<Call> {
    if (snapshot == nullptr) return no_snapshot_given();
    return client->fork_async(snapshot_in(*snapshot), name, create_options(options, owner),
                              end.into(session));
  });
}

bool shardkeep_start_delete(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                            const char* name) {
  const Needed named{"name", name != nullptr};
  return start(queue, tag, {{"client", client != nullptr}, named}, [&](const CallsEnd& end) {
    return client->remove_async(name, {}, end.with([](Status removed) { return removed; }));
  });
}

bool shardkeep_start_append(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                            const void* data, size_t size, const shardkeep_write_options* options,
                            uint32_t* index) {
  return start_write(queue, tag, session, {handle(session), buffer("data", data, size)},
                     [&](const CallsEnd& end, Pipeline pipeline) {
                       return session->append_async(
                           bytes_at(data, size), in_pipeline(options, pipeline), end.into(index));
                     });
}

bool shardkeep_start_extend(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                            const void* data, size_t size, const shardkeep_write_options* options,
                            uint32_t* index) {
  return start_write(queue, tag, session, {handle(session), buffer("data", data, size)},
                     [&](const CallsEnd& end, Pipeline pipeline) {
                       return session->extend_async(bytes_at(data, size),
                                                    in_pipeline(options, pipeline),
                                                    kUsualBlockBytes, end.into(index));
                     });
}

bool shardkeep_start_commit(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                            uint32_t truncate, const shardkeep_block* writes, size_t write_count,
                            shardkeep_block* appends, size_t append_count) {
  const auto deliver = [added = blocks_at(appends, append_count)](const Result<Committed>& done) {
    return hand_out_indexes(done, added);
  };
  const auto begin = [&](const CallsEnd& end, Pipeline pipeline) -> Result<Call> {
    Result<Commit> changes = to_commit(truncate, {writes, write_count}, {appends, append_count});
    if (!changes) return changes.error();
    return session->commit_async(*std::move(changes), {.pipeline = pipeline}, end.with(deliver));
  };
  const Needed to_write = buffer("writes", writes, write_count);
  return start_write(queue, tag, session,
                     {handle(session), to_write, buffer("appends", appends, append_count)}, begin);
}

bool shardkeep_start_take_snapshot(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                                   const char* label, uint32_t keep_last,
                                   shardkeep_snapshot* snapshot) {
  const auto deliver = [snapshot](const auto& taken) { return hand_out_snapshot(taken, snapshot); };
  const Needed out{"snapshot", snapshot != nullptr};
  return start(queue, tag, {handle(session), out}, [&](const CallsEnd& end) {
    return session->snapshot_async(snapshot_options(label, keep_last), end.with(deliver));
  });
}

bool shardkeep_start_read(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                          uint32_t index, void* into, size_t capacity, size_t* size) {
  const auto deliver = [size](const Result<Block>& block) { return hand_out_size(block, size); };
  const Needed room = buffer("into", into, capacity);
  return start(queue, tag, {handle(session), room}, [&](const CallsEnd& end) {
    return session->read_into_async(index, bytes_at(into, capacity), {}, end.with(deliver));
  });
}

bool shardkeep_start_restore(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                             uint32_t first, uint32_t end, void* into, size_t capacity,
                             size_t* size) {
  const Needed room = buffer("into", into, capacity);
  return start(queue, tag, {handle(session), room}, [&](const CallsEnd& its_end) {
    return session->restore_async(bytes_at(into, capacity), restore_options(first, end),
                                  its_end.into(size));
  });
}

bool shardkeep_start_size(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                          uint32_t* blocks, uint64_t* bytes) {
  return start(queue, tag, {handle(session)}, [&](const CallsEnd& end) {
    return session->await_listing_async({}, end.with([=, kept = *session](const Status& listed) {
      return listed ? hand_out_sizes(kept, blocks, bytes) : listed;
    }));
  });
}

bool shardkeep_start_await_changes(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                                   uint32_t timeout_ms, void (*each)(uint32_t index, void* context),
                                   void* context, shardkeep_changes* changes) {
  if (changes != nullptr) *changes = {};
  const auto deliver = [=](const auto& it) { return hand_out_changes(it, each, context, changes); };
  const Needed out{"changes", changes != nullptr};
  return start(queue, tag, {handle(session), out}, [&](const CallsEnd& end) {
    return session->await_changes_async(std::chrono::milliseconds(timeout_ms), end.with(deliver));
  });
}
