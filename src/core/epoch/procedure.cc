#include "core/epoch/procedure.h"

#include <deque>

#include "core/epoch/block_check.h"
#include "core/epoch/census.h"
#include "core/epoch/later_sessions.h"
#include "core/epoch/retrace.h"
#include "core/epoch/tuning.h"
#include "core/holder/sparing.h"
#include "core/session/multi_step_call.h"
#include "core/session/replacement.h"
#include "core/session/sessions.h"
#include "wire/draft.h"
#include "wire/fork.h"
#include "wire/packed.h"

namespace shardkeep::epoch {
namespace {

bool has_turned_up(const wire::Manifest& manifest, const Result<Findings>& findings) {
  if (!has_vanished(manifest) || !findings) return false;
  const auto found = findings->find(SessionId{manifest.id()});
  return found != findings->end() && has_records(found->second);
}

class RetraceCall : public MultiStepCall<wire::SessionView> {
 public:
  RetraceCall(Context& context, wire::Request request, Duration timeout,
              Callback<wire::SessionView> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    step_ = context.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      reply.has_view() ? end(reply.view()) : end(error_of(reply));
    });
  }
};

class EraseCall : public MultiStepCall<wire::SessionView> {
 public:
  EraseCall(Context& context, const wire::Manifest& manifest, Duration timeout,
            Callback<wire::SessionView> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    const auto on_left = [this](auto left) { end(std::move(left)); };
    if (has_vanished(manifest)) {
      // No mark is left to show a resume, so the replacement has taken effect.
      wire::Mark last;
      last.set_tenure(manifest.heir_of_tenure());
      const ExtentId open{open_extent(manifest).id()};
      step_ = context.catalog_client.erase(manifest, open, last, as_a_lookup(on_left));
      return;
    }
    const auto on_settled = [=, this](const Status& settled) {
      if (!settled) return end(settled.error());
      step_ = context_.catalog_client.reload(manifest, Freshness::kLogged, on_left);
    };
    step_ = settle_replacement(context, manifest, on_settled);
  }
};

