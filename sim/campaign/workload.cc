#include "sim/campaign/workload.h"

#include <algorithm>

#include "sim/campaign/limits.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kMaxHandles = 5;
constexpr size_t kMaxCallsInProgress = 12;

bool is_write(Action action) {
  return action == Action::kAppend || action == Action::kOverwrite || action == Action::kTruncate ||
         action == Action::kDemote || action == Action::kPipeline || action == Action::kCommit;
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
  if (action == Action::kFollow) return follow(session, client);
  if (action >= Action::kSnapshot) return act_on_snapshots(session, client, action);

  const TrackedHandlePtr tracked =
      pick_handle(session, is_write(action) || action == Action::kRelease);
  const bool by_name = action == Action::kResume || action == Action::kOpen ||
                       action == Action::kRemove || action == Action::kTurn ||
                       action == Action::kClaim || action == Action::kFindByOwner;
  if (tracked && !by_name) {
    if (tracked->client->process().is_running()) act_through(session, tracked, action);
    return;
  }
  if (!client.process().is_running() || (!by_name && oracle.calls_in_progress() > 1)) return;
  const bool may_add_doubt = oracle.model().unsettled() < kMaxUnsettledForNames;
  if (may_add_doubt && (!session.thought_to_exist || chance(random_, 0.02))) {
    create(session, client);
  } else if (action == Action::kOpen) {
    const bool touch = chance(random_, 0.5);
    oracle.open(client, touch, draw_timeout(), keep(session));
  } else if (action == Action::kFindByOwner) {
    oracle.find_by_owner(client, draw_timeout(), nullptr);
  } else if (!may_compete(session)) {
    return;
  } else if (action == Action::kRemove && may_add_doubt) {
    oracle.remove(client, draw_timeout(), nullptr);
  } else if (action == Action::kTurn) {
    take_turn(session, client);
  } else if (action == Action::kClaim) {
    claim(session);
  } else {
    oracle.resume(client, draw_timeout(), keep(session));
  }
}

bool Workload::may_compete(const Session& session) const {
  return !config_.rivals_take_turns || session.oracle.rivals_in_progress() == 0;
}

void Workload::create(Session& session, Client& client) {
  CreateOptions options{.critical_first = one_of(random_, {0U, 0U, 1U, 100U}),
                        .critical_last = one_of(random_, {0U, 1U, 3U})};
  options.evictable = chance(random_, config_.evictable_share);
  options.forkable = chance(random_, config_.forkable_share);
  if (chance(random_, config_.mortal_share)) {
    options.ttl = std::chrono::ceil<std::chrono::milliseconds>(
        spread(random_, 200ms, 4 * config_.round_length));
  }
  KnownSnapshot* base = nullptr;
  if (chance(random_, config_.forked_share)) {
    for (size_t i = 0; i < sessions_.size() && !base; ++i)
      base = pick_snapshot(one_of(random_, sessions_), true);
    // Most names wait for a snapshot, so that trees grow.
    if (!base && &session != &sessions_.front() && chance(random_, 0.9)) return;
  }
  session.oracle.create(client, options, base, draw_timeout(), keep(session));
}

// The last rival may wait for the generation that the others are about to make.
void Workload::claim(Session& session) {
  const uint64_t latest = session.oracle.claims().highest();
  std::optional<uint64_t> generation = latest + one_of(random_, {0, 0, 0, 0, -1, 1});
  if (latest < 2 || chance(random_, 0.2)) generation.reset();
  for (int left = one_of(random_, {1, 1, 2, 4}); left > 0; --left) {
    Client& client = one_of(random_, ctx_.cluster.clients());
    if (left == 1 && generation && chance(random_, 0.2)) ++*generation;
    if (client.process().is_running() && may_compete(session))
      session.oracle.claim(client, generation, draw_timeout(), keep(session));
  }
}

