// The steps of a replacement that anybody may have to take, because its publisher may have died
// (R20). None of these has a deadline of its own.
#pragma once

#include "core/session/context/context.h"

namespace shardkeep {

// As CatalogClient::lookup, but a session that has an heir is deleted first.
[[nodiscard]] Pending look_up_past_replacements(Context& context, const std::string& name,
                                                Freshness freshness,
                                                Callback<wire::SessionView> done);

// Ends the replacement of which the session's mark warns: the draft is published if it is still
// whole, and otherwise discarded. Ends with the draft's id if it is settled for good, and with 0 if
// the session has changed meanwhile. In both cases the name must be looked up again.
[[nodiscard]] Pending settle_replacement(Context& context, const wire::Manifest& session,
                                         uint64_t draft_id, Callback<uint64_t> done);

// Takes the warning of a draft that is gone out of the mark of the session that has its name. It
// gives up after `patience`.
[[nodiscard]] Pending withdraw_warning(Context& context, const wire::Manifest& draft,
                                       Duration patience, std::function<void()> done);

// The request that gives the draft its name if that is free.
wire::Request publication_of(const wire::Manifest& draft);
// The one that puts it in the place of this very session. An empty manifest stands for a free name.
wire::Request replacement_of(const wire::Manifest& session, const wire::Manifest& draft);

// Ends with kInvalid if the draft was published, but only once it has got its name. `on_published`
// runs as soon as that is all that is left to do.
[[nodiscard]] Pending discard_draft(
    Context& context, const wire::Manifest& draft, Callback<Ok> done,
    std::function<void()> on_published = [] {});
Error published_error();

}  // namespace shardkeep
