#include "core/holder/marked_records.h"

#include <algorithm>
#include <vector>

#include "core/paxos/mark.h"
#include "wire/extent.h"
#include "wire/fingerprint.h"

namespace shardkeep {
namespace {

// As many as an owner has in flight.
constexpr uint32_t kFingerprintsOnEachSide = 1024;

// The mark's runs, latest first, back to that number or to the first link that the slot lacks.
std::vector<wire::Run> runs_back_to(Storage& store, HoldingKey key, const wire::Mark& mark,
                                    uint32_t number) {
  std::vector runs{mark.last_run()};
  while (runs.back().start() > number) {
    const auto first = store.header(key, {runs.back().start(), Ballot{runs.back().ballot()}});
    if (!first || !first->has_previous_run() || !is_well_formed(*first)) break;
    runs.push_back(first->previous_run());
  }
  return runs;
}

}  // namespace

void erase_abandoned(Storage& store, HoldingKey key, const wire::Mark& mark,
                     const wire::Release& release) {
  std::set<RecordId> records;
  for (const auto& record : release.abandoned()) records.insert(id_of(record));
  if (!records.empty() && mark.ballot() >= release.overrules_below()) {
    const std::vector<wire::Run> runs = runs_back_to(store, key, mark, records.begin()->number);
    std::erase_if(records, [&](RecordId record) {
      const auto run =
          std::ranges::lower_bound(runs, record.number, std::greater(), &wire::Run::start);
      // Without the link, only a sender that has seen a chosen mark can tell.
      return run == runs.end() ? !release.has_overrules_below() : includes(*run, record);
    });
  }
  store.erase_records(key, records);
}

void erase_strays(Storage& store, HoldingKey key, const wire::Mark& mark,
                  const wire::Fingerprints& of_the_log) {
  const std::optional<RecordId> last = store.find(key)->last_record();
  const uint64_t first = of_the_log.first();
  const uint64_t end =
      std::min<uint64_t>(first + of_the_log.values_size(), last ? uint64_t{last->number} + 1 : 0);
  std::set<RecordId> strays;
  for (uint64_t number = std::max<uint64_t>(first, length_of(mark)); number < end; ++number) {
    const RecordId id{static_cast<uint32_t>(number), Ballot{of_the_log.ballot()}};
    const uint32_t wanted = of_the_log.values(static_cast<int>(number - first));
    const auto header = wanted == 0 ? std::nullopt : store.header(key, id);
    if (header && fingerprint_of(*header) != wanted) strays.insert(id);
  }
  store.erase_records(key, strays);
}

wire::Fingerprints fingerprints_around(Storage& store, HoldingKey key, const wire::Mark& mark,
                                       RecordId record) {
  wire::Fingerprints around;
  const wire::Run run = runs_back_to(store, key, mark, record.number).back();
  if (!includes(run, record)) return around;
  around.set_ballot(run.ballot());
  around.set_first(record.number - std::min(record.number - run.start(), kFingerprintsOnEachSide));
  const uint32_t end = std::min(run.end(), record.number + kFingerprintsOnEachSide);
  for (uint32_t number = around.first(); number < end; ++number) {
    const auto header = store.header(key, {number, record.ballot});
    around.add_values(header ? fingerprint_of(*header) : 0);
  }
  return around;
}

}  // namespace shardkeep
