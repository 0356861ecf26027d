# W521: a revival that etcd has forgotten is repeated

**Open.** A session is revived and written, and all machines lose power before their next stamps. etcd's folder is then put back from just before the
revival, under its old token, which the procedure forbids. No node notices. The session is revived again from its old extent, lacks the write, and says that none is missing.

Two rules catch most of this. A slot that a listing has told of a later recovery voids the revival, and a node that holds records of the revival's extent does not testify.
Neither applies if the old extent was empty, so that nobody listed it, and shares no more nodes with the new one than the tolerance. Its slots must also
not have been freed yet, which took under a second in the simulator.

A cure would be for the revival to store its count in the old slots before the session takes a write. That is one more round for every revival, and was not built.
Saving etcd's revision sooner is no cure, because a restored etcd's revision catches up.
