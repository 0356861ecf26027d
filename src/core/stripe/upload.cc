#include "core/stripe/upload.h"

namespace shardkeep {

Upload::Upload(Flow& flow, Peer& peer, wire::Request request, ByteView fragment, Time waiting_since,
               std::function<void()> on_pace, ReplyHandler done)
    : flow_(flow),
      peer_(peer),
      request_(std::move(request)),
      fragment_(fragment),
      ticket_(flow.ticket(wire::WRITE, waiting_since)),
      on_pace_(std::move(on_pace)),
      done_(std::move(done)) {
  flow_.want(ticket_, *this);
}

bool Upload::is_late() const {
  return std::ranges::any_of(pieces_, [](const Piece& piece) { return piece.flight->is_late(); });
}

void Upload::lose_to_hedge() {
  for (Piece& piece : pieces_) piece.flight->lose_to_hedge();
}

bool Upload::pull() {
  if (is_all_sent_ || is_late()) return false;
  const size_t size = flow_.window().next_piece_bytes(fragment_.size() - sent_bytes_);
  if (size < fragment_.size()) {
    request_.mutable_put()->set_fragment_bytes(fragment_.size());
    request_.mutable_put()->set_offset(sent_bytes_);
  }
  const auto piece = pieces_.emplace(pieces_.end());
  piece->flight.emplace(flow_, peer_, wire::WRITE, size, on_pace_);
  piece->call = peer_.call(request_, [this, piece](wire::Reply& reply) { on_reply(piece, reply); },
                           {.payload = fragment_.subspan(sent_bytes_, size)});
  sent_bytes_ += size;
  is_all_sent_ = sent_bytes_ == fragment_.size();
  // It goes to the back of its record's line.
  flow_.withdraw(ticket_);
  ticket_ = flow_.ticket(wire::WRITE, ticket_.waiting_since);
  if (!is_all_sent_) flow_.want(ticket_, *this);
  return true;
}

void Upload::on_reply(std::list<Piece>::iterator piece, wire::Reply& reply) {
  const bool was_late = piece->flight->is_late();
  if (reply.status() == wire::Reply::OK) piece->flight->arrive(reply);
  if (reply.status() != wire::Reply::OK || !reply.partial()) return finish(done_, reply);
  pieces_.erase(piece);
  if (is_all_sent_ && pieces_.empty()) {
    reply.set_status(wire::Reply::UNAVAILABLE);  // The holder has dropped the earlier pieces.
    return finish(done_, reply);
  }
  if (!was_late) return;
  flow_.want(ticket_, *this);
  on_pace_();
}

}  // namespace shardkeep
