// The manifests of the sessions of which this node holds slots. They may be stale, so act on one
// only through a compare-and-swap or a proof. Hints keep them current, and a slow sweep makes up
// for lost hints.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/subscribers.h"
#include "core/holder/manifest_shelf.h"
#include "core/manifests/manifests.h"
#include "core/store/storage.h"

namespace shardkeep {

class ManifestCache {
 public:
  ManifestCache(Runtime runtime, const Storage& store, Manifests& manifests,
                const Membership& membership, Duration least_sweep_period = {});

  // Null until the session has first been read. A result without a manifest means that it did not
  // exist then. To keep it beyond this event, copy it.
  const ManifestRead* find(const std::string& session) const;
  // For a walk over all sessions. Null if there is no manifest. What `find` parses stays until
  // after the event, so a walk with that would take memory for them all at once.
  std::shared_ptr<const wire::Manifest> glance_at(const std::string& session) const;
  bool has_read(const std::string& session) const { return known_.contains(session); }
  size_t size() const { return known_.size(); }
  // Unlike `find`, these four are cheap enough to be asked of every session.
  std::vector<ExtentSize> extents_of(const std::string& session) const;
  // Those whose log has a slot on any of these nodes.
  std::vector<std::string> sessions_naming(const std::set<NodeId>& nodes) const;
  // Those whose open extent has any, by the member list (R18).
  std::vector<std::string> sessions_with_cold_votes() const;
  // Those whose open extent names a node that is no member, or no longer has that vote.
  std::vector<std::string> sessions_with_lost_votes() const;
  // Whether it has yet to read many manifests for the first time, as after a start.
  bool is_catching_up() const { return is_catching_up_; }
  // How many open extents have a slot on this node, and the most slots that any has had.
  int64_t open_slots() const { return open_slots_; }
  int widest_open_extent() const { return widest_open_extent_; }

  // Call this whenever the store has taken a slot.
  void on_adoption(const std::string& session) { unsettled_.insert(session); }
  // Has every session that is held here and has no readable manifest, or a slot that is ahead of
  // its manifest or of a namesake, or that has vanished (sparing.h). It may have a few others. An
  // idle session is not among them.
  const std::set<std::string>& unsettled() const { return unsettled_; }

  // The latest revision at which the session's manifest is known to have changed, or 0.
  Revision latest_change(const std::string& session) const;

  // Whether the copy shows every change that etcd had committed by then.
  bool is_current_as_of(const std::string& session, Time time) const;

  // Whether the copy is of that change, and was still the latest at that revision of the catalog.
  bool was_latest_at(const std::string& session, Revision changed_at, Revision revision) const;

  // Whether etcd's copy of the manifest was damaged when it was last read.
  bool is_damaged(const std::string& session) const;
  // Whether it then awaited its recovery after a rollback of etcd. Such a manifest is not kept.
  bool awaits_recovery(const std::string& session) const;
  bool does_any_await_recovery() const;

  // Runs, until the Pending is destroyed, whenever find() has a new answer for a session, null
  // included. It runs in the middle of other work, so it should only take a note and act from a
  // timer.
  [[nodiscard]] Pending on_change(std::function<void(const std::string& session)> changed);

  // Takes what anyone has read from the catalog, if it is newer and this node holds a part of it.
  void learn(const std::string& session, const ManifestRead& read);
  // Accepts a hint only if it carries the manifest of a session held here, and returns whether it
  // did.
  bool hear(const wire::ManifestChanged& hint);
  // Gives that hint to a steward whose notice shows that it is behind. It may not reach etcd.
  void add_later_manifest(const wire::Peek& peek, wire::Reply& reply) const;
  // Reads some of these sessions ahead of the sweep, unless such a read is in flight already.
  void refresh(std::vector<std::string> sessions);
  // The same for all of these, up to Catalog::kMaxKeysPerGet. Ends with etcd's revision, or with
  // the highest possible if none of them could be parsed.
  [[nodiscard]] Pending read_now(const std::vector<std::string>& sessions, Callback<Revision> done);
  // The pace for such reads, at which all nodes together do not overload etcd.
  Duration usual_pause() const;
  size_t usual_batch() const;
  static Duration pause_in_a_hurry(Duration last_read_took);
  void drop_unless_held(const std::string& session);

  size_t index_bytes() const { return index_bytes_; }

 private:
  struct Entry {
    ManifestShelf::Item manifest;  // Empty if there was no such session.
    Revision changed_at = 0;
    Revision as_of = 0;
    Revision latest_change = 0;
    Time current_at = Time::min();  // When the latest linearizable read of it began, if any has.
  };
  struct Parsed {
    ManifestRead read;
    Time used_at;
  };
  struct Unreadable {
    ErrorCode why = ErrorCode::kUnavailable;  // As in Manifests::get_many.
    Time retry_at;
  };

  // `current_at` is when the read began, if it was linearizable.
  void take(const std::vector<std::string>& sessions, const ManifestReads& reads,
            std::optional<Time> current_at);
  void count(const std::string& session, int sign);
  void replace(const std::string& session, Entry& entry, const ManifestRead& read);
  Parsed& keep_parsed(const std::string& session, const ManifestRead& read) const;
  void drop_parsed(const std::string& session) const;
  void drop_some_parsed() const;
  std::vector<std::string> sessions_whose_manifest(const ManifestShelf::ItemTest& passes) const;
  void note_whether_settled(const std::string& session);
  void sweep();
  void read(std::vector<std::string> sessions, Consistency consistency, bool catching_up);
  void sweep_after(Duration pause);
  size_t share_of(size_t manifests) const;
  Duration pace_catch_up(Duration took);
  bool may_get_a_hint(const std::string& session) const;
  std::vector<std::string> unknown_sessions();
  std::vector<std::string> next_sessions();

  Runtime runtime_;
  const Storage& store_;
  Manifests& manifests_;
  const Membership& membership_;
  const Duration least_sweep_period_;
  Time next_sweep_at_ = runtime_.clock.now() + least_sweep_period_;
  ManifestShelf shelf_;
  std::map<std::string, Entry> known_;
  // These five change when a manifest is parsed, or that copy is dropped, which no caller can tell.
  mutable std::map<std::string, Parsed> parsed_;  // The long ones, and those in use.
  mutable std::string dropped_up_to_;
  mutable size_t parsed_since_dropping_ = 0;
  mutable Pending dropping_;
  mutable int64_t index_bytes_ = 0;
  std::set<std::string> unsettled_;
  std::map<std::string, Unreadable> unreadable_;  // Only of sessions that are held here.
  Subscribers<const std::string&> subscribers_;
  std::string swept_up_to_;  // Empty between sweeps.
  size_t catch_up_batch_ = 0;
  bool is_catching_up_ = false;
  int64_t open_slots_ = 0;
  int widest_open_extent_ = 1;
  Pending step_;
  Pending refresh_;
};

}  // namespace shardkeep
