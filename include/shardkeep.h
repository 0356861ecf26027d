// The client library for C99, and for any language that can call C. docs/guides/c.md is its guide.
//
// Every call blocks, and may be made from any thread. A call keeps none of its pointers once it has
// returned, and uses buffers in place. A handle must not be in use while it is closed, or after.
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
  SHARDKEEP_FULL = 8,     // The cluster has no free memory.
  SHARDKEEP_INVALID = 9,  // An argument is wrong. The message says which.
  SHARDKEEP_DENIED = 10   // The token forbids the call or has expired.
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

// docs/reference/settings.md describes these. A NULL string is taken from the environment.
typedef struct shardkeep_client_options {
  const char* seeds;  // Any nodes of the cluster, as "host:port,host:port,...".
  const char* token;
  const char* tls;
  const char* dscp;
  const char* cluster;
  uint32_t timeout_ms;  // For each call. The default is 30 s.
} shardkeep_client_options;

// Starts the client's thread. It contacts no node, so an unreachable cluster fails the next call.
shardkeep_code shardkeep_connect(const shardkeep_client_options* options, shardkeep_client** client,
                                 shardkeep_error* error);
// Frees the handle, unless it is NULL. Its sessions' handles go on working until they are closed.
void shardkeep_client_close(shardkeep_client* client);

// CreateOptions in shardkeep/types.h says why each of these is off, and when to turn it on.
typedef struct shardkeep_create_options {
  uint32_t critical_first;  // So many blocks at the start are critical automatically,
  uint32_t critical_last;   // and so many at the end.
  uint64_t ttl_ms;          // The session is deleted once it has been idle for this long.
  bool evictable;           // The cluster may delete it when memory runs short.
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
// Keeps the first `blocks` blocks, and removes the rest.
shardkeep_code shardkeep_truncate(shardkeep_session* session, uint32_t blocks,
                                  shardkeep_error* error);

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
  shardkeep_code code;              // Both set it.
  shardkeep_write_options options;  // Only for an append.
} shardkeep_block;

// Both return the first failure. If an append fails, so do all behind it. Reads fail one by one.
shardkeep_code shardkeep_append_batch(shardkeep_session* session, shardkeep_block* blocks,
                                      size_t count, shardkeep_error* error);
shardkeep_code shardkeep_read_batch(shardkeep_session* session, shardkeep_block* blocks,
                                    size_t count, shardkeep_error* error);

// These two answer from the handle's view of the session, as of its last call.
// The number of blocks, and their total size. Only `bytes` can fail, if a block's size is lost.
shardkeep_code shardkeep_size(shardkeep_session* session, uint32_t* blocks, uint64_t* bytes,
                              shardkeep_error* error);
// The index of the block with this name.
shardkeep_code shardkeep_find(shardkeep_session* session, const char* name, uint32_t* index,
                              shardkeep_error* error);
// A read-only handle catches up with the owner's writes, and an owner learns if it is fenced.
shardkeep_code shardkeep_refresh(shardkeep_session* session, shardkeep_error* error);

#ifdef __cplusplus
}
#endif
// NOLINTEND

#endif
