#include "sim/campaign/mortals.h"

#include "core/manifests/announcer.h"
#include "core/store/store.h"
#include "sim/world/random.h"
#include "wire/draft.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kMaxSessions = 4;
constexpr Duration kCallTimeout = 10s;
constexpr std::array<std::byte, 8> kBlock{};

}  // namespace

Mortals::Mortals(OracleContext& ctx, const SeedConfig& config)
    : ctx_(ctx),
      cluster_(ctx.cluster),
      config_(config),
      client_(cluster_.client("client-0")),
      random_(cluster_.world().random().next()) {
  cluster_.etcd().tap([this](const KvTxn& txn) { on_commit(txn); });
}

Mortals::~Mortals() { client_.crash(); }

void Mortals::act_later() {
  if (config_.longest_ttl == 0s) return;
  const Duration gap = spread(random_, 10ms, config_.round_length / 2);
  next_action_ = cluster_.world().scheduler().after(gap, [this] {
    act_later();
    if (!client_.process().is_running()) return;
    const bool creates =
        sessions_.empty() || (sessions_.size() < kMaxSessions && chance(random_, 0.2));
    creates ? create() : use(one_of(random_, sessions_));
  });
}

std::chrono::milliseconds Mortals::draw_ttl() {
  return std::chrono::ceil<std::chrono::milliseconds>(spread(random_, 200ms, config_.longest_ttl));
}

// Each name is created once, so that a deletion belongs to a known session.
void Mortals::create() {
  const auto ttl = draw_ttl();
  Session& session = sessions_.emplace_back(
      Session{fmt::format("t{}", sessions_.size()), {{ttl, cluster_.world().now()}}});
  client_.create(session.name, {.ttl = ttl}, kCallTimeout,
                 [this, &session, began = cluster_.world().now()](Result<HandlePtr> handle) {
                   if (!handle) return;
                   session.handle = *handle;
                   note_use(session, began);
                 });
}

void Mortals::use(Session& session) {
  const Duration began = cluster_.world().now();
  if (chance(random_, 0.3)) {
    return client_.open(session.name, {.touch = true}, kCallTimeout,
                        [this, &session, began](const Result<HandlePtr>& opened) {
                          if (opened) note_use(session, began);
                        });
  }
  const HandlePtr handle = session.handle.lock();
  const HandlePtr deposed = session.deposed.lock();
  if (deposed && chance(random_, 0.1)) return set_ttl(session, *deposed);
  if (handle && chance(random_, 0.3)) return set_ttl(session, *handle);
  if (handle && chance(random_, 0.7)) {
    handle->change({.kind = Change::Kind::kAppend, .data = kBlock}, kCallTimeout,
                   [this, &session, began](const Result<uint32_t>& index) {
                     if (index) note_use(session, began);
                   });
    return;
  }
  client_.resume(session.name, kCallTimeout, [this, &session, began](Result<HandlePtr> resumed) {
    if (!resumed) return;
    session.deposed = std::exchange(session.handle, *resumed);
    note_use(session, began);
  });
}

// A call that succeeds ends the settings of all that had returned before it began.
void Mortals::set_ttl(Session& session, Handle& handle) {
  if (session.expired_at) return;
  const Duration began = cluster_.world().now();
  const auto ttl = chance(random_, 0.2) ? 0ms : draw_ttl();
  const auto setting = session.settings.insert(session.settings.end(), {ttl});
  handle.set_ttl(ttl, kCallTimeout, [this, &session, setting, began](const Status& outcome) {
    setting->returned_at = cluster_.world().now();
    if (outcome) {
      session.settings.remove_if(
          [&](auto& old) { return old.returned_at.value_or(began) < began; });
      return note_use(session, began);
    }
    if (!outcome.is(ErrorCode::kInDoubt)) session.settings.erase(setting);
    check(session);
  });
}

void Mortals::note_use(Session& session, Duration began) {
  session.used_at = std::max(session.used_at.value_or(began), began);
  check(session);
}

void Mortals::on_commit(const KvTxn& txn) {
  for (Session& session : sessions_) {
    const auto deletes_it = [&](const KvWrite& write) {
      return !write.value && write.key.ends_with("/sessions/" + session.name);
    };
    if (session.is_given_up || !std::ranges::any_of(txn.writes, deletes_it)) continue;
    session.expired_at = cluster_.world().now();
    check(session);
  }
}

// A node whose clock runs fast is early by as much.
void Mortals::check(const Session& session) {
  if (!session.used_at || !session.expired_at) return;
  const Duration idle = *session.expired_at - *session.used_at;
  const auto is_over = [&](const Setting& setting) {
    return setting.ttl > 0s && idle + idle / 1000 * config_.max_skew_ppm / 1000 >= setting.ttl;
  };
  if (std::ranges::any_of(session.settings, is_over)) return;
  ctx_.verdict.violation(fmt::format("{} expired {} ms after it was used, with {} ms to live",
                                     session.name, idle / 1ms, session.settings.back().ttl / 1ms));
}

std::string Mortals::overdue() {
  for (Session& session : sessions_) {
    if (!cluster_.manifest(session.name)) continue;
    remove_if_immortal(session);
    return session.name + " has not expired";
  }
  return "";
}

void Mortals::remove_the_lost() {
  for (Session& session : sessions_) remove_if_immortal(session);
}

void Mortals::remove_those_whose_end_is_lost() {
  for (Session& session : sessions_) {
    const auto advises_a_recovery = [&](const wire::RepairReport::Trouble& trouble) {
      return trouble.session() == session.name && trouble.lost_blocks() > 0 &&
             trouble.why().find("`shardkeep recover` it") != std::string::npos;
    };
    const bool is_lost = std::ranges::any_of(cluster_.nodes(), [&](Node& node) {
      return node.is_up() &&
             std::ranges::any_of(node.server().report().repair().troubles(), advises_a_recovery);
    });
    const std::optional<wire::Manifest> manifest = cluster_.manifest(session.name);
    if (is_lost && manifest && may_have_remains(*manifest)) give_up(session);
  }
}

void Mortals::remove_if_immortal(Session& session) {
  const std::optional<wire::Manifest> manifest = cluster_.manifest(session.name);
  if (!manifest) return;
  const bool is_kept = std::ranges::count(session.settings, 0s, &Setting::ttl) > 0;
  if (!is_kept && !(is_reported(cluster_, session.name) && may_have_remains(*manifest))) return;
  give_up(session);
}

void Mortals::give_up(Session& session) {
  session.is_given_up = true;
  client_.remove(session.name, {}, kCallTimeout, [this](const Status& removed) {
    has_met_the_dead_ |= removed.is(ErrorCode::kLostForNow);
  });
}

bool Mortals::may_have_remains(const wire::Manifest& manifest) {
  const std::set<NodeId> named = nodes_of(manifest);
  return std::ranges::any_of(cluster_.nodes(), [&](Node& node) {
    if (node.is_up()) return node.server().store().sessions().contains(manifest.name());
    // A machine that got a new id, and died before it had registered, is known by the old one.
    const std::optional<wire::Member> member = cluster_.member(node.name());
    return named.contains(node.id()) || (member && named.contains(NodeId{member->node()}));
  });
}

bool is_reported(Cluster& cluster, const std::string& session) {
  return std::ranges::any_of(cluster.nodes(), [&](Node& node) {
    const auto name_of = [](const wire::RepairReport::Trouble& trouble) {
      return public_name(trouble.session());
    };
    return node.is_up() &&
           std::ranges::count(node.server().report().repair().troubles(), session, name_of) > 0;
  });
}

}  // namespace shardkeep::sim
