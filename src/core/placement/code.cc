#include "core/placement/code.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <set>
#include <tuple>

#include "wire/extent.h"

namespace shardkeep {
namespace {

uint32_t max_k_of(const wire::ClusterSettings& settings) {
  return settings.max_k() == 0 ? kDefaultMaxK : settings.max_k();
}

uint32_t critical_parity_of(const wire::ClusterSettings& settings) {
  return settings.critical_parity() == 0 ? tolerance_of(settings) + 1 : settings.critical_parity();
}

// Allows k = 1, which is plain replication, only below the default tolerance. An operator who
// lowers the tolerance has few machines.
uint32_t min_k_of(const wire::ClusterSettings& settings) {
  return std::min(max_k_of(settings), tolerance_of(settings) < kDefaultTolerance ? 1U : 3U);
}

// Extra slots let a session be written through as many failures as its critical blocks can be read
// through, without a roll and so without etcd. They are left out if they would take the racks that
// repair needs after those failures.
uint32_t extra_slots_for(const wire::Code& code, int racks) {
  const auto failures = static_cast<int>(code.critical_parity());
  const int room = std::min(racks - failures, kMaxNewSlots) - width_of(code);
  return std::clamp(room, 0, failures - static_cast<int>(code.tolerance()));
}

}  // namespace

// Two data fragments take one slot less than three, and the majority of the slots is the same. It
// must not shrink, because a rollback of etcd relies on it (R8).
wire::ClusterSettings with_narrowest_code(wire::ClusterSettings settings) {
  if (min_k_of(settings) == 3) settings.set_max_k(2);
  return settings;
}

Status validate(const wire::ClusterSettings& settings) {
  const uint64_t tolerance = tolerance_of(settings);
  if (max_k_of(settings) + 2 * tolerance > kMaxNewSlots) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("max_k plus twice the tolerance must be at most {}", kMaxNewSlots)};
  }
  if (critical_parity_of(settings) < tolerance || critical_parity_of(settings) > 2 * tolerance) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("with a tolerance of {0}, critical_parity must be from {0} to {1}",
                             tolerance, 2 * tolerance)};
  }
  return Ok{};
}

Status check_expected(const wire::ClusterSettings& expected, const wire::ClusterSettings& actual) {
  for (const auto& [name, given, fixed] :
       {std::tuple("tolerance", expected.tolerance(), tolerance_of(actual)),
        std::tuple("max_k", expected.max_k(), max_k_of(actual)),
        std::tuple("critical_parity", expected.critical_parity(), critical_parity_of(actual))}) {
    if (given == 0 || given == fixed) continue;
    return Error{ErrorCode::kInvalid,
                 fmt::format("the setting `{}` is {}, but the cluster was founded with {}, which "
                             "cannot be changed: mend the setting, or remove it",
                             name, given, fixed)};
  }
  return Ok{};
}

uint32_t tolerance_of(const wire::ClusterSettings& settings) {
  return settings.tolerance() == 0 ? kDefaultTolerance : settings.tolerance();
}

int fewest_racks(const wire::ClusterSettings& settings) {
  return static_cast<int>(min_k_of(settings) + 2 * tolerance_of(settings));
}

int fewest_racks_to_go_on(const wire::ClusterSettings& settings) {
  return fewest_racks(with_narrowest_code(settings)) - static_cast<int>(tolerance_of(settings));
}

wire::ClusterSettings settings_for_extents(const wire::ClusterSettings& settings, int racks_left,
                                           int racks_ever) {
  const int fewest = fewest_racks(settings);
  return racks_left < fewest && racks_ever >= fewest ? with_narrowest_code(settings) : settings;
}

wire::ClusterSettings settings_for_extents(const wire::Members& members) {
  const auto& drained = members.settings().repair().drained();
  std::set<std::string_view> racks;
  for (const auto& entry : members.entries()) {
    const wire::Member& member = entry.member();
    if (std::ranges::count(drained, member.name()) + std::ranges::count(drained, member.rack()) ==
        0)
      racks.insert(member.rack());
  }
  return settings_for_extents(members.settings(), static_cast<int>(racks.size()),
                              static_cast<int>(members.racks_ever()));
}

std::optional<wire::Code> code_for(const wire::ClusterSettings& settings, int racks) {
  if (!validate(settings) || racks < fewest_racks(settings)) return std::nullopt;
  const uint32_t tolerance = tolerance_of(settings);
  wire::Code code;
  code.set_k(std::min(max_k_of(settings), racks - 2 * tolerance));
  code.set_tolerance(tolerance);
  code.set_critical_parity(critical_parity_of(settings));
  // A bulk record's header must survive `tolerance` failures even if its bytes do not. Otherwise it
  // leaves a gap in the log, and the critical blocks before the gap read as lost (R9). With k = 1
  // that takes one more copy.
  code.set_bulk_parity(code.k() == 1 ? tolerance : std::max(1U, tolerance - 1));
  code.set_extra_slots(extra_slots_for(code, racks));
  return code;
}

std::optional<wire::Code> code_for_zones(const wire::ClusterSettings& settings,
                                         std::span<const int> racks_by_zone) {
  const auto fits = [&](const wire::Code& code) {
    int slots = 0;
    for (const int racks : racks_by_zone) slots += std::min<int>(racks, code.bulk_parity());
    return width_of(code) <= slots;
  };
  int racks = std::reduce(racks_by_zone.begin(), racks_by_zone.end());
  std::optional<wire::Code> code = code_for(settings, racks);
  if (!code || racks_by_zone.size() < kZonesThatTolerateOne) return code;
  while (code && !fits(*code)) code = code_for(settings, --racks);
  if (!code) code = code_for(with_narrowest_code(settings), racks);
  return code && fits(*code) ? code : std::nullopt;
}

int racks_counted_in_a_zone(const wire::ClusterSettings& settings, size_t zones) {
  const auto narrowest = code_for(settings, fewest_racks(settings));
  if (!narrowest || zones < kZonesThatTolerateOne) return std::numeric_limits<int>::max();
  return static_cast<int>(zone_limit_of(*narrowest));
}

bool could_lose_a_zone(const wire::Extent& open, int votes) {
  return votes - static_cast<int>(zone_limit_of(open.code())) >= majority_of(open);
}

}  // namespace shardkeep
