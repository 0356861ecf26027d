#include "core/session/read/header_search.h"

#include <algorithm>
#include <memory>

#include "wire/extent.h"

namespace shardkeep {
namespace {

class SearchForHeader : public Operation {
 public:
  SearchForHeader(Peers& peers, HeaderSearch search, Callback<Ok> done)
      : peers_(peers),
        search_(std::move(search)),
        holders_(search_.holders.size()),
        done_(std::move(done)) {
    Clock& clock = peers.runtime().clock;
    const auto best = std::ranges::min_element(search_.holders, {}, [&](const Source& one) {
      return std::pair(peers.at(one.address, one.node).health(clock.now()),
                       !search_.likely[one.slot]);
    });
    if (best != search_.holders.end()) ask(best - search_.holders.begin());
    timer_ = clock.after(peers.silence_timeout(), [this] { ask_all(); });
  }

 private:
  struct Holder {
    bool lacks_it = false;
    Pending call;
  };

  void ask(size_t i) {
    const Source& source = search_.holders[i];
    const uint32_t number = search_.version.place.number;
    wire::Request request;
    request.set_priority(search_.priority);
    wire::List& list = *request.mutable_list();
    list.mutable_slot()->set_extent(raw(search_.version.extent));
    list.mutable_slot()->set_slot(source.slot);
    if (search_.pass) *list.mutable_slot()->mutable_pass() = *search_.pass;
    *list.mutable_only() = ranges_of({number, number + 1});
    holders_[i].call =
        peers_.at(source.address, source.node).call(request, [this, i](const wire::Reply& reply) {
          take(i, reply);
        });
  }

  void ask_all() {
    has_asked_all_ = true;
    for (size_t i = 0; i < holders_.size(); ++i) {
      if (!holders_[i].lacks_it && !holders_[i].call) ask(i);
    }
    timer_ = peers_.runtime().clock.after(flow::kPingPeriod, [this] {
      if (!awaits_somebody()) return end(Error{ErrorCode::kLostForNow, "no holder lists it"});
      ask_all();
      search_.on_short();
    });
  }

  void take(size_t i, const wire::Reply& reply) {
    const Pending finished = std::move(holders_[i].call);
    const auto is_it = [this](const auto& entry) {
      return id_of(entry.header()) == search_.version.record();
    };
    if (std::ranges::any_of(reply.listing().entries(), is_it)) return end(Ok{});
    holders_[i].lacks_it = reply.status() == wire::Reply::OK || lacks_the_fragment(reply);
    if (std::ranges::all_of(holders_, &Holder::lacks_it))
      return end(Error{ErrorCode::kLostForNow, "no holder lists it"});
    if (!has_asked_all_) ask_all();
  }

  bool awaits_somebody() const {
    for (size_t i = 0; i < holders_.size(); ++i) {
      if (!holders_[i].lacks_it && search_.is_awaited(search_.holders[i].node)) return true;
    }
    return false;
  }

  void end(Status found) {
    timer_ = nullptr;
    holders_.clear();
    finish(done_, std::move(found));
  }

  Peers& peers_;
  const HeaderSearch search_;
  std::vector<Holder> holders_;  // As in the search.
  bool has_asked_all_ = false;
  Callback<Ok> done_;
  Pending timer_;
};

}  // namespace

Pending search_for_header(Peers& peers, HeaderSearch search, Callback<Ok> done) {
  return std::make_unique<SearchForHeader>(peers, std::move(search), std::move(done));
}

}  // namespace shardkeep
