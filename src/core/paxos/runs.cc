#include "core/paxos/runs.h"

#include "core/paxos/mark.h"

namespace shardkeep {

void Runs::learn(const wire::RecordHeader& header) {
  if (!header.has_previous_run()) return;
  const wire::Run& run = header.previous_run();
  by_start_[run.start()] = {Ballot{run.ballot()}, run.end()};
}

std::optional<Ballot> Runs::ballot_at(const wire::Mark& chosen, uint32_t number) const {
  if (number >= length_of(chosen)) return std::nullopt;
  if (number >= chosen.last_run().start()) return Ballot{chosen.last_run().ballot()};
  auto after = by_start_.upper_bound(number);
  if (after == by_start_.begin()) return std::nullopt;
  const Run& run = (--after)->second;
  return number < run.end ? std::optional(run.ballot) : std::nullopt;
}

bool Runs::covers(const wire::Mark& chosen, uint32_t number) const {
  return ballot_at(chosen, number).has_value();
}

bool Runs::includes(const wire::Mark& chosen, RecordId record) const {
  return ballot_at(chosen, record.number) == record.ballot;
}

bool Runs::excludes_for_good(const wire::Mark& chosen, RecordId record) const {
  if (record.number >= length_of(chosen)) {
    return chosen.closed() || raw(record.ballot) < chosen.ballot();
  }
  return covers(chosen, record.number) && !includes(chosen, record);
}

}  // namespace shardkeep
