// Delete: a gateway takes a session out of the catalog (R6, R20).
#include "core/gateway/damaged_session.h"
#include "core/gateway/gateway.h"
#include "core/gateway/replies.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {

using EditAction = Manifests::EditAction;
using wire::Reply;

void Gateway::remove(Job& job) {
  const wire::Delete& remove = job.request.remove();
  // Release 0.3.0 has stored heirs without a tenure, and has closed the mark of any for them.
  const auto has_a_lapsed_heir = [&remove](const wire::Manifest& manifest) {
    return remove.closed_extent() == open_extent(manifest).id() && manifest.has_heir_of_tenure() &&
           manifest.heir_of_tenure() != remove.tenure() && manifest.heir() != 0;
  };
  const auto edit = [=, &remove](const wire::Manifest& manifest) {
    if (remove.closed_extent() != open_extent(manifest).id()) return EditAction::kLeave;
    if (has_a_lapsed_heir(manifest)) return EditAction::kLeave;
    if (remove.for_an_heir() && manifest.heir() == 0) return EditAction::kLeave;
    return remove.expiry() ? EditAction::kExpire : EditAction::kDelete;
  };
  const auto on_outcome = [=, this, &job, &remove](const Result<ManifestOutcome>& outcome) {
    if (outcome && outcome->applied) return answer(job, reply_of(Reply::OK));
    Reply reply = live_view_after(outcome, remove.session_id());
    if (reply.has_view() && has_a_lapsed_heir(reply.view().manifest()))
      return withdraw_and_remove(job, reply.view().manifest());
    if (reply.has_view()) reply.set_status(Reply::CONFLICT);
    answer(job, reply);
  };
  job.step = manifests_.update(remove.session(), SessionId{remove.session_id()}, edit,
                               Urgency::kForeground, on_outcome);
}

void Gateway::withdraw_and_remove(Job& job, const wire::Manifest& manifest) {
  job.step =
      manifests_.publish(lapse_in(manifest), [this, &job](const Result<Publication>& lapsed) {
        lapsed ? remove(job) : answer(job, refusal_for(lapsed.error()));
      });
}

void Gateway::fence_and_remove(Job& job) {
  const wire::Delete& remove = job.request.remove();
  job.step = fence_damaged(peers_, manifests_, membership_, remove.session(), remove.damaged_at(),
                           [this, &job](const Reply& reply) {
                             reply.status() == Reply::OK ? remove_damaged(job) : answer(job, reply);
                           });
}

// The value is checked first, or a tenant could delete a sound manifest without the usual steps.
void Gateway::remove_damaged(Job& job) {
  const wire::Delete& remove = job.request.remove();
  const auto on_erased = [this, &job, &remove](const Result<bool>& is_free) {
    if (!is_free) return answer(job, refusal_for(is_free.error()));
    if (!*is_free) return answer(job, reply_of(Reply::CONFLICT));
    // This removes a link that now leads nowhere.
    job.step = manifests_.resolve(remove.session(), Consistency::kLogged, [this, &job](auto read) {
      answer(job, read ? reply_of(Reply::OK) : refusal_for(read.error()));
    });
  };
  job.step = manifests_.find_damage(remove.session(), [=, this, &job, &remove](const auto& found) {
    if (!found) return answer(job, refusal_for(found.error()));
    const bool is_meant = found->at == remove.damaged_at();
    // No key has a revision below 0, so that only finds out whether the name is free.
    job.step = manifests_.erase_damaged(found->name, is_meant ? found->at : -1, on_erased);
  });
}

}  // namespace shardkeep
