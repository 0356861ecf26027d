// The blocking functions of shardkeep.h. Each checks its pointers and makes the call of the C++
// library.
#include "app/client/c_values.h"

using namespace shardkeep;         // NOLINT: C's functions cannot be inside it.
using namespace shardkeep::for_c;  // NOLINT

namespace {

template <typename Open>
shardkeep_code open_with(const shardkeep_client* client, const char* name,
                         shardkeep_session** session, shardkeep_error* error, Open open) {
  if (session != nullptr) *session = nullptr;
  const Needed out{"session", session != nullptr};
  return run(error, {{"client", client != nullptr}, {"name", name != nullptr}, out},
             [&] { return hand_out_session(open(), session); });
}

template <typename Body>
shardkeep_code on_session(const shardkeep_session* session, Needed other, shardkeep_error* error,
                          Body body) {
  return run(error, {{"session", session != nullptr}, other}, body);
}
constexpr Needed kNothingElse{"", true};

void report_slow_call(const shardkeep_client_options& options, const SlowCall& slow) {
  const auto convert = [](const std::vector<SlowCall::Part>& parts) {
    std::vector<shardkeep_slow_part> converted(parts.size());
    std::ranges::transform(parts, converted.begin(), [](const SlowCall::Part& part) {
      return shardkeep_slow_part{part.name.c_str(), static_cast<uint64_t>(part.time.count())};
    });
    return converted;
  };
  const auto phases = convert(slow.phases);
  const auto nodes = convert(slow.nodes);
  const shardkeep_slow_call call{.call = slow.call.c_str(),
                                 .session = slow.session.c_str(),
                                 .time_us = static_cast<uint64_t>(slow.time.count()),
                                 .code = slow.error ? code_of(*slow.error) : SHARDKEEP_OK,
                                 .phases = phases.data(),
                                 .phase_count = phases.size(),
                                 .nodes = nodes.data(),
                                 .node_count = nodes.size()};
  options.on_slow_call(&call, options.slow_call_context);
}

// A batch that fails as a whole gives its code to every block.
template <typename Body>
shardkeep_code on_batch(const shardkeep_session* session, shardkeep_block* first, size_t count,
                        shardkeep_error* error, Body body) {
  const std::span blocks = blocks_at(first, count);
  bool has_codes = false;
  const auto code = on_session(session, buffer("blocks", first, count), error, [&]() -> Status {
    if (const Status has_data = check_data(blocks); !has_data) return has_data;
    const auto results = body(blocks);
    for (size_t at = 0; at < blocks.size(); ++at) {
      blocks[at].code = results[at] ? SHARDKEEP_OK : code_of(results[at].error().code);
    }
    has_codes = true;
    return results.status();
  });
  for (shardkeep_block& block : blocks.first(has_codes ? 0 : blocks.size())) block.code = code;
  return code;
}

}  // namespace

const char* shardkeep_code_name(shardkeep_code code) {
  if (code == SHARDKEEP_OK) return "ok";
  if (code > SHARDKEEP_CONFLICT) return "unknown";
  return name_of(static_cast<ErrorCode>(code - 1)).data();
}

shardkeep_code shardkeep_connect(const shardkeep_client_options* options, shardkeep_client** client,
                                 shardkeep_error* error) {
  if (client != nullptr) *client = nullptr;
  return run(error, {{"client", client != nullptr}}, [&]() -> Status {
    const shardkeep_client_options given = or_defaults(options);
    ClientOptions converted{.seeds = text(given.seeds),
                            .token = text(given.token),
                            .tls = text(given.tls),
                            .dscp = text(given.dscp),
                            .cluster = text(given.cluster)};
    if (given.timeout_ms != 0) converted.timeout = std::chrono::milliseconds(given.timeout_ms);
    if (given.slow_after_ms != 0)
      converted.slow_after = std::chrono::milliseconds(given.slow_after_ms);
    if (given.on_slow_call) converted.on_slow_call = std::bind_front(report_slow_call, given);
    Result<Client> connected = Client::connect(converted);
    if (!connected) return connected.error();
    *client = new shardkeep_client{*std::move(connected)};
    return Ok{};
  });
}

