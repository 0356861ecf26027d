#include "core/session/read/hold.h"

#include "core/session/tuning.h"

namespace shardkeep {

Hold::Hold(Context& context, const Log& log, LogPlace from, LogPlace end)
    : context_(context), log_(log), reader_(context.runtime.random.next()), from_(from), end_(end) {
  renew();
}

Hold::~Hold() { narrow(from_, from_); }

void Hold::narrow(LogPlace from, LogPlace end) {
  from_ = from;
  end_ = end;
  const wire::Request hold = request();
  for (const auto& [node, peer] : nodes_) peer->tell(hold);
}

bool Hold::add_new_nodes() {
  const size_t known = nodes_.size();
  const wire::Request hold = request();
  for (const wire::Extent& extent : log_.manifest().extents()) {
    if (is_inherited(extent)) continue;  // Those stay for as long as the session does.
    if (extent.position() < from_.position || extent.position() > end_.position) continue;
    for (const wire::Slot& slot : extent.slots()) {
      for (const wire::Holder* named : named_in(slot)) {
        const NodeId node{named->node()};
        if (nodes_.contains(node) || address_of(log_.view(), node).empty()) continue;
        nodes_[node] = &context_.peers.at(address_of(log_.view(), node), node);
        nodes_[node]->tell(hold);
      }
    }
  }
  return nodes_.size() > known;
}

wire::Request Hold::request() const {
  wire::Request request;
  wire::Hold& hold = *request.mutable_hold();
  hold.set_session(log_.manifest().name());
  hold.set_session_id(log_.manifest().id());
  hold.set_reader(reader_);
  *hold.mutable_from() = from_.on_wire();
  *hold.mutable_end() = end_.on_wire();
  return request;
}

void Hold::renew() {
  narrow(from_, end_);
  add_new_nodes();
  renewal_ = context_.runtime.clock.after(kHoldRenewalPeriod, [this] { renew(); });
}

EarlyHold::EarlyHold(Context& context, const wire::SessionView& view)
    : end_(context.runtime.clock.after(kLongestIdleHold, [this] { hold_.reset(); })) {
  log_.advance(LogEnd{view});
  hold_.emplace(context, log_, LogPlace{});
}

void EarlyHold::narrow_to(const Log& found) {
  if (!hold_) return;
  log_.advance(LogEnd{found.view()});
  hold_->narrow({}, found.end());
  hold_->add_new_nodes();
}

}  // namespace shardkeep
