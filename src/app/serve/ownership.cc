#include "app/serve/ownership.h"

#include "wire/ownership.h"

namespace shardkeep::serve {
namespace {

Result<View> handle_from(Request& request, const std::function<void(Callback<Session>)>& start) {
  return request.fiber.outcome_of<View>([&](auto done) {
    start(converted(done, [](const Session& handle) { return View(handle); }));
  });
}

Result<View> refreshed(Request& request, Session handle) {
  return request.fiber.outcome_of<View>([&](auto done) {
    handle.refresh_async(request.time_left(), converted(done, [&](Ok) { return View(handle); }));
  });
}

// After these a handle is of no use, though another may be. An owner that has met a lost end stays
// so, even once the session has been recovered or replaced.
bool ends_an_owner(const Error& error) {
  return error.code == ErrorCode::kFenced ||
         (error.code == ErrorCode::kLost && error.lost_blocks.empty());
}

bool is_spent(const Error& error) {
  return ends_an_owner(error) || error.code == ErrorCode::kNotFound;
}

// A recovery skips generations from the last that it has found, and the caller's may be a later
// one.
constexpr uint64_t kLeastGapOfARecovery = kGenerationsSkipped / 1024;

// A caller that finds its own label in a refusal goes on unasked. So after a recovery that may have
// lost its writes, it gets no label and no generation, and has to resume.
Refusal fenced_since(uint64_t given, const View& now) {
  if (!now.recovered || !now.recovered->writes_may_be_missing ||
      now.claim.generation < given + kLeastGapOfARecovery) {
    return fenced_by(now.claim);
  }
  return Refusal({ErrorCode::kFenced,
                  "the session has been recovered, and acknowledged writes may be missing: resume "
                  "it, and check what it holds"});
}

// The claim settles whatever was in doubt. It keeps the label, which a reader has to find out.
void claim_again(Request& request, const std::shared_ptr<Tenancy>& tenancy) {
  const View reader = or_refuse(new_reader(request));
  const Result<View> owner = handle_from(request, [&](auto done) {
    request.caller.client.resume_async(request.name(),
                                       {.owner = reader.claim.owner,
                                        .if_generation = tenancy->generation,
                                        .timeout = request.time_left()},
                                       done);
  });
  if (owner.is(ErrorCode::kConflict))
    throw fenced_since(tenancy->generation, or_refuse(new_reader(request)));
  tenancy->view = or_refuse(owner);
  tenancy->generation = owner->claim.generation;
  request.caller.tenancies.put({request.name(), tenancy->generation}, tenancy);
}

View through_a_reader(Request& request) {
  if (const std::optional<Session> kept = request.caller.readers.find(request.name())) {
    const Result<View> view = refreshed(request, *kept);
    if (view || !is_spent(view.error())) return or_refuse(view);
    request.caller.readers.erase(request.name());
  }
  const View view = or_refuse(new_reader(request));
  request.caller.readers.put(request.name(), view.handle);
  return view;
}

std::shared_ptr<Tenancy> tenancy_of(Request& request, uint64_t generation) {
  return request.caller.tenancies.find({request.name(), generation}).value_or(nullptr);
}

// Whether the session's generation is the caller's, or one that was claimed for it. Such a claim
// may be in progress.
bool is_callers(Request& request, uint64_t given, uint64_t found) {
  const std::shared_ptr<Tenancy> tenancy = tenancy_of(request, given);
  if (found == given || !tenancy) return found == given;
  const Turns::Mine turn(tenancy->writes, request.fiber, request.deadline);
  return tenancy_of(request, found) == tenancy;
}

}  // namespace

Result<View> new_reader(Request& request) {
  return handle_from(request, [&](auto done) {
    request.caller.client.open_async(request.name(), {.timeout = request.time_left()}, done);
  });
}

void begin_tenancy(Request& request, unsigned status,
                   const std::function<void(Callback<Session>)>& start) {
  const View view = or_refuse(handle_from(request, start));
  const uint64_t generation = view.claim.generation;
  request.caller.tenancies.put({view.claim.name, generation},
                               std::make_shared<Tenancy>(Tenancy{generation, view}));
  request.report_generation(generation);
  request.answer(described(view), status);
}

OwnersWrite::OwnersWrite(Request& request) : request(request), what_(request.target.segments) {
  const uint64_t generation = request.required_generation();
  for (const char* key : {"index", "truncate"})
    what_.push_back(request.target.text(key).value_or(""));
  tenancy_ = tenancy_of(request, generation);
  if (!tenancy_) {
    tenancy_ = std::make_shared<Tenancy>(Tenancy{generation});
    request.caller.tenancies.put({request.name(), generation}, tenancy_);
  }
  tenancy_->latest[what_] = this;
}

OwnersWrite::~OwnersWrite() {
  if (is_latest()) tenancy_->latest.erase(what_);
}

bool OwnersWrite::is_latest() const {
  const auto found = tenancy_->latest.find(what_);
  return found != tenancy_->latest.end() && found->second == this;
}

void OwnersWrite::run(const std::function<void(View&)>& write) {
  const Turns::Mine turn(tenancy_->writes, request.fiber, request.deadline);
  if (!is_latest()) {
    throw Refusal({ErrorCode::kUnavailable, "a later request to this path has taken its place"});
  }
  for (;;) {
    const bool claims = !tenancy_->view;
    if (claims) claim_again(request, tenancy_);
    request.report_generation(tenancy_->generation);
    try {
      return write(*tenancy_->view);
    } catch (const Refusal& refusal) {
      const bool has_ended = ends_an_owner(refusal.error);
      if (has_ended || refusal.error.code == ErrorCode::kInDoubt) tenancy_->view.reset();
      // If a rival has fenced it, the next claim fails, and names that rival.
      if (!has_ended || (claims && refusal.error.is_loss())) throw;
    }
  }
}

View as_reader(Request& request) {
  if (request.path.contains("snapshot")) {
    const Snapshot snapshot = request.snapshot();
    return or_refuse(handle_from(request, [&](auto done) {
      request.caller.client.open_snapshot_async(snapshot, request.time_left(), done);
    }));
  }
  const std::optional<uint64_t> given = request.generation();
  if (!given) return through_a_reader(request);
  const std::shared_ptr<Tenancy> tenancy = tenancy_of(request, *given);
  Result<View> view = Error{ErrorCode::kFenced};
  if (tenancy && tenancy->view) view = refreshed(request, tenancy->view->handle);
  if (!view && is_spent(view.error())) {
    view = through_a_reader(request);
    if (!is_callers(request, *given, view->claim.generation)) throw fenced_since(*given, *view);
  }
  request.report_generation(or_refuse(view).claim.generation);
  return *view;
}

void read_through_a_reader(Request& request, const std::function<void(View&)>& read) {
  for (;;) {
    View view = as_reader(request);
    std::optional<Refusal> not_found;
    try {
      return read(view);
    } catch (const Refusal& refusal) {
      if (refusal.error.code != ErrorCode::kNotFound || request.path.contains("snapshot")) throw;
      not_found = refusal;
    }
    // If the session is still there, it was a block that was not found.
    const Result<View> now = refreshed(request, view.handle);
    if (now) throw *not_found;
    if (!is_spent(now.error())) throw Refusal(now.error());
  }
}

}  // namespace shardkeep::serve
