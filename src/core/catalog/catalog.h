// One cluster's keys in etcd: reading, compare-and-swap, and the checks that this is still the same
// etcd (R13, R14). Manifests, members and stop notices are built on it.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "core/catalog/founding.h"
#include "core/catalog/kv_client.h"
#include "core/catalog/landmarks.h"
#include "core/catalog/recent_values.h"
#include "wire/cluster.pb.h"
#include "wire/epoch.pb.h"

namespace shardkeep {

// What a node has seen of the catalog. Store it with the data, and pass it to the node's next run.
struct CatalogStamp {
  ClusterId cluster{};  // Zero if the node has never seen one.
  Revision revision = 0;
  // etcd was rolled back. This outlives a restart, because a rolled-back etcd's revision catches up
  // while its contents do not.
  bool went_back = false;
  uint64_t etcd = 0;   // etcd's own cluster id, which a rollback under a new token changes.
  uint64_t epoch = 0;  // Rises whenever an operator accepts a rollback (R8).
  bool operator==(const CatalogStamp&) const = default;
};

enum class Consistency : uint8_t {
  kAnyCopy,  // Possibly stale. Works without a quorum.
  kLinearizable,
  // Read inside a transaction that writes, because etcd 3.4 can serve a stale "linearizable" read
  // after a pause. The only kind on which memory may be freed.
  kProven,
  // As sure as that, for a caller that is waiting: it passes through etcd's log as a write does,
  // but changes nothing. It works on a full etcd too. A release of etcd that has mended its stale
  // reads is spared the entry.
  kLogged,
};

// Every error is kUnavailable unless said otherwise, and comes within a few seconds of the call's
// turn, if it waits for one. The catalog outlives its operations.
class Catalog {
 public:
  static constexpr size_t kMaxKeysPerGet = 100;
  static constexpr const char* kProofKey = "proof";  // What a proven read writes.

  struct Item {
    std::string key;
    std::optional<std::string> value;
    Revision changed_at = 0;
    Revision as_of = 0;  // Of the whole catalog, when this was read.
  };
  struct Page {
    std::vector<Item> items;
    uint64_t count = 0;  // The number of keys in this page and all later ones.
  };
  struct Scan {
    std::string prefix;
    std::string after;  // A whole key, or empty.
    uint32_t limit = 0;
    bool keys_only = false;
    // A whole key, or empty. etcd walks the whole range, whatever the limit.
    std::string before = {};
  };
  struct Change {
    std::optional<std::string> value;  // None deletes the key.
    std::vector<KvCondition> also_if = {};
    std::vector<KvWrite> also_write = {};
  };
  struct Outcome {
    bool applied = false;
    Item item;  // Linearizable, and no older than the change.
    // If so, an earlier copy may have been applied, and its value deleted since.
    bool was_resent = false;
  };
  using Edit = std::function<std::optional<Change>(const Item&)>;

  // Nothing is changed, and only kAnyCopy reads succeed, before etcd has shown the landmarks of the
  // node's last run.
  Catalog(Runtime runtime, std::vector<Kv*> members, std::string_view cluster_name,
          CatalogStamp known = {}, const Landmarks& landmarks = {});

  // Waits until etcd has this cluster, with an alarm while it has none or another. It finishes at
  // once if the stamp that it was given has a cluster. Until then every other call fails.
  [[nodiscard]] Pending open(ClusterId cluster, std::function<void()> done);

  void add_etcd_member(Kv& member) { client_.add_member(member); }

  // For clerks.h. `write` is as KvClient::txn, and is used until the Pending is destroyed.
  using SharedWrite = std::function<Pending(KvTxn, Urgency, Duration patience, Callback<KvReply>)>;
  [[nodiscard]] Pending share_writes_by(SharedWrite write);
  KvClient& etcd() { return client_; }
  const std::string& name() const { return name_; }
  std::string prefix() const { return key_prefix(name_, stamp_.cluster); }

  // The more nodes share etcd, the less background work each sends to it.
  void set_fleet_size(uint64_t nodes) { client_.set_fleet_size(nodes); }
  uint64_t fleet_size() const { return client_.fleet_size(); }

  CatalogStamp stamp() const { return stamp_; }
  // Store them with the stamp. Those of the last run stay until etcd has shown them.
  const Landmarks& landmarks() const { return unchecked_ ? *unchecked_ : landmarks_; }
  // Takes each that is later than the one it has.
  void note(const Landmarks& landmarks);

