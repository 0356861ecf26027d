// What a gateway does for forks: it finds a new one's parent (F3), and adds the ancestors to a
// view (F5).
#include <fmt/format.h>

#include "core/gateway/gateway.h"
#include "core/gateway/replies.h"
#include "core/paxos/snapshots.h"
#include "wire/reply.h"

namespace shardkeep {

using wire::Reply;

void Gateway::find_parent(Job& job, Consistency consistency) {
  const wire::Base& asked = *job.request.create().manifest().bases().rbegin();
  const ManifestRead* recent = parents_.find(asked.session(), asked.snapshot());
  if (consistency == Consistency::kAnyCopy && recent &&
      may_fork(*recent->manifest, asked.snapshot())) {
    // An answer ends the job, which must outlast the start of its turn.
    job.step = runtime_.clock.after({}, [this, &job, parent = *recent] { fork(job, parent); });
    return;
  }
  const auto on_read = [this, &job, &asked, consistency](const Result<NameRead>& read) {
    if (read) parents_.note(asked.session(), *read);
    if (read && read->manifest && may_fork(*read->manifest, asked.snapshot()))
      return fork(job, *read);
    if (consistency == Consistency::kAnyCopy) return find_parent(job, Consistency::kLogged);
    read ? look_for_the_fork(job) : answer(job, refusal_for(read.error()));
  };
  job.step = manifests_.resolve(asked.session(), consistency, on_read);
}

void Gateway::fork(Job& job, const ManifestRead& parent) {
  if (parent.manifest->bases_size() >= kMaxBases) {
    return answer(
        job, reply_of(Reply::REFUSED, fmt::format("a fork has at most {} ancestors", kMaxBases)));
  }
  parents_.note(parent.manifest->name(), parent);
  inherit(*job.request.mutable_create()->mutable_manifest(), *parent.manifest);
  enter(job, parent.as_of);
}

// The snapshot has gone, so no later copy of the request takes effect. An earlier one may have.
void Gateway::look_for_the_fork(Job& job) {
  const wire::Manifest& manifest = job.request.create().manifest();
  job.has_read_surely = true;
  const auto on_read = [this, &job, &manifest](const Result<ManifestRead>& read) {
    if (!read) return answer(job, refusal_for(read.error()));
    if (is_session(*read, manifest.id())) return answer_as_created(job, *read);
    Reply gone =
        reply_of(Reply::NOT_FOUND, "the snapshot has been dropped, or its session deleted");
    gone.set_was_resent(job.was_resent);
    look_for_traces(job, gone);
  };
  job.step = manifests_.get(manifest.name(), Consistency::kLogged, on_read);
}

void Gateway::add_ancestors(Job& job, const ManifestRead& read, Consistency consistency,
                            std::function<void(Family)> then) {
  Family family{read};
  std::vector<std::string> names{read.manifest->name()};
  for (const wire::Base& base : read.manifest->bases()) {
    names.push_back(base.session());
    if (const ManifestRead* recent = parents_.find(base.session(), base.snapshot()))
      family.push_back(*recent);
  }
  if (names.size() == 1 || (consistency == Consistency::kAnyCopy && family.size() == names.size()))
    return then(std::move(family));
  // In any one state of etcd, a fork has its ancestors (F3).
  const auto on_read = [=, this, &job](const Result<ManifestReads>& reads) {
    const Result<ManifestRead> own = reads ? reads->front() : reads.error();
    if (!own || !is_session(*own, read.manifest->id())) {
      if (consistency != Consistency::kLogged)
        return add_ancestors(job, read, Consistency::kLogged, then);
      return own ? then({}) : answer(job, refusal_for(own.error()));
    }
    Family current{own->changed_at >= read.changed_at ? *own : read};
    for (size_t i = 1; i < names.size(); ++i) {
      current.push_back((*reads)[i] ? *(*reads)[i] : ManifestRead());
      parents_.note(names[i], current.back());
    }
    then(std::move(current));
  };
  job.step = manifests_.get_many(names, consistency, on_read, /*even_if_unrecovered=*/true);
}

Reply Gateway::with_ancestors(const Family& family, uint64_t only_snapshot) const {
  Reply reply = with_view(Reply::OK, family.front(), only_snapshot);
  for (size_t i = 1; i < family.size(); ++i) {
    const wire::Base& base = family.front().manifest->bases(static_cast<int>(i) - 1);
    wire::SessionView& view = *reply.mutable_view()->add_ancestors();
    if (!is_session(family[i], base.session_id())) continue;
    const wire::Snapshot* snapshot = find_snapshot(*family[i].manifest, base.snapshot());
    if (!snapshot) continue;
    view = view_of(as_an_ancestor(*family[i].manifest, *snapshot), family[i].changed_at);
    view.set_revision(family[i].changed_at);
  }
  return reply;
}

// If it has been deleted already, its creator is fenced, and needs no ancestors.
void Gateway::answer_as_created(Job& job, const ManifestRead& read) {
  add_ancestors(job, read, Consistency::kAnyCopy, [this, &job, read](Family family) {
    if (family.empty()) (family = {read}).resize(1 + read.manifest->bases_size());
    answer(job, with_ancestors(family));
  });
}

}  // namespace shardkeep
