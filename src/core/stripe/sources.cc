#include "core/stripe/sources.h"

namespace shardkeep {

std::vector<Source> sources_of(const wire::SessionView& view, const wire::Extent& extent) {
  std::vector<Source> sources;
  for (int slot = 0; slot < extent.slots_size(); ++slot) {
    for (const wire::Holder* named : named_in(extent.slots(slot))) {
      const NodeId node{named->node()};
      sources.push_back({slot, address_of(view, node), node});
    }
  }
  return sources;
}

std::vector<Source> sources_to_ask(const wire::SessionView& view, const wire::Extent& extent,
                                   WhomToAsk asking) {
  std::vector<Source> sources = sources_of(view, extent);
  for (int slot = 0; asking == WhomToAsk::kFormerHoldersToo && slot < extent.slots_size(); ++slot) {
    for (const uint64_t node : extent.slots(slot).former()) {
      sources.push_back({slot, address_of(view, NodeId{node}), NodeId{node}});
    }
  }
  std::erase_if(sources, [&](const Source& source) { return has_no_fragments(view, source.node); });
  return sources;
}

bool has_unlisted_holders(const wire::Extent& extent) {
  return std::ranges::any_of(extent.slots(), &wire::Slot::has_more_former);
}

bool still_sends(const wire::SessionView& view, NodeId node) {
  const auto found = std::ranges::find(view.contacts(), raw(node), &wire::Contact::node);
  return found != view.contacts().end() && found->still_sends();
}

bool may_still_answer(Peers& peers, const wire::SessionView& view, const Source& source,
                      Time since) {
  Peer& peer = peers.at(source.address, source.node);
  return peer.is_worth_waiting_for(since, may_be_alive(view, source.node)) ||
         (still_sends(view, source.node) && !peer.keeps_refusing(peers.runtime().clock.now()));
}

bool lacks_the_fragment(const wire::Reply& reply) {
  switch (reply.status()) {
    case wire::Reply::NO_FRAGMENT:
    case wire::Reply::NO_SLOT:
    case wire::Reply::CORRUPT:
    case wire::Reply::INVALID:  // Its fragment is shorter than the header says.
      return true;
    default:
      return false;
  }
}

Sources::Sources(Peers& peers, const std::vector<Source>& sources, SlotMask likely,
                 LackingHolders* lacking, wire::Request get, std::function<void()> on_news)
    : peers_(peers),
      clock_(peers.runtime().clock),
      first_slot_(get.get().slot().slot()),
      lacking_(lacking),
      get_(std::move(get)),
      on_news_(std::move(on_news)) {
  for (const Source& source : sources) {
    Has has = likely[source.slot] ? Has::kProbably : Has::kProbablyNot;
    if (lacking && lacking->contains({source.slot, source.node})) has = Has::kNo;
    holders_.push_back({.slot = source.slot,
                        .node = source.node,
                        .peer = &peers.at(source.address, source.node),
                        .has = has});
    likely.reset(source.slot);  // An incoming holder may not have got that far.
  }
}

Pending Sources::get(Holder& holder, std::span<const uint32_t> numbers, size_t offset,
                     CallBuffers buffers, ReplyHandler on_reply) {
  wire::Get& get = *get_.mutable_get();
  get.mutable_slot()->set_slot(first_slot_ + holder.slot);
  get.set_number(numbers.back());
  get.mutable_further()->Assign(numbers.rbegin() + 1, numbers.rend());
  get.set_offset(offset);
  get.set_length(buffers.receive_bytes());
  return holder.peer->call(get_, std::move(on_reply), std::move(buffers));
}

void Sources::note(Holder& holder, const wire::Reply& reply) {
  holder.denies = reply.status() == wire::Reply::DENIED;
  if (reply.status() == wire::Reply::OK) {
    holder.has = Has::kYes;
    if (lacking_) lacking_->erase({holder.slot, holder.node});
  } else if (lacks_the_fragment(reply)) {
    holder.has = Has::kNo;
    holder.next_probe = std::max(holder.next_probe, clock_.now() + kRetryHolderAfter);
    if (lacking_) lacking_->emplace(holder.slot, holder.node);
  } else {
    if (holder.has == Has::kYes) holder.has = Has::kProbably;
    holder.not_before = clock_.now() + kRetryHolderAfter;
  }
}

bool Sources::is_usable(Holder& holder, Time now) {
  if (now < holder.not_before) return false;
  if (holder.has == Has::kYes) return !holder.peer->is_silent_for(flow::kSilenceBeforeLost, now);
  return holder.has == Has::kProbably && holder.peer->health(now) != PeerHealth::kSilent;
}

// A holder that is late still owes an answer, and is asked once it has given that. One that has
// said no is asked again, because repair may have rebuilt its fragment.
void Sources::search(uint32_t number, Time now) {
  if (!searching_since_) peers_.runtime().counters.add("read.searches");
  searching_since_ = searching_since_.value_or(now);
  for (Holder& holder : holders_) {
    if (holder.probe || now < holder.next_probe) continue;
    if (holder.peer->health(now) >= PeerHealth::kOverdue) continue;
    if (peers_.may_react(1, now - std::max(*searching_since_, holder.next_probe)))
      probe(holder, number);
  }
}

void Sources::probe(Holder& holder, uint32_t number) {
  holder.probe = get(holder, {&number, 1}, 0, {}, [this, &holder](const wire::Reply& reply) {
    const Pending finished = std::move(holder.probe);
    holder.next_probe = clock_.now() + flow::kPingPeriod;
    note(holder, reply);
    const auto on_news = on_news_;
    on_news();
  });
}

SlotMask Sources::possible(const std::function<bool(NodeId)>& is_awaited) const {
  SlotMask mask;
  for (const Holder& holder : holders_) {
    const bool has_failed =
        searching_since_ && holder.peer->has_failed(*searching_since_, clock_.now());
    const bool is_given_up = has_failed && !(is_awaited && is_awaited(holder.node));
    if (holder.has != Has::kNo && !is_given_up) mask.set(holder.slot);
  }
  return mask;
}

SlotMask Sources::not_denied() const {
  SlotMask mask;
  for (const Holder& holder : holders_) {
    if (holder.has != Has::kNo) mask.set(holder.slot);
  }
  return mask;
}

}  // namespace shardkeep
