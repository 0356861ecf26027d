#include "core/epoch/later_check.h"

#include <list>

#include "core/epoch/block_check.h"
#include "core/epoch/census.h"
#include "core/epoch/found_holders.h"
#include "core/epoch/tuning.h"
#include "core/placement/code.h"
#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

// Only the manifest had the first extent's code, and the cluster may have had any number of racks
// that the snapshot lacks. It is safe to assume too wide a code, which asks for more of everything.
wire::Code widest_code(const wire::ClusterSettings& settings, uint32_t highest_k) {
  for (int racks = kMaxSlots; racks > 0; --racks) {
    std::optional<wire::Code> code = code_for(settings, racks);
    if (!code) code = code_for(with_narrowest_code(settings), racks);
    if (code && (highest_k == 0 || code->k() <= highest_k)) return *code;
  }
  return {};
}

std::optional<wire::Manifest> as_created(const Traces& traces, const wire::Code& widest) {
  const auto rank = [](const Trace& trace) {
    return std::tuple(trace.has_records(), trace.is_used, trace.slots.size());
  };
  const Trace dropped{.id = ExtentId{1}};
  const Trace* first = &dropped;
  for (const auto& [id, trace] : traces) {
    if (trace.position == 0 && rank(trace) > rank(*first)) first = &trace;
  }
  std::optional<wire::Extent> extent = extent_without_holders(first->id, widest);
  if (!extent) return std::nullopt;
  wire::Manifest manifest;
  *manifest.add_extents() = *std::move(extent);
  return manifest;
}

class LaterCheck : public Operation {
 public:
  LaterCheck(Context& context, uint64_t epoch, Duration patience, SparedSessions sessions,
             std::function<void(std::set<std::string>)> done)
      : context_(context),
        epoch_(epoch),
        left_(std::move(sessions)),
        done_(std::move(done)),
        census_(context, epoch, patience, [this] { go_on(); }) {
    wire::Request request;
    request.mutable_list_members();
    asking_ = context.catalog_client.ask(std::move(request),
                                         std::bind_front(&LaterCheck::take_settings, this));
    deadline_ = context.runtime.clock.after(patience, [this] { take_settings({}); });
  }

 private:
  void take_settings(const wire::Reply& reply) {
    if (reply.has_members()) settings_ = reply.members().settings();
    asking_ = nullptr;
    deadline_ = nullptr;
    go_on();
  }

  void go_on() {
    if (deadline_) return;
    while (!left_.empty() && counting_.size() < kSessionsAtOnce &&
           census_.reach(left_.begin()->first)) {
      const auto next = left_.extract(left_.begin());
      Result<Findings> findings = census_.take(next.key());
      for (const auto& [id, highest_k] : next.mapped()) {
        check(next.key(), findings && settings_
                              ? retrace_in_full(next.key(), id, (*findings)[id], highest_k)
                              : std::nullopt);
      }
    }
    if (left_.empty() && counting_.empty()) finish(done_, std::move(doubtful_));
  }

  void check(const std::string& name, const std::optional<Retraced>& retraced) {
    if (!retraced) {
      doubtful_.insert(name);
      return;
    }
    const auto count = counting_.emplace(counting_.end());
    const auto on_counted = [this, name, count](const Result<uint32_t>& missing) {
      if (!missing || *missing > 0) doubtful_.insert(name);
      const Pending ended = std::move(*count);
      counting_.erase(count);
      go_on();
    };
    *count = count_missing_blocks(context_.peers, *retraced, census_.addresses(), on_counted);
  }

  std::optional<Retraced> retrace_in_full(const std::string& name, SessionId id,
                                          const Traces& traces, uint32_t highest_k) const {
    std::optional<wire::Manifest> created = as_created(traces, widest_code(*settings_, highest_k));
    if (!created) return std::nullopt;
    created->set_name(name);
    created->set_id(raw(id));
    Retraced retraced = retrace(*created, traces, census_.members(), epoch_);
    if (has_vanished(retraced.manifest) || retraced.gives_something_up) return std::nullopt;
    return retraced;
  }

  Context& context_;
  const uint64_t epoch_;
  SparedSessions left_;
  std::function<void(std::set<std::string>)> done_;
  std::set<std::string> doubtful_;
  std::optional<wire::ClusterSettings> settings_;
  Pending asking_;    // For those.
  Pending deadline_;  // Likewise.
  Census census_;
  std::list<Pending> counting_;
};

}  // namespace

Pending check_later_sessions(Context& context, uint64_t epoch, Duration patience,
                             SparedSessions sessions,
                             std::function<void(std::set<std::string>)> done) {
  return std::make_unique<LaterCheck>(context, epoch, patience, std::move(sessions),
                                      std::move(done));
}

}  // namespace shardkeep::epoch
