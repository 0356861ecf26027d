#include "wire/draft.h"

#include <fmt/core.h>

namespace shardkeep {
namespace {

constexpr std::string_view kSeparator = "~id~";
constexpr size_t kIdDigits = 16;

}  // namespace

std::string draft_name(std::string_view name, uint64_t session_id) {
  return fmt::format("{}{}{:0{}x}", name, kSeparator, session_id, kIdDigits);
}

std::string_view public_name(std::string_view stored) {
  if (stored.size() <= kSeparator.size() + kIdDigits) return stored;
  const size_t id_at = stored.size() - kIdDigits;
  const bool has_id = stored.substr(0, id_at).ends_with(kSeparator) &&
                      stored.find_first_not_of("0123456789abcdef", id_at) == std::string_view::npos;
  return has_id ? stored.substr(0, id_at - kSeparator.size()) : stored;
}

wire::Publish lapse_in(const wire::Manifest& session) {
  wire::Publish publish;
  publish.set_session(draft_name(public_name(session.name()), session.heir()));
  publish.set_session_id(session.heir());
  publish.mutable_lapse()->set_ended_tenure(session.heir_of_tenure());
  return publish;
}

bool may_be_created(const wire::Manifest& manifest) {
  if (manifest.heir() != 0 || manifest.forkable().ByteSizeLong() > 0) return false;
  if (manifest.stage() == wire::Manifest::NO_DRAFT)
    return !is_draft_name(manifest.name()) && !manifest.has_forkable();
  const bool is_named_at_once =
      manifest.stage() == wire::Manifest::PUBLISHED && manifest.has_forkable();
  const std::string_view name = public_name(manifest.name());
  return (manifest.stage() == wire::Manifest::DRAFT || is_named_at_once) && !is_draft_name(name) &&
         manifest.name() == draft_name(name, manifest.id());
}

}  // namespace shardkeep
