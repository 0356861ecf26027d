// The routes of the HTTP interface. router.cc lists their paths, and docs/reference/openapi.yaml
// describes them.
#pragma once

#include "app/serve/request.h"

namespace shardkeep::serve {

// In session_routes.cc.
CreateOptions create_options_in(const Request& request);
void list_sessions(Request& request);
void list_claims(Request& request);
void create_session(Request& request);
void resume_session(Request& request);
void describe_session(Request& request);
void release_session(Request& request);
void delete_session(Request& request);

// In read_routes.cc. The first four also serve snapshots.
void read_block(Request& request);
void list_blocks(Request& request);
void stream_blocks(Request& request);
void stream_bytes(Request& request);
void follow_session(Request& request);

// In write_routes.cc.
void append_blocks(Request& request);
void write_block(Request& request);
void commit_changes(Request& request);

// In fork_routes.cc.
void take_snapshot(Request& request);
void list_snapshots(Request& request);
void drop_snapshot(Request& request);
void fork_snapshot(Request& request);
void rewind_session(Request& request);

}  // namespace shardkeep::serve
