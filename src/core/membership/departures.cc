#include "core/membership/departures.h"

#include <algorithm>

#include "core/membership/tuning.h"

namespace shardkeep {

bool Departures::has_left(NodeId node, Revision named_at) const {
  return as_of_ > 0 && as_of_ >= named_at && !registered_.contains(node) && !membership_.find(node);
}

const std::string* Departures::name_if_it_keeps(NodeId node) const {
  const auto found = keepers_.find(node);
  return found == keepers_.end() ? nullptr : &found->second;
}

bool Departures::is_behind(const std::set<NodeId>& nodes, Revision named_at) const {
  if (as_of_ >= named_at && members_version_ == membership_.member_list().members_version()) {
    return false;
  }
  return std::ranges::any_of(nodes, [&](NodeId node) {
    return node != NodeId{} && !membership_.find(node) &&
           (!has_left(node, named_at) || keepers_.contains(node));
  });
}

Pending Departures::catch_up(std::function<void()> done) {
  is_wanted_ = true;
  if (!reading_) read();
  return on_read_.add([this, awaited = reads_begun_ + 1, done = std::move(done)]() mutable {
    if (reads_begun_ >= awaited && done) finish(done);
  });
}

Pending Departures::catch_up_with(const std::set<NodeId>& nodes, Revision named_at,
                                  std::function<void()> done) {
  return is_behind(nodes, named_at) ? catch_up(std::move(done)) : clock_.after({}, std::move(done));
}

void Departures::read() {
  const Time now = clock_.now();
  reading_ = clock_.after(std::max(next_read_at_, now) - now, [this] {
    is_wanted_ = false;
    ++reads_begun_;
    const MemberList& list = membership_.member_list();
    next_read_at_ = clock_.now() + kRecordsPausePerMember * std::ssize(list.by_name());
    reading_ = read_member_records(catalog_, [this, version = list.members_version()](auto all) {
      const Pending finished = std::move(reading_);
      if (all) {
        registered_.clear();
        keepers_.clear();
        for (const wire::Member& member : all->members) {
          if (!member.departed()) registered_.insert(NodeId{member.node()});
          if (keeps_its_fragments(member, membership_.epoch()))
            keepers_.emplace(NodeId{member.node()}, member.name());
        }
        as_of_ = all->as_of;
        members_version_ = version;
      }
      if (is_wanted_) read();
      on_read_.notify();
    });
  });
}

}  // namespace shardkeep
