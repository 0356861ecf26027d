// The names under which drafts are stored, before and after they are published (R20).
#pragma once

#include <string>
#include <string_view>

#include "wire/gateway.pb.h"
#include "wire/log.pb.h"

namespace shardkeep {

// As "agent-7~id~00c0ffee00c0ffee".
std::string draft_name(std::string_view name, uint64_t session_id);
// The name by which users know the session. Other sessions are stored under that very name.
std::string_view public_name(std::string_view stored);
inline bool is_draft_name(std::string_view name) { return public_name(name).size() != name.size(); }

inline bool is_unpublished(const wire::Manifest& manifest) {
  return manifest.stage() == wire::Manifest::DRAFT || manifest.stage() == wire::Manifest::REFUSED;
}

inline uint64_t tenure_of(const wire::Mark& mark) {
  return mark.has_tenure() ? mark.tenure() : mark.ballot();
}

// Whether the session's heir may replace it at this mark.
inline bool is_heir_due(const wire::Manifest& manifest, const wire::Mark& mark) {
  return manifest.heir() != 0 && manifest.heir_of_tenure() == tenure_of(mark);
}

// Tells etcd of the end of the tenure for which this session's heir was named.
wire::Publish lapse_in(const wire::Manifest& session);

// Whether a new session's name and stage agree.
bool may_be_created(const wire::Manifest& manifest);

}  // namespace shardkeep
