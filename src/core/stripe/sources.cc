#include "core/stripe/sources.h"

namespace shardkeep {

std::vector<Source> sources_of(const wire::SessionView& view, const wire::Extent& extent) {
  std::vector<Source> sources;
  for (int slot = 0; slot < extent.slots_size(); ++slot) {
    const wire::Slot& holders = extent.slots(slot);
    sources.push_back({slot, address_of(view, NodeId{holders.holder().node()})});
    if (holders.has_incoming()) {
      sources.push_back({slot, address_of(view, NodeId{holders.incoming().node()})});
    }
  }
  return sources;
}

Sources::Sources(Peers& peers, const std::vector<Source>& sources, SlotMask likely,
                 wire::Request get, std::function<void()> on_news)
    : clock_(peers.runtime().clock),
      first_slot_(get.get().slot().slot()),
      get_(std::move(get)),
      on_news_(std::move(on_news)) {
  for (const Source& source : sources) {
    const Has has = likely[source.slot] ? Has::kProbably : Has::kProbablyNot;
    holders_.push_back({.slot = source.slot, .peer = &peers.at(source.address), .has = has});
    likely.reset(source.slot);  // An incoming holder may not have got that far.
  }
}

Pending Sources::get(Holder& holder, size_t offset, CallBuffers buffers, ReplyHandler on_reply) {
  wire::Get& get = *get_.mutable_get();
  get.mutable_slot()->set_slot(first_slot_ + holder.slot);
  get.set_offset(offset);
  get.set_length(buffers.receive_buffer.size());
  return holder.peer->call(get_, std::move(on_reply), std::move(buffers));
}

void Sources::note(Holder& holder, const wire::Reply& reply) {
  switch (reply.status()) {
    case wire::Reply::OK:
      holder.has = Has::kYes;
      break;
    case wire::Reply::NO_FRAGMENT:
    case wire::Reply::NO_SLOT:
    case wire::Reply::CORRUPT:
      holder.has = Has::kNo;
      break;
    default:
      if (holder.has == Has::kYes) holder.has = Has::kProbably;
      holder.not_before = clock_.now() + kRetryHolderAfter;
      break;
  }
}

bool Sources::is_usable(Holder& holder, Time now) {
  if (now < holder.not_before) return false;
  if (holder.has == Has::kYes) return holder.peer->silence(now) < kSilenceBeforeLost;
  return holder.has == Has::kProbably && holder.peer->health(now) != PeerHealth::kSilent;
}

void Sources::search(Time now) {
  if (!last_search_) count_earlier_silence(now);
  const Time previous = last_search_.value_or(now);
  last_search_ = now;
  for (Holder& holder : holders_) {
    const bool heard = holder.peer->last_heard() > previous;
    holder.unheard =
        heard ? Duration{} : holder.unheard + std::min(now - previous, kLongestCountedGap);
    if (now >= holder.next_probe) probe(holder, now);
  }
}

// A holder that has been ignoring this process for seconds does not get seconds more for every
// block.
void Sources::count_earlier_silence(Time now) {
  for (Holder& holder : holders_) {
    holder.unheard =
        std::min(holder.peer->witnessed_silence(now), kSilenceBeforeLost - kLastChance);
  }
}

void Sources::probe(Holder& holder, Time now) {
  holder.next_probe = now + kSilenceBeforeLost;
  holder.probe = get(holder, 0, {}, [this, &holder](const wire::Reply& reply) {
    holder.next_probe = clock_.now() + kSearchPeriod;
    note(holder, reply);
    const auto on_news = on_news_;
    on_news();
  });
}

void Sources::stop_searching() {
  if (!std::exchange(last_search_, std::nullopt)) return;
  for (Holder& holder : holders_) holder.unheard = {};
}

SlotMask Sources::possible() const {
  SlotMask mask;
  for (const Holder& holder : holders_) {
    // `unheard` is as of the last tick, and the holder may have answered since.
    const bool is_given_up =
        holder.unheard >= kSilenceBeforeLost && holder.peer->last_heard() <= last_search_;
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