// Asks all seeds, since any one of them may have missed the rollback. It ends once one has
// answered, and the others have had their time.
class BeginEpoch : public MultiStepCall<wire::Accepted> {
 public:
  BeginEpoch(Context& context, const AcceptOptions& options, std::optional<uint64_t> rolled_back_in,
             Callback<wire::Accepted> done)
      : MultiStepCall(context, options.patience, std::move(done)), options_(options) {
    request_.mutable_accept_rollback();
    if (rolled_back_in) request_.mutable_accept_rollback()->set_rolled_back_in(*rolled_back_in);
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
      why_late_ = "no seed could read etcd and answer in time: " + reply.detail();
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

  void begin_epoch(std::optional<uint64_t> rolled_back_in) {
    const auto on_accepted = [=, this](const Result<wire::Accepted>& accepted) {
      if (!accepted) return finish(done_, accepted.error());
      if (options_.even_if_unnoticed && !accepted->has_begun_it() && !rolled_back_in) {
        return begin_epoch(accepted->epoch());
      }
      result_.epoch = accepted->epoch();
      result_.has_begun_it = accepted->has_begun_it();
      if (result_.epoch == 0) return finish(done_, std::move(result_));
      step_ = clock().after(kTimeToEnter, [this] { list(); });
    };
    step_ = std::make_unique<BeginEpoch>(context_, options_, rolled_back_in, on_accepted);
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
    result_.lack_parts.clear();
    result_.awaits_newer_nodes = has_census_served_ = false;
    for (const auto& [name, why] : result_.left) to_try_.push_back(name);
    census_.emplace(context_, result_.epoch, options_.patience, [this] { go_on(); });
    go_on();
  }

  void go_on() {
    // If the cluster has stopped answering, every further session would wait for its timeout too.
    if (clock().now() - answered_at_ >= 2 * options_.patience + kHoldingsPageTimeout)
      to_try_.clear();
    while (!to_try_.empty() && working_.size() < kSessionsAtOnce && census_->reach(to_try_.front()))
      try_the_next();
    if (working_.empty() && to_try_.empty()) end_round();
  }

  // Without findings it can still finish a session that an earlier attempt has retraced.
  void try_the_next() {
    const std::string name = std::move(to_try_.front());
    to_try_.pop_front();
    Result<Findings> findings = census_->take(name);
    // A census that breaks off is begun again at once.
    if (!findings && has_census_served_) to_try_.clear();
    has_census_served_ = static_cast<bool>(findings);
    if (!findings && await_a_census_.contains(name)) return await_members(name, findings.error());
    ask(name, {}, [this, name, findings = std::move(findings)](const wire::SessionView& old) {
      const bool is_given_up =
          awaits_late_nodes(old.manifest()) && findings && options_.without_newer_nodes;
      if (is_retraced(old.manifest()) && !has_turned_up(old.manifest(), findings) && !is_given_up)
        return on_retraced(name, old.manifest());
      if (findings) return carry_over(name, old, *findings);
      await_members(name, findings.error());
      end_work_on(name);
    });
  }

  void end_round() {
    if (!await_a_census_.empty()) result_.silent_members = census_->silent_members();
    census_.reset();
    const bool awaits_nodes = !result_.silent_members.empty() || result_.awaits_newer_nodes;
    if (awaits_nodes && options_.waits_for_nodes) progressed_at_ = clock().now();
    if (result_.left.empty() || clock().now() - progressed_at_ >= options_.patience) {
      return result_.silent_members.empty() ? look_for_later_sessions()
                                            : finish(done_, std::move(result_));
    }
    if (awaits_nodes) options_.on_waiting(result_);
    step_ = clock().after(kRetryPause, [this] { begin_round(); });
  }

  void look_for_later_sessions() {
    const auto is_in_etcd = [this](const wire::StoredHolding& held) -> std::optional<bool> {
      const auto known = ids_.find(held.session());
      if (known != ids_.end()) return known->second == held.session_id();
      if (result_.left.contains(held.session()) || result_.unreadable.contains(held.session()))
        return std::nullopt;
      return false;
    };
    step_ =
        find_later_sessions(context_, result_.epoch, options_.patience,
                            options_.frees_later_sessions, is_in_etcd, [this](LaterSessions later) {
                              result_.later = std::move(later.names);
                              result_.later_may_lack_parts = later.may_lack_parts;
                              if (later.error) result_.later_error = later.error->message;
                              if (!later.has_ended_sparing) sparing_.clear();
                              end_sparing_of_forkables();
                            });
  }

  // Forks that etcd lacks needed their ancestors only for as long as the nodes spared them (F7).
  void end_sparing_of_forkables() {
    while (!sparing_.empty() && working_.size() < kSessionsAtOnce) {
      const std::string name = std::move(sparing_.extract(sparing_.begin()).value());
      wire::Request request;
      request.set_from_era(result_.epoch);
      request.mutable_retrace()->set_session(name);
      request.mutable_retrace()->set_ends_sparing(true);
      const auto on_view = [this, name](const Result<wire::SessionView>& view) {
        const auto ended = working_.extract(name);
        if (!view && !view.is(ErrorCode::kNotFound)) {
          result_.later_error = view.error().message;
          sparing_.clear();
        }
        end_sparing_of_forkables();
      };
      working_[name] = std::make_unique<RetraceCall>(context_, request, options_.patience, on_view);
    }
    if (working_.empty()) finish(done_, std::move(result_));
  }

  bool is_retraced(const wire::Manifest& manifest) const {
    return epoch_of(manifest) == result_.epoch;
  }

  void ask(const std::string& name, wire::Request request,
           std::function<void(const wire::SessionView&)> then) {
    request.set_from_era(result_.epoch);
    request.mutable_retrace()->set_session(name);
    auto on_view = [this, name, then = std::move(then)](const Result<wire::SessionView>& view) {
      if (view.is(ErrorCode::kInvalid)) result_.unreadable[name] = view.error().message;
      if (view.is(ErrorCode::kInvalid) || view.is(ErrorCode::kNotFound)) return settle(name);
      if (!view) return put_off(name, view.error().message);
      ids_[name] = view->manifest().id();
      if (view->manifest().forkable().spares()) sparing_.insert(name);
      then(*view);
    };
    working_[name] = std::make_unique<RetraceCall>(context_, std::move(request), options_.patience,
                                                   std::move(on_view));
  }

  void await_members(const std::string& name, const Error& why) {
    await_a_census_.insert(name);
    result_.left[name] = why.message;
    if (!census_->silent_members().empty()) answered_at_ = clock().now();
  }

  void carry_over(const std::string& name, const wire::SessionView& old, Findings findings) {
    Retraced retraced = retrace(old.manifest(), findings[SessionId{old.manifest().id()}],
                                census_->members(), result_.epoch);
    if (has_vanished(retraced.manifest) && options_.without_newer_nodes)
      give_up_late_nodes(retraced.manifest);
    // A resume on those nodes may have cancelled its replacement.
    if (awaits_late_nodes(retraced.manifest) && retraced.manifest.heir() != 0)
      return await_newer_nodes(name);
    if (!awaits_recovery(retraced.manifest))
      return replace(name, old.revision(), std::move(retraced.manifest));
    if (retraced.gives_something_up && !options_.without_newer_nodes)
      return await_newer_nodes(name);
    // The check does not rest on the retracing's reasons, so it catches that one's mistakes too.
    auto on_counted = [this, name, revision = old.revision(), lacks_a_slot = retraced.lacks_a_slot,
                       manifest = retraced.manifest](const Result<uint32_t>& missing) mutable {
      if (!missing) return put_off(name, missing.error().message);
      if (*missing > 0 && lacks_a_slot && !options_.without_newer_nodes)
        return await_newer_nodes(name);
      manifest.set_blocks_not_found(*missing);
      replace(name, revision, std::move(manifest));
    };
    working_[name] =
        count_missing_blocks(context_.peers, retraced, census_->addresses(), std::move(on_counted));
  }

  void await_newer_nodes(const std::string& name) {
    result_.awaits_newer_nodes = true;
    result_.lack_parts.insert(name);
    answered_at_ = clock().now();
    put_off(name, "part of it is on no member");
  }

  void replace(const std::string& name, int64_t revision, wire::Manifest retraced) {
    wire::Request request;
    pack(*request.mutable_retrace()->mutable_retraced() = std::move(retraced));
    request.mutable_retrace()->set_replaces(revision);
    ask(name, std::move(request), [this, name](const wire::SessionView& now) {
      is_retraced(now.manifest()) ? on_retraced(name, now.manifest())
                                  : put_off(name, "its manifest has changed in etcd");
    });
  }

  void on_retraced(const std::string& name, const wire::Manifest& manifest) {
    await_a_census_.erase(name);
    if (manifest.retraced_in() == 0) return settle(name);
    if (manifest.heir() != 0 && (awaits_recovery(manifest) || has_vanished(manifest)))
      return finish_replacement(name, manifest);
    const std::string shown(is_unpublished(manifest) || is_retired(manifest) ? name
                                                                             : public_name(name));
    if (awaits_recovery(manifest) && manifest.strands_records()) return hold_back(name, shown);
    if (has_vanished(manifest)) {
      result_.lost.insert(shown);
      if (awaits_late_nodes(manifest)) result_.lost_for_now.insert(shown);
      return settle(name);
    }
    if (manifest.was_cut_short()) result_.cut_short.insert(shown);
    if (manifest.blocks_not_found() > 0) result_.incomplete[shown] = manifest.blocks_not_found();
    if (!awaits_recovery(manifest)) return settle(name);
    const bool needs_a_word = manifest.blocks_not_found() > 0 && !options_.without_newer_nodes;
    needs_a_word ? hold_back(name, shown) : recover(name, shown);
  }

  // Unless the session has been resumed since, or the heir is no longer whole (R20), the name is
  // the heir's, and so is what the operator is told of it. Otherwise the next round recovers it.
  void finish_replacement(const std::string& name, const wire::Manifest& manifest) {
    const auto on_erased = [this, name](const Result<wire::SessionView>& left) {
      if (left.is(ErrorCode::kNotFound)) return settle(name);
      if (left && left->manifest().heir() == 0) strike_out(std::string(public_name(name)));
      put_off(name, left ? "its manifest has changed in etcd" : left.error().message);
    };
    working_[name] = std::make_unique<EraseCall>(context_, manifest, options_.patience, on_erased);
  }

  // What was listed under this name was true of an heir that has not got it.
  void strike_out(const std::string& shown) {
    result_.lost.erase(shown);
    result_.lost_for_now.erase(shown);
    result_.held_back.erase(shown);
    result_.cut_short.erase(shown);
    result_.incomplete.erase(shown);
  }

  void hold_back(const std::string& name, const std::string& shown) {
    result_.held_back.insert(shown);
    settle(name);
  }

  void recover(const std::string& name, const std::string& shown) {
    const auto on_recovered = [this, name, shown](const Result<Recovery>& recovery) {
      if (!recovery) {
        result_.cut_short.erase(shown);
        result_.incomplete.erase(shown);
      }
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
    await_a_census_.erase(name);
    progressed_at_ = answered_at_ = clock().now();
    end_work_on(name);
  }

  void put_off(const std::string& name, std::string why) {
    result_.left[name] = std::move(why);
    end_work_on(name);
  }

  void end_work_on(const std::string& name) {
    const auto ended = working_.extract(name);
    go_on();
  }

  Context& context_;
  const AcceptOptions options_;
  Callback<Acceptance> done_;
  Acceptance result_;
  Time progressed_at_;  // A session was settled.
  Time answered_at_;    // That, or it was found to wait for nodes.
  std::set<std::string> await_a_census_;
  std::map<std::string, uint64_t> ids_;  // Of the sessions that were read in etcd.
  std::set<std::string> sparing_;        // Those of them whose manifests spare.
  // These four are of the present round, in which each session that is left is tried once.
  std::optional<Census> census_;
  bool has_census_served_ = false;
  std::deque<std::string> to_try_;
  std::map<std::string, Pending> working_;
  Pending step_;
};

}  // namespace

Pending accept_rollback(Context& context, AcceptOptions options, Callback<Acceptance> done) {
  return std::make_unique<Procedure>(context, std::move(options), std::move(done));
}

}  // namespace shardkeep::epoch
