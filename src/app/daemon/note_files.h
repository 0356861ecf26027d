// The files in which a node keeps notes (core/server/identity.h). A thread of their own writes
// them, so a disk that is slow, full or broken delays no request. Each has a checksum, and after a
// power cut it is as it was before a write or after it.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <thread>

#include "shardkeep/result.h"

namespace shardkeep {

class NoteFiles {
 public:
  explicit NoteFiles(std::filesystem::path folder);
  NoteFiles(const NoteFiles&) = delete;
  NoteFiles& operator=(const NoteFiles&) = delete;
  // Gives the disk a few seconds to take what is left.
  ~NoteFiles();

  // Empty if the file is missing or damaged.
  std::string read(const std::string& name) const;
  // Only the latest bytes of each name wait. They are tried again until they have been written.
  void write(const std::string& name, std::string bytes);
  // Why a note has not been written, if that has failed or is taking long.
  Status state() const;

 private:
  struct Queue;

  const std::shared_ptr<Queue> queue_;  // A thread that the disk holds up outlives this object.
  std::thread thread_;
};

}  // namespace shardkeep
