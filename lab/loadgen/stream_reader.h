// Reads a stream to its end, and checks and records every block.
#pragma once

#include <map>
#include <mutex>

#include "real_backend.h"

namespace shardkeep::load {

class StreamReader : public std::enable_shared_from_this<StreamReader> {
 public:
  using Done = std::function<void()>;

  // Fixes which blocks will be read. With `keep`, all stay in memory until the stream has ended.
  StreamReader(RealBackend& backend, OpenSession handle, Blocks which, bool keep);

  void run(Done done);

 private:
  // Shared with the client's thread, which asks for them.
  struct Buffers {
    std::mutex mutex;
    std::multimap<uint32_t, Buffer> by_index;
  };

  BlockStream open(OpenSession& handle, Blocks which);
  void ask();
  void record(const Block& block, ContentId content, Time time);

  RealBackend& backend_;
  const bool keep_;
  std::shared_ptr<Buffers> held_ = std::make_shared<Buffers>();
  CallId call_;
  BlockStream stream_;
  Done done_;
};

}  // namespace shardkeep::load
