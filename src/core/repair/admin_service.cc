#include "core/repair/admin_service.h"

#include <algorithm>
#include <set>

#include "core/membership/forget.h"
#include "core/repair/steward/safety.h"
#include "core/repair/tuning.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

void apply(const wire::Steer& steer, wire::RepairSettings& settings) {
  std::set<std::string> drained(settings.drained().begin(), settings.drained().end());
  if (steer.has_drain()) drained.insert(steer.drain());
  if (steer.has_undrain()) drained.erase(steer.undrain());
  settings.mutable_drained()->Assign(drained.begin(), drained.end());
  if (steer.has_paused()) settings.set_paused(steer.paused());
  if (steer.has_cap_bytes_per_s()) settings.set_cap_bytes_per_s(steer.cap_bytes_per_s());
  if (steer.has_unpaced()) settings.set_unpaced(steer.unpaced());
  if (steer.has_eager()) settings.set_eager(steer.eager());
  if (steer.has_min_idle_ms()) settings.set_min_idle_ms(steer.min_idle_ms());
}

std::vector<std::string> names_to_forget(const wire::Steer& steer) {
  std::vector<std::string> names(steer.forget_too().begin(), steer.forget_too().end());
  names.insert(names.begin(), steer.forget());
  return names;
}

}  // namespace

void AdminService::handle(const wire::Steer& steer, Responder respond) {
  if (const auto refusal = refusal_of(steer)) return respond(*refusal, {});
  const uint64_t number = ++changes_begun_;
  std::optional<Revision> fence;
  if (steer.unless_changed_after() != 0) fence = steer.unless_changed_after();
  const auto done = [this, number, fence, respond = std::move(respond)](const Status& status) {
    const auto finished = changes_.extract(number);
    if (!status && !status.is(ErrorCode::kFenced)) {
      const bool is_heard = status.is(ErrorCode::kInvalid);
      return respond(reply_of(is_heard ? wire::Reply::INVALID : wire::Reply::UNAVAILABLE,
                              status.error().message),
                     {});
    }
    wire::Reply reply = reply_of(status ? wire::Reply::OK : wire::Reply::CONFLICT);
    if (fence) *reply.mutable_members() = membership_.list();
    respond(reply, {});
  };
  const auto edit = [steer](wire::ClusterSettings& settings) {
    apply(steer, *settings.mutable_repair());
  };
  if (!steer.has_forget()) {
    changes_[number] = membership_.change_settings(edit, done, fence);
    return;
  }
  std::vector<wire::Rumour> records;
  for (const std::string& name : names_to_forget(steer)) {
    records.push_back(membership_.member_list().find_name(name)->rumour);
  }
  changes_[number] = forget_members(peers_, catalog_, membership_, std::move(records), fence, done);
}

std::optional<wire::Reply> AdminService::refusal_of(const wire::Steer& steer) const {
  if (!membership_.ready() || changes_.size() >= kMaxSettingsChanges) {
    return reply_of(wire::Reply::UNAVAILABLE, "this node is starting or busy; ask another");
  }
  if (steer.has_forget()) {
    const auto is_known = [this](const std::string& name) {
      return membership_.member_list().find_name(name) != nullptr;
    };
    if (std::ranges::all_of(names_to_forget(steer), is_known)) return std::nullopt;
    return reply_of(wire::Reply::INVALID, "only a member can be forgotten");
  }
  const auto& drained = membership_.settings().repair().drained();
  const auto is_unknown = [&](const std::string& name) {
    return nodes_called(name, membership_).empty() && std::ranges::count(drained, name) == 0;
  };
  if ((steer.has_drain() && is_unknown(steer.drain())) ||
      (steer.has_undrain() && is_unknown(steer.undrain()))) {
    return reply_of(wire::Reply::INVALID,
                    "no node or rack has that name; `shardkeep status` lists them");
  }
  const auto is_meant = [&](NodeId node) {
    const wire::Member& member = membership_.find(node)->member();
    return member.name() == steer.drain() || member.rack() == steer.drain();
  };
  if (steer.has_drain() && !std::ranges::all_of(nodes_called(steer.drain(), membership_), is_meant))
    return reply_of(wire::Reply::INVALID, "that is a zone: drain each of its racks");
  if (steer.has_drain() && drained.size() >= kMaxDrained) {
    return reply_of(wire::Reply::INVALID,
                    "too many names are drained; undrain those that are gone");
  }
  return std::nullopt;
}

}  // namespace shardkeep::repair
