#include "sim/histories/history.h"

#include "core/paxos/mark.h"

namespace shardkeep::sim::histories {

History::History(uint64_t seed, Options options)
    : options_(std::move(options)),
      theme_(theme_of(seed)),
      random_(~seed),
      cluster_(draw_shape(), seed) {}

std::string History::run() {
  begin();
  for (int i = between(random_, 4, longest_gap_ <= 10s ? 100 : 30); i > 0 && violation_.empty();
       --i) {
    wait(chance(random_, 0.3) ? spread(random_, 1ms, 3s) : spread(random_, 1s, longest_gap_));
    if (now() - last_change_ > 6s) check_status();
    if (chance(random_, 0.3)) check_ok_to_stop();
    if (chance(random_, 0.1)) check_salvage(one_of(random_, sessions_));
    if (rolls_back_ && backup_ > 0 && chance(random_, 0.1)) roll_back_etcd();
    inject();
  }
  wait(chance(random_, 0.5) ? 90s : spread(random_, 1s, longest_gap_));
  heal_everything();
  for (Session& session : sessions_) {
    if (std::exchange(session.calls_left, 30) < 0 && chance(random_, 0.5)) work(session);
  }
  wait(1min);
  working_ = false;
  wait(chance(random_, 0.05) ? 20min : 35s);
  check_status();
  for (Session& session : sessions_) check_at_the_end(session);
  check_that_all_have_entered();
  say("ends");
  return violation_;
}

History::Theme History::theme_of(uint64_t seed) {
  if (seed % 4 == 0) return Theme::kAftermath;
  return seed % 8 == 1 ? Theme::kNewAddresses : Theme::kNone;
}

Shape History::draw_shape() {
  Shape shape;
  const int tolerance = one_of(random_, {1, 1, 2, 2, 2, 3, 3});
  const int k = tolerance == 3 ? one_of(random_, {3, 3, 4, 8}) : between(random_, 1, 4);
  shape.server.founding.set_tolerance(tolerance);
  shape.server.founding.set_max_k(chance(random_, 0.85) ? k : 8);
  shape.racks = k + 2 * tolerance + one_of(random_, {0, 1, 2, 3, 5, 8});
  if (theme_ == Theme::kAftermath) shape.racks = 2 * (k + 2 * tolerance);
  shape.nodes_per_rack = std::min(one_of(random_, {1, 1, 2, 4}), std::max(1, 24 / shape.racks));
  shape.zones = chance(random_, 0.2) ? between(random_, 2, shape.racks) : 0;
  shape.server.repair_batch_records = one_of(random_, {1, 10, 16'384, 16'384});
  if (shape.racks % 2 == 0) shape.server.least_manifest_sweep_period = 14min;
  shape.limits.extent_records = one_of(random_, {3, 8, 20, 4096});
  shape.limits.sparse_extents = one_of(random_, {1, 8});
  shape.limits.dead_record_slack = one_of(random_, {2, 1024});
  shape.limits.records_listed_at_once = one_of(random_, {0, 1024});
  shape.limits.headers_without_outline = one_of(random_, {0, 8});
  fills_up_ = chance(random_, 0.25);
  shape.arena_bytes = fills_up_ ? 64 * kKiB : 512 * kKiB;
  largest_block_ = fills_up_ ? one_of(random_, {2000, 5000}) * k : 600;
  return shape;
}

void History::begin() {
  cluster_.world().defer_jobs();
  say("{} racks of {}, {} zones, {}, extents of {}, batches of {}, fills up: {}",
      cluster_.shape().racks, cluster_.shape().nodes_per_rack, cluster_.shape().zones,
      cluster_.settings().ShortDebugString(), cluster_.shape().limits.extent_records,
      cluster_.shape().server.repair_batch_records, fills_up_);
  for (int kind = 0; kind < kFaults; ++kind) {
    if (kind == kCrash || chance(random_, kind == kCorrupt ? 0.1 : 0.4))
      faults_.insert(faults_.end(), between(random_, 1, 3), kind);
  }
  if (theme_ == Theme::kNewAddresses)
    faults_.insert(faults_.end(), 1 + faults_.size() / 3, kExchange);
  if (theme_ == Theme::kAftermath) {
    faults_ = {kDeath, kDeath, kCrash, kCrash, kCrash, kDrain};
    longest_fault_ = 2 * longest_gap_;
    beyond_tolerance_ = 1;
    critical_share_ = 0.4;
    overwrites_ = false;
    empty_blocks_ = true;  // They stay readable, and so keep repair looking for slots.
  }
  watch_for_late_trims();
  cluster_.tap_manifests([this](const wire::Manifest& manifest) { on_manifest(manifest); });
  cluster_.etcd().tap([this](const KvTxn& txn) {
    for (const KvWrite& write : txn.writes) {
      if (write.key.find("/members/") != std::string::npos) {
        cluster_.world().scheduler().post(0s, [this] { excuse_the_departed(); });
      }
      for (Session& session : sessions_) {
        if (!write.value && write.key.ends_with("/sessions/" + session.name)) on_deleted(session);
      }
    }
  });
  for (int i = between(random_, 1, 4); i > 0; --i) {
    const std::string name = fmt::format("s{}", i);
    Session& session =
        sessions_.emplace_back(Session{.name = name, .client = &cluster_.client("of-" + name)});
    session.options.critical_last = one_of(random_, {0, 0, 2});
    session.options.ttl = one_of<std::chrono::milliseconds>(random_, {0s, 0s, 0s, 0s, 2min, 10min});
    session.calls_left = one_of(random_, {20, 60, 2000, 2000});
    work(session);
  }
  wait(2s);
  think_ = longest_gap_ / one_of(random_, {1, 5, 30});
  if (chance(random_, 0.4)) steer([&](auto& to) { to.set_eager(true); });
  if (chance(random_, 0.3)) steer([&](auto& to) { to.set_cap_bytes_per_s(largest_block_ / 2); });
}

Duration History::now() { return cluster_.world().now(); }

void History::wait(Duration span) {
  for (; span > 0s && violation_.empty(); span -= 1min) {
    cluster_.world().run_for(std::min<Duration>(span, 1min));
    if (span > 5s) check_that_nothing_is_destroyed();
  }
}

std::string History::describe(const wire::Manifest& manifest) {
  const auto name = [&](const wire::Holder& holder) {
    const Node* node = cluster_.find_node(NodeId{holder.node()});
    return node ? node->name().substr(5) : "-";
  };
  std::string text;
  for (const auto* list : {&manifest.extents(), &manifest.successors()}) {
    for (const wire::Extent& extent : *list) {
      text += fmt::format(" {}{}/{}[", list == &manifest.extents() ? "" : "reserved ",
                          extent.position(), length_of(extent.mark()));
      for (const wire::Slot& slot : extent.slots()) {
        text += name(slot.holder());
        if (slot.has_incoming()) text += (slot.reversed() ? "<" : ">") + name(slot.incoming());
        for (const wire::Holder& parked : slot.parked()) text += "+" + name(parked);
        text += " ";
      }
      text.back() = ']';
    }
  }
  return text;
}

RunResult run_history(uint64_t seed, const Options& options) {
  History history(seed, options);
  RunResult result{history.run()};
  result.counters["sim.seconds"] = history.now() / 1s;
  return result;
}

}  // namespace shardkeep::sim::histories
