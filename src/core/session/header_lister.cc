#include "core/session/header_lister.h"

#include <memory>

#include "core/paxos/mark.h"
#include "core/session/tuning.h"

namespace shardkeep {

class HeaderLister::Watch : public Operation {
 public:
  Watch(HeaderLister& lister, std::function<void()> on_listing)
      : lister_(lister), on_listing_(std::move(on_listing)) {
    lister.watches_.push_back(this);
  }
  ~Watch() override { std::erase(lister_.watches_, this); }

  void notify() { timer_ = lister_.context_.runtime.clock.after({}, on_listing_); }

 private:
  HeaderLister& lister_;
  std::function<void()> on_listing_;
  Pending timer_;
};

Pending HeaderLister::watch(std::function<void()> on_listing) {
  return std::make_unique<Watch>(*this, std::move(on_listing));
}

void HeaderLister::ask_ahead(const wire::SessionView& view) {
  held_back_.emplace();
  for (const wire::Extent& extent : view.manifest().extents()) ask(view, extent);
}

void HeaderLister::release() {
  if (!held_back_) return;
  for (const Answer& answer : *held_back_) log_.learn(answer.extent, answer.slot, answer.listing);
  held_back_.reset();
}

void HeaderLister::ask_for_gaps() {
  std::erase_if(requests_, [&](const auto& entry) {
    return !find_extent(log_.manifest(), std::get<ExtentId>(entry.first));
  });
  for (const wire::Extent& extent : log_.manifest().extents()) {
    const uint32_t length = length_of(extent.mark().closed() ? extent.mark() : log_.mark());
    if (log_.first_unseen(ExtentId{extent.id()}) < length) ask(log_.view(), extent);
  }
}

void HeaderLister::ask(const wire::SessionView& view, const wire::Extent& extent) {
  const ExtentId id{extent.id()};
  const Time now = context_.runtime.clock.now();
  for (const Source& source : sources_of(view, extent)) {
    const Key key(id, source.slot, source.address);
    const auto out = requests_.find(key);
    if (out == requests_.end() || now - out->second.sent > kResendListingAfter) {
      ask(key, log_.first_unseen(id));
    }
  }
}

void HeaderLister::ask(const Key& key, uint32_t from) {
  const auto& [extent, slot, address] = key;
  wire::Request request;
  request.mutable_list()->mutable_slot()->set_extent(raw(extent));
  request.mutable_list()->mutable_slot()->set_slot(slot);
  request.mutable_list()->set_from(from);
  auto handler = [this, key, from](wire::Reply& reply) { on_reply(Key(key), from, reply); };
  requests_[key] = {context_.runtime.clock.now(),
                    context_.peers.at(address).call(request, std::move(handler))};
}

void HeaderLister::on_reply(const Key& key, uint32_t from, wire::Reply& reply) {
  requests_.erase(key);
  if (reply.status() != wire::Reply::OK) return;
  if (reply.listing().next() > from) ask(key, reply.listing().next());
  const auto& [extent, slot, address] = key;
  if (held_back_) {
    held_back_->push_back({extent, slot, std::move(*reply.mutable_listing())});
    return;
  }
  log_.learn(extent, slot, reply.listing());
  for (Watch* watch : watches_) watch->notify();
}

}  // namespace shardkeep
