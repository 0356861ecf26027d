#include "core/epoch/later_sessions.h"

#include "core/epoch/census.h"
#include "core/epoch/later_check.h"
#include "wire/draft.h"

namespace shardkeep::epoch {
namespace {

using wire::ListHoldings;

class Search : public Operation {
 public:
  Search(Context& context, uint64_t epoch, Duration patience, bool gives_them_up,
         IsInEtcd is_in_etcd, std::function<void(LaterSessions)> done)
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
    const auto note = [this](const wire::Holdings::Entry& entry) {
      const wire::StoredHolding& held = entry.state();
      const std::optional<bool> is_in_etcd = is_in_etcd_(held);
      may_be_more_ |= !is_in_etcd;
      if (is_in_etcd.value_or(true)) return;
      found_.names.emplace(public_name(held.session()));
      uint32_t& highest_k = spared_[held.session()][SessionId{held.session_id()}];
      highest_k = std::max(highest_k, entry.highest_k());
    };
    census_.emplace(
        context_, epoch_, patience_, [this, scope] { go_on(scope); }, scope, note);
  }

  void go_on(ListHoldings::Scope scope) {
    if (!census_->reach_the_end()) return;
    found_.error = census_->failure();
    found_.may_lack_parts = found_.names;
    found_.has_ended_sparing = scope == ListHoldings::END_SPARING && !found_.error;
    if (scope != ListHoldings::SPARED || found_.error) return finish(done_, std::move(found_));
    if (gives_them_up_ || (found_.names.empty() && !may_be_more_))
      return ask_all(ListHoldings::END_SPARING);
    if (found_.names.empty()) return finish(done_, std::move(found_));
    // A member that spares nothing may free its slots at any moment.
    census_->do_all_spare() ? check() : finish(done_, std::move(found_));
  }

  void check() {
    const auto on_checked = [this](const std::set<std::string>& doubtful) {
      found_.may_lack_parts.clear();
      for (const std::string& name : doubtful) found_.may_lack_parts.emplace(public_name(name));
      finish(done_, std::move(found_));
    };
    checking_ = check_later_sessions(context_, epoch_, patience_, std::move(spared_), on_checked);
  }

  Context& context_;
  const uint64_t epoch_;
  const Duration patience_;
  const bool gives_them_up_;
  const IsInEtcd is_in_etcd_;
  std::function<void(LaterSessions)> done_;
  LaterSessions found_;
  bool may_be_more_ = false;
  SparedSessions spared_;
  std::optional<Census> census_;
  Pending checking_;
};

}  // namespace

Pending find_later_sessions(Context& context, uint64_t epoch, Duration patience, bool gives_them_up,
                            IsInEtcd is_in_etcd, std::function<void(LaterSessions)> done) {
  return std::make_unique<Search>(context, epoch, patience, gives_them_up, std::move(is_in_etcd),
                                  std::move(done));
}

}  // namespace shardkeep::epoch
