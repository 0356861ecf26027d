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
  p.from_ = &from;
  p.to_ = &to;
  p.wire_bytes_ = kMessageOverheadBytes + static_cast<size_t>(kWireBytesPerByte * bytes);
  p.head_ = p.tail_ = ready;
  if (&from == &to) return p.travel(to.shard(), Next::kArrival, std::move(packet));
  p.cross(from.out);
  p.tail_ += p.held_up_ + delay_by_loss(from, to, p.wire_bytes_);
  if (&from.rack == &to.rack) return p.travel(to.shard(), Next::kLink, std::move(packet));
  p.next_ = Next::kUplink;
  if (p.head_ - from.shard().now() < kNegligible) return p.fire(std::move(packet));
  from.shard().at(p.head_, std::move(packet));
}

void Packet::travel(Shard& to, Next next, std::unique_ptr<Event> self) {
  head_ += from_->shard().latency();
  tail_ += from_->shard().latency();
  next_ = next;
  from_->shard().post(to, head_, std::move(self));
}

void Packet::fire(std::unique_ptr<Event> self) {
  if (next_ == Next::kUplink) {
    cross(from_->rack.out);
    return travel(to_->shard(), Next::kDownlink, std::move(self));
  }
  if (next_ == Next::kDownlink) cross(to_->rack.in);
  if (std::exchange(next_, Next::kArrival) != Next::kArrival) {
    cross(to_->in);
    if (tail_ - to_->shard().now() >= kNegligible) return to_->shard().at(tail_, std::move(self));
  }
  arrive(std::unique_ptr<Packet>(static_cast<Packet*>(self.release())));
}

// What does not fit in a queue waits in its senders' sockets, where a small message on another
// connection passes it. So nothing is dropped.
void Packet::cross(Link& link) {
  const Duration takes = nanoseconds_for(wire_bytes_, link.ns_per_byte);
  const Time start = std::max(head_, link.free_at);
  link.free_at = start + takes;
  head_ = wire_bytes_ <= kFrameBytes ? std::min(start, head_ + kLinkQueue) : start;
  tail_ = std::max(tail_, head_ + takes);
}

Switch& Network::add_rack(Shard& shard, double rate) {
  return racks_.emplace_back(Switch{shard, {ns_per_byte(rate)}, {ns_per_byte(rate)}});
}

Host& Network::add_host(Switch& rack, double rate) {
  Host& host = hosts_.emplace_back(Host{hosts_.size(), rack});
  set_rate(host, rate);
  return host;
}

void Network::set_rate(Host& host, double rate) {
  const Time now = host.shard().now();
  for (Link* link : {&host.out, &host.in}) {
    if (ns_per_byte(rate) < link->ns_per_byte) link->free_at = std::min(link->free_at, now);
    link->ns_per_byte = ns_per_byte(rate);
  }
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