void shardkeep_client_close(shardkeep_client* client) { delete client; }

shardkeep_code shardkeep_create(shardkeep_client* client, const char* name,
                                const shardkeep_create_options* options,
                                shardkeep_session** session, shardkeep_error* error) {
  return shardkeep_create_as(client, name, nullptr, options, session, error);
}

shardkeep_code shardkeep_create_as(shardkeep_client* client, const char* name, const char* owner,
                                   const shardkeep_create_options* options,
                                   shardkeep_session** session, shardkeep_error* error) {
  return open_with(client, name, session, error,
                   [&] { return client->create(name, create_options(options, owner)); });
}

shardkeep_code shardkeep_resume(shardkeep_client* client, const char* name,
                                shardkeep_session** session, shardkeep_error* error) {
  return open_with(client, name, session, error, [&] { return client->resume(name); });
}

shardkeep_code shardkeep_resume_as(shardkeep_client* client, const char* name, const char* owner,
                                   uint64_t if_generation, shardkeep_session** session,
                                   shardkeep_claim* found, shardkeep_error* error) {
  return open_with(client, name, session, error, [&] {
    Result<Session> resumed = client->resume(name, resume_options(owner, if_generation));
    hand_out_rival(resumed, found);
    return resumed;
  });
}

shardkeep_code shardkeep_claim_of(shardkeep_session* session, shardkeep_claim* claim,
                                  shardkeep_error* error) {
  return on_session(session, {"claim", claim != nullptr}, error, [&]() -> Status {
    *claim = claim_of(session->owner(), session->generation());
    return Ok{};
  });
}

shardkeep_code shardkeep_set_token(shardkeep_client* client, const char* token,
                                   shardkeep_error* error) {
  return run(error, {{"client", client != nullptr}, {"token", token != nullptr}},
             [&] { return client->set_token(token); });
}

shardkeep_code shardkeep_release(shardkeep_session* session, shardkeep_error* error) {
  return on_session(session, kNothingElse, error, [&] { return session->release(); });
}

shardkeep_code shardkeep_await_changes(shardkeep_session* session, uint32_t timeout_ms,
                                       void (*each)(uint32_t index, void* context), void* context,
                                       shardkeep_changes* changes, shardkeep_error* error) {
  if (changes != nullptr) *changes = {};
  return on_session(session, {"changes", changes != nullptr}, error, [&]() -> Status {
    const auto found = session->await_changes(std::chrono::milliseconds(timeout_ms));
    return hand_out_changes(found, each, context, changes);
  });
}

shardkeep_code shardkeep_owned_by(shardkeep_client* client, const char* const* owners, size_t count,
                                  void (*each)(const char* name, const shardkeep_claim* claim,
                                               void* context),
                                  void* context, shardkeep_error* error) {
  const Needed given = buffer("owners", static_cast<const void*>(owners), count);
  return run(error, {{"client", client != nullptr}, given, {"each", each != nullptr}},
             [&]() -> Status {
               std::vector<std::string> labels;
               for (const char* owner : std::span(owners, count)) labels.push_back(text(owner));
               const auto claims = client->owned_by(std::move(labels));
               if (!claims) return claims.error();
               for (const Claim& found : *claims) {
                 const shardkeep_claim claim = claim_of(found.owner, found.generation);
                 if (found.name.find('\0') == std::string::npos)
                   each(found.name.c_str(), &claim, context);
               }
               return Ok{};
             });
}

shardkeep_code shardkeep_open(shardkeep_client* client, const char* name, bool touch,
                              shardkeep_session** session, shardkeep_error* error) {
  return open_with(client, name, session, error,
                   [&] { return client->open(name, {.touch = touch}); });
}

void shardkeep_session_close(shardkeep_session* session) { delete session; }

