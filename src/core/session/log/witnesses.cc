#include "core/session/log/witnesses.h"

#include <algorithm>
#include <map>

#include "core/flow/patient_call.h"
#include "core/session/tuning.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

bool was_absent(const wire::Witnesses& witnesses, int slot) {
  return slot < witnesses.absent_nodes_size() && witnesses.absent_nodes(slot) != 0;
}

NodeId node_of(const wire::Witnesses& witnesses, int slot) {
  return NodeId{was_absent(witnesses, slot) ? witnesses.absent_nodes(slot) : witnesses.nodes(slot)};
}

class Telling : public Operation {
 public:
  Telling(Peers& peers, wire::SessionView view, Callback<Ok> done)
      : peers_(peers), view_(std::move(view)), done_(std::move(done)) {
    for (int extent = 0; extent < view_.manifest().untold_size(); ++extent) {
      const wire::Witnesses& witnesses = view_.manifest().untold(extent);
      int64_t& missing = missing_.emplace_back(int64_t{witnesses.tolerance()} + 1);
      for (int slot = 0; slot < witnesses.nodes_size(); ++slot) {
        if (has_departed(view_, node_of(witnesses, slot))) {
          --missing;
        } else if (node_of(witnesses, slot) != NodeId{}) {
          tell(extent, slot);
        }
      }
    }
    const Duration patience = are_told() ? Duration{} : flow::kSilenceBeforeLost;
    timer_ = peers_.runtime().clock.after(patience, [this] {
      is_overdue_ = true;
      if (are_told() || awaited_ == 0) end();
    });
  }

 private:
  void tell(int extent, int slot) {
    const wire::Witnesses& witnesses = view_.manifest().untold(extent);
    wire::Request request;
    wire::End& end = *request.mutable_end();
    end.mutable_slot()->set_extent(witnesses.extent());
    end.mutable_slot()->set_slot(slot);
    end.set_recoveries(view_.manifest().recoveries());
    if (was_absent(witnesses, slot)) {
      end.mutable_slot()->set_incarnation(kAbsent);
      end.mutable_slot()->set_session(view_.manifest().name());
    }
    const NodeId node = node_of(witnesses, slot);
    const auto on_reply = [=, this](const wire::Reply& reply) { note(extent, slot, reply); };
    ++awaited_;
    calls_[{extent, slot}] = ask_patiently(peers_, view_, node, request, on_reply);
  }

  void note(int extent, int slot, const wire::Reply& reply) {
    --awaited_;
    if (reply.status() == wire::Reply::OK || says_gone(reply)) {
      --missing_[extent];
    } else if (!is_overdue_) {
      calls_[{extent, slot}] =
          peers_.runtime().clock.after(10 * kCreateRetryDelay, [=, this] { tell(extent, slot); });
    }
    if (are_told() || (is_overdue_ && awaited_ == 0)) end();
  }

  bool are_told() const {
    return std::ranges::all_of(missing_, [](int64_t missing) { return missing <= 0; });
  }

  void end() {
    calls_.clear();
    timer_ = nullptr;
    if (are_told()) return finish(done_, Status(Ok{}));
    finish(done_, Status(Error{ErrorCode::kLostForNow,
                               "most of the nodes from whose disks the session was revived do not "
                               "answer: wait for them, or forget those that are gone for good"}));
  }

  Peers& peers_;
  const wire::SessionView view_;
  Callback<Ok> done_;
  std::vector<int64_t> missing_;  // Answers, for each extent.
  std::map<std::pair<int, int>, Pending> calls_;
  int awaited_ = 0;
  bool is_overdue_ = false;  // Nodes that refuse are not asked again.
  Pending timer_;
};

}  // namespace

Pending tell_witnesses(Peers& peers, wire::SessionView view, Callback<Ok> done) {
  return std::make_unique<Telling>(peers, std::move(view), std::move(done));
}

wire::Request drop_of_untold(const wire::Manifest& manifest) {
  wire::Request request;
  wire::Drop& drop = *request.mutable_drop();
  drop.set_session(manifest.name());
  drop.set_session_id(manifest.id());
  drop.set_recoveries(manifest.recoveries());
  drop.set_untold(true);
  return request;
}

}  // namespace shardkeep
