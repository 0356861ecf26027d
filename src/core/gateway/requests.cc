#include "core/gateway/requests.h"

#include <limits>

#include "core/catalog/kv.h"
#include "core/gateway/tuning.h"
#include "shardkeep/types.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/fork.h"

namespace shardkeep {
namespace {

using wire::Request;

bool is_name(const std::string& name) { return !name.empty() && fits_session_name(name); }

bool is_well_formed(const wire::TakeSnapshot& take) {
  const wire::Snapshot& snapshot = take.snapshot();
  return is_name(take.session()) && snapshot.id() != 0 &&
         snapshot.label().size() <= kMaxSnapshotLabelBytes &&
         snapshot.extents_size() <= kMaxIdsInRequest &&
         shardkeep::is_well_formed(snapshot.at().mark());
}

}  // namespace

bool is_well_formed_for_a_gateway(const Request& request) {
  switch (request.body_case()) {
    case Request::kLookup:
      return is_name(request.lookup().session());
    case Request::kPrepare:
      return is_name(request.prepare().session()) && request.prepare().session_id() != 0 &&
             request.prepare().avoid_size() <= kMaxIdsInRequest &&
             request.prepare().full_size() <= kMaxIdsInRequest &&
             (!request.prepare().has_recovery() ||
              (request.prepare().position() > 0 &&
               request.prepare().recovery().final_mark().closed()));
    case Request::kCreate:
      return is_well_formed(request.create().manifest()) && request.create().manifest().id() != 0 &&
             may_be_created(request.create().manifest()) &&
             request.create().manifest().retraced_in() == 0 &&
             request.create().prepared_at() < std::numeric_limits<Revision>::max() &&
             request.create().manifest().untold().empty() &&
             request.create().manifest().bases_size() <= 1 &&
             request.create().manifest().successors().empty();
    case Request::kSeal:
      return is_name(request.seal().session()) && request.seal().roll().final_mark().closed();
    case Request::kCopyTtl:
      return is_name(request.copy_ttl().session());
    case Request::kPublish:
      return is_name(request.publish().session()) && is_draft_name(request.publish().session()) &&
             (request.publish().has_target() || !request.publish().replaces());
    case Request::kDrop:
      return is_name(request.drop().session()) &&
             request.drop().extents_size() <= kMaxIdsInRequest &&
             is_well_formed(request.drop().at().mark());
    case Request::kTakeSnapshot:
      return is_well_formed(request.take_snapshot());
    case Request::kDropSnapshot:
      return is_name(request.drop_snapshot().session());
    case Request::kRemove:
      return is_name(request.remove().session());
    case Request::kListSessions:
      return fits_session_name(request.list_sessions().prefix()) &&
             fits_session_name(request.list_sessions().after());
    default:
      return request.has_list_members();
  }
}

const std::string& session_in(const Request& request) {
  if (request.has_prepare()) return request.prepare().session();
  if (request.has_seal()) return request.seal().session();
  if (request.has_copy_ttl()) return request.copy_ttl().session();
  if (request.has_publish()) return request.publish().session();
  if (request.has_drop()) return request.drop().session();
  if (request.has_take_snapshot()) return request.take_snapshot().session();
  return request.has_remove() ? request.remove().session() : request.lookup().session();
}

uint64_t session_id_in(const Request& request) {
  if (request.has_prepare()) return request.prepare().session_id();
  if (request.has_seal()) return request.seal().session_id();
  if (request.has_copy_ttl()) return request.copy_ttl().session_id();
  if (request.has_publish()) return request.publish().session_id();
  if (request.has_drop()) return request.drop().session_id();
  if (request.has_take_snapshot()) return request.take_snapshot().session_id();
  return request.has_remove() ? request.remove().session_id() : request.lookup().session_id();
}

bool may_be_retired(const Request& request) {
  return request.has_prepare() || request.has_seal() || request.lookup().even_if_retired();
}

}  // namespace shardkeep
