// The client library for C99, and for any language that can call C. docs/guides/c.md is its guide.
//
// Every call may be made from any thread, and blocks, apart from those of a queue at the end. It
// keeps none of its pointers once it has ended, and uses buffers in place. A handle must not be in
// use while it is closed, or after.
//
// A call that can fail returns SHARDKEEP_OK or the code of the failure. It then also describes that
// in `error`, which may be NULL. So may any pointer to options, and any to a number that you do not
// need. Zero, in a field of options, stands for the default. Strings are UTF-8 and end with a zero.
#ifndef SHARDKEEP_H
#define SHARDKEEP_H

// NOLINTBEGIN: the rules for C++ do not apply.
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// docs/reference/errors.md says what to do about each. The numbers never change.
typedef enum shardkeep_code {
  SHARDKEEP_OK = 0,
  SHARDKEEP_LOST = 1,          // Too many holders are proven to have lost the data. This is final.
  SHARDKEEP_LOST_FOR_NOW = 2,  // Too few holders answer. The data comes back if they do.
  SHARDKEEP_FENCED = 3,        // The session was resumed elsewhere or deleted.
  SHARDKEEP_UNAVAILABLE = 4,   // The call timed out. If it was a write, it did not happen.
  SHARDKEEP_IN_DOUBT = 5,      // A write may or may not take effect.
  SHARDKEEP_NOT_FOUND = 6,
  SHARDKEEP_EXISTS = 7,
  SHARDKEEP_FULL = 8,      // The cluster has no free memory.
  SHARDKEEP_INVALID = 9,   // An argument is wrong. The message says which.
  SHARDKEEP_DENIED = 10,   // The token forbids the call or has expired.
  SHARDKEEP_CONFLICT = 11  // A conditional resume has found another generation.
} shardkeep_code;

// It is the caller's, so nothing has to be freed, and nothing depends on the calling thread.
typedef struct shardkeep_error {
  shardkeep_code code;
  char message[508];  // A longer one is cut short.
} shardkeep_error;

// Returns "ok", "lost", "lost_for_now" and so on, or "unknown". The string is never freed.
const char* shardkeep_code_name(shardkeep_code code);

// One client serves any number of sessions and threads, which share its connections.
typedef struct shardkeep_client shardkeep_client;
// A handle on one session, which is an ordered list of blocks of at most 16 MiB each.
typedef struct shardkeep_session shardkeep_session;

// shardkeep/slow_call.h describes these. All of it lasts only until the callback returns.
typedef struct shardkeep_slow_part {
  const char* name;
  uint64_t time_us;
} shardkeep_slow_part;
typedef struct shardkeep_slow_call {
  const char* call;
  const char* session;
  uint64_t time_us;
  shardkeep_code code;
  const shardkeep_slow_part* phases;
  size_t phase_count;
  const shardkeep_slow_part* nodes;
  size_t node_count;
} shardkeep_slow_call;

// docs/reference/settings.md describes these. A NULL string is taken from the environment.
typedef struct shardkeep_client_options {
  const char* seeds;  // Any nodes of the cluster, as "ID@host:port,host:port,...".
  const char* token;
  const char* tls;
  const char* dscp;
  const char* cluster;
  uint32_t timeout_ms;  // For each call. The default is 30 s.
  // Unless it is NULL, this is told the cause of each call that has taken `slow_after_ms`, by
  // default 1 s. It runs on the client's thread, so it must return quickly, and make no call.
  // ClientOptions in shardkeep/client.h says why it is off.
  void (*on_slow_call)(const shardkeep_slow_call* call, void* context);
  void* slow_call_context;
  uint32_t slow_after_ms;
} shardkeep_client_options;

// Starts the client's thread. It contacts no node, so an unreachable cluster fails the next call.
shardkeep_code shardkeep_connect(const shardkeep_client_options* options, shardkeep_client** client,
                                 shardkeep_error* error);
// Replaces the access token with another of the same tenant. All handles stay, also those whose
// calls were denied. After an error the old token stays in force.
shardkeep_code shardkeep_set_token(shardkeep_client* client, const char* token,
                                   shardkeep_error* error);
// Frees the handle, unless it is NULL. Its sessions' handles go on working until they are closed.
void shardkeep_client_close(shardkeep_client* client);

// CreateOptions in shardkeep/types.h says why each of these is off, and when to turn it on.
typedef struct shardkeep_create_options {
  uint32_t critical_first;  // So many blocks at the start are critical automatically,
  uint32_t critical_last;   // and so many at the end.
  uint64_t ttl_ms;          // The session is deleted once it has been idle for this long.
  bool evictable;           // The cluster may delete it when memory runs short.
  bool forkable;            // It can have snapshots.
} shardkeep_create_options;

