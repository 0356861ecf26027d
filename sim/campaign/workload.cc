#include "sim/campaign/workload.h"

#include <algorithm>

#include "sim/campaign/limits.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kMaxHandles = 5;
constexpr size_t kMaxCallsInProgress = 12;
// These bound the model's work. Writes can get stuck in doubt, and then a resume clears them.
constexpr size_t kMaxUnsettledForWrites = 7;
constexpr size_t kMaxUnsettledForNames = 3;

bool is_write(Action action) {
  return action == Action::kAppend || action == Action::kOverwrite || action == Action::kTruncate ||
         action == Action::kDemote || action == Action::kPipeline;
}

}  // namespace

Workload::Workload(OracleContext& ctx, const SeedConfig& config)
    : ctx_(ctx), config_(config), random_(ctx.cluster.world().random().next()) {
  for (int i = 0; i < config.sessions; ++i)
    sessions_.emplace_back(ctx, name_from(fmt::format("s{}", i)));
}

// Calls in progress report to their oracles as they are dropped.
Workload::~Workload() {
  for (Client& client : ctx_.cluster.clients()) client.crash();
}

void Workload::start() { act_later(); }

bool Workload::is_quiet() const {
  return std::ranges::all_of(
      sessions_, [](const Session& session) { return session.oracle.calls_in_progress() == 0; });
}

void Workload::act_later() {
  // Calls overlap only if they come within a few round trips of each other.
  const Duration gap = chance(random_, 0.7)
                           ? spread(random_, 1us, 8 * config_.conditions.delay)
                           : random_.around(3 * config_.round_length / config_.actions_per_round);
  next_action_ = ctx_.cluster.world().scheduler().after(gap, [this] {
    act_later();
    act(one_of(random_, sessions_), one_of(random_, config_.actions));
  });
}

void Workload::act(Session& session, Action action) {
  Oracle& oracle = session.oracle;
  Client& client = one_of(random_, ctx_.cluster.clients());
  std::erase_if(session.handles,
                [](const TrackedHandlePtr& tracked) { return tracked->handle.expired(); });
  if (session.handles.size() > kMaxHandles) return close(session, session.handles.front());
  if (oracle.calls_in_progress() >= kMaxCallsInProgress) return;

  const TrackedHandlePtr tracked = pick_handle(session, is_write(action));
  const bool by_name = action == Action::kResume || action == Action::kOpen ||
                       action == Action::kRemove || action == Action::kTurn;
  if (tracked && !by_name) {
    if (tracked->client->process().is_running()) act_through(session, tracked, action);
    return;
  }
  if (!client.process().is_running() || (!by_name && oracle.calls_in_progress() > 1)) return;
  const bool may_add_doubt = oracle.model().unsettled() < kMaxUnsettledForNames;
  if (may_add_doubt && (!session.thought_to_exist || chance(random_, 0.02))) {
    const CriticalWindow window{one_of(random_, {0U, 0U, 1U, 100U}), one_of(random_, {0U, 1U, 3U})};
    const bool evictable = config_.evictable_share > 0 && chance(random_, config_.evictable_share);
    oracle.create(client, window, evictable, draw_timeout(), keep(session));
  } else if (action == Action::kOpen) {
    const bool touch = chance(random_, 0.5);
    oracle.open(client, touch, draw_timeout(), keep(session));
  } else if (action == Action::kRemove && may_add_doubt) {
    oracle.remove(client, draw_timeout(), nullptr);
  } else if (action == Action::kTurn) {
    take_turn(session, client);
  } else {
    oracle.resume(client, draw_timeout(), keep(session));
  }
}

// The handle is closed as soon as its write is answered, so none of its background work gets done.
void Workload::take_turn(Session& session, Client& client) {
  session.oracle.resume(client, draw_timeout(), [this, &session](Result<TrackedHandlePtr> resumed) {
    if (!resumed) return keep(session)(resumed);
    if (session.oracle.model().unsettled() >= kMaxUnsettledForWrites)
      return close(session, *resumed);
    const Log& log = (*resumed)->handle.lock()->log();
    const bool grows = log.table().size() < config_.max_blocks;
    const Edit edit = draw_edit(log, grows ? Edit::Kind::kAppend : Edit::Kind::kOverwrite);
    session.oracle.write(*resumed, edit, draw_timeout(),
                         [this, &session, tracked = *resumed](const Status&) {
                           if (!tracked->handle.expired()) close(session, tracked);
                         });
  });
}

void Workload::act_through(Session& session, const TrackedHandlePtr& tracked, Action action) {
  Oracle& oracle = session.oracle;
  const uint32_t blocks = tracked->handle.lock()->log().table().size();
  switch (action) {
    case Action::kAppend:
      return write(session, tracked,
                   blocks < config_.max_blocks ? Edit::Kind::kAppend : Edit::Kind::kOverwrite);
    case Action::kOverwrite:
      return write(session, tracked, blocks > 0 ? Edit::Kind::kOverwrite : Edit::Kind::kAppend);
    case Action::kTruncate:
      return write(session, tracked, Edit::Kind::kTruncate);
    case Action::kDemote:
      return write(session, tracked, Edit::Kind::kDemote);
    case Action::kPipeline:
      return write_pipeline(session, tracked);
    case Action::kRead:
      return oracle.read(tracked, random_.below(blocks + 1),
                         chance(random_, 0.2) ? config_.max_block_bytes : 0, draw_timeout(),
                         nullptr);
    case Action::kStream:
      return oracle.stream(tracked,
                           one_of(random_, {Blocks::kCritical, Blocks::kBulk, Blocks::kAll}),
                           chance(random_, 0.5), draw_timeout(), nullptr);
    case Action::kRestore: {
      const uint32_t first = chance(random_, 0.2) ? random_.below(blocks + 1) : 0;
      return oracle.restore(tracked, first, draw_timeout());
    }
    case Action::kRefresh:
      return oracle.refresh(tracked, draw_timeout(), nullptr);
    default:
      return close(session, tracked);
  }
}

