// Keeps a session's count of lost blocks on all holders of its open extent, so that `status` still
// shows it between the failure of one steward and the first scan of the next.
//
// A steward tells the holders when it has counted lost blocks. Each holder keeps a note of that,
// and asks the current steward for a newer count until the answer is 0. Only reports use the notes.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

void tell_holders_of_loss(RepairContext& ctx, const wire::Manifest& manifest, uint32_t blocks);

class LossNotes {
 public:
  explicit LossNotes(RepairContext& ctx) : ctx_(ctx) {}

  void hear(const wire::Loss& loss);
  std::optional<uint32_t> lost_blocks(const wire::Manifest& manifest) const;
  void report(wire::RepairReport& report) const;

 private:
  struct Note {
    SessionId id{};
    uint32_t blocks = 0;
    bool is_confirmed = true;  // A steward has answered the last question.
    Pending call;
  };

  void check_later();
  void check();
  const wire::Manifest* manifest_of(const std::string& session, const Note& note) const;

  RepairContext& ctx_;
  std::map<std::string, Note> notes_;  // Only of sessions that are held here.
  Pending timer_;                      // Set while there are notes.
};

// Adds an entry to the report's `losses`, unless it has too many already.
void add_loss(wire::RepairReport& report, SessionId session, uint32_t blocks);

}  // namespace shardkeep::repair
