#include "core/repair/admin_service.h"

#include <algorithm>
#include <set>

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

}  // namespace

void AdminService::handle(const wire::Steer& steer, Responder respond) {
  if (const auto refusal = refusal_of(steer)) return respond(*refusal, {});
  const uint64_t number = ++changes_begun_;
  std::optional<Revision> fence;
  if (steer.unless_changed_after() != 0) fence = steer.unless_changed_after();
  const auto done = [this, number, fence, respond = std::move(respond)](const Status& status) {
    const auto finished = changes_.extract(number);
    if (!status && !status.is(ErrorCode::kFenced)) {
      return respond(reply_of(wire::Reply::UNAVAILABLE, status.error().message), {});
    }
    wire::Reply reply = reply_of(status ? wire::Reply::OK : wire::Reply::CONFLICT);
    if (fence) *reply.mutable_members() = membership_.list();
    respond(reply, {});
  };
  const auto edit = [steer](wire::ClusterSettings& settings) {
    apply(steer, *settings.mutable_repair());
  };
  const KnownMember* gone = membership_.member_list().find_name(steer.forget());
  changes_[number] = steer.has_forget() ? membership_.forget(gone->member(), done, fence)
                                        : membership_.change_settings(edit, done, fence);
}

std::optional<wire::Reply> AdminService::refusal_of(const wire::Steer& steer) const {
  if (!membership_.ready() || changes_.size() >= kMaxSettingsChanges) {
    return reply_of(wire::Reply::UNAVAILABLE, "this node is starting or busy; ask another");
  }
  if (steer.has_forget()) {
    const KnownMember* known = membership_.member_list().find_name(steer.forget());
    if (known && !known->up) return std::nullopt;
    return reply_of(wire::Reply::INVALID, "only a member that is down can be forgotten");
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
  if (steer.has_drain() && drained.size() >= kMaxDrained) {
    return reply_of(wire::Reply::INVALID,
                    "too many names are drained; undrain those that are gone");
  }
  return std::nullopt;
}

}  // namespace shardkeep::repair