shardkeep_code shardkeep_delete(shardkeep_client* client, const char* name,
                                shardkeep_error* error) {
  return run(error, {{"client", client != nullptr}, {"name", name != nullptr}},
             [&] { return client->remove(name); });
}

shardkeep_code shardkeep_sessions(shardkeep_client* client, const char* prefix,
                                  void (*each)(const char* name, void* context), void* context,
                                  shardkeep_error* error) {
  return run(error, {{"client", client != nullptr}, {"each", each != nullptr}}, [&]() -> Status {
    const auto names = client->sessions(text(prefix));
    if (!names) return names.error();
    for (const std::string& name : *names) {
      if (name.find('\0') == std::string::npos) each(name.c_str(), context);
    }
    return Ok{};
  });
}

shardkeep_code shardkeep_append(shardkeep_session* session, const void* data, size_t size,
                                const shardkeep_write_options* options, uint32_t* index,
                                shardkeep_error* error) {
  return on_session(session, buffer("data", data, size), error, [&] {
    return hand_out(session->append(bytes_at(data, size), write_options(options)), index);
  });
}

shardkeep_code shardkeep_extend(shardkeep_session* session, const void* data, size_t size,
                                const shardkeep_write_options* options, uint32_t* index,
                                shardkeep_error* error) {
  return on_session(session, buffer("data", data, size), error, [&] {
    return hand_out(session->extend(bytes_at(data, size), write_options(options)), index);
  });
}

shardkeep_code shardkeep_write(shardkeep_session* session, uint32_t index, const void* data,
                               size_t size, const shardkeep_write_options* options,
                               shardkeep_error* error) {
  return on_session(session, buffer("data", data, size), error, [&] {
    return session->write(index, bytes_at(data, size), write_options(options));
  });
}

shardkeep_code shardkeep_truncate(shardkeep_session* session, uint32_t blocks,
                                  shardkeep_error* error) {
  return on_session(session, kNothingElse, error, [&] { return session->truncate(blocks); });
}

shardkeep_code shardkeep_await_protection(shardkeep_session* session, shardkeep_error* error) {
  return on_session(session, kNothingElse, error, [&] { return session->await_protection(); });
}

shardkeep_code shardkeep_read(shardkeep_session* session, uint32_t index, void* into,
                              size_t capacity, size_t* size, shardkeep_error* error) {
  return on_session(session, buffer("into", into, capacity), error, [&]() -> Status {
    return hand_out_size(session->read_into(index, bytes_at(into, capacity)), size);
  });
}

shardkeep_code shardkeep_restore(shardkeep_session* session, uint32_t first, uint32_t end,
                                 void* into, size_t capacity, size_t* size,
                                 shardkeep_error* error) {
  return on_session(session, buffer("into", into, capacity), error, [&] {
    return hand_out(session->restore(bytes_at(into, capacity), restore_options(first, end)), size);
  });
}

shardkeep_code shardkeep_append_batch(shardkeep_session* session, shardkeep_block* blocks,
                                      size_t count, shardkeep_error* error) {
  return on_batch(session, blocks, count, error, [&](std::span<shardkeep_block> given) {
    Results<uint32_t> results = session->append_batch(to_append(given));
    for (size_t at = 0; at < given.size(); ++at) {
      if (results[at]) given[at].index = *results[at];
    }
    return results;
  });
}

shardkeep_code shardkeep_read_batch(shardkeep_session* session, shardkeep_block* blocks,
                                    size_t count, shardkeep_error* error) {
  return on_batch(session, blocks, count, error, [&](std::span<shardkeep_block> given) {
    std::vector<BlockToRead> batch;
    for (const shardkeep_block& block : given) {
      batch.push_back({block.index, bytes_at(block.data, block.size)});
    }
    Results<BlockInfo> results = session->read_batch(std::move(batch));
    for (size_t at = 0; at < given.size(); ++at) {
      if (results[at]) given[at].size = results[at]->size;
    }
    return results;
  });
}

