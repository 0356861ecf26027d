// Asks a session's nodes to hold records that a reader has yet to fetch, although they are
// superseded (R13). It is only a hint: nothing waits for an answer, and a node may let them go.
#pragma once

#include <map>

#include "core/session/context/context.h"
#include "core/session/records/log.h"

namespace shardkeep {

class Hold {
 public:
  static constexpr LogPlace kNoEnd{INT64_MAX, 0};

  // Holds the records from `from` up to, but not including, `end`, until it is destroyed. A round
  // that begins after this finds a mark whose records are held, unless messages are lost.
  Hold(Context& context, const Log& log, LogPlace from, LogPlace end = kNoEnd);
  Hold(const Hold&) = delete;
  ~Hold();

  void narrow(LogPlace from, LogPlace end);
  // Tells the nodes that the log has come to name since, and returns whether there were any.
  bool add_new_nodes();

 private:
  wire::Request request() const;
  void renew();

  Context& context_;
  const Log& log_;
  const uint64_t reader_;
  LogPlace from_;
  LogPlace end_;
  std::map<NodeId, Peer*> nodes_;
  Pending renewal_;
};

// For a salvaged handle, whose version is that of its opening. It begins before that version is
// sought, and lasts as long as an idle stream's.
class EarlyHold {
 public:
  EarlyHold(Context& context, const wire::SessionView& view);

  void narrow_to(const Log& found);

 private:
  Log log_;  // It only names the nodes.
  std::optional<Hold> hold_;
  Pending end_;
};

}  // namespace shardkeep
