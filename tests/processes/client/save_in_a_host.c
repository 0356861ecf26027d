// Appends one critical block to a new session. It is a program, and also an addon for Node.js.
#include <shardkeep.h>
#include <stdlib.h>

static int save(void) {
  static unsigned char data[1 << 20];
  for (size_t at = 0; at < sizeof data; at++) data[at] = at % 251;
  const shardkeep_write_options options = {.critical = true};
  shardkeep_client* client;
  shardkeep_session* session;
  return shardkeep_connect(NULL, &client, NULL) ||
         shardkeep_create(client, "s", NULL, &session, NULL) ||
         shardkeep_append(session, data, sizeof data, &options, NULL, NULL);
}

int main(void) { return save(); }

void* napi_register_module_v1(void) { _Exit(save()); }
