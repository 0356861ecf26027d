// The steps of a replacement that anybody may have to take, because its publisher may have died
// (R20). None of these has a deadline of its own.
#pragma once

#include "core/session/context/context.h"

namespace shardkeep {

// Whether a call leaves a replacement unsettled while etcd takes no writes.
enum class WithoutEtcd : uint8_t { kWaits, kGoesOn };

// As CatalogClient::lookup, but it first settles the replacement of a session that has an heir.
[[nodiscard]] Pending look_up_past_replacements(Context& context, const std::string& name,
                                                Freshness freshness,
                                                Callback<wire::SessionView> done,
                                                WithoutEtcd without_etcd = WithoutEtcd::kWaits);

// Deletes the session for its heir, or makes that a draft again if the session has been resumed
// since. With kGoesOn, kUnavailable says that it has done neither.
[[nodiscard]] Pending settle_replacement(Context& context, const wire::Manifest& session,
                                         Callback<Ok> done,
                                         WithoutEtcd without_etcd = WithoutEtcd::kWaits);

// As delete_for_the_heir, but if the end is lost it awaits all slots, since a silent one may
// remember a resume. Only the publisher's own call may undo that.
[[nodiscard]] Pending delete_for_anothers_draft(Context& context, const wire::SessionView& view,
                                                std::function<void(uint64_t)> on_lapsed,
                                                Callback<Ok> done);

// The request that gives the draft its name if that is free.
wire::Request publication_of(const wire::Manifest& draft);
// The one that tells etcd of the end of the tenure for which this session's heir was named.
wire::Request lapse_in(const wire::Manifest& session);

// Ends with kInvalid if the draft was published, but only once it has got its name. `on_published`
// runs as soon as it is found to be an heir, or to have its name.
[[nodiscard]] Pending discard_draft(
    Context& context, const wire::Manifest& draft, Callback<Ok> done,
    std::function<void()> on_published = [] {});
Error published_error();

}  // namespace shardkeep
