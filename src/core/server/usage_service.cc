#include "core/server/usage_service.h"

#include <map>

#include "core/server/tuning.h"
#include "core/store/charge.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using Entries = std::map<std::string, wire::UsagePage::Entry>;
using OnPage = std::function<void(wire::UsagePage)>;

// The first page of the entries after `asked.after()`, and up to `last` if later ones are
// incomplete.
wire::UsagePage page_of(const Entries& entries, const wire::CountUsage& asked,
                        const std::optional<std::string>& last) {
  wire::UsagePage page;
  auto at = asked.has_after() ? entries.upper_bound(asked.after()) : entries.begin();
  for (size_t bytes = 0; at != entries.end() && bytes < kUsagePageBytes; ++at) {
    if (last && at->first > *last) break;
    wire::UsagePage::Entry& entry = *page.add_entries() = at->second;
    entry.set_name(at->first);
    bytes += entry.ByteSizeLong();
  }
  page.set_more(last || at != entries.end());
  return page;
}

}  // namespace

class UsageService::Count : public Operation {
 public:
  Count(UsageService& service, wire::CountUsage asked, OnPage done)
      : service_(service),
        asked_(std::move(asked)),
        next_(asked_.prefix()),
        done_(std::move(done)) {
    if (asked_.by_session() && asked_.has_after()) next_ = std::max(next_, asked_.after() + '\0');
    go_on();
  }

 private:
  void go_on() {
    step_ = service_.runtime_.clock.when_idle([this] { count_some(); });
  }

  void count_some() {
    const Storage& store = service_.store_;
    size_t holdings = 0;
    for (auto at = store.sessions().lower_bound(next_); at != store.sessions().end(); ++at) {
      const auto& [session, keys] = *at;
      if (!session.starts_with(asked_.prefix())) break;
      if (asked_.by_session() && entries_.size() == kSessionsPerUsagePage) {
        return end(entries_.rbegin()->first);
      }
      if (holdings >= kHoldingsCountedPerStep) {
        next_ = session;
        return go_on();
      }
      holdings += keys.size();
      // A prefix may reach into the id that a draft's stored name ends with.
      if (!public_name(session).starts_with(asked_.prefix())) continue;
      wire::UsagePage::Entry& entry = entries_[asked_.by_session() ? session : tenant_of(session)];
      for (const HoldingKey key : keys)
        entry.set_bytes(entry.bytes() + charge_for(*store.find(key)));
    }
    end(std::nullopt);
  }

  std::string tenant_of(const std::string& session) const {
    const size_t slash = session.find('/');
    return service_.add_quota_ && slash != std::string::npos ? session.substr(0, slash) : "";
  }

  void end(const std::optional<std::string>& last) {
    wire::UsagePage page = page_of(entries_, asked_, last);
    if (service_.add_quota_ && !asked_.by_session()) {
      std::ranges::for_each(*page.mutable_entries(), service_.add_quota_);
    }
    finish(done_, std::move(page));
  }

  UsageService& service_;
  const wire::CountUsage asked_;
  std::string next_;
  Entries entries_;
  OnPage done_;
  Pending step_;
};

class UsageService::Sum : public Operation {
 public:
  Sum(UsageService& service, const wire::CountUsage& asked, OnPage done)
      : service_(service), done_(std::move(done)) {
    *request_.mutable_count_usage() = asked;
    for (const auto& [name, known] : service.membership_.member_list().by_name()) {
      if (!service.membership_.find(known.id())) continue;
      known.up ? unasked_.push_back(known.member()) : void(++silent_);
    }
    start_ = service.runtime_.clock.after({}, [this] { ask_more(); });
  }

 private:
  struct Question {
    Pending call;
    Pending deadline;
  };

  void ask_more() {
    for (; !unasked_.empty() && asked_.size() < kNodesCountingAtOnce; unasked_.pop_back()) {
      const size_t number = unasked_.size();
      request_.set_to_node(unasked_.back().node());
      const auto on_reply = [this, number](const wire::Reply& reply) { take(number, reply); };
      asked_[number] = {
          service_.transport_.call(unasked_.back().address(), request_, {}, on_reply),
          service_.runtime_.clock.after(kUsageCountTimeout, [on_reply] { on_reply({}); })};
    }
    if (!asked_.empty()) return;
    wire::UsagePage page = page_of(entries_, request_.count_usage(), last_);
    page.set_silent_nodes(silent_);
    finish(done_, std::move(page));
  }

  void take(size_t number, const wire::Reply& reply) {
    if (!reply.has_usage()) ++silent_;
    const auto& parts = reply.usage().entries();
    if (reply.usage().more() && !parts.empty() && (!last_ || parts.rbegin()->name() < *last_)) {
      last_ = parts.rbegin()->name();
    }
    for (const wire::UsagePage::Entry& part : parts) {
      if (last_ && part.name() > *last_) break;
      wire::UsagePage::Entry& sum = entries_[part.name()];
      sum.set_bytes(sum.bytes() + part.bytes());
      if (part.quota_seen_unix_ms() <= sum.quota_seen_unix_ms()) continue;
      sum.set_quota_seen_unix_ms(part.quota_seen_unix_ms());
      sum.set_quota_bytes(part.quota_bytes());
    }
    const auto answered = asked_.extract(number);
    ask_more();
  }

  UsageService& service_;
  wire::Request request_;
  std::vector<wire::Member> unasked_;
  std::map<size_t, Question> asked_;
  Entries entries_;
  std::optional<std::string> last_;  // Some node has yet to count the sessions after this one.
  uint32_t silent_ = 0;
  OnPage done_;
  Pending start_;
};

void UsageService::handle(const wire::Request& request, Responder respond) {
  const bool sums = request.has_sum_usage();
  const wire::CountUsage& asked = sums ? request.sum_usage() : request.count_usage();
  if (!fits_session_name(asked.prefix()) || !fits_session_name(asked.after())) {
    return respond(reply_of(wire::Reply::INVALID, "a name has at most 255 bytes"), {});
  }
  std::list<Pending>& jobs = sums ? sums_ : counts_;
  if (jobs.size() >= (sums ? kUsageSumsAtOnce : kUsageCountsAtOnce) ||
      (sums && !membership_.ready())) {
    return respond(reply_of(wire::Reply::UNAVAILABLE, "this node is busy or starting"), {});
  }
  const auto job = jobs.emplace(jobs.end());
  const OnPage answer = [&jobs, job, respond = std::move(respond)](wire::UsagePage page) {
    wire::Reply reply;
    *reply.mutable_usage() = std::move(page);
    jobs.erase(job);
    respond(reply, {});
  };
  *job = sums ? Pending(std::make_unique<Sum>(*this, asked, answer))
              : std::make_unique<Count>(*this, asked, answer);
}

}  // namespace shardkeep
