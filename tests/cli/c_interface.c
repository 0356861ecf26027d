// Every call of shardkeep.h, from strict C99. test_c_interface.py runs each case by its name.
#include <netinet/in.h>
#include <pthread.h>
#include <shardkeep.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

static shardkeep_error error;
static shardkeep_client* client;
static shardkeep_session* session;

#define CHECK(condition)                                                          \
  do {                                                                            \
    if (!(condition)) {                                                           \
      fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #condition, error.message); \
      exit(1);                                                                    \
    }                                                                             \
  } while (0)
#define OK(call) CHECK((call) == SHARDKEEP_OK && error.code == SHARDKEEP_OK && !*error.message)
#define FAILS(how, call) CHECK((call) == (how) && error.code == (how) && *error.message)
#define LACKS(what, call)         \
  FAILS(SHARDKEEP_INVALID, call); \
  CHECK(strstr(error.message, what " must not be NULL"))

static bool holds(shardkeep_session* handle, uint32_t first, uint32_t end, const char* expected) {
  char into[64];
  size_t size;
  OK(shardkeep_restore(handle, first, end, into, sizeof into, &size, &error));
  return size == strlen(expected) && memcmp(into, expected, size) == 0;
}

static void blocks_read_as_written(void) {
  const shardkeep_write_options named = {.name = "prompt", .critical = true};
  uint32_t index, blocks;
  uint64_t bytes;
  size_t size;
  char into[8];
  OK(shardkeep_append(session, "one ", 4, NULL, NULL, &error));
  OK(shardkeep_append(session, "2", 1, &named, &index, &error));
  CHECK(index == 1);
  OK(shardkeep_append(session, NULL, 0, NULL, NULL, &error));
  OK(shardkeep_extend(session, "three", 5, NULL, &index, &error));
  CHECK(index == 3);
  OK(shardkeep_write(session, 1, "two ", 4, NULL, &error));
  OK(shardkeep_find(session, "prompt", &index, &error));
  OK(shardkeep_read(session, index, into, sizeof into, &size, &error));
  CHECK(size == 4 && memcmp(into, "two ", 4) == 0);
  OK(shardkeep_size(session, &blocks, &bytes, &error));
  CHECK(blocks == 4 && bytes == 13);
  CHECK(holds(session, 0, SHARDKEEP_END, "one two three") && holds(session, 1, 2, "two "));
  OK(shardkeep_truncate(session, 1, &error));
  CHECK(holds(session, 0, SHARDKEEP_END, "one "));
  FAILS(SHARDKEEP_NOT_FOUND, shardkeep_find(session, "prompt", &index, &error));
}

// The session's steward hears of the pause a little later.
static void an_unprotected_window_is_told(void) {
  uint32_t blocks = 0;
  CHECK(system("\"$PROGRAM\" repair --pause") == 0);
  for (int commits = 0; commits < 2; ++commits) {
    int tries = 0;
    do {
      CHECK(++tries < 1000);
      for (int i = 0; i < 6; ++i) OK(shardkeep_append(session, "bulk", 4, NULL, &blocks, &error));
      for (uint32_t i = blocks - 5; i < blocks - 1; ++i)
        OK(shardkeep_write(session, i, "bulk", 4, NULL, &error));
      CHECK((commits ? shardkeep_commit(session, blocks - 2, NULL, 0, NULL, 0, &error)
                     : shardkeep_truncate(session, blocks - 2, &error)) == SHARDKEEP_OK);
    } while (!*error.message);
    CHECK(strncmp(error.message, "unprotected", 11) == 0);
  }
  CHECK(system("\"$PROGRAM\" repair --resume") == 0);
  OK(shardkeep_await_protection(session, &error));
}

