#include "io/access/rules.h"

#include "wire/relay.h"

namespace shardkeep {
namespace {

Requirement owner_of(const std::string& session) { return {Role::kTenant, &session}; }
Requirement owner_of(const wire::SlotRef& slot) { return {Role::kTenant, nullptr, &slot}; }
Requirement lister_of(const std::string& prefix) {
  return {.role = Role::kTenant, .listed = &prefix};
}

}  // namespace

// No default: a new kind of request does not compile until it has a rule.
// NOLINTNEXTLINE(readability-function-size): it is one table.
Requirement requirement_of(const wire::Request& request) {
  using wire::Request;
  switch (request.body_case()) {
    case Request::kHello:
      return {Role::kAnonymous};
    case Request::kPing:
    // A request of a later release. Its sender must hear that it is unknown, not that it is denied.
    case Request::BODY_NOT_SET:
      return {Role::kTenant};
    case Request::kPromise:
      return owner_of(request.promise().slot());
    case Request::kAccept:
      return owner_of(request.accept().slot());
    case Request::kPeek:
      return request.peek().has_notice() ? Requirement{Role::kNode}
                                         : owner_of(request.peek().slot());
    case Request::kWait:
      return owner_of(request.wait().slot());
    case Request::kEnd:
      return owner_of(request.end().slot());
    case Request::kPut:
      return owner_of(request.put().slot());
    case Request::kGet:
      if (!request.get().relayed()) return owner_of(request.get().slot());
      [[fallthrough]];
    // A relay does not know whose the extent is, so the guard also checks the pass.
    case Request::kLoad:
      return owner_of(slot_with_pass(request).pass().session());
    case Request::kBatch:
      return owner_of(request.batch().slot());
    case Request::kHold:
      return owner_of(request.hold().session());
    // Only stewards may use stamps.
    case Request::kList:
      return request.list().stamp() == 0 ? owner_of(request.list().slot())
                                         : Requirement{Role::kNode};
    case Request::kRelease:
      return request.release().surplus().empty() ? owner_of(request.release().slot())
                                                 : Requirement{Role::kNode};
    case Request::kProtect:
      return owner_of(request.protect().session());
    case Request::kLookup:
      return owner_of(request.lookup().session());
    case Request::kObserve:
      return owner_of(request.observe().session());
    case Request::kPrepare:
      return owner_of(request.prepare().session());
    case Request::kCreate:
      return owner_of(request.create().manifest().name());
    case Request::kSeal:
      return owner_of(request.seal().session());
    case Request::kCopyTtl:
      return owner_of(request.copy_ttl().session());
    case Request::kDrop:
      return owner_of(request.drop().session());
    case Request::kTakeSnapshot:
      return owner_of(request.take_snapshot().session());
    case Request::kDropSnapshot:
      return owner_of(request.drop_snapshot().session());
    case Request::kRemove:
      return owner_of(request.remove().session());
    case Request::kPublish:
      return owner_of(request.publish().session());
    case Request::kSumUsage:
      return lister_of(request.sum_usage().prefix());
    case Request::kFindOwned:
      return lister_of(request.find_owned().prefix());
    case Request::kListSessions:
      return lister_of(request.list_sessions().prefix());

    case Request::kNodeStatus:
    case Request::kListMembers:
    case Request::kOkToStop:
    case Request::kSteer:
    case Request::kAcceptRollback:
    case Request::kReadMembers:
    case Request::kListHoldings:
    case Request::kRetrace:
      return {Role::kAdministrator};

    case Request::kAgree:
    case Request::kManifestChanged:
    case Request::kNoteDrops:
    case Request::kGossip:
    case Request::kCommit:
    case Request::kAdopt:
    case Request::kRebuild:
    case Request::kAlert:
    case Request::kLoss:
    case Request::kEvict:
    case Request::kMakeRoom:
    case Request::kHelp:
    case Request::kEcho:
    case Request::kFindSlots:
    case Request::kCountUsage:
    case Request::kSearchOwned:
    case Request::kHail:
    case Request::kAdmit:
    case Request::kPenalty:
      break;
  }
  return {Role::kNode};
}

bool only_reads(const wire::Request& request) {
  if (request.has_peek()) return !request.peek().touch();
  if (request.has_lookup()) return !request.lookup().writable();
  return request.has_ping() || request.has_get() || request.has_list() || request.has_wait() ||
         request.has_hold() || request.has_load() || request.has_observe() ||
         requirement_of(request).listed != nullptr ||
         request.body_case() == wire::Request::BODY_NOT_SET;
}

}  // namespace shardkeep