void Workload::follow(Session& session, Client& client) {
  const int times = one_of(random_, {1, 5, 20});
  const auto reader = std::ranges::find_if(session.handles, [](const TrackedHandlePtr& tracked) {
    return !tracked->owns && tracked->fenced_before == UINT32_MAX && !tracked->follower.has_ended;
  });
  if (reader != session.handles.end()) return await_changes(session, *reader, times);
  if (!client.process().is_running()) return;
  if (config_.has_read_only_followers) client.context().may_write = false;
  session.oracle.open(client, false, draw_timeout(), [=, this, &session](const auto& opened) {
    keep(session)(opened);
    if (opened) await_changes(session, *opened, times);
  });
}

void Workload::await_changes(Session& session, const TrackedHandlePtr& tracked, int times) {
  if (times == 0 || !next_action_ || tracked->follower.is_awaiting) return;
  const HandlePtr handle = tracked->handle.lock();
  if (!handle || handle->is_closed() || !tracked->client->process().is_running()) return;
  const Duration timeout = chance(random_, 0.1) ? 0s : draw_timeout();
  session.oracle.await_changes(tracked, timeout, [=, this, &session](const Status& status) {
    if (status) await_changes(session, tracked, times - 1);
  });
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
    case Action::kCommit:
      return write(session, tracked, Edit::Kind::kCommit);
    case Action::kRead:
    case Action::kStream:
    case Action::kRestore:
      return read_through(oracle, tracked, action);
    case Action::kRelease:
      return oracle.release(tracked, draw_timeout());
    case Action::kRefresh:
      return oracle.refresh(tracked, draw_timeout(), nullptr);
    default:
      return close(session, tracked);
  }
}

void Workload::read_through(Oracle& oracle, const TrackedHandlePtr& tracked, Action action) {
  const uint32_t blocks = tracked->handle.lock()->log().table().size();
  switch (action) {
    case Action::kRead:
      return oracle.read(tracked, random_.below(blocks + 1),
                         chance(random_, 0.2) ? config_.max_block_bytes : 0, draw_timeout(),
                         nullptr);
    case Action::kStream:
      return oracle.stream(tracked,
                           one_of(random_, {Blocks::kCritical, Blocks::kBulk, Blocks::kAll}),
                           chance(random_, 0.5), draw_timeout(), nullptr);
    default: {
      const uint32_t first = chance(random_, 0.2) ? random_.below(blocks + 1) : 0;
      return oracle.restore(tracked, first, draw_timeout());
    }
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
    Kind kind = one_of(random_, {growth, growth, Kind::kOverwrite, Kind::kTruncate, Kind::kDemote});
    if (std::ranges::count(config_.actions, Action::kCommit) > 0 && chance(random_, 0.3))
      kind = Kind::kCommit;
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
  if (edit.kind == Edit::Kind::kCommit) return;  // Some are spoilt as they are drawn.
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

Edit Workload::draw_commit(const Log& log) {
  using Kind = Edit::Kind;
  Edit commit{.kind = Kind::kCommit};
  uint32_t kept = log.table().size();
  if (chance(random_, kept < config_.max_blocks ? 0.3 : 0.8)) {
    kept -= random_.below(std::min(kept, 4U) + 1);
    commit.parts.push_back({.kind = Kind::kTruncate, .index = kept});
  }
  for (int i = kept == 0 ? 0 : between(random_, 0, 4); i > 0; --i) {
    Edit write = draw_edit(log, Kind::kOverwrite);
    write.index = random_.below(kept) + (chance(random_, 0.02) ? kept : 0);
    write.name.clear();
    // A block behind a gap loses its name, unless the write gives it one.
    if (!log.last_gap() || log.certain_version(write.index)) commit.parts.push_back(write);
  }
  const int appends = kept < config_.max_blocks ? between(random_, 0, 4) : 0;
  for (int i = std::max(appends, commit.parts.empty() ? 1 : 0); i > 0; --i) {
    Edit append = draw_edit(log, Kind::kAppend);
    if (chance(random_, 0.03)) spoil(log, append);
    commit.parts.push_back(append);
  }
  return commit;
}

Edit Workload::draw_edit(const Log& log, Edit::Kind kind) {
  if (kind == Edit::Kind::kCommit) return draw_commit(log);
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
