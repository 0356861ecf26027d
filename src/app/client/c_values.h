// Converts arguments and outcomes between C and C++, for the calls that block and those that do
// not.
#pragma once

#include <algorithm>
#include <exception>
#include <utility>

#include "app/client/engine.h"
#include "app/client/queued_writes.h"
#include "shardkeep.h"
#include "shardkeep/client.h"

struct shardkeep_client : shardkeep::Client {};  // NOLINT: named as in C.
struct shardkeep_session : shardkeep::Session {  // NOLINT: named as in C.
  pid_t process = shardkeep::process_id();
  std::shared_ptr<shardkeep::QueuedWrites> queued = std::make_shared<shardkeep::QueuedWrites>();
};

namespace shardkeep::for_c {

inline constexpr uint64_t kLongestTtlMs = uint64_t{100} * 365 * 86'400'000;

inline shardkeep_code code_of(ErrorCode code) {
  return static_cast<shardkeep_code>(static_cast<int>(code) + 1);
}
static_assert(static_cast<int>(ErrorCode::kConflict) + 1 == SHARDKEEP_CONFLICT);

inline shardkeep_code report(shardkeep_error* to, shardkeep_code code, std::string_view message) {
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

inline Needed buffer(const char* name, const void* data, size_t size) {
  return {name, data != nullptr || size == 0};
}

// The message of a call that has succeeded.
inline const char* remark_on(const Ok& /*success*/) { return ""; }
inline const char* remark_on(const Truncation& truncation) {
  return truncation.is_protected
             ? ""
             : "unprotected: blocks that are back in the critical window survive only what bulk "
               "blocks do, until `shardkeep_await_protection` succeeds";
}

// No exception may reach C. One can come after a write has started, which is then in doubt.
template <typename Body>
shardkeep_code run(shardkeep_error* error, std::initializer_list<Needed> pointers, Body body) {
  try {
    for (const Needed& pointer : pointers) {
      if (pointer.is_given) continue;
      return report(error, SHARDKEEP_INVALID, std::string(pointer.name) + " must not be NULL");
    }
    const auto status = body();
    if (status) return report(error, SHARDKEEP_OK, remark_on(*status));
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

inline std::span<shardkeep_block> blocks_at(shardkeep_block* first, size_t count) {
  return {first, first == nullptr ? 0 : count};
}

inline Status check_data(std::span<const shardkeep_block> blocks) {
  for (const shardkeep_block& block : blocks) {
    if (block.data != nullptr || block.size == 0) continue;
    return Error{ErrorCode::kInvalid, "a block's data must not be NULL"};
  }
  return Ok{};
}

template <typename Options>
Options or_defaults(const Options* options) {
  return options == nullptr ? Options{} : *options;
}

inline std::string text(const char* given) { return given == nullptr ? "" : given; }

inline shardkeep_claim claim_of(const std::string& owner, uint64_t generation) {
  shardkeep_claim claim{.owner = {}, .generation = generation};
  owner.copy(claim.owner, sizeof claim.owner - 1);
  return claim;
}

inline CreateOptions create_options(const shardkeep_create_options* options, const char* owner) {
  const shardkeep_create_options given = or_defaults(options);
  return {.critical_first = given.critical_first,
          .critical_last = given.critical_last,
          .ttl = std::chrono::milliseconds(std::min(given.ttl_ms, kLongestTtlMs)),
          .evictable = given.evictable,
          .owner = text(owner),
          .forkable = given.forkable};
}

inline shardkeep_snapshot snapshot_for_c(const Snapshot& snapshot) {
  shardkeep_snapshot converted{
      .session = {}, .id = snapshot.id, .label = {}, .blocks = snapshot.blocks};
  snapshot.session.copy(converted.session, sizeof converted.session - 1);
  snapshot.label.copy(converted.label, sizeof converted.label - 1);
  return converted;
}

inline Snapshot snapshot_in(const shardkeep_snapshot& given) {
  return {{std::begin(given.session), std::ranges::find(given.session, '\0')}, given.id};
}

inline Error no_snapshot_given() { return {ErrorCode::kInvalid, "snapshot must not be NULL"}; }

inline std::span<std::byte> bytes_at(void* data, size_t size) {
  return {static_cast<std::byte*>(data), size};
}

inline std::span<const std::byte> bytes_at(const void* data, size_t size) {
  return {static_cast<const std::byte*>(data), size};
}

inline WriteOptions write_options(const shardkeep_write_options* options) {
  const shardkeep_write_options given = or_defaults(options);
  WriteOptions converted{.name = text(given.name)};
  if (given.critical) converted.critical = true;
  return converted;
}

inline std::vector<BlockToAppend> to_append(std::span<const shardkeep_block> blocks) {
  std::vector<BlockToAppend> converted;
  for (const shardkeep_block& block : blocks) {
    WriteOptions options = write_options(&block.options);
    converted.push_back(
        {bytes_at(block.data, block.size), std::move(options.name), options.critical});
  }
  return converted;
}

inline Result<Commit> to_commit(uint32_t truncate, std::span<const shardkeep_block> writes,
                                std::span<const shardkeep_block> appends) {
  if (const Status has_data = check_data(writes); !has_data) return has_data.error();
  if (const Status has_data = check_data(appends); !has_data) return has_data.error();
  Commit changes{.appends = to_append(appends)};
  if (truncate != SHARDKEEP_END) changes.truncate = truncate;
  for (const shardkeep_block& block : writes) {
    const WriteOptions options = write_options(&block.options);
    if (!options.name.empty()) return Error{ErrorCode::kInvalid, "a commit names only its appends"};
    changes.writes.push_back({block.index, bytes_at(block.data, block.size), options.critical});
  }
  return changes;
}

inline Result<Truncation> hand_out_indexes(const Result<Committed>& committed,
                                           std::span<shardkeep_block> appends) {
  if (!committed) return committed.error();
  for (size_t at = 0; at < appends.size(); ++at) appends[at].index = committed->indexes[at];
  return Truncation{{}, committed->is_protected};
}

inline ResumeOptions resume_options(const char* owner, uint64_t if_generation) {
  return {text(owner), if_generation == 0 ? std::nullopt : std::optional(if_generation)};
}

inline void hand_out_rival(const Result<Session>& resumed, shardkeep_claim* found) {
  if (found == nullptr || !resumed.is(ErrorCode::kConflict)) return;
  *found = claim_of(resumed.error().claim->owner, resumed.error().claim->generation);
}

inline Status hand_out_session(Result<Session> opened, shardkeep_session** session) {
  if (!opened) return opened.error();
  *session = new shardkeep_session{*std::move(opened)};
  return Ok{};
}

inline Status hand_out_size(const Result<Block>& block, size_t* size) {
  return block ? hand_out(Result<size_t>(block->data.size()), size) : block.error();
}

inline Status hand_out_sizes(const shardkeep_session& session, uint32_t* blocks, uint64_t* bytes) {
  if (session.process != process_id()) return inherited_error();
  if (blocks != nullptr) *blocks = session.size();
  if (bytes == nullptr) return Ok{};
  const auto infos = session.list();
  if (!infos) return infos.error();
  *bytes = 0;
  for (const BlockInfo& info : *infos) *bytes += info.size;
  return Ok{};
}

inline Status hand_out_changes(const Result<std::optional<Changes>>& found,
                               void (*each)(uint32_t index, void* context), void* context,
                               shardkeep_changes* changes) {
  if (!found) return found.error();
  if (!*found) return Ok{};
  const auto& [length, indexes] = **found;
  *changes = {true, length, static_cast<uint32_t>(indexes.size())};
  for (const uint32_t index : indexes) {
    if (each != nullptr) each(index, context);
  }
  return Ok{};
}

inline RestoreOptions restore_options(uint32_t first, uint32_t end) {
  return {first, end == SHARDKEEP_END ? std::nullopt : std::optional(end)};
}

inline SnapshotOptions snapshot_options(const char* label, uint32_t keep_last) {
  return {text(label), keep_last == 0 ? std::nullopt : std::optional(keep_last)};
}

inline Status hand_out_snapshot(const Result<Snapshot>& taken, shardkeep_snapshot* snapshot) {
  if (!taken) return taken.error();
  *snapshot = snapshot_for_c(*taken);
  return Ok{};
}

}  // namespace shardkeep::for_c
