#include "core/session/fork/snapshot_lookup.h"

#include "core/paxos/snapshots.h"
#include "core/session/read/reader.h"
#include "core/session/tuning.h"

namespace shardkeep {
namespace {

class LookUpSnapshot : public Operation {
 public:
  LookUpSnapshot(Context& context, const Snapshot& snapshot, Freshness freshness,
                 bool with_ancestors, Callback<wire::SessionView> done)
      : context_(context), id_(snapshot.id), done_(std::move(done)) {
    request_.mutable_lookup()->set_session(snapshot.session);
    request_.mutable_lookup()->set_linearizable(freshness != Freshness::kMaybeStale);
    request_.mutable_lookup()->set_only_snapshot(snapshot.id);
    request_.mutable_lookup()->set_with_ancestors(with_ancestors);
    ask();
  }

 private:
  // *Not found* is final for the caller, so it rests only on a read through etcd's log.
  void ask() {
    step_ = context_.catalog_client.ask(request_, [this](wire::Reply& reply) {
      if (reply.status() == wire::Reply::NOT_FOUND && !reply.expired())
        return finish(done_, no_such_snapshot());
      if (!reply.has_view()) return finish(done_, error_of(reply));
      if (may_fork(reply.view().manifest(), id_))
        return finish(done_, std::move(*reply.mutable_view()));
      if (request_.lookup().logged()) return finish(done_, no_such_snapshot());
      request_.mutable_lookup()->set_linearizable(true);
      request_.mutable_lookup()->set_logged(true);
      ask();
    });
  }

  Context& context_;
  const uint64_t id_;
  Callback<wire::SessionView> done_;
  wire::Request request_;
  Pending step_;
};

// etcd may have no majority. A snapshot never changes, so any member's copy will do to read it.
class LookUpForReading : public Operation {
 public:
  LookUpForReading(Context& context, const Snapshot& snapshot, Callback<wire::SessionView> done)
      : done_(std::move(done)) {
    const auto ask = [this, &context, snapshot](Freshness freshness) {
      return std::make_unique<LookUpSnapshot>(context, snapshot, freshness, /*with_ancestors=*/true,
                                              std::bind_front(&LookUpForReading::end, this));
    };
    current_ = ask(Freshness::kLinearizable);
    copy_ = context.runtime.clock.after(context.runtime.random.around(kStaleManifestReadAfter),
                                        [this, ask] { copy_ = ask(Freshness::kMaybeStale); });
  }

 private:
  void end(Result<wire::SessionView> view) {
    current_ = nullptr;
    copy_ = nullptr;
    finish(done_, std::move(view));
  }

  Callback<wire::SessionView> done_;
  Pending current_;
  Pending copy_;
};

// Only the mark is sure to have the parent's time to live, so even one that seems to have none is
// touched. If its end is lost, it can take no touch and needs none.
class TouchParent : public Operation {
 public:
  TouchParent(Context& context, const Snapshot& snapshot, Callback<Parent> done)
      : done_(std::move(done)) {
    const auto on_view = [this, &context](Result<wire::SessionView> view) {
      if (!view) return finish(done_, view.error());
      const Parent parent{view->manifest().name(), view->manifest().bases_size()};
      step_ = find_log_end(
          context, *std::move(view), log_end::Touch{}, [this, parent](const auto& end) {
            end || end.is_loss() ? finish(done_, parent) : finish(done_, end.error());
          });
    };
    step_ = std::make_unique<LookUpSnapshot>(context, snapshot, Freshness::kMaybeStale,
                                             /*with_ancestors=*/false, on_view);
  }

 private:
  Callback<Parent> done_;
  Pending step_;
};

}  // namespace

Pending look_up_for_reading(Context& context, const Snapshot& snapshot,
                            Callback<wire::SessionView> done) {
  return std::make_unique<LookUpForReading>(context, snapshot, std::move(done));
}

Pending look_up_snapshot(Context& context, const Snapshot& snapshot,
                         Callback<wire::SessionView> done) {
  return std::make_unique<LookUpSnapshot>(context, snapshot, Freshness::kLinearizable,
                                          /*with_ancestors=*/false, std::move(done));
}

Pending use_parent(Context& context, const Snapshot& snapshot, Callback<Parent> done) {
  const auto touch = [&context, snapshot](Callback<Parent> touched) -> Pending {
    return std::make_unique<TouchParent>(context, snapshot, std::move(touched));
  };
  const auto entry =
      context.parents.try_emplace({snapshot.session, snapshot.id}, context.runtime.clock, touch)
          .first;
  ++entry->second.forks;
  return on_destruction([&context, entry, joined = entry->second.rounds.join(std::move(done))] {
    if (--entry->second.forks == 0) context.parents.erase(entry);
  });
}

}  // namespace shardkeep
