#include "core/session/forks.h"

#include "core/session/fork/snapshot_lookup.h"
#include "core/session/fork/snapshot_taker.h"
#include "core/session/multi_step_call.h"

namespace shardkeep {
namespace {

class OpenSnapshot : public MultiStepCall<std::unique_ptr<Handle>> {
 public:
  OpenSnapshot(Context& context, const Snapshot& snapshot, Duration timeout, HandleCallback done)
      : MultiStepCall(context, timeout, std::move(done)) {
    if (!accepts_name(snapshot.session)) return;
    const auto on_view = [this, id = snapshot.id](const Result<wire::SessionView>& view) {
      if (!view) return end(view.error());
      why_late_ = "too few of the snapshot's nodes answered in time: see `shardkeep status`";
      handle_ = std::make_unique<Handle>(context_);
      step_ = handle_->start_at_snapshot(*view, id, [this](const Status& listed) {
        listed ? end(std::move(handle_)) : end(listed.error());
      });
    };
    step_ = look_up_for_reading(context, snapshot, on_view);
  }
  ~OpenSnapshot() override { step_ = nullptr; }  // It may be using the handle.

 private:
  std::unique_ptr<Handle> handle_;
};

class ListSnapshots : public MultiStepCall<std::vector<Snapshot>> {
 public:
  ListSnapshots(Context& context, const std::string& name, Duration timeout,
                Callback<std::vector<Snapshot>> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    if (!accepts_name(name)) return;
    step_ = context.catalog_client.lookup(name, Freshness::kLogged, [this](const auto& view) {
      if (!view) return end(view.error());
      std::vector<Snapshot> snapshots;
      for (const wire::Snapshot& listed : view->manifest().forkable().snapshots()) {
        if (!listed.dropped()) snapshots.push_back(describe(view->manifest(), listed));
      }
      end(std::move(snapshots));
    });
  }
};

// It looks first, because an answer to one copy of the request says nothing of the others.
class DeleteSnapshot : public MultiStepCall<Ok> {
 public:
  DeleteSnapshot(Context& context, const Snapshot& snapshot, Duration timeout, Callback<Ok> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    if (!accepts_name(snapshot.session)) return;
    const auto on_view = [this, id = snapshot.id](const Result<wire::SessionView>& view) {
      view ? ask(view->manifest().name(), id) : end(view.error());
    };
    step_ = look_up_snapshot(context, snapshot, on_view);
  }

 private:
  void ask(const std::string& session, uint64_t id) {
    if (!context_.may_write) return end(read_only_token_error());
    wire::Request request;
    request.mutable_drop_snapshot()->set_session(session);
    request.mutable_drop_snapshot()->set_snapshot(id);
    doubt_.raise("the snapshot may or may not be dropped, so try again");
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      const bool is_gone = reply.status() == wire::Reply::NOT_FOUND;
      if (reply.status() == wire::Reply::OK || (is_gone && reply.was_resent())) return end(Ok{});
      if (!reply.was_resent()) doubt_.dispel();
      end(is_gone ? no_such_snapshot() : error_of(reply));
    });
  }
};

}  // namespace

PendingCall open_snapshot(Context& context, const Snapshot& snapshot, Duration timeout,
                          HandleCallback done) {
  return std::make_unique<OpenSnapshot>(context, snapshot, timeout, std::move(done));
}

PendingCall list_snapshots(Context& context, const std::string& name, Duration timeout,
                           Callback<std::vector<Snapshot>> done) {
  return std::make_unique<ListSnapshots>(context, name, timeout, std::move(done));
}

PendingCall delete_snapshot(Context& context, const Snapshot& snapshot, Duration timeout,
                            Callback<Ok> done) {
  return std::make_unique<DeleteSnapshot>(context, snapshot, timeout, std::move(done));
}

}  // namespace shardkeep
