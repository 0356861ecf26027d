// Makes blocks of the critical window critical, if a truncation has had to leave them bulk because
// they were lost or the cluster was full. The log shows which those are, so the next owner goes on
// where this one has stopped.
#pragma once

#include <set>

#include "core/session/write/writer.h"

namespace shardkeep {

class Promoter {
 public:
  Promoter(Context& context, const Log& log, Reader& reader, Writer& writer);

  // Cheap enough to call for every acknowledgement.
  void on_progress();

 private:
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
  Pending step_;
  std::shared_ptr<Promoter*> self_ = std::make_shared<Promoter*>(this);
};

}  // namespace shardkeep
