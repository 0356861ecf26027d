#include "core/server/anchor.h"

namespace shardkeep {
namespace {

CatalogStamp stamp_of(const wire::CatalogAnchor& anchor) {
  return {.cluster = ClusterId{anchor.cluster()},
          .revision = anchor.revision(),
          .went_back = anchor.went_back() || anchor.unchecked(),
          .epoch = anchor.epoch()};
}

void write_down(const Landmark& landmark, wire::StoredLandmark& stored) {
  stored.set_key(landmark.key);
  stored.set_tombstone(landmark.tombstone);
  stored.set_revision(landmark.revision);
}

}  // namespace

// After a reboot the arena is empty, and only the record tells the node's cluster from any other.
CatalogStamp known_stamp(const Storage& store, const IdentityRecord& record) {
  CatalogStamp stamp =
      store.anchor().cluster() != 0 ? stamp_of(store.anchor()) : CatalogStamp{record.cluster_id};
  stamp.etcd = record.etcd_id;
  return stamp;
}

Landmarks landmarks_of(const wire::CatalogAnchor& anchor) {
  const auto parse = [](const wire::StoredLandmark& stored) {
    return Landmark{stored.key(), stored.tombstone(), stored.revision()};
  };
  return {.own = parse(anchor.own_landmark()), .newest = parse(anchor.newest_landmark())};
}

void store_anchor(const Catalog& catalog, Storage& store) {
  CatalogStamp stamp = catalog.stamp();
  stamp.etcd = 0;  // That is kept on the disk.
  const Landmarks& landmarks = catalog.landmarks();
  if (stamp == stamp_of(store.anchor()) && landmarks == landmarks_of(store.anchor())) return;
  wire::CatalogAnchor anchor = store.anchor();
  anchor.set_cluster(raw(stamp.cluster));
  anchor.set_revision(stamp.revision);
  anchor.set_went_back(stamp.went_back);
  anchor.clear_unchecked();
  anchor.set_epoch(stamp.epoch);
  write_down(landmarks.own, *anchor.mutable_own_landmark());
  write_down(landmarks.newest, *anchor.mutable_newest_landmark());
  store.set_anchor(anchor);
}

void store_newest(const Landmark& newest, Storage& store) {
  if (newest.revision <= store.anchor().newest_landmark().revision()) return;
  wire::CatalogAnchor anchor = store.anchor();
  write_down(newest, *anchor.mutable_newest_landmark());
  store.set_anchor(anchor);
}

}  // namespace shardkeep
