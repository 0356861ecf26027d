// The nodes that may have a fragment of a convoy, and what a reader has found out about them.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "core/flow/slots.h"
#include "core/stripe/tuning.h"

namespace shardkeep {

struct Source {
  int slot = 0;
  Address address;
  NodeId node{};
  auto operator<=>(const Source&) const = default;
};

using SharedSources = std::shared_ptr<const std::vector<Source>>;

// Every holder of the extent, incoming and parked ones included.
std::vector<Source> sources_of(const wire::SessionView& view, const wire::Extent& extent);

// The nodes that a reader asks for the extent's fragments or headers. Those whose fragments are
// gone for good are left out. Former holders are worth asking only once the others have lacked
// something.
enum class WhomToAsk : uint8_t { kHolders, kFormerHoldersToo };
std::vector<Source> sources_to_ask(const wire::SessionView& view, const wire::Extent& extent,
                                   WhomToAsk asking);

// Whether some former holders are missing even from those, so that no loss can be proved.
bool has_unlisted_holders(const wire::Extent& extent);

// Whether the view says that somebody gets the node's bytes, however late.
bool still_sends(const wire::SessionView& view, NodeId node);

// Whether a node is worth waiting for (R11). It always is while it still sends. Otherwise it is not
// if it has failed for a caller that has needed it since `since`, and either the view shows that
// the other nodes presume it dead as well, or it has been unheard for long.
bool may_still_answer(Peers& peers, const wire::SessionView& view, const Source& source,
                      Time since);

// Whether the answer to a Get says that the node has no sound fragment.
bool lacks_the_fragment(const wire::Reply& reply);

// The holders whose last answer was that they lack a record. If one of them then fails, a reader
// has no reason to wait for it.
using LackingHolders = std::set<std::pair<int, NodeId>>;

class Sources {
 public:
  enum class Has : uint8_t { kProbably, kProbablyNot, kYes, kNo };

  struct Holder {
    int slot = 0;
    NodeId node{};
    Peer* peer = nullptr;
    Has has = Has::kProbably;
    bool denies = false;  // Its last answer was DENIED.
    Time not_before = Time::min();
    Time next_probe = Time::min();
    Pending probe;
  };

  // `get` names the extent and the ballot. `on_news` runs when a probe is answered, and may destroy
  // this.
  Sources(Peers& peers, const std::vector<Source>& sources, SlotMask likely,
          LackingHolders* lacking, wire::Request get, std::function<void()> on_news);

  std::vector<Holder>& holders() { return holders_; }

  // The last record's fragment comes first. Arenas fill downwards, so the holder can then often
  // send them all without a copy.
  Pending get(Holder& holder, std::span<const uint32_t> numbers, size_t offset, CallBuffers buffers,
              ReplyHandler on_reply);
  void note(Holder& holder, const wire::Reply& reply);

  // Worth asking for bytes. One that has confirmed its fragment stays so through a short silence.
  static bool is_usable(Holder& holder, Time now);

  // Asks every holder that answers, likely or not, whether it has that record's fragment. Call it
  // on every tick for as long as the usable holders do not suffice.
  void search(uint32_t number, Time now);
  void backdate_search(Time since) { searching_since_ = since; }
  void stop_searching() { searching_since_.reset(); }
  std::optional<Time> searching_since() const { return searching_since_; }

  // Have not said no, and have not failed during the search or are awaited all the same.
  SlotMask possible(const std::function<bool(NodeId)>& is_awaited = {}) const;
  SlotMask not_denied() const;  // Have not said no.

 private:
  void probe(Holder& holder, uint32_t number);

  Peers& peers_;
  Clock& clock_;
  const uint32_t first_slot_;
  LackingHolders* lacking_;
  wire::Request get_;
  std::function<void()> on_news_;
  std::vector<Holder> holders_;
  std::optional<Time> searching_since_;
};

}  // namespace shardkeep
