#include "core/epoch/procedure.h"

#include "core/epoch/tuning.h"
#include "core/session/multi_step_call.h"
#include "core/session/sessions.h"

namespace shardkeep::epoch {
namespace {

using wire::Retraced;

class RetraceCall : public MultiStepCall<Retraced> {
 public:
  RetraceCall(Context& context, const std::string& name, const AcceptOptions& options,
              Callback<Retraced> done)
      : MultiStepCall(context, options.patience, std::move(done)) {
    wire::Request request;
    request.mutable_retrace()->set_session(name);
    request.mutable_retrace()->set_without_newer_nodes(options.without_newer_nodes);
    step_ = context.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      reply.has_retraced() ? end(reply.retraced()) : end(error_of(reply));
    });
  }
};

// Asks all seeds, since any one of them may have missed the restore. It ends once one has answered,
// and the others have had their time.
class BeginEpoch : public MultiStepCall<wire::Accepted> {
 public:
  BeginEpoch(Context& context, const AcceptOptions& options, std::optional<uint64_t> restored_in,
             Callback<wire::Accepted> done)
      : MultiStepCall(context, options.patience, std::move(done)), options_(options) {
    request_.mutable_accept_restore();
    if (restored_in) request_.mutable_accept_restore()->set_restored_in(*restored_in);
    ask();
  }

 private:
  void ask() {
    for (const Address& seed : options_.seeds) {
      calls_[seed] = context_.peers.transport().call_node(
          seed, NodeId{}, options_.cluster, request_, {},
          [this, seed](const wire::Reply& reply) { on_reply(seed, reply); });
    }
    const Duration timeout = std::min(kSeedTimeout, options_.patience / 2);
    step_ = context_.runtime.clock.after(timeout, [this] { on_asked(); });
  }

  void on_reply(const Address& seed, const wire::Reply& reply) {
    const auto call = calls_.extract(seed);
    if (reply.status() == wire::Reply::DENIED) return end(error_of(reply));
    if (reply.accepted().has_begun_it()) return end(reply.accepted());
    if (reply.has_accepted()) {
      if (!accepted_ || accepted_->epoch() < reply.accepted().epoch()) accepted_ = reply.accepted();
    } else if (!reply.detail().empty()) {
      on_timeout_.message = "no seed could read etcd and answer in time: " + reply.detail();
    }
    if (calls_.empty()) on_asked();
  }

  void on_asked() {
    calls_.clear();
    if (accepted_) return end(*accepted_);
    step_ = context_.runtime.clock.after(kRetryPause, [this] { ask(); });
  }

  void stop_other_work() override { calls_.clear(); }

  const AcceptOptions& options_;
  wire::Request request_;
  std::optional<wire::Accepted> accepted_;
  std::map<Address, Pending> calls_;
};

class Procedure : public Operation {
 public:
  Procedure(Context& context, AcceptOptions options, Callback<Acceptance> done)
      : context_(context), options_(std::move(options)), done_(std::move(done)) {
    context.peers.set_cluster(options_.cluster);
    begin_epoch(std::nullopt);
  }

 private:
  Clock& clock() { return context_.runtime.clock; }

  void begin_epoch(std::optional<uint64_t> restored_in) {
    const auto on_accepted = [=, this](const Result<wire::Accepted>& accepted) {
      if (!accepted) return finish(done_, accepted.error());
      if (options_.even_if_unnoticed && !accepted->has_begun_it() && !restored_in) {
        return begin_epoch(accepted->epoch());
      }
      result_.epoch = accepted->epoch();
      result_.has_begun_it = accepted->has_begun_it();
      if (result_.epoch == 0) return finish(done_, std::move(result_));
      step_ = clock().after(kTimeToEnter, [this] { list(); });
    };
    step_ = std::make_unique<BeginEpoch>(context_, options_, restored_in, on_accepted);
  }

  void list() {
    step_ = list_sessions(context_, "", options_.patience, [this](auto names) {
      if (!names) return finish(done_, names.error());
      for (std::string& name : *names) result_.left[std::move(name)] = "it was not tried";
      progressed_at_ = answered_at_ = clock().now();
      begin_round();
    });
  }

  void begin_round() {
    result_.silent_members.clear();
    result_.awaits_newer_nodes = false;
    for (const auto& [name, why] : result_.left) to_try_.push_back(name);
    go_on();
  }

  void go_on() {
    // If the cluster has stopped answering, every further session would wait for its timeout too.
    if (clock().now() - answered_at_ >= 2 * options_.patience) to_try_.clear();
    for (; !to_try_.empty() && working_.size() < kSessionsAtOnce; to_try_.pop_back()) {
      const std::string name = to_try_.back();
      working_[name] = std::make_unique<RetraceCall>(
          context_, name, options_, [this, name](const auto& found) { on_retraced(name, found); });
    }
    if (!working_.empty()) return;
    if (result_.left.empty() || clock().now() - progressed_at_ >= options_.patience) {
      return finish(done_, std::move(result_));
    }
    step_ = clock().after(kRetryPause, [this] { begin_round(); });
  }

  void on_retraced(const std::string& name, const Result<Retraced>& found) {
    if (found.is(ErrorCode::kInvalid)) result_.unreadable[name] = found.error().message;
    if (found.is(ErrorCode::kInvalid) || found.is(ErrorCode::kNotFound)) return settle(name);
    if (!found) return put_off(name, found.error().message);
    if (found->is_cut_short()) result_.cut_short.insert(name);
    if (found->state() == Retraced::AWAITS_RECOVERY) return recover(name);
    if (found->state() == Retraced::NOTHING_LEFT) result_.lost.insert(name);
    if (found->state() != Retraced::AWAITS_NODES) return settle(name);
    result_.silent_members.insert(found->silent_members().begin(), found->silent_members().end());
    result_.awaits_newer_nodes |= found->awaits_newer_nodes();
    answered_at_ = clock().now();
    put_off(name, "some of its nodes have not answered");
  }

  void recover(const std::string& name) {
    const auto on_recovered = [this, name](const Result<Recovery>& recovery) {
      if (recovery.is(ErrorCode::kNotFound)) result_.cut_short.erase(name);
      if (!recovery && !recovery.is(ErrorCode::kNotFound)) {
        return put_off(name, recovery.error().message);
      }
      result_.recovered += recovery ? 1 : 0;
      settle(name);
    };
    working_[name] = recover_session(context_, name, options_.patience, on_recovered);
  }

  void settle(const std::string& name) {
    result_.left.erase(name);
    progressed_at_ = answered_at_ = clock().now();
    const auto ended = working_.extract(name);
    go_on();
  }

  void put_off(const std::string& name, std::string why) {
    result_.left[name] = std::move(why);
    const auto ended = working_.extract(name);
    go_on();
  }

  Context& context_;
  const AcceptOptions options_;
  Callback<Acceptance> done_;
  Acceptance result_;
  Time progressed_at_;  // A session was settled.
  Time answered_at_;    // That, or it was found to wait for nodes.
  std::vector<std::string> to_try_;
  std::map<std::string, Pending> working_;
  Pending step_;
};

}  // namespace

Pending accept_restore(Context& context, AcceptOptions options, Callback<Acceptance> done) {
  return std::make_unique<Procedure>(context, std::move(options), std::move(done));
}

}  // namespace shardkeep::epoch
