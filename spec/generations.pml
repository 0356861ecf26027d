/* The generations under one name (R22). Sessions are created, resumed, deleted and recovered without
 * their last resume, a draft that is older than all of them is published, and etcd may be rolled back
 * once. A creation and a publication read etcd first, and write later.
 *
 * Each generation that is given out is above all earlier ones. After a rollback, that holds only for
 * a session of the snapshot that has lived on. */
#define PER_REVISION 8
#define SKIPPED 2
#define MOST_RESUMES 3
#define LAST_REVISION 7

byte revision = 1, tombstone;
byte session;             /* The revision at which it got the name, or 0. */
byte changed_at;          /* Of its manifest. */
byte generation, stored;  /* In its latest mark, and in its manifest. */
byte remembered;          /* By a slot that has missed the last resume. */
byte resumes;
byte prepared_at, read_at, read_holder;
bool published, is_excused;
byte backup, backup_session, backup_stored;
bool rolled_back;
byte highest;

inline give_out() { assert(is_excused || generation > highest); highest = generation }

inline begin_session(first) {
  revision++; session = revision; changed_at = revision;
  generation = first; stored = first; remembered = first; resumes = 0;
  is_excused = is_excused || rolled_back;
  give_out()
}

inline recover_from(found) {
  revision++; changed_at = revision;
#ifdef BUG_A_RECOVERY_SKIPS_NO_GENERATIONS
  generation = found;
#else
  generation = found + SKIPPED;
#endif
  stored = generation; remembered = generation
}

#define MAY_WRITE (revision < LAST_REVISION)
#ifdef BUG_A_PUBLICATION_IGNORES_THE_TOMBSTONE
#define WAS_LEFT_FREE true
#else
#define WAS_LEFT_FREE (session > 0 || tombstone <= read_at)
#endif

active proctype World() {
end:
  do
  :: d_step { session == 0 -> prepared_at = revision }
  :: d_step { MAY_WRITE && session == 0 && prepared_at > 0 && tombstone <= prepared_at ->
       begin_session(prepared_at * PER_REVISION); prepared_at = 0 }
  :: d_step { session > 0 && resumes < MOST_RESUMES ->
       resumes++; remembered = generation; generation++; give_out() }
  :: d_step { MAY_WRITE && session > 0 -> revision++; tombstone = revision; session = 0; changed_at = 0 }
  :: d_step { MAY_WRITE && session > 0 -> recover_from(remembered) }
  :: d_step { !published -> read_at = revision; read_holder = changed_at }
  :: d_step { MAY_WRITE && !published && read_at > 0 && changed_at == read_holder && WAS_LEFT_FREE ->
       published = true;
#ifdef BUG_A_DRAFT_KEEPS_ITS_GENERATION
       begin_session(PER_REVISION)
#else
       begin_session((read_at + 1) * PER_REVISION)
#endif
     }
  :: d_step { backup == 0 && session > 0 ->
       backup = revision; backup_session = session; backup_stored = stored }
  :: d_step { backup > 0 && !rolled_back && session == backup_session ->
       rolled_back = true; revision = backup; prepared_at = 0; read_at = 0;
#ifdef BUG_A_ROLLBACK_TAKES_THE_SNAPSHOTS_GENERATION
       recover_from(backup_stored)
#else
       recover_from(generation)
#endif
     }
  od
}
