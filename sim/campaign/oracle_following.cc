// The oracle's `await_changes` (R24). The model judges what the handle shows afterwards, as for a
// refresh. The report must then be exactly the difference from what the handle showed last time.
// Versions stand for writes here, and `check_version` holds them to that.
#include <algorithm>

#include "sim/campaign/oracle.h"
#include "sim/campaign/oracle_call.h"

namespace shardkeep::sim {
namespace {

// Followers turn to another two slots within 5 s.
constexpr Duration kLongestUnseen = 8s;

}  // namespace

Followed Oracle::shown_by(const Handle& handle, const Call& call) {
  Followed shown{.generation = handle.generation(), .label = handle.label(), .since = call.since};
  const Log& log = handle.log();
  for (uint32_t index = 0; index < log.table().shown_size(); ++index) {
    shown.versions.push_back(log.shown_hides(index) ? 0 : handle.info(index).version);
  }
  return shown;
}

void Oracle::await_changes(const TrackedHandlePtr& tracked, Duration timeout, Then then) {
  const CallPtr call = begin(*tracked->client, tracked, model_.begin_read(),
                             fmt::format("await_changes by handle {}", tracked->number));
  tracked->follower.is_awaiting = true;
  const auto on_answer = [=, this](const Result<std::optional<Changes>>& changes) {
    call->note_answer(changes);
    tracked->follower.is_awaiting = false;
    tracked->follower.has_ended = changes.is(ErrorCode::kNotFound);
    const HandlePtr handle = tracked->handle.lock();
    if (!changes) {
      // This call may well have been waiting for long when its handle is closed.
      if (handle && !handle->is_closed()) check_error(*call, changes.error());
      return call->end(changes, then);
    }
    require(sees(*call, &State::exists), *call, "the handle was out of date");
    check_view(*call, *handle);
    check_claim(*call, claims_.saw(call->claim, handle->generation(), handle->label()));
    const Followed now = shown_by(*handle, *call);
    check_changes(*call, now, *changes);
    if (!*changes) {
      require(ctx_.cluster.world().now() - call->since >= timeout / 2, *call, "it gave up early");
    } else if (!(*changes)->indexes.empty()) {
      check_delay(*call, timeout);
    }
    tracked->follower = now;
    call->end(changes, then);
  };
  tracked->handle.lock()->await_changes(timeout, on_answer);
}

void Oracle::check_changes(const Call& call, const Followed& now,
                           const std::optional<Changes>& changes) {
  const Followed& before = call.tracked->follower;
  const std::vector<uint32_t> indexes = changes ? changes->indexes : std::vector<uint32_t>();
  ctx_.cluster.world().counters().add(changes ? "follow.changes" : "follow.no_changes");
  require(std::ranges::adjacent_find(indexes, std::greater_equal()) == indexes.end() &&
              (indexes.empty() || indexes.back() < now.versions.size()),
          call, "its indexes are out of order, or beyond the end");
  require(!changes || changes->length == now.versions.size(), call,
          "its length is not the handle's");
  bool has_changed = now.versions.size() != before.versions.size() ||
                     now.generation != before.generation || now.label != before.label;
  bool is_certain = true;
  // A rewind writes a block with a version that it has had before.
  const bool was_rewound = std::ranges::any_of(
      rewinds_, [&](const auto& rewind) { return rewind.second >= before.since; });
  for (uint32_t index = 0; index < now.versions.size(); ++index) {
    const bool is_new = index >= before.versions.size();
    if (!is_new && (now.versions[index] == 0 || before.versions[index] == 0)) {
      is_certain = false;
      continue;
    }
    const bool is_written = is_new || now.versions[index] != before.versions[index];
    require(
        is_written == std::ranges::binary_search(indexes, index) || (!is_written && was_rewound),
        call, fmt::format("block {} was {}", index, is_written ? "left out" : "not written"));
    has_changed |= is_written;
  }
  require(changes || !has_changed, call, "it has missed a change");
  require(!changes || has_changed || !is_certain || has_demoted_, call, "nothing had changed");
}

// Without a hint, the change would be found only by the refresh at the end of the timeout.
void Oracle::check_delay(const Call& call, Duration timeout) {
  const Duration now = ctx_.cluster.world().now();
  const auto first = std::ranges::lower_bound(blocks_acknowledged_at_, call.since);
  if (first == blocks_acknowledged_at_.end() || now - *first < kLongestUnseen) return;
  if (now - call.since >= timeout) check_timeout(call);
}

}  // namespace shardkeep::sim
