// Reads a stream to its end, and checks and records every block.
#pragma once

#include <map>
#include <mutex>

#include "context.h"

namespace shardkeep::load {

class Streamer : public std::enable_shared_from_this<Streamer> {
 public:
  using Done = std::function<void(Time)>;

  // Fixes which blocks will be read. With `keep`, all stay in memory until the stream has ended.
  Streamer(Context& context, Handle handle, Blocks which, bool keep);

  void run(Done done);

 private:
  // Shared with the client's thread, which asks for them.
  struct Places {
    std::mutex mutex;
    std::multimap<uint32_t, Buffer> by_index;
  };

  BlockStream open(Handle& handle, Blocks which);
  void ask();
  void take(const Block& block, Time time);

  Context& context_;
  const bool keep_;
  std::shared_ptr<Places> places_ = std::make_shared<Places>();
  CallId call_;
  BlockStream stream_;
  Done done_;
};

}  // namespace shardkeep::load