// These three set `*session` to a new handle, or to NULL if they fail.
// Creates an empty session and owns it. Fails with SHARDKEEP_EXISTS if the name is taken.
shardkeep_code shardkeep_create(shardkeep_client* client, const char* name,
                                const shardkeep_create_options* options,
                                shardkeep_session** session, shardkeep_error* error);
// Becomes the session's owner. From then on, the previous owner's calls fail as fenced.
shardkeep_code shardkeep_resume(shardkeep_client* client, const char* name,
                                shardkeep_session** session, shardkeep_error* error);
// Opens a read-only handle, which fences nobody. With `touch`, that counts as a use of the session.
shardkeep_code shardkeep_open(shardkeep_client* client, const char* name, bool touch,
                              shardkeep_session** session, shardkeep_error* error);
// Frees the handle, unless it is NULL. The session stays in the cluster.
void shardkeep_session_close(shardkeep_session* session);

// Who has a session. docs/guides/failover.md says how to use that.
typedef struct shardkeep_claim {
  char owner[256];      // The label that its creator or its last resumer gave. "" is none.
  uint64_t generation;  // Positive. It rises with every resume.
} shardkeep_claim;

// As `shardkeep_create`, with a label of up to 255 bytes. NULL or "" is none.
shardkeep_code shardkeep_create_as(shardkeep_client* client, const char* name, const char* owner,
                                   const shardkeep_create_options* options,
                                   shardkeep_session** session, shardkeep_error* error);
// As `shardkeep_resume`, with a label. Unless `if_generation` is 0, that must still be the
// session's generation. Otherwise the call fails with SHARDKEEP_CONFLICT, fences nobody, and
// describes what it has found in `found`, which may be NULL. After SHARDKEEP_IN_DOUBT, repeat the
// call.
shardkeep_code shardkeep_resume_as(shardkeep_client* client, const char* name, const char* owner,
                                   uint64_t if_generation, shardkeep_session** session,
                                   shardkeep_claim* found, shardkeep_error* error);
// An owner's handle keeps its own values, and a read-only one has those of its last refresh.
shardkeep_code shardkeep_claim_of(shardkeep_session* session, shardkeep_claim* claim,
                                  shardkeep_error* error);
// Clears the label. The generation stays, and the handle goes on as the owner.
shardkeep_code shardkeep_release(shardkeep_session* session, shardkeep_error* error);
// Calls `each` on this thread for every session that has one of these labels, in the order of their
// names. That may be 10 s late. It leaves out names that contain a zero byte.
shardkeep_code shardkeep_owned_by(shardkeep_client* client, const char* const* owners, size_t count,
                                  void (*each)(const char* name, const shardkeep_claim* claim,
                                               void* context),
                                  void* context, shardkeep_error* error);

typedef struct shardkeep_changes {
  bool has_changed;  // Otherwise the time has passed without a change, and the rest is 0.
  uint32_t length;   // The number of blocks.
  uint32_t written;  // How many of them were appended or overwritten.
} shardkeep_changes;

// For a handle from `shardkeep_open`: waits for up to `timeout_ms`, which may be 0, until the
// session or its owner has changed, and refreshes the handle. Unless `each` is NULL, it runs on
// this thread for every block that was written since the previous call or the opening, in rising
// order. A deletion or replacement is SHARDKEEP_NOT_FOUND. docs/guides/following.md has the
// details.
shardkeep_code shardkeep_await_changes(shardkeep_session* session, uint32_t timeout_ms,
                                       void (*each)(uint32_t index, void* context), void* context,
                                       shardkeep_changes* changes, shardkeep_error* error);

// Fences the owner and deletes the session.
shardkeep_code shardkeep_delete(shardkeep_client* client, const char* name, shardkeep_error* error);

// Calls `each` on this thread with every session's name that starts with `prefix`, in order.
// It leaves out names that contain a zero byte, which no call in C can give.
shardkeep_code shardkeep_sessions(shardkeep_client* client, const char* prefix,
                                  void (*each)(const char* name, void* context), void* context,
                                  shardkeep_error* error);

typedef struct shardkeep_write_options {
  const char* name;  // For the block, and unique within the session.
  bool critical;     // Pins the block as critical, so that it outlives one more rack.
} shardkeep_write_options;

// Adds one block at the end, and returns once it is safe.
shardkeep_code shardkeep_append(shardkeep_session* session, const void* data, size_t size,
                                const shardkeep_write_options* options, uint32_t* index,
                                shardkeep_error* error);
