// The requests of a gateway that only read.
#include "core/gateway/gateway.h"
#include "core/gateway/replies.h"
#include "core/gateway/requests.h"
#include "wire/reply.h"

namespace shardkeep {

using wire::Reply;

void Gateway::lookup(Job& job, Consistency consistency) {
  const wire::Lookup& asked = job.request.lookup();
  const uint64_t snapshot = consistency == Consistency::kAnyCopy ? asked.only_snapshot() : 0;
  const ManifestRead* recent = snapshot == 0 ? nullptr : parents_.find(asked.session(), snapshot);
  if (recent && may_fork(*recent->manifest, snapshot))
    return answer_lookup(job, ManifestRead(*recent), consistency);
  const auto on_read = [=, this, &job, &asked](const Result<NameRead>& read) {
    if (read && snapshot != 0) parents_.note(asked.session(), *read);
    if (read && read->manifest && (!is_retired(*read->manifest) || asked.even_if_retired()) &&
        (snapshot == 0 || may_fork(*read->manifest, snapshot))) {
      return answer_lookup(job, *read, consistency);
    }
    // A member's own copy may be older than the session.
    if (consistency == Consistency::kAnyCopy) return lookup(job, Consistency::kLogged);
    if (!read && job.request.lookup().writable()) return look_for_damage(job, read.error());
    job.has_read_surely |= consistency != Consistency::kLinearizable;
    answer(job, read ? not_found(job.request, *read) : refusal_for(read.error()));
  };
  job.step = manifests_.resolve(job.request.lookup().session(), consistency, on_read);
}

void Gateway::answer_lookup(Job& job, const ManifestRead& read, Consistency consistency) {
  const auto with_all = [this, &job, consistency](Family family) {
    const wire::Lookup& asked = job.request.lookup();
    if (family.empty() || (is_retired(*family.front().manifest) && !asked.even_if_retired()))
      return lookup(job, Consistency::kLogged);
    consistency == Consistency::kAnyCopy
        ? answer(job, with_ancestors(family, asked.only_snapshot()))
        : answer_with_departures(job, std::move(family));
  };
  if (!job.request.lookup().with_ancestors()) return with_all({read});
  add_ancestors(job, read, consistency == Consistency::kProven ? Consistency::kLogged : consistency,
                with_all);
}

// A caller that needs a linearizable read may be about to decide that slots are gone.
void Gateway::answer_with_departures(Job& job, Family family) {
  const auto is_behind = [this](const ManifestRead& read) {
    return read.manifest &&
           manifests_.departures().is_behind(contacts_of(*read.manifest), read.changed_at);
  };
  const auto behind = std::find_if(family.begin() + 1, family.end(), is_behind);
  const ManifestRead read = behind == family.end() ? family.front() : *behind;
  job.step = manifests_.departures().catch_up_with(
      contacts_of(*read.manifest), read.changed_at, [this, &job, family = std::move(family)] {
        answer(job, with_ancestors(family, job.request.lookup().only_snapshot()));
      });
}

void Gateway::look_for_damage(Job& job, const Error& otherwise) {
  const auto on_read = [this, &job, otherwise](const Result<Manifests::Damage>& damage) {
    if (!damage || damage->at == 0) return answer(job, refusal_for(otherwise));
    Reply reply = reply_of(Reply::CORRUPT);
    reply.mutable_remains()->set_damaged_at(damage->at);
    answer(job, reply);
  };
  job.step = manifests_.find_damage(job.request.lookup().session(), on_read);
}

// etcd 3.4 can serve a stale "linearizable" read, and *not found* is final for its caller. So the
// session is read once more through etcd's log. If it is there after all, the request starts again,
// and the catalog now rejects any older state.
void Gateway::prove_absence(Job& job) {
  job.has_read_surely = true;
  const auto on_read = [this, &job](const Result<NameRead>& read) {
    if (read && read->manifest && (!is_retired(*read->manifest) || may_be_retired(job.request)))
      return start(job);
    answer(job, read ? not_found(job.request, *read) : refusal_for(read.error()));
  };
  job.step = manifests_.resolve(session_in(job.request), Consistency::kLogged, on_read);
}

void Gateway::list_sessions(Job& job) {
  const wire::ListSessions& list = job.request.list_sessions();
  job.step = manifests_.list(list.prefix(), list.after(), Consistency::kLogged,
                             [this, &job](Result<wire::Names> names) {
                               if (!names) return answer(job, refusal_for(names.error()));
                               Reply reply;
                               *reply.mutable_names() = *std::move(names);
                               answer(job, reply);
                             });
}

void Gateway::list_members(Job& job) {
  Reply reply;
  *reply.mutable_members() = membership_.list();
  answer(job, reply);
}

}  // namespace shardkeep