static void batches_have_a_code_for_each_block(void) {
  char a[8] = "aa", b[8] = "bbb", c[8];
  shardkeep_block out[] = {{.data = a, .size = 2},
                           {.data = b, .size = 3, .options = {.name = "b"}}};
  shardkeep_block in[] = {{.data = a, .size = 8, .index = 1},
                          {.data = c, .size = 8, .index = 7},
                          {.data = b, .size = 8, .index = 0}};
  OK(shardkeep_append_batch(session, out, 2, &error));
  CHECK(out[0].index == 0 && out[1].index == 1 && out[1].code == SHARDKEEP_OK);
  OK(shardkeep_find(session, "b", NULL, &error));
  CHECK(shardkeep_read_batch(session, in, 3, &error) != SHARDKEEP_OK && in[1].code == error.code);
  CHECK(in[0].code == SHARDKEEP_OK && in[0].size == 3 && memcmp(a, "bbb", 3) == 0);
  CHECK(in[2].code == SHARDKEEP_OK && in[2].size == 2 && memcmp(b, "aa", 2) == 0);
  OK(shardkeep_read_batch(session, NULL, 0, &error));
  out[1].data = NULL;
  LACKS("data", shardkeep_append_batch(session, out, 2, &error));
  CHECK(out[0].code == SHARDKEEP_INVALID && holds(session, 0, SHARDKEEP_END, "aabbb"));
}

