// Makes blocks of the critical window critical, if a truncation has had to leave them bulk because
// they were lost or the cluster was full. The log shows which those are, so the next owner goes on
// where this one has stopped.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/session/write/writer.h"

namespace shardkeep {

class Promoter {
 public:
  Promoter(Context& context, const Log& log, Reader& reader, Writer& writer);

  // Cheap enough to call for every acknowledgement.
  void on_progress();

 private:
  // A record that finds no room ends in a new ballot. That counts as a use, and would keep an idle
  // session from expiring or being evicted. So the next try waits for a reason.
  struct Shortage {
    uint64_t callers_writes = 0;
    uint64_t room_wanted = 0;  // On a slot. It grows when that much has proved too little.
    Duration patience{};       // Room may also appear on other nodes, or in a quota.
    Time next_blind_try{};
  };

  void note_shortage(size_t block_bytes);
  void retry_later();
  void retry();
  void look_for_room();
  void begin_pass();
  void promote_next();
  void submit(const Block& block, LogPlace place);
  void end_pass();

  Context& context_;
  const Log& log_;
  Reader& reader_;
  Writer& writer_;
  uint64_t truncations_seen_ = 0;
  uint32_t next_below_ = 0;  // A pass goes down from the last block.
  bool is_busy_ = false;
  bool needs_another_pass_ = false;
  int retries_ = 0;
  std::set<LogPlace> lost_for_good_;
  std::optional<Shortage> shortage_;
  std::vector<Pending> pings_;
  int slots_with_room_ = 0;
  Pending step_;
  std::shared_ptr<Promoter*> self_ = std::make_shared<Promoter*>(this);
};

}  // namespace shardkeep
