// Lists the slots of a session, and feeds what they have into its Log.
#pragma once

#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "core/session/log.h"
#include "core/stripe/sources.h"

namespace shardkeep {

// It lives as long as its Log, because a listing that comes after the table is complete still says
// where fragments are.
class HeaderLister {
 public:
  HeaderLister(Context& context, Log& log) : context_(context), log_(log) {}

  // Requests listings before the end of the log is known, to save a round trip. The answers are
  // held back until `release`.
  void ask_ahead(const wire::SessionView& view);
  void release();

  // Asks for the records that the log has not seen, unless that request is already in flight.
  void ask_for_gaps();

  // Calls `on_news` after each listing that the log has learned, until the Pending is destroyed.
  // The callback may destroy it.
  [[nodiscard]] Pending watch(std::function<void()> on_listing);

 private:
  class Watch;
  using Key = std::tuple<ExtentId, int, Address>;

  struct ListRequest {
    Time sent;
    Pending call;
  };
  struct Answer {
    ExtentId extent;
    int slot;
    wire::Listing listing;
  };

  void ask(const wire::SessionView& view, const wire::Extent& extent);
  void ask(const Key& key, uint32_t from);
  void on_reply(const Key& key, uint32_t from, wire::Reply& reply);

  Context& context_;
  Log& log_;
  std::map<Key, ListRequest> requests_;
  std::optional<std::vector<Answer>> held_back_;
  std::vector<Watch*> watches_;
};

}  // namespace shardkeep
