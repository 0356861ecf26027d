#include "core/flow/patient_call.h"

#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

class PatientCall : public Operation {
 public:
  PatientCall(Clock& clock, Peer& peer, bool is_believed_alive, wire::Request request,
              ReplyHandler done)
      : clock_(clock),
        peer_(peer),
        is_believed_alive_(is_believed_alive),
        request_(std::move(request)),
        done_(std::move(done)) {
    ask();
    look_after(flow::kSilenceBeforeLost);
  }

 private:
  void ask() {
    call_ = peer_.call(request_, [this, sent = clock_.now()](wire::Reply& reply) {
      const bool was_lost = reply.status() == wire::Reply::UNAVAILABLE &&
                            clock_.now() - sent >= flow::kSilenceBeforeLost;
      was_lost ? ask() : end(reply);
    });
  }

  void look_after(Duration delay) {
    timer_ = clock_.after(delay, [this] {
      if (peer_.is_worth_waiting_for(began_, is_believed_alive_))
        return look_after(flow::kPingPeriod);
      wire::Reply silence = reply_of(wire::Reply::UNREACHABLE);
      call_ = nullptr;
      end(silence);
    });
  }

  void end(wire::Reply& reply) {
    timer_ = nullptr;
    finish(done_, reply);
  }

  Clock& clock_;
  Peer& peer_;
  const bool is_believed_alive_;
  const wire::Request request_;
  const Time began_ = clock_.now();
  ReplyHandler done_;
  Pending call_;
  Pending timer_;
};

}  // namespace

Pending ask_patiently(Peers& peers, const wire::SessionView& view, NodeId node,
                      wire::Request request, ReplyHandler done) {
  return std::make_unique<PatientCall>(
      peers.runtime().clock, peers.at(address_of(view, node), node), may_be_alive(view, node),
      std::move(request), std::move(done));
}

}  // namespace shardkeep
