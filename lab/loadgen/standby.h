// Follows a session and keeps its critical blocks, as docs/guides/failover.md describes. After the
// takeover, it stands in for the stream of those blocks.
#pragma once

#include <deque>
#include <map>

#include "real_backend.h"

namespace shardkeep::load {

// It must last as long as the backend runs.
class Standby {
 public:
  Standby(RealBackend& backend, const std::string& name, uint32_t largest_block_bytes);

  // Stops following, and fixes which blocks the new owner needs. The history gets all of them, held
  // or fetched, so the checker judges the held ones as it would a stream's.
  OwnedSession::StreamRunner hand_over(OpenSession owner);

 private:
  struct Held {
    Buffer buffer;
    BlockInfo info;
    ContentId content = 0;
  };
  struct Fetch {
    Session from;
    std::deque<uint32_t> indexes;
    Callback<Ok> done;
    int reading = 0;
    Status outcome = Ok{};
  };

  void follow();
  void catch_up();
  std::deque<uint32_t> keep_only_current(const Session& session);
  void fetch_more(const std::shared_ptr<Fetch>& fetch);

  RealBackend& backend_;
  const uint32_t largest_block_bytes_;
  std::optional<Session> reader_;  // It stays open, so that the resume starts from its list.
  Call waiting_;
  bool is_following_ = true;
  std::map<uint32_t, Held> held_;  // By index.
};

}  // namespace shardkeep::load
