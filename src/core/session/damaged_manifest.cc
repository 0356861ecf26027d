#include "core/session/damaged_manifest.h"

#include <list>

#include "core/paxos/mark.h"

namespace shardkeep {
namespace {

class EraseDamaged : public Operation {
 public:
  EraseDamaged(Context& context, const std::string& name, wire::Remains remains, Callback<Ok> done)
      : context_(context), remains_(std::move(remains)), done_(std::move(done)) {
    wire::Request request;
    request.mutable_remove()->set_session(name);
    request.mutable_remove()->set_damaged_at(remains_.damaged_at());
    step_ = context.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      if (reply.status() == wire::Reply::OK) return notify_slots();
      if (reply.status() == wire::Reply::DENIED) return finish(done_, error_of(reply));
      // A copy of the request may have succeeded, and a new session may have taken the name since.
      finish(done_, Error{ErrorCode::kInDoubt,
                          "the damaged manifest has been replaced meanwhile: look at the session "
                          "that now has this name, and delete it again if need be"});
    });
  }

 private:
  struct Notice {
    Peer* peer;
    Pending call = nullptr;
  };

  void notify_slots() {
    wire::Request request;
    *request.mutable_accept()->mutable_mark() = deletion_notice();
    for (const wire::Remains::Voter& voter : remains_.voters()) {
      *request.mutable_accept()->mutable_slot() = voter.slot();
      Peer& peer = context_.peers.at(voter.contact().address(), NodeId{voter.contact().node()});
      const auto notice = notices_.insert(notices_.end(), Notice{&peer});
      notice->call = peer.call(request, [this, notice](const wire::Reply&) {
        notices_.erase(notice);
        if (notices_.empty()) end();
      });
    }
    watch(context_.runtime.clock.now());
  }

  void watch(Time began) {
    const Time now = context_.runtime.clock.now();
    const auto has_failed = [&](const Notice& sent) { return sent.peer->has_failed(began, now); };
    if (std::ranges::all_of(notices_, has_failed)) return end();
    step_ = context_.runtime.clock.after(flow::kPingPeriod, [this, began] { watch(began); });
  }

  void end() {
    step_ = nullptr;
    notices_.clear();
    finish(done_, Ok{});
  }

  Context& context_;
  const wire::Remains remains_;
  Callback<Ok> done_;
  std::list<Notice> notices_;
  Pending step_;
};

}  // namespace

Pending erase_damaged(Context& context, const std::string& name, wire::Remains remains,
                      Callback<Ok> done) {
  return std::make_unique<EraseDamaged>(context, name, std::move(remains), std::move(done));
}

}  // namespace shardkeep
