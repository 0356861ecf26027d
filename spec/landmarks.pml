/* Noticing a rollback of etcd by landmarks (R13). A node holds one session. etcd keeps its id, and its
 * revision is taken to have caught up. The node crashes at any step, and its write may arrive late.
 *
 * There is no alarm without a rollback. And the node never trusts an etcd that lacks its stored write,
 * or that lacks its stored change of the manifest while nobody has written that name again. */
#define REVISIONS 6

typedef Keys { byte own, manifest, tombstone }  /* Their revisions. 0 is absent. */
Keys etcd, snapshot;
byte revision, snapshot_at;
bool has_snapshot, rolled_back, name_rewritten;

byte own, newest, stored_own, stored_newest;  /* The landmarks, and those in the anchor. */
bool is_checked, alarmed, in_flight, is_late;
byte compared;
bool lost_own, lost_newest;  /* The rollback has undone the stored one. */

#ifdef BUG_IGNORES_THE_TOMBSTONE
#define name_changed_at etcd.manifest
#else
#define name_changed_at (etcd.manifest != 0 -> etcd.manifest : etcd.tombstone)
#endif
#ifdef BUG_WRITES_BEFORE_THE_CHECK
#define may_write !alarmed
#else
#define may_write (is_checked && !alarmed && etcd.own >= own)
#endif
#define has_room (revision < REVISIONS)

inline crash() { own = stored_own; newest = stored_newest; is_checked = false; is_late = in_flight }

active proctype World() {
end:
  do
  :: d_step { has_room -> revision++; etcd.manifest = revision; name_rewritten = rolled_back }
  :: d_step { has_room && etcd.manifest != 0 ->
       revision++; etcd.manifest = 0; etcd.tombstone = revision; name_rewritten = rolled_back }
  :: d_step { !has_snapshot -> has_snapshot = true; snapshot_at = revision;
       snapshot.own = etcd.own; snapshot.manifest = etcd.manifest; snapshot.tombstone = etcd.tombstone }
  :: d_step { has_snapshot && !rolled_back ->
       in_flight = false; crash(); rolled_back = true;
       lost_own = stored_own > snapshot_at; lost_newest = stored_newest > snapshot_at;
       etcd.own = snapshot.own; etcd.manifest = snapshot.manifest; etcd.tombstone = snapshot.tombstone }

  :: d_step { crash() }
  :: d_step { etcd.manifest > newest -> newest = etcd.manifest }  /* From any copy. */
  :: d_step { is_checked -> stored_own = own; stored_newest = newest }
  :: d_step { may_write && !in_flight -> in_flight = true; is_late = false; compared = etcd.own }
  :: d_step { in_flight && has_room && etcd.own == compared ->
       in_flight = false; revision++; etcd.own = revision; own = (is_late -> own : revision) }
  :: d_step { !is_checked && !alarmed ->
       alarmed = etcd.own < stored_own || (stored_own < stored_newest && name_changed_at < stored_newest);
       is_checked = !alarmed;
       assert(!alarmed || rolled_back);
       assert(alarmed || !(lost_own || (lost_newest && !name_rewritten))) }
  od
}
