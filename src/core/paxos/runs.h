// Which of an extent's records are in its log.
//
// Several records can have the same number, under different ballots, and at most one of them is in
// the log. A mark names only the last run of records, and the first record of each run names the
// run before it. A mark therefore has the same size however often the session has changed hands.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "wire/message.pb.h"

namespace shardkeep {

// The links that have been seen. The marks that are passed in must have been accepted by a
// majority.
class Runs {
 public:
  // Takes the header's link, if it has one. An owner writes only after the mark that it took over
  // has been chosen, so a link is true even if its own record never entered the log.
  void learn(const wire::RecordHeader& header);

  // Whether it is known yet which record with that number is in the log.
  bool covers(const wire::Mark& chosen, uint32_t number) const;
  bool includes(const wire::Mark& chosen, RecordId record) const;
  // Whether the record can never enter the log.
  bool excludes_for_good(const wire::Mark& chosen, RecordId record) const;

 private:
  struct Run {
    Ballot ballot{};
    uint32_t end = 0;
  };

  std::optional<Ballot> ballot_at(const wire::Mark& chosen, uint32_t number) const;

  std::map<uint32_t, Run> by_start_;
};

}  // namespace shardkeep
