/* A forced recovery (R8), followed by a restore of etcd from before it. The recovery seals extent 0
   without its slots, which keep their open marks, and the session is then written in another extent.
   Nodes read the manifest and restart at any time. A majority's promises are one step. */

#define W 3
bool cached[W];  /* The node's copy of the manifest has the recovery. */
bool ended[W];   /* Its arena says that the vote has ended. */
bool recovered, restored;
byte informed;   /* How many nodes have ever read the recovery. */

#define votes(s) (!cached[s] && !ended[s])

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
  :: cached[s] = false  /* It restarts. */
  od
}

active proctype Operator() {
  atomic { run Node(0); run Node(1); run Node(2) };
  recovered = true;
  restored = true;
  /* A resume opens extent 0, and so lacks the later writes, only if most nodes never knew. */
  atomic { votes(0) + votes(1) + votes(2) > W / 2 -> assert(informed <= W / 2) }
}
