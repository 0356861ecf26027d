#include "io/net/send_queue.h"

#include <algorithm>

namespace shardkeep::net {
namespace {

size_t heap_of(const Frame& frame) { return 2 * sizeof frame + frame.head.size(); }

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
  if (const auto waiting = lanes_[ticket.lane].frames.extract(ticket.number)) {
    uncount(waiting.mapped());
    return;
  }
  const auto batched = std::ranges::find(batch_, ticket.number, &Batch::value_type::first);
  if (batched == batch_.end()) return;
  Frame& frame = batched->second;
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
  return std::ranges::find(batch_, ticket.number, &Batch::value_type::first) != batch_.end();
}

SendQueue::Pieces SendQueue::next_batch() {
  size_t batch_bytes = 0;
  for (const auto& [number, frame] : batch_) batch_bytes += frame.size();
  while (batch_.size() < kBatchFrames && batch_bytes - sent_bytes_ < kBatchBytes) {
    Lane* lane = next_lane();
    if (lane == nullptr) break;
    move_to_batch(*lane);
    batch_bytes += batch_.back().second.size();
  }

  Pieces pieces;
  size_t skip_bytes = sent_bytes_;
  for (const auto& [number, frame] : batch_) {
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
  while (!batch_.empty() && sent_bytes_ >= batch_.front().second.size()) {
    sent_bytes_ -= batch_.front().second.size();
    uncount(batch_.front().second);
    batch_.pop_front();
  }
}

void SendQueue::restamp_batch(Time now) {
  bool has_begun = sent_bytes_ > 0;
  for (auto& [number, frame] : batch_) {
    if (!std::exchange(has_begun, false) && frame.is_stamped && number > last_number_held_up_) {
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
  batch_.emplace_back(first.key(), std::move(first.mapped()));
}

void SendQueue::uncount(const Frame& frame) {
  --frames_;
  bytes_ -= frame.size();
  heap_bytes_ -= heap_of(frame);
}

}  // namespace shardkeep::net
