/* A forced recovery (R8), followed by a restore of etcd from before it. The recovery seals extent 0
   without its slots, which keep their open marks, and the session is then written in another extent.
   Nodes read the manifest and restart at any time. A majority's promises are one step.

   A forced deletion is the same without the later extent: `counted` is then a note in a node's folder.
   Those nodes may have joined after the snapshot, while the first ones were up. */

#define W 3
bool cached[W];  /* The node's copy of the manifest has the recovery. */
bool ended[W];   /* Its arena says that the vote has ended. */
bool counted[W]; /* This slot of the later extent has stored the count of recoveries. */
bool checked[W]; /* After the restore, the node has had its survey. */
bool recovered, restored;
byte informed;   /* How many nodes have ever read the recovery. */

#ifdef BUG_VOTES_BEFORE_THE_SURVEY
#define votes(s) (!cached[s] && !ended[s])
#else
#define votes(s) (!cached[s] && !ended[s] && checked[s])
#endif

proctype Node(byte s) {
  bool has_read;
  do
  :: atomic {
       recovered && !restored -> cached[s] = true;
#ifndef BUG_ONLY_THE_CACHE_ENDS_A_VOTE
       ended[s] = true;
#endif
       informed = informed + !has_read; has_read = true
     }
  :: atomic {  /* A survey, which may miss a minority of the later extent. */
       restored && !checked[s] ->
       if
       :: ended[s] = ended[s] || counted[0] || counted[1]
       :: ended[s] = ended[s] || counted[0] || counted[2]
       :: ended[s] = ended[s] || counted[1] || counted[2]
#ifdef BUG_SURVEY_MISSES_A_MAJORITY
       :: ended[s] = ended[s] || counted[2]
#endif
#ifdef BUG_NEWER_MEMBERS_ARE_NOT_MISSED
       :: skip
#endif
       fi;
       checked[s] = true
     }
  :: cached[s] = false  /* It restarts. */
  od
}

active proctype Operator() {
  atomic { run Node(0); run Node(1); run Node(2) };
  recovered = true;
  if
  :: counted[0] = true; counted[1] = true  /* A write is acknowledged, or the notes are taken. */
  :: skip
  fi;
  restored = true;
  /* A resume opens extent 0, only if most nodes never knew, and nothing was written since. */
  atomic { votes(0) + votes(1) + votes(2) > W / 2 -> assert(informed <= W / 2 && !counted[1]) }
}
