#include "core/repair/detect/loss_notes.h"

#include "core/repair/context/stewardship.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"

namespace shardkeep::repair {

void tell_holders_of_loss(RepairContext& ctx, const wire::Manifest& manifest, uint32_t blocks) {
  wire::Request request;
  wire::Loss& loss = *request.mutable_loss();
  loss.set_session(manifest.name());
  loss.set_session_id(manifest.id());
  loss.set_blocks(blocks);
  for (const wire::Slot& slot : open_extent(manifest).slots()) {
    const NodeId holder{slot.holder().node()};
    if (ctx.membership.is_up(holder)) ctx.peer(holder).tell(request);
  }
}

void LossNotes::hear(const wire::Loss& loss) {
  if (loss.blocks() == 0 || !ctx_.store.sessions().contains(loss.session())) return;
  notes_[loss.session()] = {SessionId{loss.session_id()}, loss.blocks()};
  if (!timer_) check_later();
}

std::optional<uint32_t> LossNotes::lost_blocks(const wire::Manifest& manifest) const {
  const auto found = notes_.find(manifest.name());
  if (found == notes_.end() || raw(found->second.id) != manifest.id()) return std::nullopt;
  return found->second.blocks;
}

void LossNotes::check_later() {
  timer_ = ctx_.runtime.clock.after(ctx_.runtime.random.around(kLossNoteCheckPeriod),
                                    [this] { check(); });
}

void LossNotes::check() {
  std::erase_if(notes_, [this](const auto& entry) {
    return entry.second.blocks == 0 || !manifest_of(entry.first, entry.second);
  });
  std::vector<std::string> unconfirmed;
  for (auto& [session, note] : notes_) {
    const std::optional<NodeId> steward = steward_of(*manifest_of(session, note), ctx_.membership);
    if (!steward) continue;
    wire::Request request;
    request.mutable_alert()->set_session(session);
    if (!std::exchange(note.is_confirmed, false)) unconfirmed.push_back(session);
    note.call = ctx_.peer(*steward).call(request, [&asked = note](const wire::Reply& reply) {
      asked.is_confirmed = reply.status() == wire::Reply::OK;
      if (reply.has_lost_blocks()) asked.blocks = reply.lost_blocks();
    });
  }
  // This node may have missed the session's deletion, or the roll that gave it another steward.
  std::ranges::shuffle(unconfirmed, ctx_.runtime.random.engine());
  ctx_.cache.refresh(std::move(unconfirmed));
  timer_ = nullptr;
  if (!notes_.empty()) check_later();
}

// Null if the session has been deleted, or has left this node. A node that does not trust etcd
// would never learn that, so it keeps no notes.
const wire::Manifest* LossNotes::manifest_of(const std::string& session, const Note& note) const {
  if (ctx_.membership.has_etcd_gone_back()) return nullptr;
  const ManifestRead* read = ctx_.cache.find(session);
  const bool is_same = read && read->manifest && read->manifest->id() == raw(note.id);
  return is_same && ctx_.store.sessions().contains(session) ? read->manifest.get() : nullptr;
}

void LossNotes::report(wire::RepairReport& report) const {
  for (const auto& [session, note] : notes_) {
    if (manifest_of(session, note)) add_loss(report, note.id, note.blocks);
  }
}

void add_loss(wire::RepairReport& report, SessionId session, uint32_t blocks) {
  if (blocks == 0 || report.losses_size() >= kMaxLossesReported) return;
  wire::RepairReport::SessionLoss& loss = *report.add_losses();
  loss.set_session_id(raw(session));
  loss.set_blocks(blocks);
}

}  // namespace shardkeep::repair
