// Keeps a fork from copying the locks of the system's resolver while they are held.
#pragma once

namespace shardkeep::net {

// A thread calls this before it uses the resolver, and ends after that use. A fork holds new ones
// back, and waits for the end of the others, because the resolver takes a lock once more then. It
// does not wait out a dead name server, since the resolver holds no lock while it waits for one.
void begin_resolver_use();

}  // namespace shardkeep::net
