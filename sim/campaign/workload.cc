#include "sim/campaign/workload.h"

#include <algorithm>

#include "sim/campaign/limits.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kMaxTenures = 5;
constexpr size_t kMaxCallsInProgress = 12;
// These bound the model's work. Writes can get stuck in doubt, and then a resume clears them.
constexpr size_t kMaxUnsettledForWrites = 7;
constexpr size_t kMaxUnsettledForNames = 3;

bool is_write(Deed deed) {
  return deed == Deed::kAppend || deed == Deed::kOverwrite || deed == Deed::kTruncate ||
         deed == Deed::kDemote || deed == Deed::kPipeline;
}

}  // namespace

Workload::Workload(Court& court, const Mix& mix)
    : court_(court), mix_(mix), random_(court.cluster.world().random().next()) {
  for (int i = 0; i < mix.sessions; ++i)
    sessions_.emplace_back(court, name_from(fmt::format("s{}", i)));
}

// Calls in progress report to their referees as they are dropped.
Workload::~Workload() {
  for (Client& client : court_.cluster.clients()) client.crash();
}

void Workload::start() { act_later(); }

bool Workload::is_quiet() const {
  return std::ranges::all_of(
      sessions_, [](const Session& session) { return session.referee.calls_in_progress() == 0; });
}

void Workload::act_later() {
  // Calls overlap only if they come within a few round trips of each other.
  const Duration gap = chance(random_, 0.7)
                           ? spread(random_, 1us, 8 * mix_.weather.delay)
                           : random_.around(3 * mix_.round_length / mix_.deeds_per_round);
  next_deed_ = court_.cluster.world().scheduler().after(gap, [this] {
    act_later();
    act(one_of(random_, sessions_), one_of(random_, mix_.deeds));
  });
}

void Workload::act(Session& session, Deed deed) {
  Referee& referee = session.referee;
  Client& client = one_of(random_, court_.cluster.clients());
  std::erase_if(session.tenures, [](const TenurePtr& tenure) { return tenure->handle.expired(); });
  if (session.tenures.size() > kMaxTenures) return close(session, session.tenures.front());
  if (referee.calls_in_progress() >= kMaxCallsInProgress) return;

  const TenurePtr tenure = pick_tenure(session, is_write(deed));
  const bool by_name =
      deed == Deed::kResume || deed == Deed::kOpen || deed == Deed::kRemove || deed == Deed::kTurn;
  if (tenure && !by_name) {
    if (tenure->client->process().is_running()) act_through(session, tenure, deed);
    return;
  }
  if (!client.process().is_running() || (!by_name && referee.calls_in_progress() > 1)) return;
  const bool may_add_doubt = referee.model().unsettled() < kMaxUnsettledForNames;
  if (may_add_doubt && (!session.thought_to_exist || chance(random_, 0.02))) {
    const Window window{one_of(random_, {0U, 0U, 1U, 100U}), one_of(random_, {0U, 1U, 3U})};
    referee.create(client, window, draw_timeout(), keep(session));
  } else if (deed == Deed::kOpen) {
    referee.open(client, draw_timeout(), keep(session));
  } else if (deed == Deed::kRemove && may_add_doubt) {
    referee.remove(client, false, draw_timeout(), nullptr);
  } else if (deed == Deed::kTurn) {
    take_turn(session, client);
  } else {
    referee.resume(client, draw_timeout(), keep(session));
  }
}

// The handle is closed as soon as its write is answered, so none of its background work gets done.
void Workload::take_turn(Session& session, Client& client) {
  session.referee.resume(client, draw_timeout(), [this, &session](Result<TenurePtr> resumed) {
    if (!resumed) return keep(session)(resumed);
    if (session.referee.model().unsettled() >= kMaxUnsettledForWrites)
      return close(session, *resumed);
    const Log& log = (*resumed)->handle.lock()->log();
    const bool grows = log.table().size() < mix_.max_blocks;
    const Edit edit = draw_edit(log, grows ? Edit::Kind::kAppend : Edit::Kind::kOverwrite);
    session.referee.write(*resumed, edit, draw_timeout(),
                          [this, &session, tenure = *resumed](const Status&) {
                            if (!tenure->handle.expired()) close(session, tenure);
                          });
  });
}