shardkeep_code shardkeep_commit(shardkeep_session* session, uint32_t truncate,
                                shardkeep_block* writes, size_t write_count,
                                shardkeep_block* appends, size_t append_count,
                                shardkeep_error* error) {
  const std::span to_write = blocks_at(writes, write_count);
  const std::span to_add = blocks_at(appends, append_count);
  const auto code = run(error,
                        {{"session", session != nullptr},
                         buffer("writes", writes, write_count),
                         buffer("appends", appends, append_count)},
                        [&]() -> Result<Truncation> {
                          Result<Commit> changes = to_commit(truncate, to_write, to_add);
                          if (!changes) return changes.error();
                          return hand_out_indexes(session->commit(*std::move(changes)), to_add);
                        });
  for (shardkeep_block& block : to_write) block.code = code;
  for (shardkeep_block& block : to_add) block.code = code;
  return code;
}

shardkeep_code shardkeep_take_snapshot(shardkeep_session* session, const char* label,
                                       uint32_t keep_last, shardkeep_snapshot* snapshot,
                                       shardkeep_error* error) {
  return on_session(session, {"snapshot", snapshot != nullptr}, error, [&]() -> Status {
    return hand_out_snapshot(session->snapshot(snapshot_options(label, keep_last)), snapshot);
  });
}

shardkeep_code shardkeep_rewind(shardkeep_session* session, const shardkeep_snapshot* snapshot,
                                shardkeep_error* error) {
  return on_session(session, {"snapshot", snapshot != nullptr}, error,
                    [&] { return session->rewind(snapshot_in(*snapshot)); });
}

shardkeep_code shardkeep_fork(shardkeep_client* client, const shardkeep_snapshot* snapshot,
                              const char* name, const char* owner,
                              const shardkeep_create_options* options, shardkeep_session** session,
                              shardkeep_error* error) {
  return open_with(client, name, session, error, [&]() -> Result<Session> {
    if (snapshot == nullptr) return no_snapshot_given();
    return client->fork(snapshot_in(*snapshot), name, create_options(options, owner));
  });
}

shardkeep_code shardkeep_open_snapshot(shardkeep_client* client, const shardkeep_snapshot* snapshot,
                                       shardkeep_session** session, shardkeep_error* error) {
  return open_with(client, /*name=*/"", session, error, [&]() -> Result<Session> {
    if (snapshot == nullptr) return no_snapshot_given();
    return client->open_snapshot(snapshot_in(*snapshot));
  });
}

shardkeep_code shardkeep_snapshots(shardkeep_client* client, const char* name,
                                   void (*each)(const shardkeep_snapshot* snapshot, void* context),
                                   void* context, shardkeep_error* error) {
  const Needed named{"name", name != nullptr};
  return run(error, {{"client", client != nullptr}, named, {"each", each != nullptr}},
             [&]() -> Status {
               const auto snapshots = client->snapshots(name);
               if (!snapshots) return snapshots.error();
               for (const Snapshot& snapshot : *snapshots) {
                 const shardkeep_snapshot converted = snapshot_for_c(snapshot);
                 each(&converted, context);
               }
               return Ok{};
             });
}

shardkeep_code shardkeep_drop(shardkeep_client* client, const shardkeep_snapshot* snapshot,
                              shardkeep_error* error) {
  return run(error, {{"client", client != nullptr}, {"snapshot", snapshot != nullptr}},
             [&] { return client->drop(snapshot_in(*snapshot)); });
}

shardkeep_code shardkeep_size(shardkeep_session* session, uint32_t* blocks, uint64_t* bytes,
                              shardkeep_error* error) {
  return on_session(session, kNothingElse, error,
                    [&] { return hand_out_sizes(*session, blocks, bytes); });
}

shardkeep_code shardkeep_find(shardkeep_session* session, const char* name, uint32_t* index,
                              shardkeep_error* error) {
  return on_session(session, {"name", name != nullptr}, error,
                    [&] { return hand_out(session->find(name), index); });
}

shardkeep_code shardkeep_refresh(shardkeep_session* session, shardkeep_error* error) {
  return on_session(session, kNothingElse, error, [&] { return session->refresh(); });
}
