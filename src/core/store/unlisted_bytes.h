// Memory of the arena that a session keeps in use although none of its records accounts for it: a
// freed fragment that a reply has yet to send or that is held for a reader, or room for one that is
// arriving. Quotas count it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/runtime.h"

namespace shardkeep {

class UnlistedBytes {
 public:
  // Counts the bytes for as long as the result lives, which may outlive this and the session.
  [[nodiscard]] Pending add(const std::string& session, uint64_t bytes);
  // Of all sessions whose names have this prefix.
  uint64_t with_prefix(const std::string& prefix) const;

  // Lets go of what the sessions with this prefix can do without. It is called while it lives.
  using Reclaimer = std::function<void(const std::string& prefix)>;
  void set_reclaimer(std::weak_ptr<Reclaimer> reclaimer) { reclaimer_ = std::move(reclaimer); }
  void reclaim(const std::string& prefix) const;

 private:
  using BySession = std::map<std::string, uint64_t>;
  std::shared_ptr<BySession> by_session_ = std::make_shared<BySession>();
  std::weak_ptr<Reclaimer> reclaimer_;
};

}  // namespace shardkeep
