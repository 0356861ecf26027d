#include "core/session/write/protection.h"

#include "base/check.h"
#include "core/session/tuning.h"
#include "core/stripe/sources.h"

namespace shardkeep {
namespace {

Error unprotected(const std::string& why) {
  return {ErrorCode::kUnavailable,
          "the critical window is not known to have its parity yet: " +
              (why.empty() ? "the node that repairs the session has not answered" : why)};
}

}  // namespace

template <typename Which>
void Protection::end(const Status& outcome, Which which) {
  for (auto at = waiters_.begin(); at != waiters_.end();) {
    const auto waiter = at++;
    if (!which(waiter->first, waiter->second)) continue;
    outbox_.post(std::move(waiter->second.done), outcome);
    waiters_.erase(waiter);
  }
  if (!waiters_.empty()) return;
  next_round_ = nullptr;
  confirmation_ = nullptr;
  questions_.clear();
}

// An answer to an earlier question says nothing of these blocks.
void Protection::on_blocks_returned() {
  owed_since_ = log_.end();
  if (!waiters_.empty()) start_asking();
}

void Protection::on_resumed() {
  if (may_have_returned_blocks(log_.table().size())) on_blocks_returned();
}

void Protection::on_truncated(uint32_t blocks) {
  if (!may_have_returned_blocks(blocks)) owed_since_.reset();
}

// The first blocks of a session are always written as critical.
bool Protection::may_have_returned_blocks(uint32_t blocks) const {
  const WindowSize window = stored_window_of(log_.manifest());
  return window.last > 0 && blocks > window.first;
}

void Protection::wait(uint64_t call, Duration timeout, Patience patience, Callback<Ok> done) {
  const auto [entry, is_new] = waiters_.try_emplace(call, Waiter{patience, std::move(done)});
  check(is_new, "a call waits for the window once");
  entry->second.deadline = context_.runtime.clock.after(timeout, [this, call] {
    cancel({call, call + 1}, unprotected(why_not_));
  });
  if (waiters_.size() == 1) start_asking();
}

void Protection::cancel(CallRange calls, const Error& error) {
  end(error, [calls](uint64_t call, const Waiter&) { return calls.contains(call); });
}

void Protection::start_asking() {
  as_of_ = log_.end();
  confirmation_ = nullptr;  // It would go on to ask the earlier question.
  questions_.clear();
  why_not_.clear();
  rounds_ = 0;
  ask();
}

// The steward is one of the open extent's holders. All of them are asked until it has shown itself,
// and again whenever it owes an answer.
void Protection::ask() {
  wire::Request request;
  wire::Protect& question = *request.mutable_protect();
  question.set_session(log_.manifest().name());
  question.set_session_id(log_.manifest().id());
  question.set_position(as_of_.position);
  question.set_length(as_of_.number);
  const Time now = context_.runtime.clock.now();
  std::erase_if(questions_, [&](const auto& asked) {
    return now - asked.second.sent >= kProtectionAskedAgainAfter;
  });
  const std::optional<NodeId> steward = std::exchange(steward_, std::nullopt);
  const auto ask_holders_in = [this, request](const wire::SessionView& view,
                                              std::optional<NodeId> only) {
    for (const Source& source : sources_of(view, open_extent(log_.manifest()))) {
      const NodeId node = source.node;
      if (only.value_or(node) != node || questions_.contains(node)) continue;
      const auto on_answer = [this, node](const wire::Reply& reply) { on_reply(node, reply); };
      questions_[node] = {context_.runtime.clock.now(),
                          context_.peers.at(source.address, node).call(request, on_answer)};
    }
  };
  // Repair may have rolled the session, which an idle owner notices only in a round of its own. Or
  // the steward may have restarted at another address, which only a gateway can tell.
  if (!steward && rounds_ > 0 && !confirmation_) {
    const bool is_overdue = kProtectionPolls.delay(rounds_) >= kProtectionPolls.longest;
    confirmation_ = owner_.confirm([=, this](const Status&) {
      const Pending finished = std::move(confirmation_);
      if (!is_overdue) return;
      confirmation_ = context_.catalog_client.reload(
          log_.manifest(), Freshness::kMaybeStale, [=, this](const auto& view) {
            const Pending read = std::move(confirmation_);
            if (!view) return;
            std::erase_if(questions_, [&](const auto& asked) {
              return address_of(*view, asked.first) != address_of(log_.view(), asked.first);
            });
            ask_holders_in(*view, std::nullopt);
          });
    });
  }
  ask_holders_in(log_.view(), steward);
  next_round_ = context_.runtime.clock.after(kProtectionPolls.delay(rounds_++), [this] { ask(); });
}

void Protection::on_reply(NodeId node, const wire::Reply& reply) {
  const auto answered = questions_.extract(node);
  const wire::Reply::Status status = reply.status();
  if (status == wire::Reply::OK) {
    check(owed_since_ <= as_of_, "the answer is about the latest truncation");
    owed_since_.reset();
    return end(Ok{}, [](uint64_t, const Waiter&) { return true; });
  }
  if (!reply.partial() && status != wire::Reply::REFUSED) return;
  steward_ = node;
  why_not_ = reply.detail();
  if (reply.partial()) return;
  end(unprotected(why_not_), [](uint64_t, const Waiter& waiter) {
    return waiter.patience == Patience::kWhileTheStewardWorks;
  });
}

}  // namespace shardkeep