  // Empty, or why this etcd is not trusted. From then on only kAnyCopy reads can succeed.
  const std::string& alarm() const { return alarm_; }
  // Empty, or why etcd does not let this node compact its history.
  const std::string& compaction_alarm() const { return compaction_alarm_; }
  // Raises the alarm that etcd was rolled back, for a caller that finds a committed change undone.
  Error went_back(std::string what);
  Error lost_change(Revision changed_at);

  // Runs, in the middle of other work, whenever a reply shows that etcd is in a later epoch. Every
  // call fails so until `enter_later_epoch`, before which all operations must have been cancelled.
  void on_later_epoch(std::function<void()> seen) { on_later_epoch_ = std::move(seen); }
  void enter_later_epoch();
  // Likewise for a cluster of another wire version, whose calls fail until that has been raised.
  void on_other_wire_version(std::function<void()> seen) { on_other_version_ = std::move(seen); }
  // See wire::AcceptRollback. It works in spite of the alarm.
  [[nodiscard]] Pending accept_rollback(const wire::AcceptRollback& request,
                                        Callback<wire::Accepted> done);

  [[nodiscard]] Pending get(std::vector<std::string> keys, Consistency consistency,
                            Callback<std::vector<Item>> done);
  // As `get`, but a damaged value fails only its own item.
  [[nodiscard]] Pending get_each(std::vector<std::string> keys, Consistency consistency,
                                 Callback<std::vector<Result<Item>>> done);
  [[nodiscard]] Pending scan(const Scan& scan, Consistency consistency, Callback<Page> done);

  // Reads, edits and swaps, and repeats that while other writers get in between. The change is not
  // applied if the edit returns nothing or `also_if` fails. After an error it may still be applied
  // later. The first edit may see a stale value, but the last one never does. With `patience`, it
  // may wait that long to share a transaction (clerks.h). If the key `is_likely_absent`, the first
  // edit may be shown it as absent without a read.
  [[nodiscard]] Pending update(std::string key, Edit edit, Urgency urgency, Callback<Outcome> done,
                               Duration patience = {}, bool is_likely_absent = false);

  // For a value that may be damaged, which then reads as empty. The read passes through etcd's log.
  [[nodiscard]] Pending get_even_if_damaged(std::string key, Callback<Item> done);
  // Deletes the key if it last changed at that revision. Ends with whether the key is gone.
  [[nodiscard]] Pending erase_unread(const std::string& key, Revision changed_at,
                                     KvWrite also_write, Callback<bool> done);

  // See WritePacer. Background updates, proofs and `try_a_write` wait for a turn by themselves.
  [[nodiscard]] Pending in_turn(Urgency urgency, std::function<Pending()> begin);
  bool is_cut_off() const { return client_.is_cut_off(); }
  bool is_silent() const { return client_.is_silent(); }

  // Finds out whether etcd takes writes, and changes nothing. The error is kFull if etcd is full.
  // Its history is then compacted, so that an operator can release that space.
  [[nodiscard]] Pending try_a_write(Callback<Ok> done);

 private:
  class Accepting;
  class Opening;
  class Update;

  KvTxn reading(Consistency consistency);
  [[nodiscard]] Pending read(KvTxn txn, Callback<KvReply> done);
  [[nodiscard]] Pending run(KvTxn txn, Urgency urgency, Callback<KvReply> done,
                            Duration patience = {});
  [[nodiscard]] Pending send(KvTxn txn, Urgency urgency, Callback<KvReply> done, Duration patience);
  [[nodiscard]] Pending read_with_landmarks(KvTxn txn, Urgency urgency, Callback<KvReply> done);
  // compacting.cc
  void compact_by_chance(const KvTxn& txn);
  void count_a_win(uint64_t wins_needed);
  void compact(std::string_view counter);

  Status check_reply(const KvReply& reply, bool wrote, Revision floor);
  Error refuse_version(uint32_t version);
  void note_pace();
  Error raise_alarm(std::string what);

  Runtime runtime_;
  KvClient client_;
  SharedWrite shared_write_;
  std::optional<std::pair<Time, Revision>> pace_from_;
  Time crowded_until_ = Time::min();  // So long, every change that can shares its transaction.
  std::string name_;
  CatalogStamp stamp_;
  CatalogStamp later_;  // What the last reply of a later epoch has shown.
  Landmarks landmarks_;
  std::optional<Landmarks> unchecked_;
  std::function<void()> on_later_epoch_ = [] {};
  std::function<void()> on_other_version_ = [] {};
  RecentValues recent_;
  std::string alarm_;
  Pending rollback_check_;
  Pending winning_lot_;
  Pending compaction_;
  std::string compaction_alarm_;
};

}  // namespace shardkeep
