// Has every member list what it holds after a rollback of etcd (R8). The listings are in the order
// of the sessions' names, and are merged as they are needed, so about one page of each is in
// memory.
//
// A member answers only within the epoch. By then none of its earlier votes is left, and it frees
// nothing of a session until that is recovered. So it does not matter when each page was read.
#pragma once

#include <map>
#include <set>

#include "core/epoch/findings.h"
#include "core/session/context/context.h"

namespace shardkeep::epoch {

class Census {
 public:
  using Sink = std::function<void(const wire::Holdings::Entry&)>;

  // `on_news` runs whenever `reach` may have another answer. It may destroy the census.
  // With a `sink`, the holdings go there as they arrive, and there is nothing to take.
  Census(Context& context, uint64_t epoch, Duration patience, std::function<void()> on_news,
         wire::ListHoldings::Scope scope = wire::ListHoldings::ALL, Sink sink = nullptr);

  // Returns whether every member has listed that session or has failed to, and otherwise asks for
  // what is missing. Names must come in rising order.
  bool reach(const std::string& session);
  bool reach_the_end();
  // For a session that has been reached. Fails unless every member has answered.
  Result<Findings> take(const std::string& session);

  const std::set<NodeId>& members() const { return ids_; }
  const std::map<NodeId, Address>& addresses() const { return addresses_; }
  bool do_all_spare() const { return do_all_spare_; }
  const std::optional<Error>& failure() const { return failure_; }
  const std::set<std::string>& silent_members() const { return silent_; }

 private:
  struct Listing {
    wire::Member member;
    wire::ListHoldings next;
  };
  struct Question {
    Listing listing;
    Pending call;
    Pending timeout;
  };

  void on_members(const wire::Reply& reply);
  void ask(Listing listing, const std::string& session);
  void on_page(NodeId node, const wire::Reply& reply);
  void tell();

  Context& context_;
  const uint64_t epoch_;
  const std::function<void()> on_news_;
  const wire::ListHoldings::Scope scope_;
  const Sink sink_;
  Pending reading_members_;
  Pending deadline_;  // For that.
  std::optional<Error> failure_;
  std::set<NodeId> ids_;
  std::map<NodeId, Address> addresses_;
  std::set<std::string> silent_;
  bool do_all_spare_ = true;
  std::multimap<std::string, Listing> paused_;  // By the first session that is not complete.
  std::map<NodeId, Question> asked_;
  std::map<std::string, Findings> findings_;
};

}  // namespace shardkeep::epoch
