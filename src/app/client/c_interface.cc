// The functions of shardkeep.h. Each checks its pointers and makes the call of the C++ library.
#include <algorithm>
#include <exception>
#include <utility>

#include "app/client/engine.h"
#include "shardkeep.h"
#include "shardkeep/client.h"

struct shardkeep_client : shardkeep::Client {};  // NOLINT: named as in C.
struct shardkeep_session : shardkeep::Session {  // NOLINT: named as in C.
  pid_t process = shardkeep::process_id();
};

using namespace shardkeep;  // NOLINT: C's functions cannot be inside it.

namespace {

constexpr uint64_t kLongestTtlMs = uint64_t{100} * 365 * 86'400'000;

shardkeep_code code_of(ErrorCode code) {
  return static_cast<shardkeep_code>(static_cast<int>(code) + 1);
}
static_assert(static_cast<int>(ErrorCode::kDenied) + 1 == SHARDKEEP_DENIED);

shardkeep_code report(shardkeep_error* to, shardkeep_code code, std::string_view message) {
  if (to == nullptr) return code;
  size_t length = std::min(message.size(), sizeof(to->message) - 1);
  // Half a character would make the whole message invalid in languages that check.
  while (length > 0 && length < message.size() && (message[length] & 0xc0) == 0x80) --length;
  to->code = code;
  to->message[message.copy(to->message, length)] = '\0';
  return code;
}

struct Needed {
  const char* name;
  bool is_given;
};

Needed buffer(const char* name, const void* data, size_t size) {
  return {name, data != nullptr || size == 0};
}

// No exception may reach C. One can come after a write has started, which is then in doubt.
template <typename Body>
shardkeep_code run(shardkeep_error* error, std::initializer_list<Needed> pointers, Body body) {
  try {
    for (const Needed& pointer : pointers) {
      if (pointer.is_given) continue;
      return report(error, SHARDKEEP_INVALID, std::string(pointer.name) + " must not be NULL");
    }
    const Status status = body();
    if (status) return report(error, SHARDKEEP_OK, "");
    return report(error, code_of(status.error().code), status.error().message);
  } catch (const std::exception& exception) {
    return report(error, SHARDKEEP_IN_DOUBT, exception.what());
  }
}

template <typename T, typename Out>
Status hand_out(const Result<T>& result, Out* out) {
  if (!result) return result.error();
  if (out != nullptr) *out = *result;
  return Ok{};
}

template <typename Open>
shardkeep_code open_with(const shardkeep_client* client, const char* name,
                         shardkeep_session** session, shardkeep_error* error, Open open) {
  if (session != nullptr) *session = nullptr;
  const Needed out{"session", session != nullptr};
  return run(error, {{"client", client != nullptr}, {"name", name != nullptr}, out}, [&] {
    Result<Session> opened = open();
    if (!opened) return Status(opened.error());
    *session = new shardkeep_session{*std::move(opened)};
    return Status(Ok{});
  });
}

template <typename Body>
shardkeep_code on_session(const shardkeep_session* session, Needed other, shardkeep_error* error,
                          Body body) {
  return run(error, {{"session", session != nullptr}, other}, body);
}
constexpr Needed kNothingElse{"", true};

// A batch that fails as a whole gives its code to every block.
template <typename Body>
shardkeep_code on_batch(const shardkeep_session* session, shardkeep_block* first, size_t count,
                        shardkeep_error* error, Body body) {
  const std::span blocks(first, first == nullptr ? 0 : count);
  bool has_codes = false;
  const auto code = on_session(session, buffer("blocks", first, count), error, [&]() -> Status {
    for (const shardkeep_block& block : blocks) {
      if (block.data != nullptr || block.size == 0) continue;
      return Error{ErrorCode::kInvalid, "a block's data must not be NULL"};
    }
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

template <typename Options>
Options or_defaults(const Options* options) {
  return options == nullptr ? Options{} : *options;
}

std::string text(const char* given) { return given == nullptr ? "" : given; }

std::span<std::byte> bytes_at(void* data, size_t size) {
  return {static_cast<std::byte*>(data), size};
}

std::span<const std::byte> bytes_at(const void* data, size_t size) {
  return {static_cast<const std::byte*>(data), size};
}

WriteOptions write_options(const shardkeep_write_options* options) {
  const shardkeep_write_options given = or_defaults(options);
  WriteOptions converted{.name = text(given.name)};
  if (given.critical) converted.critical = true;
  return converted;
}

}  // namespace

const char* shardkeep_code_name(shardkeep_code code) {
  if (code == SHARDKEEP_OK) return "ok";
  if (code > SHARDKEEP_DENIED) return "unknown";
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
  const shardkeep_create_options given = or_defaults(options);
  const std::chrono::milliseconds ttl(std::min(given.ttl_ms, kLongestTtlMs));
  const CreateOptions converted{.critical_first = given.critical_first,
                                .critical_last = given.critical_last,
                                .ttl = ttl,
                                .evictable = given.evictable};
  return open_with(client, name, session, error, [&] { return client->create(name, converted); });
}

shardkeep_code shardkeep_resume(shardkeep_client* client, const char* name,
                                shardkeep_session** session, shardkeep_error* error) {
  return open_with(client, name, session, error, [&] { return client->resume(name); });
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

shardkeep_code shardkeep_read(shardkeep_session* session, uint32_t index, void* into,
                              size_t capacity, size_t* size, shardkeep_error* error) {
  return on_session(session, buffer("into", into, capacity), error, [&]() -> Status {
    const Result<Block> block = session->read_into(index, bytes_at(into, capacity));
    if (!block) return block.error();
    if (size != nullptr) *size = block->data.size();
    return Ok{};
  });
}

shardkeep_code shardkeep_restore(shardkeep_session* session, uint32_t first, uint32_t end,
                                 void* into, size_t capacity, size_t* size,
                                 shardkeep_error* error) {
  return on_session(session, buffer("into", into, capacity), error, [&] {
    RestoreOptions options{.first = first};
    if (end != SHARDKEEP_END) options.end = end;
    return hand_out(session->restore(bytes_at(into, capacity), std::move(options)), size);
  });
}

shardkeep_code shardkeep_append_batch(shardkeep_session* session, shardkeep_block* blocks,
                                      size_t count, shardkeep_error* error) {
  return on_batch(session, blocks, count, error, [&](std::span<shardkeep_block> given) {
    std::vector<BlockToAppend> batch;
    for (const shardkeep_block& block : given) {
      WriteOptions options = write_options(&block.options);
      batch.push_back(
          {bytes_at(block.data, block.size), std::move(options.name), options.critical});
    }
    Results<uint32_t> results = session->append_batch(std::move(batch));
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

shardkeep_code shardkeep_size(shardkeep_session* session, uint32_t* blocks, uint64_t* bytes,
                              shardkeep_error* error) {
  return on_session(session, kNothingElse, error, [&]() -> Status {
    if (session->process != process_id()) return inherited_error();
    if (blocks != nullptr) *blocks = session->size();
    if (bytes == nullptr) return Ok{};
    const auto infos = session->list();
    if (!infos) return infos.error();
    *bytes = 0;
    for (const BlockInfo& info : *infos) *bytes += info.size;
    return Ok{};
  });
}

shardkeep_code shardkeep_find(shardkeep_session* session, const char* name, uint32_t* index,
                              shardkeep_error* error) {
  return on_session(session, {"name", name != nullptr}, error,
                    [&] { return hand_out(session->find(name), index); });
}

shardkeep_code shardkeep_refresh(shardkeep_session* session, shardkeep_error* error) {
  return on_session(session, kNothingElse, error, [&] { return session->refresh(); });
}
