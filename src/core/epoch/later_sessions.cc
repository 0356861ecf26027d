#include "core/epoch/later_sessions.h"

#include "core/epoch/census.h"
#include "wire/draft.h"

namespace shardkeep::epoch {
namespace {

using wire::ListHoldings;

class Search : public Operation {
 public:
  Search(Context& context, uint64_t epoch, Duration patience, bool gives_them_up,
         std::function<bool(const wire::StoredHolding&)> is_in_etcd,
         std::function<void(LaterSessions)> done)
      : context_(context),
        epoch_(epoch),
        patience_(patience),
        gives_them_up_(gives_them_up),
        is_in_etcd_(std::move(is_in_etcd)),
        done_(std::move(done)) {
    ask_all(ListHoldings::SPARED);
  }

 private:
  void ask_all(ListHoldings::Scope scope) {
    const auto note = [this](const wire::StoredHolding& held) {
      if (!is_in_etcd_(held)) found_.names.emplace(public_name(held.session()));
    };
    census_.emplace(
        context_, epoch_, patience_, [this, scope] { go_on(scope); }, scope, note);
  }

  void go_on(ListHoldings::Scope scope) {
    if (!census_->reach_the_end()) return;
    found_.error = census_->failure();
    if (scope == ListHoldings::SPARED) found_.may_lack_parts = !census_->do_all_spare();
    if (scope == ListHoldings::SPARED && !found_.error && (gives_them_up_ || found_.names.empty()))
      return ask_all(ListHoldings::END_SPARING);
    finish(done_, std::move(found_));
  }

  Context& context_;
  const uint64_t epoch_;
  const Duration patience_;
  const bool gives_them_up_;
  const std::function<bool(const wire::StoredHolding&)> is_in_etcd_;
  std::function<void(LaterSessions)> done_;
  LaterSessions found_;
  std::optional<Census> census_;
};

}  // namespace

Pending find_later_sessions(Context& context, uint64_t epoch, Duration patience, bool gives_them_up,
                            std::function<bool(const wire::StoredHolding&)> is_in_etcd,
                            std::function<void(LaterSessions)> done) {
  return std::make_unique<Search>(context, epoch, patience, gives_them_up, std::move(is_in_etcd),
                                  std::move(done));
}

}  // namespace shardkeep::epoch
