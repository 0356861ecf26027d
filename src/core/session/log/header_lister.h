// Lists the slots of a session, and feeds what they have into its Log.
//
// Ten or more slots have each header, and one copy is enough. So every slot is first asked only for
// an outline: the numbers of its records. Each header is then fetched from the first slot whose
// outline has it. The outlines also show which holders are alive and which have a fragment, so no
// request for headers or fragments has to wait for a dead node to time out. A resume gets the open
// extent's outlines with its promises.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/subscribers.h"
#include "core/session/context/context.h"
#include "core/session/records/log.h"
#include "core/stripe/sources.h"

namespace shardkeep {

// The extents that a listing is about. Nothing stands for all of them.
using ListingScope = std::optional<std::set<ExtentId>>;

// It lives as long as its Log, because an outline that comes after the table is complete still says
// where fragments are.
class HeaderLister {
 public:
  HeaderLister(Context& context, Log& log) : context_(context), log_(log) {}

  // Lists while the end of the log is still being found, which takes two round trips as well. The
  // answers are kept from the log until `release`.
  void ask_ahead(const wire::SessionView& view, const ListingScope& scope);
  // Makes a round's call for a promise. If the slot is one of that view's open extent, the request
  // asks ahead for its outline too, which is awaited even after the round has ended.
  [[nodiscard]] Pending call_with_outline(const wire::SessionView& view, Peer& peer,
                                          wire::Request promise, ReplyHandler on_vote);
  void release();

  // Asks about the records that the log has not seen, except where answers are on their way.
  void ask_for_gaps(const ListingScope& scope);
  // Former holders too are asked, and awaited, from now on.
  void ask_former_holders_too() { asking_ = WhomToAsk::kFormerHoldersToo; }
  // The holders that may yet close a gap: they have not outlined their records since `since`, or
  // have yet to send a missing one that they offered.
  std::vector<Source> awaited(Time since);
  // Whether none is awaited, and none has answered with an error.
  bool has_heard_all(Time since);
  // When an outline last came from a holder that had not answered before, or had lost its memory.
  Time last_newcomer_at() const { return last_newcomer_at_; }
  bool has_asked_about(ExtentId extent) const { return extents_.contains(extent); }

  // Calls `on_listing` after each listing that the log has learned, until the Pending is destroyed.
  // The callback may destroy it.
  [[nodiscard]] Pending watch(std::function<void()> on_listing);

 private:
  struct Holder {
    void note_if_exhausted(const RangeSet& unseen);
    void note_if_unanswered(const wire::Reply& reply);

    Pending outline;
    Time outlined_as_of = Time::min();   // When the last outline that ended was asked for.
    Time exhausted_as_of = Time::min();  // The same, of the last whose missing headers it has sent.
    RangeSet offered;  // Its outline, less the numbers that it has been asked for since.
    std::list<Pending> pages;
    bool has_failed = false;  // Its last outline, or a page since.
    std::optional<uint64_t> incarnation;
  };
  struct ExtentState {
    std::map<Source, Holder> holders;
    // The numbers that some holder has been asked for in this attempt. The next attempt asks other
    // holders for those that are still missing.
    RangeSet asked;
    size_t pages_awaited = 0;
    Time last_asked{};
    uint32_t recoveries = 0;      // Of the manifest for which outlines were last asked for.
    std::vector<Source> put_off;  // Until some slot has said whether the base is hot (F8).
    std::shared_ptr<const wire::Pass> pass;  // From there too, since a new log has none yet.
  };
  struct Answer {
    ExtentId extent;
    int slot;
    wire::Listing listing;
  };

  wire::Request list_request(ExtentId extent, const Source& source, wire::Priority priority) const;
  void thin_out(std::vector<Source>& sources, const wire::Extent& extent);
  void put_off_most(std::vector<Source>& sources, const wire::Extent& extent);
  void ask_those_put_off(ExtentId extent, wire::Priority priority);
  void ask_for_outlines(const wire::SessionView& view, const wire::Extent& extent,
                        wire::Priority priority);
  void ask_for_outline(ExtentId extent, const Source& source, uint32_t from,
                       wire::Priority priority);
  void on_outline(ExtentId extent, const Source& source, uint32_t from, wire::Listing& listing,
                  wire::Priority priority);
  void begin_attempt(ExtentId extent, wire::Priority priority);
  void ask_for_headers(ExtentId extent, const Source& source, wire::Priority priority);
  void ask_for_page(ExtentId extent, const Source& source, const RangeSet& numbers,
                    wire::Priority priority);
  void learn(ExtentId extent, int slot, wire::Listing& listing);
  Time now() const { return context_.runtime.clock.now(); }

  Context& context_;
  Log& log_;
  std::map<ExtentId, ExtentState> extents_;
  std::map<NodeId, int> asked_of_;  // How many outlines of small inherited extents.
  WhomToAsk asking_ = WhomToAsk::kHolders;
  // When a page last brought news. While pages keep doing so, the others are only queued.
  Time last_progress_{};
  Time last_newcomer_at_{};
  std::optional<std::vector<Answer>> held_back_;
  Subscribers<> watchers_;
};

}  // namespace shardkeep
