#include "core/disk/gate.h"

#include "core/disk/tuning.h"
#include "wire/extent.h"

namespace shardkeep::disk {
namespace {

using wire::Reply;
using wire::Request;

// What a reply can tell of the store.
struct Scope {
  enum Kind : uint8_t { kNothing, kBytes, kVote, kHolding, kEverything };

  HoldingKey key() const { return {ExtentId{slot.extent()}, slot.slot()}; }

  Kind kind = kNothing;
  wire::SlotRef slot = {};
  uint32_t listed_from = 0;
};

Scope scope_of(const Request& request) {
  switch (request.body_case()) {
    case Request::kGet: {
      const wire::Get& get = request.get();
      return {get.verify() || get.for_verdict() ? Scope::kHolding : Scope::kBytes, get.slot()};
    }
    case Request::kPromise:
      return {Scope::kVote, request.promise().slot()};
    case Request::kAccept:
      return {Scope::kVote, request.accept().slot()};
    case Request::kPeek:
      return {Scope::kVote, request.peek().slot()};
    case Request::kEnd:
      return {Scope::kVote, request.end().slot()};
    case Request::kPut:
      return {Scope::kHolding, request.put().slot()};
    case Request::kBatch:
      return {Scope::kHolding, request.batch().slot()};
    case Request::kList:
      return {Scope::kHolding, request.list().slot(), request.list().from()};
    case Request::kRelease:
      return {Scope::kHolding, request.release().slot()};
    case Request::kAgree:
    case Request::kAdopt:
    case Request::kNoteDrops:
    case Request::kRebuild:
    case Request::kListHoldings:
    case Request::kFindSlots:
      return {Scope::kEverything};
    default:
      return {};
  }
}

// Stewards' listings travel with the votes, but what they verify is repair's work. Only those of
// trims have no stamp. A client that verifies does so at CONTROL.
Lane lane_of(const Request& request) {
  if (request.list().verify() && request.priority() == wire::PACED)
    return request.list().stamp() == 0 ? Lane::kTrim : Lane::kListing;
  switch (request.priority()) {
    case wire::RESUME_CRITICAL:
      return Lane::kCritical;
    case wire::RESUME_BULK:
      return Lane::kStream;
    case wire::REPAIR_NO_MARGIN:
      return Lane::kNoMargin;
    case wire::REPAIR_RESUMED:
    case wire::REPAIR_CRITICAL:
      return Lane::kCriticalRepair;
    case wire::REPAIR_BULK:
      return Lane::kBulkRepair;
    case wire::MAINTENANCE:
      return Lane::kMove;
    default:
      return Lane::kWorking;
  }
}

Reply stalled() {
  Reply reply = reply_of(Reply::UNREACHABLE, "this node's disk does not answer");
  reply.set_disk_is_stalled(true);
  return reply;
}

Reply busy() { return reply_of(Reply::UNAVAILABLE, "this node's disk cannot keep up"); }

}  // namespace

struct Gate::Call {
  Scope scope;
  Responder respond;
  Visit visit;
};

Gate::Gate(Runtime runtime, DiskStore& store, Serve serve, FindHeld find_held)
    : runtime_(runtime),
      store_(store),
      serve_(std::move(serve)),
      find_held_(std::move(find_held)) {}

bool Gate::is_stalled() const { return store_.stalled_for() >= kStalledAfter; }

// Placement pings a node first, so a stalled one gets no new slot.
void Gate::handle(const Request& request, const Bytes& payload, Responder respond) {
  const bool is_write = request.has_put() || request.has_batch();
  if ((request.has_ping() || is_write || request.has_rebuild()) && is_stalled()) {
    runtime_.counters.add("disk.refusals");
    return respond(stalled(), {});
  }
  if (is_write && store_.is_backlogged()) {
    runtime_.counters.add("disk.refusals");
    return respond(busy(), {});
  }
  Scope scope = scope_of(request);
  if (scope.kind == Scope::kNothing) return serve_(request, payload, std::move(respond));
  attempt(std::make_shared<Call>(Call{std::move(scope), std::move(respond), {lane_of(request)}}),
          request, payload);
}

void Gate::attempt(const std::shared_ptr<Call>& call, const Request& request,
                   const Bytes& payload) {
  // To deny having the fragment would help to prove a loss (R11).
  if (request.get().for_verdict() && !call->visit.unreadable.empty()) {
    return call->respond(reply_of(Reply::UNAVAILABLE, "this node's disk fails to read it"), {});
  }
  store_.visit(call->visit, [&] {
    if (request.has_release()) fetch_what_is_held(request.release());
    if (!call->visit.missed.empty()) return;
    serve_(request, payload, [this, call](const Reply& reply, Bytes bytes) {
      if (call->visit.missed.empty()) answer(*call, reply, std::move(bytes));
    });
  });
  if (call->visit.missed.empty()) return;
  store_.load({call, &call->visit}, [this, call, request, payload](bool had_room) {
    had_room ? attempt(call, request, payload) : call->respond(busy(), {});
  });
}

// A released fragment is held in memory, so it must be there first.
void Gate::fetch_what_is_held(const wire::Release& release) {
  const HoldingKey key{ExtentId{release.slot().extent()}, release.slot().slot()};
  for (const RecordId id : find_held_(release)) store_.fragment(key, id);
}

// A reader verifies the bytes of a plain Get, and concludes nothing from their being here.
void Gate::answer(Call& call, Reply reply, Bytes payload) {
  const Scope& scope = call.scope;
  // A caller would evict sessions to make room.
  if (reply.status() == Reply::FULL && store_.lacks_only_buffers()) return call.respond(busy(), {});
  if (reply.has_vote()) reply.set_vote_on_disk(store_.vote_on_disk(scope.slot));
  if (reply.has_listing())
    store_.add_unreadable(scope.key(), scope.listed_from, *reply.mutable_listing());
  const bool promises_nothing =
      reply.status() == Reply::OK && scope.kind != Scope::kEverything &&
      (reply.partial() || (scope.kind == Scope::kBytes && payload.size() > 0));
  const DiskStore::Commits commits = store_.commits_of(scope.key());
  const uint64_t commit = scope.kind == Scope::kEverything ? store_.commit_of_everything()
                          : scope.kind == Scope::kVote     ? commits.of_vote
                                                           : commits.of_all;
  if (promises_nothing || store_.has_ended(commit)) return call.respond(reply, std::move(payload));
  if (is_stalled()) return call.respond(stalled(), {});
  const auto place = held_replies_.emplace(held_replies_.end());
  *place = store_.after(commit, [this, place, respond = std::move(call.respond),
                                 reply = std::move(reply), payload = std::move(payload)] {
    held_replies_.erase(place);
    respond(reply, payload);
  });
}

}  // namespace shardkeep::disk
