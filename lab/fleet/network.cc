#include "lab/fleet/network.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/hash.h"
#include "lab/fleet/costs.h"

namespace shardkeep::fleet {
namespace {

constexpr size_t kFrameBytes = 1514;
// A wait that is shorter than this is not worth an event.
constexpr Duration kNegligible = 10us;

double ns_per_byte(double rate) { return rate > 0 ? 1e9 / rate : 0; }

// Cruder than TCP: a message that loses any frame is held up by one retransmission timeout.
Duration delay_by_loss(Host& from, const Host& to, size_t wire_bytes) {
  const double loss = std::max(from.loss, to.loss);
  if (loss == 0) return {};
  const double intact = std::pow(1 - loss, 1 + wire_bytes / kFrameBytes);
  const double drawn = static_cast<double>(mix(from.index, ++from.losses_drawn) >> 11) * 0x1p-53;
  return drawn < intact ? Duration{} : kRetransmission;
}

}  // namespace

void Packet::send(std::unique_ptr<Packet> packet, Host& from, Host& to, size_t bytes, Time ready) {
  Packet& p = *packet;
  p.network_ = &from.rack.network;
  p.shard_ = &from.shard();
  p.leaves_its_rack_ = &from.rack != &to.rack;
  p.from_ = &from;
  p.to_ = &to;
  p.wire_bytes_ = kMessageOverheadBytes + static_cast<size_t>(kWireBytesPerByte * bytes);
  p.head_ = p.tail_ = ready;
  p.next_ = &from == &to ? Next::kPropagation : Next::kSendersLink;
  // Reserving the link far ahead would keep it from the host's other processes meanwhile.
  if (ready - from.shard().now() >= costs.latency) return from.shard().at(ready, std::move(packet));
  p.fire(std::move(packet));
}

void Packet::fire(std::unique_ptr<Event> self) {
  // A packet that was never sent has no hosts, and is due now.
  while (from_) {
    if (const auto time = wait_until(shard_->now())) return shard_->at(*time, std::move(self));
    if (next_ == Next::kArrival) break;
    if (next_ == Next::kPropagation) return propagate(std::move(self));
    if (next_ == Next::kSendersLink) {
      cross(from_->out);
      held_up_ += delay_by_loss(*from_, *to_, wire_bytes_);
      next_ = leaves_its_rack_ ? Next::kSendersUplink : Next::kPropagation;
    } else if (next_ == Next::kSendersUplink) {
      cross(from_->rack.out);
      next_ = Next::kPropagation;
    } else if (next_ == Next::kReceiversUplink) {
      cross(to_->rack.in);
      next_ = Next::kReceiversLink;
    } else {
      cross(to_->in);
      next_ = Next::kArrival;
    }
  }
  from_ = nullptr;
  arrive(std::unique_ptr<Packet>(static_cast<Packet*>(self.release())));
}

// The time before which it cannot take its next step, unless that is as good as now.
std::optional<Time> Packet::wait_until(Time now) {
  // A message that waits below the first queue is put off by all that has passed it since it last
  // looked. That is so until its first byte leaves, and on the last link until its last byte does.
  if (waiting_at_) {
    const Duration preempted = waiting_at_->preempted[queue_index()];
    const Duration more = preempted - std::exchange(preempted_, preempted);
    head_ += more;
    done_ += more;
    tail_ = std::max(tail_, done_);
    const Time safe_at = next_ == Next::kArrival ? done_ : head_;
    if (safe_at - now >= kNegligible) return safe_at;
    waiting_at_ = nullptr;
  }
  // An uplink is shared with other hosts, so it serves messages in the order of their arrival.
  const Time due = next_ == Next::kArrival ? tail_ : next_ == Next::kSendersUplink ? head_ : now;
  return due - now >= kNegligible ? std::optional(due) : std::nullopt;
}

// A message that fits in a frame waits for one full queue at most. The rest of the backlog is in
// the sockets of other connections, and it passes that.
void Packet::cross(Link& link) {
  const Duration capacity = network_->settings.queue;
  const size_t index = queue_index();
  const Duration takes = nanoseconds_for(wire_bytes_, link.ns_per_byte);
  const Time served_from = index == 0 ? head_ : std::max(head_, link.empty_at[index - 1]);
  const Time start = std::max(head_, link.empty_at[index]);
  link.overflows += start > served_from + capacity;
  for (size_t i = index; i < (network_->settings.priorities ? kQueues : 1); ++i) {
    link.empty_at[i] = std::max(head_, link.empty_at[i]) + takes;
    if (i > index) link.preempted[i] += takes;
  }
  head_ = wire_bytes_ <= kFrameBytes ? std::min(start, served_from + capacity) : start;
  done_ = head_ + takes;
  tail_ = std::max(tail_, done_);
  waiting_at_ = index > 0 ? &link : nullptr;
  if (waiting_at_) preempted_ = link.preempted[index];
}

void Packet::propagate(std::unique_ptr<Event> self) {
  Shard& here = *std::exchange(shard_, &to_->shard());
  const Duration latency = here.latency() + network_->added_latency(*from_, *to_, head_);
  head_ += latency;
  tail_ += latency + held_up_;
  next_ = from_ == to_       ? Next::kArrival
          : leaves_its_rack_ ? Next::kReceiversUplink
                             : Next::kReceiversLink;
  here.post(*shard_, head_, std::move(self));
}

size_t Packet::queue_index() const {
  return network_->settings.priorities ? static_cast<size_t>(queue) : 0;
}

Switch& Network::add_rack(Shard& shard, double rate, std::string zone) {
  return racks_.emplace_back(
      Switch{*this, shard, std::move(zone), {ns_per_byte(rate)}, {ns_per_byte(rate)}});
}

Host& Network::add_host(Switch& rack, double rate) {
  Host& host = hosts_.emplace_back(Host{hosts_.size(), rack});
  set_rate(host, rate);
  return host;
}

void Network::set_rate(Host& host, double rate) {
  const Time now = host.shard().now();
  for (Link* link : {&host.out, &host.in}) {
    if (ns_per_byte(rate) < link->ns_per_byte) {
      for (Time& time : link->empty_at) time = std::min(time, now);
    }
    link->ns_per_byte = ns_per_byte(rate);
  }
}

void Network::set_delay(Duration round_trip, Time now) {
  old_delay_ends_at_ = std::max(old_delay_ends_at_, now + delay_);
  delay_ = round_trip / 2;
}

// After a delay is lowered, new messages wait for those that it still holds, so none is overtaken.
Duration Network::added_latency(const Host& from, const Host& to, Time time) const {
  if (&from.rack == &to.rack) return {};
  const bool crosses_zones = settings.zone_round_trip > 0s && from.rack.zone != to.rack.zone;
  return std::max(delay_, old_delay_ends_at_ - time) +
         (crosses_zones ? settings.zone_round_trip / 2 : Duration{});
}

uint64_t Network::overflows() const {
  uint64_t sum = 0;
  for (const Switch& rack : racks_) sum += rack.out.overflows + rack.in.overflows;
  for (const Host& host : hosts_) sum += host.out.overflows + host.in.overflows;
  return sum;
}

Address Network::address_of(const Host& host) { return std::to_string(host.index) + ".sim:7400"; }

Host* Network::find(const Address& address) {
  size_t index = hosts_.size();
  std::from_chars(address.data(), address.data() + address.size(), index);
  return index < hosts_.size() ? &hosts_[index] : nullptr;
}

bool Network::connects(const Host& a, const Host& b) const {
  return a.powered && b.powered && std::ranges::none_of(cuts_, [&](const Cut& cut) {
           return (cut.senders.contains(a.index) && cut.receivers.contains(b.index)) ||
                  (cut.senders.contains(b.index) && cut.receivers.contains(a.index));
         });
}

}  // namespace shardkeep::fleet
