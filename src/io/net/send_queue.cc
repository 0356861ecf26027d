#include "io/net/send_queue.h"

#include <algorithm>

namespace shardkeep::net {
namespace {

size_t heap_of(const Frame& frame) { return 2 * sizeof frame + frame.head.size(); }

constexpr auto number_of = [](const auto& batched) { return batched.key(); };

}  // namespace

SendQueue::Ticket SendQueue::push(wire::Priority priority, Frame frame) {
  // A priority from outside may be any number.
  const Ticket ticket{std::min(static_cast<size_t>(priority), lanes_.size() - 1), ++last_number_};
  ++frames_;
  bytes_ += frame.size();
  heap_bytes_ += heap_of(frame);
  auto& frames = lanes_[ticket.lane].frames;
  frames.emplace_hint(frames.end(), ticket.number, std::move(frame));
  return ticket;
}

void SendQueue::withdraw(Ticket ticket, BufferPool& buffers) {
  if (empty()) return;
  if (const auto waiting = lanes_[ticket.lane].frames.extract(ticket.number)) {
    uncount(waiting.mapped());
    return;
  }
  const auto batched = std::ranges::find(batch_, ticket.number, number_of);
  if (batched == batch_.end()) return;
  Frame& frame = batched->mapped();
  if (batched != batch_.begin() || sent_bytes_ == 0) {
    uncount(frame);
    batch_.erase(batched);
    return;
  }
  const size_t gone_bytes = sent_bytes_ - std::min(sent_bytes_, frame.head.size());
  Bytes rest = buffers.copy(frame.payload.subspan(gone_bytes));
  frame.payload = rest.span;
  frame.payload_owner = std::move(rest.owner);
  sent_bytes_ -= gone_bytes;
  bytes_ -= gone_bytes;
}

bool SendQueue::is_batched(Ticket ticket) const {
  return std::ranges::find(batch_, ticket.number, number_of) != batch_.end();
}

SendQueue::Pieces SendQueue::next_batch() {
  size_t batch_bytes = 0;
  for (const auto& batched : batch_) batch_bytes += batched.mapped().size();
  while (batch_.size() < std::min(frames_, kBatchFrames) &&
         batch_bytes - sent_bytes_ < kBatchBytes) {
    move_to_batch(*next_lane());
    batch_bytes += batch_.back().mapped().size();
  }

  Pieces pieces;
  size_t skip_bytes = sent_bytes_;
  for (const auto& batched : batch_) {
    const Frame& frame = batched.mapped();
    for (const ByteView part : {std::as_bytes(std::span(frame.head)), frame.payload}) {
      const ByteView rest = part.subspan(std::min(skip_bytes, part.size()));
      skip_bytes -= part.size() - rest.size();
      if (!rest.empty()) pieces.push_back({const_cast<std::byte*>(rest.data()), rest.size()});
    }
  }
  return pieces;
}

void SendQueue::advance(size_t bytes) {
  sent_bytes_ += bytes;
  auto unsent = batch_.begin();
  for (; unsent != batch_.end() && sent_bytes_ >= unsent->mapped().size(); ++unsent) {
    sent_bytes_ -= unsent->mapped().size();
    uncount(unsent->mapped());
  }
  batch_.erase(batch_.begin(), unsent);
}

void SendQueue::restamp_batch(Time now) {
  bool has_begun = sent_bytes_ > 0;
  for (auto& batched : batch_) {
    Frame& frame = batched.mapped();
    if (!std::exchange(has_begun, false) && frame.is_stamped &&
        batched.key() > last_number_held_up_) {
      restamp(frame, now);
    }
  }
}

SendQueue::Lane* SendQueue::next_lane() {
  Lane* most_urgent = nullptr;
  for (Lane& lane : lanes_) {
    if (lane.frames.empty()) continue;
    if (lane.overtaken_bytes >= kOvertakingFactor * lane.frames.begin()->second.size())
      return &lane;
    if (most_urgent == nullptr) most_urgent = &lane;
  }
  return most_urgent;
}

void SendQueue::move_to_batch(Lane& lane) {
  auto first = lane.frames.extract(lane.frames.begin());
  for (Lane& other : lanes_) {
    const bool waits = &other != &lane && !other.frames.empty();
    other.overtaken_bytes = waits ? other.overtaken_bytes + first.mapped().size() : 0;
  }
  batch_.push_back(std::move(first));
}

void SendQueue::uncount(const Frame& frame) {
  --frames_;
  bytes_ -= frame.size();
  heap_bytes_ -= heap_of(frame);
}

}  // namespace shardkeep::net
