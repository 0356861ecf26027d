#include "core/session/owned.h"

#include <map>
#include <set>

#include "base/printable.h"
#include "core/session/multi_step_call.h"
#include "core/session/replacement.h"
#include "core/session/tuning.h"
#include "wire/draft.h"
#include "wire/ownership.h"

namespace shardkeep {
namespace {

// Reads the claim on the session that has this name, and disturbs no owner.
class ReadClaim : public Operation {
 public:
  ReadClaim(Context& context, std::string name, Callback<Claim> done)
      : context_(context), name_(std::move(name)), done_(std::move(done)) {
    look_up(Freshness::kMaybeStale);
  }

 private:
  void look_up(Freshness freshness) {
    step_ = look_up_for_opening(context_, name_, freshness, [this](const auto& view) {
      view ? read(*view, /*salvages=*/false) : finish(done_, view.error());
    });
  }

  void read(const wire::SessionView& view, bool salvages) {
    const auto action = salvages ? log_end::Action(log_end::Salvage{}) : log_end::Observe{};
    step_ = find_log_end(context_, view, action, [=, this](const Result<LogEnd>& end) {
      if (end.is(ErrorCode::kNotFound)) return look_up(Freshness::kLinearizable);
      if (end.is(ErrorCode::kLost) && !salvages) return read(view, /*salvages=*/true);
      if (!end) return finish(done_, end.error());
      finish(done_, Claim{name_, end->mark.ownership().label(),
                          generation_of(end->view.manifest(), end->mark)});
    });
  }

  Context& context_;
  const std::string name_;
  Callback<Claim> done_;
  Pending step_;
};

class FindOwned : public MultiStepCall<std::vector<Claim>> {
 public:
  FindOwned(Context& context, const std::string& prefix, const std::vector<std::string>& labels,
            Duration timeout, Callback<std::vector<Claim>> done)
      : MultiStepCall(context, timeout, std::move(done)), labels_(labels.begin(), labels.end()) {
    request_.mutable_find_owned()->set_prefix(prefix);
    step_ = context.runtime.clock.after({}, [this] {
      const auto fits = [](auto& label) {
        return !label.empty() && label.size() <= kMaxOwnerBytes;
      };
      if (std::ranges::all_of(labels_, fits)) return take_more_labels();
      end(Error{ErrorCode::kInvalid, fmt::format("an owner has 1 to {} bytes", kMaxOwnerBytes)});
    });
  }

 private:
  void stop_other_work() override { reads_.clear(); }

  void take_more_labels() {
    if (next_label_ == labels_.end()) return read_more();
    wire::FindOwned& asked = *request_.mutable_find_owned();
    asked.clear_after();
    asked.clear_labels();
    while (next_label_ != labels_.end() && asked.labels_size() < kLabelsPerSearch) {
      asked.add_labels(*next_label_++);
    }
    ask_for_a_page();
  }

  void ask_for_a_page() {
    step_ = context_.catalog_client.ask(request_, [this](const wire::Reply& reply) {
      if (!reply.has_names()) return end(error_of(reply));
      const auto& page = reply.names().names();
      for (const std::string& name : page) unread_.emplace(public_name(name));
      if (!reply.names().more() || page.empty()) return take_more_labels();
      request_.mutable_find_owned()->set_after(*page.rbegin());
      ask_for_a_page();
    });
  }

  void read_more() {
    why_late_ = "too few of the sessions' nodes answered in time: see `shardkeep status`";
    while (!unread_.empty() && reads_.size() < kClaimsReadAtOnce) {
      const std::string name = std::move(unread_.extract(unread_.begin()).value());
      reads_[name] = std::make_unique<ReadClaim>(
          context_, name, [this, name](const Result<Claim>& claim) { take(name, claim); });
    }
    if (!reads_.empty()) return;
    std::ranges::sort(found_, {}, &Claim::name);
    end(std::move(found_));
  }

  void take(const std::string& name, const Result<Claim>& claim) {
    const auto finished = reads_.extract(name);
    if (claim && labels_.contains(claim->owner)) found_.push_back(*claim);
    if (claim || claim.is(ErrorCode::kNotFound)) return read_more();
    if (claim.is(ErrorCode::kDenied)) return end(claim.error());
    end(Error{ErrorCode::kUnavailable, fmt::format("the owner of session '{}' is not known: {}",
                                                   printable(name), claim.error().message)});
  }

  const std::set<std::string> labels_;
  std::set<std::string>::const_iterator next_label_ = labels_.begin();
  wire::Request request_;
  std::set<std::string> unread_;
  std::map<std::string, Pending> reads_;
  std::vector<Claim> found_;
};

}  // namespace

PendingCall find_owned(Context& context, const std::string& prefix,
                       const std::vector<std::string>& labels, Duration timeout,
                       Callback<std::vector<Claim>> done) {
  return std::make_unique<FindOwned>(context, prefix, labels, timeout, std::move(done));
}

}  // namespace shardkeep