void Workload::act_through(Session& session, const TenurePtr& tenure, Deed deed) {
  Referee& referee = session.referee;
  const uint32_t blocks = tenure->handle.lock()->log().table().size();
  switch (deed) {
    case Deed::kAppend:
      return write(session, tenure,
                   blocks < mix_.max_blocks ? Edit::Kind::kAppend : Edit::Kind::kOverwrite);
    case Deed::kOverwrite:
      return write(session, tenure, blocks > 0 ? Edit::Kind::kOverwrite : Edit::Kind::kAppend);
    case Deed::kTruncate:
      return write(session, tenure, Edit::Kind::kTruncate);
    case Deed::kDemote:
      return write(session, tenure, Edit::Kind::kDemote);
    case Deed::kPipeline:
      return write_pipeline(session, tenure);
    case Deed::kRead:
      return referee.read(tenure, random_.below(blocks + 1),
                          chance(random_, 0.2) ? mix_.max_block_bytes : 0, draw_timeout(), nullptr);
    case Deed::kStream:
      return referee.stream(tenure,
                            one_of(random_, {Blocks::kCritical, Blocks::kBulk, Blocks::kAll}),
                            chance(random_, 0.5), draw_timeout(), nullptr);
    case Deed::kRefresh:
      return referee.refresh(tenure, draw_timeout(), nullptr);
    default:
      return close(session, tenure);
  }
}

void Workload::write(Session& session, const TenurePtr& tenure, Edit::Kind kind) {
  if (session.referee.model().unsettled() >= kMaxUnsettledForWrites) return;
  const Edit edit = draw_edit(tenure->handle.lock()->log(), kind);
  session.referee.write(tenure, edit, draw_timeout(), nullptr);
}

// Sometimes it continues the handle's last pipeline, whose failure may have been told already.
void Workload::write_pipeline(Session& session, const TenurePtr& tenure) {
  using Kind = Edit::Kind;
  const Log& log = tenure->handle.lock()->log();
  const Kind growth = log.table().size() < mix_.max_blocks ? Kind::kAppend : Kind::kOverwrite;
  const int writes = between(random_, 2, 5);
  for (int i = 0; i < writes && session.referee.model().unsettled() < kMaxUnsettledForWrites; ++i) {
    const Kind kind =
        one_of(random_, {growth, growth, Kind::kOverwrite, Kind::kTruncate, Kind::kDemote});
    Edit edit = draw_edit(log, kind);
    edit.pipelined = i > 0 || chance(random_, 0.3);
    if (chance(random_, 0.2)) spoil(log, edit);
    const Duration timeout =
        chance(random_, 0.1) ? spread(random_, 1us, 8 * mix_.weather.delay) : draw_timeout();
    session.referee.write(tenure, edit, timeout, nullptr);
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
  Counters& counters = court_.cluster.world().counters();
  if (const char* limit = limit_reached_by_extent(log, mix_.shape.limits)) counters.add(limit);
  Edit edit{.kind = kind};
  edit.index = random_.below(std::max(1U, log.table().size()));
  if (kind == Edit::Kind::kAppend || kind == Edit::Kind::kOverwrite) {
    edit.size = random_.below(chance(random_, 0.05) ? 3 : mix_.max_block_bytes);
    if (chance(random_, 0.4)) edit.critical = chance(random_, 0.6);
    // A block behind a gap has no name to keep.
    const bool has_gap = log.last_gap().has_value();
    if (has_gap || chance(random_, 0.2)) edit.name = name_from(fmt::format("n{}", ++names_given_));
    if (mix_.largest_blocks && chance(random_, 0.03)) {
      edit.size = kMaxBlockBytes + random_.below(2);
      counters.add("limits.block_bytes");
    }
  }
  return edit;
}

void Workload::close(Session& session, const TenurePtr& tenure) {
  if (!tenure->client->process().is_running()) return;
  court_.cluster.world().trace().say("CALL {} handle {} closes", session.referee.name(),
                                     tenure->number);
  tenure->client->close(tenure->handle.lock());
}

Referee::ThenWithHandle Workload::keep(Session& session) {
  return [&session](Result<TenurePtr> tenure) {
    if (tenure) session.tenures.push_back(*tenure);
    if (tenure || tenure.is(ErrorCode::kExists)) session.thought_to_exist = true;
    if (tenure.is(ErrorCode::kNotFound)) session.thought_to_exist = false;
  };
}

// Usually the newest one that does not know itself to be fenced.
TenurePtr Workload::pick_tenure(Session& session, bool owner) {
  std::vector<TenurePtr> able;
  const bool even_if_fenced = chance(random_, 0.05);
  for (const TenurePtr& tenure : session.tenures) {
    const bool fenced = tenure->fenced_before != UINT32_MAX;
    if ((tenure->owns || !owner) && (!fenced || even_if_fenced)) able.push_back(tenure);
  }
  if (able.empty()) return nullptr;
  return chance(random_, 0.6) ? able.back() : one_of(random_, able);
}

std::string Workload::name_from(std::string name) const {
  return mix_.longest_names ? longest_name(std::move(name)) : name;
}

Duration Workload::draw_timeout() {
  return chance(random_, mix_.impatience) ? spread(random_, mix_.weather.delay, 1s) : 10s;
}

}  // namespace shardkeep::sim
