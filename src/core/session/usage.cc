#include "core/session/usage.h"

#include <map>

#include "core/session/multi_step_call.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

class AskForPage : public MultiStepCall<wire::UsagePage> {
 public:
  AskForPage(Context& context, const wire::Request& request, Duration timeout,
             Callback<wire::UsagePage> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    step_ = context.catalog_client.ask(request, [this](const wire::Reply& reply) {
      reply.has_usage() ? end(reply.usage()) : end(error_of(reply));
    });
  }
};

class AskForUsage : public ClientCall {
 public:
  AskForUsage(Context& context, const std::string& prefix, UsageBy by, Duration timeout,
              Callback<Usage> done)
      : context_(context), by_(by), timeout_(timeout), done_(std::move(done)) {
    request_.mutable_sum_usage()->set_prefix(prefix);
    request_.mutable_sum_usage()->set_by_session(by == UsageBy::kSession);
    ask();
  }

 private:
  void ask() {
    step_ = std::make_unique<AskForPage>(context_, request_, timeout_, [this](const auto& page) {
      page ? take(*page) : finish(done_, page.error());
    });
  }

  void take(const wire::UsagePage& page) {
    usage_.silent_nodes = std::max(usage_.silent_nodes, page.silent_nodes());
    for (const wire::UsagePage::Entry& entry : page.entries()) {
      usage_.bytes += entry.bytes();
      if (by_ == UsageBy::kTotal) continue;
      const std::string name(public_name(entry.name()));
      Usage::Part& part = parts_.try_emplace(name, Usage::Part{name}).first->second;
      part.bytes += entry.bytes();
      if (entry.quota_bytes() > 0) part.quota_bytes = entry.quota_bytes();
    }
    if (page.more() && !page.entries().empty()) {
      request_.mutable_sum_usage()->set_after(page.entries().rbegin()->name());
      return ask();
    }
    for (auto& [name, part] : parts_) usage_.parts.push_back(std::move(part));
    finish(done_, std::move(usage_));
  }

  Context& context_;
  const UsageBy by_;
  const Duration timeout_;
  Callback<Usage> done_;
  wire::Request request_;
  Usage usage_;
  std::map<std::string, Usage::Part> parts_;
  Pending step_;
};

}  // namespace

PendingCall ask_for_usage(Context& context, const std::string& prefix, UsageBy by, Duration timeout,
                          Callback<Usage> done) {
  return std::make_unique<AskForUsage>(context, prefix, by, timeout, std::move(done));
}

}  // namespace shardkeep
