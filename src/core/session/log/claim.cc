#include "core/session/log/claim.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/printable.h"
#include "shardkeep/types.h"
#include "wire/draft.h"
#include "wire/fork.h"
#include "wire/ownership.h"

namespace shardkeep::log_end {

// A recovery takes the handle out of the mark, and leaves the winners.
bool is_made_in(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& mark) {
  if (!claim.if_generation) return mark.owner() == raw(claim.handle);
  const auto& winners = mark.ownership().winners();
  return !winners.empty() && *winners.rbegin() == raw(claim.handle) &&
         generation_of(manifest, mark) == *claim.if_generation + 1;
}

bool may_take(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& mark) {
  if (is_given_up(manifest, mark)) return false;
  if (claim.only_fences || is_made_in(claim, manifest, mark)) return true;
  const uint64_t generation = generation_of(manifest, mark);
  return generation < kMaxGeneration && generation == claim.if_generation.value_or(generation);
}

void take(const Resume& claim, const wire::Manifest& manifest, wire::Mark& mark) {
  if (!claim.only_fences && !is_made_in(claim, manifest, mark)) {
    const uint64_t generation = generation_of(manifest, mark);
    // It is made anew to leave out unknown fields. Discarding them takes reflection, whose first
    // use costs a process 0.4 ms.
    wire::Ownership ownership;
    ownership.set_generation(generation + 1);
    ownership.set_label(claim.label);
    auto& winners = *ownership.mutable_winners() = mark.ownership().winners();
    if (claim.if_generation) winners.Add(raw(claim.handle));
    if (winners.size() > kMaxWinners) winners.erase(winners.begin());
    *mark.mutable_ownership() = std::move(ownership);
  }
  mark.set_owner(raw(claim.handle));
  mark.clear_compacting();
  mark.clear_tenure();
}

Standing standing_of(const Resume& claim, const wire::Manifest& manifest,
                     const wire::Mark& chosen) {
  const auto& winners = chosen.ownership().winners();
  if (chosen.owner() == raw(claim.handle) || std::ranges::count(winners, raw(claim.handle)) > 0) {
    return Standing::kWon;
  }
  const bool may_be_forgotten =
      claim.if_generation && winners.size() == kMaxWinners &&
      generation_of(manifest, chosen) > *claim.if_generation + kMaxWinners;
  return may_be_forgotten ? Standing::kUnknown : Standing::kRefused;
}

Error refusal_of(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& chosen) {
  const uint64_t generation = generation_of(manifest, chosen);
  if (generation == claim.if_generation.value_or(generation)) {
    return {ErrorCode::kInvalid, "the session has used up its generations: copy it to a new one"};
  }
  const std::string& label = chosen.ownership().label();
  const std::string owner = label.empty() ? "no owner" : "the owner '" + printable(label) + "'";
  return {.code = ErrorCode::kConflict,
          .message = fmt::format("the session has {} and generation {}, not {}", owner, generation,
                                 *claim.if_generation),
          .claim = std::make_shared<Claim>(
              Claim{std::string(public_name(manifest.name())), label, generation})};
}

}  // namespace shardkeep::log_end
