// Keeps a fork from copying the locks of the system's resolver while they are held.
#pragma once

namespace shardkeep::net {

// Covers a call of the resolver. A fork holds new ones back, and waits for those that are running.
// It does not wait out a dead name server, since the resolver holds no lock while it waits for one.
class ResolverUse {
 public:
  ResolverUse();
  ResolverUse(const ResolverUse&) = delete;
  ~ResolverUse();
};

}  // namespace shardkeep::net
