// Copies a whole session out of a cluster and into one, as a stream of bytes with its blocks, their
// names and classes, and its options. docs/internals/formats.md describes those bytes.
//
// The two functions at the end do it all, and call back on the caller's thread. The two classes are
// their steps, for asynchronous callers. Each takes one call at a time, and its first error ends
// it.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "shardkeep/client.h"

namespace shardkeep {

// Gives one version of the session, that of the first `next`, as a BlockStream does.
class Exporter {
 public:
  // `data` stays valid for as long as `owner` is kept.
  struct Piece {
    std::span<std::byte> data;
    std::shared_ptr<void> owner;
  };

  // Any handle will do, and a read-only one fences nobody. The timeout applies to each `next`.
  explicit Exporter(const Session& session, Timeout timeout = {});

  // The next bytes of the export, or no pieces after the last.
  Result<std::vector<Piece>> next();
  Call next_async(Callback<std::vector<Piece>> done);

  // The size of the whole export, once the first `next` has succeeded.
  uint64_t total_bytes() const;

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

struct ImportOptions {
  bool replace = false;  // As in PublishOptions.
  Timeout timeout = {};  // Applies to each step, which has a few MiB of blocks at most.
};

// Writes an export into a draft, which gets its name only once all of it has arrived undamaged.
class Importer {
 public:
  Importer(Client client, std::string name, ImportOptions options = {});

  // Takes the next bytes, which may end anywhere. Large pieces, such as 32 MiB, are the fastest.
  // Fails with kInvalid if they are damaged.
  Status write(std::span<const std::byte> data);
  Call write_async(std::span<const std::byte> data, Callback<Ok> done);

  // Publishes the session, and returns the handle that owns it. Fails with kInvalid if the export
  // was cut short. Only after kInDoubt may the session appear although the import has failed.
  Result<Session> finish();
  Call finish_async(Callback<Session> done);

  // Frees what an unfinished import has stored. Destroying it does so too, but does not wait.
  Status discard();
  Call discard_async(Callback<Ok> done);

 private:
  class Impl;
  std::shared_ptr<Impl> impl_;
};

// Takes the next bytes of an export whose whole size is `total_bytes`.
using ExportSink = std::function<Status(std::span<const std::byte> data, uint64_t total_bytes)>;
Status export_session(const Session& session, const ExportSink& write, Timeout timeout = {});

// Puts the next bytes of an export at the start of `into`, and returns how many, or 0 at the end.
using ImportSource = std::function<Result<size_t>(std::span<std::byte> into)>;
Result<Session> import_session(const Client& client, const std::string& name,
                               const ImportSource& read, ImportOptions options = {});

}  // namespace shardkeep
