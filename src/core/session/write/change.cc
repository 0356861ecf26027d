#include "core/session/write/change.h"

#include <fmt/core.h>

#include "wire/extent.h"

namespace shardkeep {
namespace {

using Kind = Change::Kind;

// A commit begins only in the first half of an extent's records (Limits), and stays in that extent.
static_assert(kMaxCommitChanges <= kMaxExtentRecords / 4);

Change refused(std::string why) { return {.refusal = Error{ErrorCode::kInvalid, std::move(why)}}; }

}  // namespace

size_t Change::bytes() const {
  size_t sum = 0;
  for (const Change& record : records()) sum += record.data.size();
  return sum;
}

bool Change::has_blocks() const {
  const Kind last = records().back().kind;
  return last == Kind::kAppend || last == Kind::kOverwrite;
}

Change change_of(const Commit& commit) {
  const size_t count = (commit.truncate ? 1 : 0) + commit.writes.size() + commit.appends.size();
  if (count == 0) return {.kind = Kind::kCommit, .parts = {{.kind = Kind::kNothing}}};
  if (const Status fits = check_commit_limits(count, 0); !fits)
    return refused(fits.error().message);
  Change change{.kind = Kind::kCommit};
  change.parts.reserve(count);
  if (commit.truncate) change.parts.push_back({Kind::kTruncate, *commit.truncate});
  for (const auto& [index, data, critical] : commit.writes) {
    change.parts.push_back({Kind::kOverwrite, index, data, critical});
  }
  for (const auto& [data, name, critical] : commit.appends) {
    change.parts.push_back({Kind::kAppend, 0, data, critical, name});
  }
  for (const Change& part : change.parts) {
    if (const Status fits = check_sizes(part); !fits) return refused(fits.error().message);
  }
  const Status fits = check_commit_limits(count, change.bytes());
  return fits ? std::move(change) : refused(fits.error().message);
}

Status check_commit_limits(size_t changes, size_t bytes) {
  if (changes > kMaxCommitChanges) {
    return Error{ErrorCode::kInvalid, fmt::format("a commit has at most {} changes, not {}",
                                                  kMaxCommitChanges, changes)};
  }
  if (bytes <= kMaxCommitBytes) return Ok{};
  return Error{ErrorCode::kInvalid, fmt::format("a commit has at most {} bytes (1 GiB), not {}",
                                                kMaxCommitBytes, bytes)};
}

Status check_sizes(const Change& change) {
  if (change.data.size() > kMaxBlockBytes) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("a block has at most {} bytes, not {}: `extend` splits larger data",
                             kMaxBlockBytes, change.data.size())};
  }
  if (change.name.size() > kMaxNameBytes) {
    return Error{ErrorCode::kInvalid, fmt::format("a name has at most {} bytes", kMaxNameBytes)};
  }
  return Ok{};
}

}  // namespace shardkeep