static void a_commit_makes_all_its_changes_or_none(void) {
  char a[] = "a", b[] = "b", x[] = "X", y[] = "YY";
  shardkeep_block first[] = {{.data = a, .size = 1}, {.data = b, .size = 1}};
  shardkeep_block write = {.data = x, .size = 1, .index = 1};
  shardkeep_block append = {.data = y, .size = 2, .options = {.name = "y", .critical = true}};
  OK(shardkeep_commit(session, SHARDKEEP_END, NULL, 0, first, 2, &error));
  CHECK(first[0].index == 0 && first[1].index == 1);
  FAILS(SHARDKEEP_NOT_FOUND, shardkeep_commit(session, 1, &write, 1, &append, 1, &error));
  CHECK(append.code == SHARDKEEP_NOT_FOUND && holds(session, 0, SHARDKEEP_END, "ab"));
  write.index = 0;
  OK(shardkeep_commit(session, 1, &write, 1, &append, 1, &error));
  CHECK(append.index == 1 && write.code == SHARDKEEP_OK);
  OK(shardkeep_find(session, "y", NULL, &error));
  OK(shardkeep_commit(session, SHARDKEEP_END, NULL, 0, NULL, 0, &error));
  LACKS("writes", shardkeep_commit(session, 0, NULL, 1, NULL, 0, &error));
  LACKS("appends", shardkeep_commit(session, 0, NULL, 0, NULL, 1, &error));
  LACKS("session", shardkeep_commit(NULL, 0, NULL, 0, NULL, 0, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_commit(session, 2, &append, 1, NULL, 0, &error));
  append.data = NULL;
  LACKS("data", shardkeep_commit(session, 0, NULL, 0, &append, 1, &error));
  CHECK(holds(session, 0, SHARDKEEP_END, "XYY"));
}

static void count_snapshot(const shardkeep_snapshot* snapshot, void* count) {
  CHECK(strcmp(snapshot->label, "turn") == 0);
  ++*(int*)count;
}

static void a_snapshot_is_forked_read_and_rewound_to(void) {
  const shardkeep_create_options forkable = {.forkable = true};
  shardkeep_session *agent, *child, *reader;
  shardkeep_snapshot turn;
  int count = 0;
  FAILS(SHARDKEEP_INVALID, shardkeep_take_snapshot(session, NULL, 0, &turn, &error));
  OK(shardkeep_create(client, "agent", &forkable, &agent, &error));
  OK(shardkeep_append(agent, "old", 3, NULL, NULL, &error));
  OK(shardkeep_take_snapshot(agent, NULL, 0, &turn, &error));
  OK(shardkeep_take_snapshot(agent, "turn", 1, &turn, &error));
  CHECK(strcmp(turn.session, "agent") == 0 && turn.blocks == 1);
  OK(shardkeep_snapshots(client, "agent", count_snapshot, &count, &error));
  CHECK(count == 1);
  OK(shardkeep_write(agent, 0, "new", 3, NULL, &error));
  OK(shardkeep_open_snapshot(client, &turn, &reader, &error));
  OK(shardkeep_fork(client, &turn, "child", NULL, NULL, &child, &error));
  OK(shardkeep_rewind(agent, &turn, &error));
  CHECK(holds(reader, 0, SHARDKEEP_END, "old") && holds(agent, 0, SHARDKEEP_END, "old"));
  shardkeep_session_close(reader);
  OK(shardkeep_drop(client, &turn, &error));
  CHECK(holds(child, 0, SHARDKEEP_END, "old"));
  FAILS(SHARDKEEP_NOT_FOUND, shardkeep_open_snapshot(client, &turn, &reader, &error));
  LACKS("snapshot", shardkeep_fork(client, NULL, "other", NULL, NULL, &reader, &error));
  LACKS("snapshot", shardkeep_rewind(agent, NULL, &error));
  shardkeep_session_close(child);
  shardkeep_session_close(agent);
}

static void add_name(const char* name, void* names) { strcat(names, name); }

static void a_session_changes_hands_and_is_deleted(void) {
  shardkeep_session *reader, *successor;
  uint32_t blocks;
  char names[16] = "";
  FAILS(SHARDKEEP_EXISTS, shardkeep_create(client, "s", NULL, &successor, &error));
  CHECK(successor == NULL);
  OK(shardkeep_open(client, "s", true, &reader, &error));
  OK(shardkeep_append(session, "a", 1, NULL, NULL, &error));
  OK(shardkeep_refresh(reader, &error));
  OK(shardkeep_size(reader, &blocks, NULL, &error));
  CHECK(blocks == 1);
  OK(shardkeep_resume(client, "s", &successor, &error));
  FAILS(SHARDKEEP_FENCED, shardkeep_refresh(session, &error));
  CHECK(holds(successor, 0, SHARDKEEP_END, "a"));
  shardkeep_session_close(reader);
  shardkeep_session_close(successor);
  OK(shardkeep_sessions(client, NULL, add_name, names, &error));
  OK(shardkeep_sessions(client, "t", add_name, names, &error));
  CHECK(strcmp(names, "s") == 0);
  OK(shardkeep_delete(client, "s", &error));
  FAILS(SHARDKEEP_NOT_FOUND, shardkeep_resume(client, "s", &successor, &error));
}

static void keep_claim(const char* name, const shardkeep_claim* claim, void* kept) {
  CHECK(strcmp(name, "t") == 0);
  *(shardkeep_claim*)kept = *claim;
}

static void a_session_is_found_by_its_owner_and_claimed_once(void) {
  const char* owners[] = {"nobody", "host-7"};
  shardkeep_session *first, *second, *late;
  shardkeep_claim claim = {"", 0}, found;
  OK(shardkeep_create_as(client, "t", "host-7", NULL, &first, &error));
  OK(shardkeep_append(first, "a", 1, NULL, NULL, &error));
  OK(shardkeep_owned_by(client, owners, 2, keep_claim, &claim, &error));
  CHECK(strcmp(claim.owner, "host-7") == 0);
  OK(shardkeep_resume_as(client, "t", "host-9", claim.generation, &second, NULL, &error));
  FAILS(SHARDKEEP_CONFLICT,
        shardkeep_resume_as(client, "t", NULL, claim.generation, &late, &found, &error));
  CHECK(late == NULL && strcmp(found.owner, "host-9") == 0 && found.generation > claim.generation);
  OK(shardkeep_release(second, &error));
  OK(shardkeep_claim_of(second, &claim, &error));
  CHECK(!*claim.owner && claim.generation == found.generation);
  FAILS(SHARDKEEP_FENCED, shardkeep_release(first, &error));
  LACKS("claim", shardkeep_claim_of(second, NULL, &error));
  LACKS("owners", shardkeep_owned_by(client, NULL, 1, keep_claim, &claim, &error));
  LACKS("each", shardkeep_owned_by(client, owners, 1, NULL, NULL, &error));
  shardkeep_session_close(first);
  shardkeep_session_close(second);
}

static void add_index(uint32_t index, void* sum) { *(uint32_t*)sum += index; }

static void a_follower_learns_what_was_written(void) {
  shardkeep_session *writer, *reader;
  shardkeep_changes changes;
  uint32_t sum = 0;
  OK(shardkeep_create(client, "t", NULL, &writer, &error));
  OK(shardkeep_append(writer, "a", 1, NULL, NULL, &error));
  OK(shardkeep_open(client, "t", false, &reader, &error));
  OK(shardkeep_await_changes(reader, 0, NULL, NULL, &changes, &error));
  CHECK(!changes.has_changed);
  OK(shardkeep_append(writer, "b", 1, NULL, NULL, &error));
  OK(shardkeep_append(writer, "c", 1, NULL, NULL, &error));
  OK(shardkeep_await_changes(reader, 60000, add_index, &sum, &changes, &error));
  CHECK(changes.has_changed && changes.length == 3 && changes.written == 2 && sum == 1 + 2);
  FAILS(SHARDKEEP_INVALID, shardkeep_await_changes(writer, 0, NULL, NULL, &changes, &error));
  LACKS("changes", shardkeep_await_changes(reader, 0, NULL, NULL, NULL, &error));
  shardkeep_session_close(writer);
  shardkeep_session_close(reader);
}

static char silent_seed[32];

static void check_slow_call(const shardkeep_slow_call* call, void* reports) {
  CHECK(strcmp(call->call, "open") == 0 && strcmp(call->session, "t") == 0);
  CHECK(call->code == SHARDKEEP_UNAVAILABLE && call->time_us >= 100000);
  CHECK(call->phase_count == 1 && strcmp(call->phases[0].name, "catalog") == 0);
  CHECK(call->node_count == 1 && strcmp(call->nodes[0].name, silent_seed) == 0);
  CHECK(call->nodes[0].time_us <= call->time_us);
  ++*(int*)reports;
}

static void a_slow_call_is_reported(void) {
  int reports = 0;
  const shardkeep_client_options options = {.seeds = silent_seed,
                                            .cluster = "0123456789abcdef",
                                            .timeout_ms = 300,
                                            .on_slow_call = check_slow_call,
                                            .slow_call_context = &reports,
                                            .slow_after_ms = 100};
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof at;
  const int silent = socket(AF_INET, SOCK_STREAM, 0);
  shardkeep_client* watched;
  shardkeep_session* none;
  CHECK(!bind(silent, (struct sockaddr*)&at, size) && !listen(silent, 8));
  CHECK(!getsockname(silent, (struct sockaddr*)&at, &size));
  snprintf(silent_seed, sizeof silent_seed, "127.0.0.1:%d", ntohs(at.sin_port));
  OK(shardkeep_connect(&options, &watched, &error));
  FAILS(SHARDKEEP_UNAVAILABLE, shardkeep_open(watched, "t", false, &none, &error));
  CHECK(reports == 1);
  shardkeep_client_close(watched);
}

static void a_session_outlives_its_clients_handle(void) {
  shardkeep_client_close(client);
  client = NULL;
  OK(shardkeep_append(session, "a", 1, NULL, NULL, &error));
  CHECK(holds(session, 0, SHARDKEEP_END, "a"));
}

static void* append_and_read(void* letter) {
  for (int round = 0; round < 20; ++round) {
    uint32_t index;
    char found;
    CHECK(shardkeep_append(session, letter, 1, NULL, &index, NULL) == SHARDKEEP_OK);
    CHECK(shardkeep_read(session, index, &found, 1, NULL, NULL) == SHARDKEEP_OK);
    CHECK(found == *(char*)letter);
  }
  return NULL;
}

static void threads_share_a_handle(void) {
  char letters[] = "abcd";
  pthread_t threads[4];
  uint32_t blocks;
  for (int i = 0; i < 4; ++i)
    CHECK(!pthread_create(threads + i, NULL, append_and_read, letters + i));
  for (int i = 0; i < 4; ++i) pthread_join(threads[i], NULL);
  OK(shardkeep_size(session, &blocks, NULL, &error));
  CHECK(blocks == 80);
}

static void bad_arguments_are_named(void) {
  char seeds[1200] = "", into[1];
  const shardkeep_client_options wrong = {.seeds = seeds};
  shardkeep_client* other = client;
  shardkeep_session* none;
  LACKS("client", shardkeep_connect(NULL, NULL, &error));
  LACKS("client", shardkeep_resume(NULL, "s", &none, &error));
  LACKS("name", shardkeep_create(client, NULL, NULL, &none, &error));
  LACKS("session", shardkeep_resume(client, "s", NULL, &error));
  LACKS("name", shardkeep_delete(client, NULL, &error));
  LACKS("token", shardkeep_set_token(client, NULL, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_set_token(client, "junk", &error));
  LACKS("each", shardkeep_sessions(client, "", NULL, NULL, &error));
  LACKS("session", shardkeep_truncate(NULL, 0, &error));
  LACKS("data", shardkeep_extend(session, NULL, 1, NULL, NULL, &error));
  LACKS("into", shardkeep_restore(session, 0, 1, NULL, 1, NULL, &error));
  LACKS("blocks", shardkeep_read_batch(session, NULL, 1, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_create(client, "", NULL, &none, &error));
  OK(shardkeep_append(session, "ab", 2, NULL, NULL, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_read(session, 0, into, 1, NULL, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_read(session, 0, NULL, 0, NULL, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_restore(session, 0, SHARDKEEP_END, into, 1, NULL, &error));
  FAILS(SHARDKEEP_INVALID, shardkeep_restore(session, 0, SHARDKEEP_END, NULL, 0, NULL, &error));
  for (int i = 0; i < 390; ++i) strcat(seeds, "\xe2\x82\xac");
  strcat(seeds, ":x");
  FAILS(SHARDKEEP_INVALID, shardkeep_connect(&wrong, &other, &error));
  CHECK(other == NULL && strlen(error.message) > 500);
  CHECK(error.message[strlen(error.message) - 1] == '\xac');
  shardkeep_session_close(NULL);
}

static void codes_have_names(void) {
#define NAMED(code, name) CHECK(strcmp(shardkeep_code_name(code), name) == 0)
  NAMED(SHARDKEEP_OK, "ok");
  NAMED(SHARDKEEP_LOST, "lost");
  NAMED(SHARDKEEP_LOST_FOR_NOW, "lost_for_now");
  NAMED(SHARDKEEP_FENCED, "fenced");
  NAMED(SHARDKEEP_UNAVAILABLE, "unavailable");
  NAMED(SHARDKEEP_IN_DOUBT, "in_doubt");
  NAMED(SHARDKEEP_NOT_FOUND, "not_found");
  NAMED(SHARDKEEP_EXISTS, "exists");
  NAMED(SHARDKEEP_FULL, "full");
  NAMED(SHARDKEEP_INVALID, "invalid");
  NAMED(SHARDKEEP_DENIED, "denied");
  NAMED(SHARDKEEP_CONFLICT, "conflict");
  NAMED(12, "unknown");
}

int main(int count, char** words) {
  const shardkeep_client_options patient = {.timeout_ms = 120000};
  const shardkeep_create_options options = {1, 2, 3600000, true, false};
  bool has_run = false;
  CHECK(count == 2);
  OK(shardkeep_connect(&patient, &client, &error));
  OK(shardkeep_create(client, "s", &options, &session, &error));
#define CASE(name) \
  if (strcmp(words[1], #name) == 0) name(), has_run = true
  CASE(blocks_read_as_written);
  CASE(an_unprotected_window_is_told);
  CASE(batches_have_a_code_for_each_block);
  CASE(a_commit_makes_all_its_changes_or_none);
  CASE(a_snapshot_is_forked_read_and_rewound_to);
  CASE(a_session_changes_hands_and_is_deleted);
  CASE(a_session_is_found_by_its_owner_and_claimed_once);
  CASE(a_follower_learns_what_was_written);
  CASE(a_slow_call_is_reported);
  CASE(a_session_outlives_its_clients_handle);
  CASE(threads_share_a_handle);
  CASE(bad_arguments_are_named);
  CASE(codes_have_names);
  CHECK(has_run);
  shardkeep_session_close(session);
  shardkeep_client_close(client);
}
