// Takes a handle's snapshots (F1). They are listed one at a time, in the order of their marks.
#pragma once

#include <list>

#include "core/session/context/doubt.h"
#include "core/session/read/reader.h"
#include "shardkeep/snapshot.h"

namespace shardkeep {

class SnapshotTaker {
 public:
  SnapshotTaker(Context& context, Log& log, Reader& reader)
      : context_(context), log_(log), reader_(reader) {}

  // The log must have been confirmed since the caller's call began. It has no deadline of its own.
  [[nodiscard]] Pending take(const SnapshotOptions& options, Doubt& doubt, Callback<Snapshot> done);

 private:
  class Take;

  Context& context_;
  Log& log_;
  Reader& reader_;
  std::list<Take*> line_;
};

// Such a request is not sent, since a repeat of it could go out with a later token, and succeed.
Error read_only_token_error();

// What callers see of one of the manifest's snapshots.
Snapshot describe(const wire::Manifest& manifest, const wire::Snapshot& snapshot);

}  // namespace shardkeep
