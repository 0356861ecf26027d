// Where the thread that reads a client's connection meets the event loop. The loop says where
// payloads belong, and takes the replies that are whole.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "io/net/frame_reader.h"
#include "wire/transport.h"

namespace shardkeep::net {

class ReplyInbox {
 public:
  struct Arrival {
    FramePrefix prefix;
    wire::Reply reply;
    bool has_landed;
  };

  // These are for the loop. A payload lands only if its reply is OK, and it fills the buffer.
  void expect(uint64_t call_id, CallBuffers buffers);
  // Does nothing and returns false if the call's payload is landing right now.
  [[nodiscard]] bool try_to_abandon(uint64_t call_id);
  // No other thread may be using the reader.
  void abandon(uint64_t call_id, FrameReader& reader);
  std::optional<Arrival> take();

  // These are for the thread that has the reader. The first returns whether the header is well
  // formed.
  bool on_header(FrameReader& reader);
  void on_frame_end(const FramePrefix& prefix, Time arrived);

  // What a worker could read before it needs the loop: the large payloads that are expected, or
  // nothing if the loop has many replies to take.
  size_t bytes_for_a_worker() const;

 private:
  void erase(uint64_t call_id);

  wire::Reply reply_;  // The one that is being read.

  mutable std::mutex mutex_;  // Guards what follows.
  std::map<uint64_t, CallBuffers> expected_;
  size_t large_bytes_ = 0;
  CallBuffers* landing_ = nullptr;
  std::deque<Arrival> arrivals_;
};

}  // namespace shardkeep::net
