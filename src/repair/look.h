// The first half of a visit: finds the end of a session's log, takes a census, and makes sure that
// what seems to be missing was not merely overwritten meanwhile.
#pragma once

#include "repair/dossier.h"
#include "session/survey.h"

namespace shardkeep::repair {

class Look : public Operation {
 public:
  enum class End : uint8_t {
    kKnown,
    kUnreachable,  // For now. The findings cover the sealed extents only, as of the last seal.
    kLost,         // For good. Likewise.
  };

  // `done` gets kNotFound if the session is gone, and kUnavailable if its manifest has just
  // changed. With `settle` it first shuts out records that are not in the log.
  Look(Workshop& shop, Dossier& dossier, const ManifestRead& read, bool full, bool settle,
       Callback<Ok> done);

  bool is_full() const { return full_; }
  End end() const { return end_; }
  const wire::SessionView& view() const { return view_; }
  const wire::Mark& mark() const { return mark_; }
  Findings findings() const { return {view_.manifest(), census_, mark_, later_ ? *later_ : log()}; }

 private:
  const Log& log() const { return *dossier_.log; }
  void on_end(wire::Mark mark, End end);
  void on_census();
  void follow_demotions(uint32_t from);
  bool seems_short() const;
  void look_again();
  void check_manifest();
  void limit(std::function<void()> on_timeout);
  void conclude(Status status);

  Workshop& shop_;
  Dossier& dossier_;
  bool full_;
  Callback<Ok> done_;
  wire::SessionView view_;
  wire::Mark mark_;
  End end_ = End::kKnown;
  uint32_t records_seen_before_ = 0;
  Census census_;
  std::optional<Log> later_;
  std::optional<Survey> survey_;
  Pending step_;
  Pending deadline_;
};

}  // namespace shardkeep::repair