// Adds data of any size, as blocks of 2 MiB that travel side by side. The name and `*index` are
// those of the first. After a failure, the session may hold some of the first blocks.
shardkeep_code shardkeep_extend(shardkeep_session* session, const void* data, size_t size,
                                const shardkeep_write_options* options, uint32_t* index,
                                shardkeep_error* error);
// Replaces a block. It keeps its pin, and its name unless another is given.
shardkeep_code shardkeep_write(shardkeep_session* session, uint32_t index, const void* data,
                               size_t size, const shardkeep_write_options* options,
                               shardkeep_error* error);
// Keeps the first `blocks` blocks, and removes the rest. Blocks that return to the critical window
// need more parity. If repair has not added it in 10 s, the code is still SHARDKEEP_OK, but the
// message begins with "unprotected". So it does after a commit. Other successes have no message.
shardkeep_code shardkeep_truncate(shardkeep_session* session, uint32_t blocks,
                                  shardkeep_error* error);
// Succeeds once the critical window has its parity.
shardkeep_code shardkeep_await_protection(shardkeep_session* session, shardkeep_error* error);

// Reads one block into the start of `into`.
shardkeep_code shardkeep_read(shardkeep_session* session, uint32_t index, void* into,
                              size_t capacity, size_t* size, shardkeep_error* error);

// As `end`, it stands for the session's end.
#define SHARDKEEP_END UINT32_MAX

// Reads the blocks from `first` up to, but not including, `end` into `into`, one straight after
// another, and all from the latest version of the session. `*size` is their total size.
shardkeep_code shardkeep_restore(shardkeep_session* session, uint32_t first, uint32_t end,
                                 void* into, size_t capacity, size_t* size, shardkeep_error* error);

// One block of a batch. Batches are the quick way to move many small or scattered blocks.
typedef struct shardkeep_block {
  void* data;
  size_t size;                      // A read takes it for the capacity, and sets it if it succeeds.
  uint32_t index;                   // An append sets it if it succeeds.
  shardkeep_code code;              // Every call sets it.
  shardkeep_write_options options;  // Not for a read.
} shardkeep_block;

// Both return the first failure. If an append fails, so do all behind it. Reads fail one by one.
// A batch of appends is not atomic: a failure or a crash may leave the first few.
shardkeep_code shardkeep_append_batch(shardkeep_session* session, shardkeep_block* blocks,
                                      size_t count, shardkeep_error* error);
shardkeep_code shardkeep_read_batch(shardkeep_session* session, shardkeep_block* blocks,
                                    size_t count, shardkeep_error* error);

// Keeps the first `truncate` blocks, or all with SHARDKEEP_END. Then overwrites the blocks that
// `writes` give the indexes of, and then adds `appends` and sets their indexes. All of that takes
// effect or none of it, whatever fails, and every block gets the call's code. Only an append may
// have a name. The limits are 1 GiB and 16,384 changes.
shardkeep_code shardkeep_commit(shardkeep_session* session, uint32_t truncate,
                                shardkeep_block* writes, size_t write_count,
                                shardkeep_block* appends, size_t append_count,
                                shardkeep_error* error);

// The blocks that a forkable session had at one moment. docs/guides/forks.md is the guide. It is a
// plain value, and its first two fields identify it.
typedef struct shardkeep_snapshot {
  char session[256];
  uint64_t id;
  char label[256];  // It ends at the first zero byte.
  uint32_t blocks;
} shardkeep_snapshot;

// Copies nothing. A read-only handle can take one too. `label` may be NULL. Unless `keep_last` is
// 0, the oldest are dropped so that at most so many are left, which only the owner may ask for.
shardkeep_code shardkeep_take_snapshot(shardkeep_session* session, const char* label,
                                       uint32_t keep_last, shardkeep_snapshot* snapshot,
                                       shardkeep_error* error);
// Gives the session the blocks of one of its snapshots again, as one commit.
shardkeep_code shardkeep_rewind(shardkeep_session* session, const shardkeep_snapshot* snapshot,
                                shardkeep_error* error);
// As `shardkeep_create_as`, for a session that starts with the snapshot's blocks and copies none.
shardkeep_code shardkeep_fork(shardkeep_client* client, const shardkeep_snapshot* snapshot,
                              const char* name, const char* owner,
                              const shardkeep_create_options* options, shardkeep_session** session,
                              shardkeep_error* error);
// As `shardkeep_open`, for a handle that never changes.
shardkeep_code shardkeep_open_snapshot(shardkeep_client* client, const shardkeep_snapshot* snapshot,
                                       shardkeep_session** session, shardkeep_error* error);
// Calls `each` on this thread for every snapshot of the session, oldest first.
shardkeep_code shardkeep_snapshots(shardkeep_client* client, const char* name,
                                   void (*each)(const shardkeep_snapshot* snapshot, void* context),
                                   void* context, shardkeep_error* error);
