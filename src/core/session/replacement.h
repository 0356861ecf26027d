// The steps of a replacement that anybody may have to take, because its publisher may have died
// (R20). None of these has a deadline of its own.
#pragma once

#include "core/session/context/context.h"

namespace shardkeep {

// As CatalogClient::lookup, but it first settles the replacement of a session that has an heir.
[[nodiscard]] Pending look_up_past_replacements(Context& context, const std::string& name,
                                                Freshness freshness,
                                                Callback<wire::SessionView> done);

// The same for a resume or an open, which must not depend on a write to etcd. So the result may
// have an heir that has lapsed, or be one that is decided and has no link yet.
[[nodiscard]] Pending look_up_for_opening(Context& context, const std::string& name,
                                          Freshness freshness, Callback<wire::SessionView> done);

// Deletes the session for its heir, or makes that a draft again if the session has been resumed
// since. A publisher of 0.3.0 would delete the session all the same. So while its draft has been
// touched within `owner_is_gone_after`, it stays the heir, and this ends with kUnavailable.
[[nodiscard]] Pending settle_replacement(Context& context, const wire::Manifest& session,
                                         Callback<Ok> done, Duration owner_is_gone_after = {});

struct ForTheHeir {
  // If the end is lost, all others await every slot, since a silent one may remember a resume.
  bool is_publisher = false;
  // If the heir's tenure has ended, this gets a later one in place of `done`, and must end the
  // operation.
  std::function<void(uint64_t tenure)> on_lapsed;
  // The mark is closed, so the name is this heir's, and etcd is about to be told.
  std::function<void(uint64_t heir)> on_decided = [](uint64_t) {};
};
// Deletes this very session, so that its heir gets the name.
[[nodiscard]] Pending delete_for_the_heir(Context& context, const wire::SessionView& view,
                                          ForTheHeir how, Callback<Ok> done);

// The request that gives the draft its name if that is free.
wire::Request publication_of(const wire::Manifest& draft);

// Ends with kInvalid if the draft was published, but only once it has got its name. `on_published`
// runs as soon as it is found to be an heir, or to have its name.
[[nodiscard]] Pending discard_draft(
    Context& context, const wire::Manifest& draft, Callback<Ok> done,
    std::function<void()> on_published = [] {});
Error published_error();

}  // namespace shardkeep
