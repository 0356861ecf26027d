// Makes each call that does not block, on one thread.
#include <assert.h>
#include <poll.h>
#include <shardkeep.h>
#include <string.h>

static shardkeep_queue* queue;

static bool is_ready(int timeout_ms) {
  struct pollfd one = {shardkeep_queue_descriptor(queue), POLLIN, 0};
  return poll(&one, 1, timeout_ms) == 1;
}

static shardkeep_code end_of(uint64_t tag) {
  shardkeep_completion ended;
  assert(is_ready(-1) && shardkeep_queue_take(queue, &ended, 1) == 1 && ended.tag == tag);
  return ended.outcome.code;
}

static shardkeep_code awaited(bool has_started) {
  assert(has_started);
  return end_of(0);
}

static void write_and_read(shardkeep_session* owner) {
  uint32_t indexes[3], blocks;
  for (int i = 0; i < 3; ++i) shardkeep_start_append(queue, i, owner, &"abc"[i], 1, 0, indexes + i);
  for (uint32_t i = 0; i < 3; ++i) assert(end_of(i) == SHARDKEEP_OK && indexes[i] == i);
  shardkeep_block write = {.data = "A", .size = 1}, append = {.data = "C", .size = 1};
  assert(!awaited(shardkeep_start_commit(queue, 0, owner, 2, &write, 1, &append, 1)));
  assert(!awaited(shardkeep_start_extend(queue, 0, owner, "de", 2, NULL, indexes)));
  assert(append.index == 2 && indexes[0] == 3);

  char into[8];
  size_t size;
  uint64_t bytes;
  assert(!awaited(shardkeep_start_size(queue, 0, owner, &blocks, &bytes)));
  assert(!awaited(shardkeep_start_restore(queue, 0, owner, 0, SHARDKEEP_END, into, 8, &size)));
  assert(blocks == 4 && bytes == 5 && size == 5 && memcmp(into, "AbCde", 5) == 0);
  assert(!awaited(shardkeep_start_read(queue, 0, owner, 3, into, 8, &size)));
  assert(size == 2 && memcmp(into, "de", 2) == 0);
  assert(awaited(shardkeep_start_read(queue, 0, owner, 0, NULL, 8, NULL)) == SHARDKEEP_INVALID);
}

// Each first write fails: in the library for its long name, and before that for its missing data.
static void leave_no_hole(shardkeep_session* owner) {
  char name[300] = {0};
  const shardkeep_write_options options = {.name = memset(name, 'n', sizeof name - 1)};
  for (int i = 0; i < 2; ++i) {
    shardkeep_start_append(queue, 1, owner, i == 0 ? "x" : NULL, 1, &options, NULL);
    assert(is_ready(-1));
    shardkeep_start_append(queue, 2, owner, "y", 1, NULL, NULL);
    assert(end_of(1) == SHARDKEEP_INVALID && end_of(2) == SHARDKEEP_UNAVAILABLE);
  }
}

// A second queue lets the later failure be taken first, as a cancellation or a refusal can in one.
static void pass_no_untaken_failure(shardkeep_session* owner) {
  char name[300] = {0};
  const shardkeep_write_options options = {.name = memset(name, 'n', sizeof name - 1)};
  shardkeep_queue *const usual = queue, *other;
  assert(shardkeep_queue_open(&other, NULL) == SHARDKEEP_OK);
  queue = other;
  assert(shardkeep_start_append(queue, 1, owner, "x", 1, &options, NULL) && is_ready(-1));
  queue = usual;
  for (int tries = 0; tries < 2; ++tries)
    assert(awaited(shardkeep_start_append(queue, 0, owner, "y", 1, 0, 0)) == SHARDKEEP_UNAVAILABLE);

  // Once the earlier failure has been taken, its repeat need not wait for the later ones.
  assert(shardkeep_start_append(queue, 2, owner, "y", 1, NULL, NULL));
  shardkeep_completion first;
  assert(shardkeep_queue_take(other, &first, 1) == 1 && first.outcome.code == SHARDKEEP_INVALID);
  assert(shardkeep_start_commit(queue, 3, owner, 0, NULL, 0, NULL, 0));
  assert(end_of(2) == SHARDKEEP_UNAVAILABLE && end_of(3) == SHARDKEEP_OK);
  shardkeep_queue_close(other);
}

static void follow_and_cancel(shardkeep_session* reader) {
  shardkeep_changes changes;
  shardkeep_start_await_changes(queue, 1, reader, 60000, NULL, NULL, &changes);
  assert(end_of(1) == SHARDKEEP_OK && changes.length == 4);
  shardkeep_start_await_changes(queue, 2, reader, 3600000, NULL, NULL, &changes);
  shardkeep_queue_cancel(queue, 1);
  assert(!is_ready(100));
  shardkeep_queue_cancel(queue, 2);
  assert(end_of(2) == SHARDKEEP_UNAVAILABLE && !is_ready(0));
  shardkeep_start_await_changes(queue, 3, reader, 3600000, NULL, NULL, &changes);
  shardkeep_queue_close(queue);
  assert(shardkeep_queue_open(&queue, NULL) == SHARDKEEP_OK);
}

int main(void) {
  shardkeep_client* client;
  shardkeep_session *owner, *reader, *other;
  assert(!shardkeep_connect(NULL, &client, NULL) && !shardkeep_queue_open(&queue, NULL));
  const shardkeep_create_options options = {.forkable = true};
  assert(!shardkeep_start_create(NULL, 0, client, "s", "me", &options, &owner));
  assert(!awaited(shardkeep_start_create(queue, 0, client, "s", "me", &options, &owner)));
  assert(!awaited(shardkeep_start_open(queue, 0, client, "s", false, &reader)));
  leave_no_hole(owner);
  pass_no_untaken_failure(owner);
  write_and_read(owner);
  follow_and_cancel(reader);

  shardkeep_snapshot snapshot;
  uint32_t blocks;
  assert(!awaited(shardkeep_start_take_snapshot(queue, 0, owner, "one", 0, &snapshot)));
  assert(!awaited(shardkeep_start_fork(queue, 0, client, &snapshot, "child", NULL, NULL, &other)));
  assert(!awaited(shardkeep_start_size(queue, 0, other, &blocks, NULL)) && blocks == 4);

  shardkeep_claim found;
  shardkeep_start_resume(queue, 0, client, "s", NULL, INT64_MAX, &other, &found);
  assert(end_of(0) == SHARDKEEP_CONFLICT && other == NULL && strcmp(found.owner, "me") == 0);
  assert(!awaited(shardkeep_start_resume(queue, 0, client, "s", 0, found.generation, &other, 0)));
  assert(awaited(shardkeep_start_append(queue, 0, owner, "x", 1, NULL, NULL)) == SHARDKEEP_FENCED);
  assert(!awaited(shardkeep_start_delete(queue, 0, client, "s")));
  assert(awaited(shardkeep_start_delete(queue, 0, client, "s")) == SHARDKEEP_NOT_FOUND);
}