// Its forks keep their blocks. Fails with SHARDKEEP_NOT_FOUND if it has gone already.
shardkeep_code shardkeep_drop(shardkeep_client* client, const shardkeep_snapshot* snapshot,
                              shardkeep_error* error);

// These two answer from the handle's view of the session, as of its last call.
// The number of blocks, and their total size. Only `bytes` can fail, if a block's size is lost.
shardkeep_code shardkeep_size(shardkeep_session* session, uint32_t* blocks, uint64_t* bytes,
                              shardkeep_error* error);
// The index of the block with this name.
shardkeep_code shardkeep_find(shardkeep_session* session, const char* name, uint32_t* index,
                              shardkeep_error* error);
// A read-only handle catches up with the owner's writes, and an owner learns if it is fenced.
shardkeep_code shardkeep_refresh(shardkeep_session* session, shardkeep_error* error);

// A queue collects the ends of calls that do not block, so one thread can have thousands at once.
typedef struct shardkeep_queue shardkeep_queue;
typedef struct shardkeep_completion {
  uint64_t tag;             // As the call was given it.
  shardkeep_error outcome;  // Its code is SHARDKEEP_OK if the call has succeeded.
} shardkeep_completion;

shardkeep_code shardkeep_queue_open(shardkeep_queue** queue, shardkeep_error* error);
// Cancels its calls, waits until they have ended, and frees it, unless it is NULL. Handles that
// they have made by then are the caller's.
void shardkeep_queue_close(shardkeep_queue* queue);
// For poll or epoll, or -1 without a queue. It is readable while there are completions, and stays
// the queue's. You may also read it, provided that you then take all of them.
int shardkeep_queue_descriptor(shardkeep_queue* queue);
// Moves up to `capacity` completions into `into`, and returns their number. It never waits.
size_t shardkeep_queue_take(shardkeep_queue* queue, shardkeep_completion* into, size_t capacity);
// Ends the calls with this tag as if their time had run out. Each still gives its completion.
void shardkeep_queue_cancel(shardkeep_queue* queue, uint64_t tag);

// Each of these starts the call of that name, and returns at once. Writes keep the order in which
// they were started. If one fails, so do all that its handle starts until that completion has been
// taken, so they leave no hole. A snapshot is no such write.
//
// Strings, options and snapshots are copied. Buffers, blocks and the places for results must stay
// valid until the completion has been taken. Exactly one comes, also for a bad argument. Only if
// `queue` is NULL, or was inherited through a fork, is there none, and the result is then false.
bool shardkeep_start_create(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                            const char* name, const char* owner,
                            const shardkeep_create_options* options, shardkeep_session** session);
bool shardkeep_start_resume(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                            const char* name, const char* owner, uint64_t if_generation,
                            shardkeep_session** session, shardkeep_claim* found);
bool shardkeep_start_open(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                          const char* name, bool touch, shardkeep_session** session);
bool shardkeep_start_fork(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                          const shardkeep_snapshot* snapshot, const char* name, const char* owner,
                          const shardkeep_create_options* options, shardkeep_session** session);
bool shardkeep_start_delete(shardkeep_queue* queue, uint64_t tag, shardkeep_client* client,
                            const char* name);
bool shardkeep_start_append(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                            const void* data, size_t size, const shardkeep_write_options* options,
                            uint32_t* index);
bool shardkeep_start_extend(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                            const void* data, size_t size, const shardkeep_write_options* options,
                            uint32_t* index);
// This one also stands for an overwrite and a truncation. It sets no block's code.
bool shardkeep_start_commit(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                            uint32_t truncate, const shardkeep_block* writes, size_t write_count,
                            shardkeep_block* appends, size_t append_count);
bool shardkeep_start_take_snapshot(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                                   const char* label, uint32_t keep_last,
                                   shardkeep_snapshot* snapshot);
bool shardkeep_start_read(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                          uint32_t index, void* into, size_t capacity, size_t* size);
bool shardkeep_start_restore(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                             uint32_t first, uint32_t end, void* into, size_t capacity,
                             size_t* size);
bool shardkeep_start_size(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                          uint32_t* blocks, uint64_t* bytes);
// `each` runs on the client's thread, so it must return quickly, and make no call.
bool shardkeep_start_await_changes(shardkeep_queue* queue, uint64_t tag, shardkeep_session* session,
                                   uint32_t timeout_ms, void (*each)(uint32_t index, void* context),
                                   void* context, shardkeep_changes* changes);

#ifdef __cplusplus
}
#endif
// NOLINTEND

#endif
