// Sends one slot's part of a cargo to its holder, in pieces of the size that the flow asks for.
//
// The uploads of a record take turns, so the window is spread over all its holders' connections.
// None of them then waits for TCP's slow start, and together they never burst by more than the
// window.
#pragma once

#include <functional>
#include <list>

#include "core/flow/flow.h"
#include "core/stripe/cargo.h"

namespace shardkeep {

class Upload : Flow::Consumer {
 public:
  // The cargo must be encoded for that slot, and must outlive this. Uploads that have
  // been waiting since earlier go first. `on_pace` runs when is_late() has changed, and must not
  // end anything. `done` gets the holder's verdict, which is OK only if it has stored every record.
  Upload(Flow& flow, Peer& peer, Cargo& cargo, int slot, Time waiting_since,
         std::function<void()> on_pace, ReplyHandler done);
  ~Upload() override { flow_.withdraw(ticket_); }

  bool is_late() const;
  // The fragment is no longer needed, because a spare slot has taken its place.
  void lose_to_hedge();

 private:
  struct Piece {
    std::optional<Flow::Flight> flight;
    Pending call;
    int batched_records = 0;
  };

  bool pull() override;
  void on_reply(std::list<Piece>::iterator piece, wire::Reply& reply);

  Flow& flow_;
  Peer& peer_;
  Cargo& cargo_;
  const int slot_;
  Flow::Ticket ticket_;
  std::function<void()> on_pace_;
  ReplyHandler done_;
  size_t sent_bytes_ = 0;
  size_t stored_records_ = 0;
  bool is_all_sent_ = false;
  std::list<Piece> pieces_;
};

}  // namespace shardkeep