void Workload::write(Session& session, const TrackedHandlePtr& tracked, Edit::Kind kind) {
  if (session.oracle.model().unsettled() >= kMaxUnsettledForWrites) return;
  const Edit edit = draw_edit(tracked->handle.lock()->log(), kind);
  session.oracle.write(tracked, edit, draw_timeout(), nullptr);
}

// Sometimes it continues the handle's last pipeline, whose failure may have been told already.
void Workload::write_pipeline(Session& session, const TrackedHandlePtr& tracked) {
  using Kind = Edit::Kind;
  const Log& log = tracked->handle.lock()->log();
  const Kind growth = log.table().size() < config_.max_blocks ? Kind::kAppend : Kind::kOverwrite;
  const int writes = between(random_, 2, 5);
  for (int i = 0; i < writes && session.oracle.model().unsettled() < kMaxUnsettledForWrites; ++i) {
    const Kind kind =
        one_of(random_, {growth, growth, Kind::kOverwrite, Kind::kTruncate, Kind::kDemote});
    Edit edit = draw_edit(log, kind);
    edit.pipelined = i > 0 || chance(random_, 0.3);
    if (chance(random_, 0.2)) spoil(log, edit);
    const Duration timeout =
        chance(random_, 0.1) ? spread(random_, 1us, 8 * config_.conditions.delay) : draw_timeout();
    session.oracle.write(tracked, edit, timeout, nullptr);
  }
}

// Gives it an index beyond the end, a name that is too long, or the name of some block.
void Workload::spoil(const Log& log, Edit& edit) {
  const uint32_t blocks = log.table().size();
  const bool has_block = edit.kind == Edit::Kind::kAppend || edit.kind == Edit::Kind::kOverwrite;
  if (!has_block || (edit.kind == Edit::Kind::kOverwrite && chance(random_, 0.3))) {
    edit.index = blocks + between(random_, 1, 3);
    return;
  }
  // Behind a gap, the handle cannot know which names are taken.
  edit.name = blocks == 0 || log.last_gap() ? "" : log.table().name_of(random_.below(blocks));
  if (edit.name.empty()) edit.name.assign(kMaxNameBytes + 1, 'n');
}

Edit Workload::draw_edit(const Log& log, Edit::Kind kind) {
  Counters& counters = ctx_.cluster.world().counters();
  if (const char* limit = limit_reached_by_extent(log, config_.shape.limits)) counters.add(limit);
  Edit edit{.kind = kind};
  edit.index = random_.below(std::max(1U, log.table().size()));
  if (kind == Edit::Kind::kAppend || kind == Edit::Kind::kOverwrite) {
    edit.size = random_.below(chance(random_, 0.05) ? 3 : config_.max_block_bytes);
    if (chance(random_, 0.4)) edit.critical = chance(random_, 0.6);
    // A block behind a gap has no name to keep. Other writes mostly have none, because a name is
    // refused while a gap hides another block.
    const bool is_hidden =
        log.last_gap() && kind == Edit::Kind::kOverwrite && !log.certain_version(edit.index);
    if (is_hidden || chance(random_, 0.2))
      edit.name = name_from(fmt::format("n{}", ++names_given_));
    if (config_.largest_blocks && chance(random_, 0.03)) {
      edit.size = kMaxBlockBytes + random_.below(2);
      counters.add("limits.block_bytes");
    }
  }
  return edit;
}

void Workload::close(Session& session, const TrackedHandlePtr& tracked) {
  if (!tracked->client->process().is_running()) return;
  ctx_.cluster.world().trace().say("CALL {} handle {} closes", session.oracle.name(),
                                   tracked->number);
  tracked->client->close(tracked->handle.lock());
}

Oracle::ThenWithHandle Workload::keep(Session& session) {
  return [&session](Result<TrackedHandlePtr> tracked) {
    if (tracked) session.handles.push_back(*tracked);
    if (tracked || tracked.is(ErrorCode::kExists)) session.thought_to_exist = true;
    if (tracked.is(ErrorCode::kNotFound)) session.thought_to_exist = false;
  };
}

// Usually picks the newest handle that does not know that it is fenced.
TrackedHandlePtr Workload::pick_handle(Session& session, bool owner) {
  std::vector<TrackedHandlePtr> able;
  const bool even_if_fenced = chance(random_, 0.05);
  for (const TrackedHandlePtr& tracked : session.handles) {
    const bool fenced = tracked->fenced_before != UINT32_MAX;
    if ((tracked->owns || !owner) && (!fenced || even_if_fenced)) able.push_back(tracked);
  }
  if (able.empty()) return nullptr;
  return chance(random_, 0.6) ? able.back() : one_of(random_, able);
}

std::string Workload::name_from(std::string name) const {
  return config_.longest_names ? longest_name(std::move(name)) : name;
}

Duration Workload::draw_timeout() {
  return chance(random_, config_.short_deadline_share)
             ? spread(random_, config_.conditions.delay, 1s)
             : 10s;
}

}  // namespace shardkeep::sim
