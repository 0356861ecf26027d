#include "sim/model/snapshot_list.h"

#include <algorithm>
#include <utility>

namespace shardkeep::sim {

bool SnapshotList::Taken::may_be_beside(const Taken& other) const {
  return !is_refused && std::ranges::find_first_of(creators, other.creators) != creators.end();
}

void SnapshotList::begin(const std::string& label, std::set<CallNumber> creators,
                         uint32_t keep_last) {
  taken_[label] = {std::move(creators), keep_last, now()};
}

bool SnapshotList::confirm(const std::string& label) {
  Taken& taken = taken_.at(label);
  taken.listed_by = std::min(taken.listed_by, now());
  for (auto& [its_label, old] : taken_) {
    if (has_pushed_out(taken, old)) note_gone(its_label);
  }
  return !taken.is_refused;
}

bool SnapshotList::refuse(const std::string& label) {
  taken_.at(label).is_refused = true;
  return taken_.at(label).listed_by == kNever;
}

void SnapshotList::take_again(const std::string& label, const std::string& first) {
  auto entry = taken_.extract(label);
  entry.key() = first;
  const Taken& old = taken_.insert(std::move(entry)).position->second;
  taken_[label] = {old.creators, old.keep_last, old.began};
  taken_[label].listed_after.insert(&old);
  note_gone(first);
}

void SnapshotList::note_gone(const std::string& label) {
  Taken& taken = taken_.at(label);
  taken.gone_by = std::min(taken.gone_by, now());
}

bool SnapshotList::may_be_dropped(const std::string& label) const {
  const Taken& taken = taken_.at(label);
  const auto pushes_it_out = [&](const auto& entry) { return may_push_out(entry.second, taken); };
  return taken.drops > 0 || is_dropped(label) || std::ranges::any_of(taken_, pushes_it_out);
}

// Whether `keep_last` others may have been newer when that call took effect.
bool SnapshotList::may_push_out(const Taken& trimming, const Taken& old) const {
  if (trimming.keep_last == 0 || &trimming == &old || !trimming.may_be_beside(old) ||
      trimming.precedes(old)) {
    return false;
  }
  const auto may_be_newer = [&](const auto& entry) {
    const Taken& other = entry.second;
    return &other != &old && other.may_be_beside(old) && !other.precedes(old) &&
           !trimming.precedes(other) && other.gone_by > trimming.began;
  };
  return std::cmp_greater_equal(std::ranges::count_if(taken_, may_be_newer), trimming.keep_last);
}

// One that an earlier `keep_last` has dropped counts too, since that has also dropped `old`.
bool SnapshotList::has_pushed_out(const Taken& trimming, const Taken& old) const {
  if (trimming.keep_last == 0 || trimming.creators.size() != 1) return false;
  const auto is_earlier = [&](const Taken& other) {
    return other.creators == trimming.creators && other.precedes(trimming);
  };
  const auto is_between = [&](const auto& entry) {
    return is_earlier(entry.second) && old.precedes(entry.second) && entry.second.drops == 0;
  };
  return is_earlier(old) &&
         std::cmp_greater_equal(std::ranges::count_if(taken_, is_between) + 1, trimming.keep_last);
}

std::string SnapshotList::judge(const std::vector<std::string>& listed, CallNumber creator,
                                Tick since) const {
  for (auto label = listed.begin(); label != listed.end(); ++label) {
    if (!taken_.contains(*label)) return "nobody has taken " + *label;
    const Taken& taken = taken_.at(*label);
    if (!taken.creators.contains(creator)) return *label + " is another session's";
    if (taken.is_refused) return *label + " was refused";
    if (taken.gone_by < since) return *label + " had gone";
    for (auto earlier = listed.begin(); earlier != label; ++earlier) {
      if (*earlier == *label || taken.precedes(taken_.at(*earlier)))
        return *label + " is out of order";
    }
  }
  for (const auto& [label, taken] : taken_) {
    const bool is_owed = taken.creators == std::set{creator} && taken.listed_by < since;
    if (is_owed && std::ranges::count(listed, label) == 0 && !may_be_dropped(label))
      return label + " is missing";
  }
  return "";
}

void SnapshotList::learn(const std::vector<std::string>& listed) {
  for (auto label = listed.begin(); label != listed.end(); ++label) {
    for (auto earlier = listed.begin(); earlier != label; ++earlier)
      taken_.at(*label).listed_after.insert(&taken_.at(*earlier));
    std::ignore = confirm(*label);
  }
}

void SnapshotList::reset_to(const std::set<std::string>& listed) {
  for (auto& [label, taken] : taken_) {
    taken.keep_last = 0;
    taken.drops = listed.contains(label) ? 0 : 1;
    taken.gone_by = listed.contains(label) ? kNever : now();
    if (listed.contains(label)) taken.listed_by = std::min(taken.listed_by, now());
  }
}

}  // namespace shardkeep::sim
