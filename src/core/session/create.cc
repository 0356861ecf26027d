// Creating a session, which is empty or a fork (R3, F3).
#include "core/session/fork/snapshot_lookup.h"
#include "core/session/forks.h"
#include "core/session/multi_step_call.h"
#include "core/session/snapshot_copies.h"
#include "core/session/tuning.h"
#include "wire/draft.h"
#include "wire/fork.h"
#include "wire/ownership.h"

namespace shardkeep {
namespace {

class Create : public MultiStepCall<std::unique_ptr<Handle>> {
 public:
  Create(Context& context, const std::string& name, const CreateOptions& options, Duration timeout,
         HandleCallback done, const std::optional<Snapshot>& from, uint32_t copied_blocks)
      : MultiStepCall(context, timeout, std::move(done)),
        give_up_on_racks_(context.runtime.clock.now() + std::min(timeout / 2, kTooFewRacksTimeout)),
        label_(options.owner) {
    manifest_.set_name(name);
    manifest_.set_critical_first(options.critical_first);
    manifest_.set_critical_last(options.critical_last);
    manifest_.set_copied_blocks(copied_blocks);
    manifest_.set_ttl_ms(options.ttl.count());
    manifest_.set_created_s(std::max<int64_t>(0, context.runtime.clock.wall_time() / 1s));
    manifest_.set_evictable(options.evictable);
    // It is stored under a draft's name, so that its snapshots can outlive the public one (F4).
    if (options.forkable) {
      manifest_.mutable_forkable();
      manifest_.set_stage(wire::Manifest::PUBLISHED);
    }
    if (options.draft) manifest_.set_stage(wire::Manifest::DRAFT);
    if (options.ttl < 0ms) {
      step_ = context.runtime.clock.after({}, [this] { end(negative_ttl_error()); });
    } else if (label_.size() > kMaxOwnerBytes) {
      step_ = context.runtime.clock.after({}, [this] { end(long_label_error()); });
    } else if (is_draft_name(name)) {
      step_ = context.runtime.clock.after({}, [this] {
        end(Error{ErrorCode::kInvalid, "names that end with ~id~ and 16 hex digits are reserved"});
      });
    } else if (accepts_name(name) && (!from || accepts_name(from->session))) {
      if (from) look_up_parent(*from, options, timeout);
      prepare();
    }
  }

 private:
  // This runs beside the placement, which takes longer.
  void look_up_parent(const Snapshot& from, const CreateOptions& options, Duration timeout) {
    parent_ = use_parent(context_, from, [=, this](const Result<Parent>& parent) {
      if (!parent) return end(parent.error());
      if (parent->ancestors >= kMaxBases) return copy(from, options, timeout);
      const Pending finished = std::move(parent_);
      wire::Base& base = *manifest_.add_bases();
      base.set_session(parent->stored_name);
      base.set_snapshot(from.id);
      if (prepared_) publish(*std::exchange(prepared_, std::nullopt));
    });
  }

  void copy(const Snapshot& from, const CreateOptions& options, Duration timeout) {
    context_.runtime.counters.add("fork.copies");
    const SnapshotCopy how{.from = from,
                           .name = std::string(public_name(manifest_.name())),
                           .options = options,
                           .timeout = timeout,
                           .on_progress = [this, timeout] { set_deadline(timeout); }};
    step_ = copy_snapshot(context_, how, doubt_, [this](auto handle) { end(std::move(handle)); });
  }

  void stop_other_work() override { parent_ = nullptr; }

  void prepare() {
    manifest_.clear_extents();
    manifest_.set_id(raw(context_.runtime.random.id<SessionId>()));
    if (manifest_.stage() != wire::Manifest::NO_DRAFT) {
      manifest_.set_name(draft_name(public_name(manifest_.name()), manifest_.id()));
    }
    step_ = context_.catalog_client.prepare(manifest_, {}, [this](Result<Preparation> result) {
      if (result.is(ErrorCode::kUnavailable) && context_.runtime.clock.now() < give_up_on_racks_) {
        return retry(10 * kCreateRetryDelay);
      }
      if (!result) return end(result.error());
      if (result->awaits_room) {
        why_late_ = no_room_yet().message;
        return retry(kStuckRollRetryDelay);
      }
      if (result->prepared && parent_) return void(prepared_ = result->prepared);
      if (result->prepared) return publish(*result->prepared);
      end(Error{ErrorCode::kExists, fmt::format("session '{}' exists: resume it or delete it",
                                                public_name(manifest_.name()))});
    });
  }

  void publish(const wire::Prepared& prepared) {
    wire::Extent& first = *manifest_.add_extents() = prepared.extent();
    first.mutable_mark()->set_owner(raw(context_.runtime.random.id<HandleId>()));
    wire::Ownership& ownership = *first.mutable_mark()->mutable_ownership();
    ownership.set_generation(first_generation_at(prepared.revision()));
    ownership.set_label(label_);
    wire::Request request;
    *request.mutable_create()->mutable_manifest() = manifest_;
    request.mutable_create()->set_prepared_at(prepared.revision());
    doubt_.raise("the session may have been created, so resume it or create it again");
    step_ = context_.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      // Any other refusal of one copy of the request says nothing of the others.
      const bool is_final = !reply.was_resent() || reply.has_had_no_effect();
      if (is_final || reply.status() == wire::Reply::EXISTS) doubt_.dispel();
      if (reply.status() == wire::Reply::CONFLICT) {
        // A retry could create the session a second time.
        if (is_final) return retry(kCreateRetryDelay);
        return end(Error{ErrorCode::kUnavailable, "a session of that name was deleted meanwhile"});
      }
      if (reply.status() == wire::Reply::NOT_FOUND) return end(no_such_snapshot());
      if (reply.status() != wire::Reply::OK || !reply.has_view()) return end(error_of(reply));
      auto handle = std::make_unique<Handle>(context_);
      handle->start_as_creator(reply.view(), manifest_.extents(0));
      end(std::move(handle));
    });
  }

  void retry(Duration delay) {
    step_ = context_.runtime.clock.after(delay, [this] { prepare(); });
  }

  const Time give_up_on_racks_;
  const std::string label_;
  wire::Manifest manifest_;
  Pending parent_;                          // Until the parent has been found and touched.
  std::optional<wire::Prepared> prepared_;  // If the placement has ended before that.
};

}  // namespace

PendingCall create_session(Context& context, const std::string& name, const CreateOptions& options,
                           Duration timeout, HandleCallback done, uint32_t copied_blocks) {
  return std::make_unique<Create>(context, name, options, timeout, std::move(done), std::nullopt,
                                  copied_blocks);
}

PendingCall fork_session(Context& context, const Snapshot& from, const std::string& name,
                         const CreateOptions& options, Duration timeout, HandleCallback done) {
  return std::make_unique<Create>(context, name, options, timeout, std::move(done), from,
                                  /*copied_blocks=*/0);
}

}  // namespace shardkeep
