#include "core/epoch/census.h"

#include "core/epoch/tuning.h"
#include "wire/reply.h"

namespace shardkeep::epoch {

Census::Census(Context& context, uint64_t epoch, Duration patience, std::function<void()> on_news,
               wire::ListHoldings::Scope scope, Sink sink)
    : context_(context),
      epoch_(epoch),
      on_news_(std::move(on_news)),
      scope_(scope),
      sink_(std::move(sink)) {
  wire::Request request;
  request.set_from_era(epoch);
  request.mutable_read_members();
  reading_members_ = context.catalog_client.ask(
      std::move(request), [this](const wire::Reply& reply) { on_members(reply); });
  deadline_ = context.runtime.clock.after(patience, [this] {
    on_members(reply_of(wire::Reply::UNAVAILABLE, "no node could read the members from etcd"));
  });
}

void Census::on_members(const wire::Reply& reply) {
  if (!reply.has_members()) failure_ = error_of(reply);
  for (const auto& entry : reply.members().entries()) {
    const NodeId node{entry.member().node()};
    if (ids_.insert(node).second) paused_.emplace("", Listing{.member = entry.member()});
    addresses_.emplace(node, entry.member().address());
  }
  reading_members_ = nullptr;
  deadline_ = nullptr;
  tell();
}

bool Census::reach(const std::string& session) {
  if (deadline_) return false;
  // After a failure every member is still asked once, so that all silent ones are named together.
  const std::string wanted = failure_ ? "" : session;
  while (!paused_.empty() && paused_.begin()->first <= wanted && asked_.size() < kPagesAtOnce)
    ask(std::move(paused_.extract(paused_.begin()).mapped()), session);
  return asked_.empty();
}

bool Census::reach_the_end() {
  if (deadline_) return false;
  while (!paused_.empty() && asked_.size() < kPagesAtOnce) {
    auto next = paused_.extract(paused_.begin());
    ask(std::move(next.mapped()), next.key());
  }
  return asked_.empty();
}

Result<Findings> Census::take(const std::string& session) {
  if (failure_) return *failure_;
  Findings findings = std::move(findings_[session]);
  findings_.erase(findings_.begin(), findings_.upper_bound(session));
  return findings;
}

void Census::ask(Listing listing, const std::string& session) {
  wire::Request request;
  request.set_from_era(epoch_);
  request.mutable_list_holdings()->set_session(session);
  if (listing.next.session() == session) *request.mutable_list_holdings() = listing.next;
  request.mutable_list_holdings()->set_scope(scope_);
  const NodeId node{listing.member.node()};
  Question& question = asked_[node] = {.listing = std::move(listing)};
  Peer& peer = context_.peers.at(question.listing.member);
  question.call = peer.call(request, [=, this](const wire::Reply& reply) { on_page(node, reply); });
  question.timeout =
      context_.runtime.clock.after(kHoldingsPageTimeout, [=, this] { on_page(node, {}); });
}

void Census::on_page(NodeId node, const wire::Reply& reply) {
  const auto question = asked_.extract(node);
  Listing& listing = question.mapped().listing;
  if (!reply.has_holdings()) {
    silent_.insert(listing.member.name());
    failure_ = {ErrorCode::kUnavailable, "some nodes have not answered"};
  }
  if (reply.has_holdings()) do_all_spare_ &= reply.holdings().spares();
  for (const auto& holding : reply.holdings().entries()) {
    sink_ ? sink_(holding)
          : add_finding(findings_[holding.state().session()], listing.member, holding);
  }
  if (reply.holdings().has_next()) {
    listing.next = reply.holdings().next();
    paused_.emplace(reply.holdings().next().session(), std::move(listing));
  }
  tell();
}

void Census::tell() {
  const auto on_news = on_news_;
  on_news();
}

}  // namespace shardkeep::epoch
