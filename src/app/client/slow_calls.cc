#include "app/client/slow_calls.h"

#include <algorithm>
#include <map>
#include <set>

#include "wire/draft.h"

namespace shardkeep {
namespace {

using wire::Request;
using Spans = std::map<std::string, std::vector<std::pair<Time, Time>>>;

// In a storm with more than this, the oldest are missing from the reports.
constexpr size_t kMaxRemembered = 16'384;
constexpr int kShortestOneIn = 100;

struct Subject {
  const char* phase = nullptr;
  uint64_t extent = 0;
  std::string_view session = {};
};

Subject subject_of(const Request& request) {
  const auto slot = [](const char* phase, const auto& body) {
    return Subject{phase, body.slot().extent()};
  };
  const auto catalog = [](const std::string& name) {
    return Subject{"catalog", 0, public_name(name)};
  };
  switch (request.body_case()) {
    case Request::kPromise:
      return slot("agreement", request.promise());
    case Request::kAccept:
      return slot("agreement", request.accept());
    case Request::kPeek:
      return slot("agreement", request.peek());
    case Request::kEnd:
      return slot("agreement", request.end());
    case Request::kList:
      return slot("listing", request.list());
    case Request::kGet:
      return slot("reading", request.get());
    case Request::kPut:
      return slot("writing", request.put());
    case Request::kBatch:
      return slot("writing", request.batch());
    case Request::kLookup:
      return catalog(request.lookup().session());
    case Request::kObserve:
      return catalog(request.observe().session());
    case Request::kPrepare:
      return catalog(request.prepare().session());
    case Request::kCreate:
      return catalog(request.create().manifest().name());
    case Request::kSeal:
      return catalog(request.seal().session());
    case Request::kCopyTtl:
      return catalog(request.copy_ttl().session());
    case Request::kRemove:
      return catalog(request.remove().session());
    case Request::kPublish:
      return catalog(request.publish().session());
    case Request::kTakeSnapshot:
      return catalog(request.take_snapshot().session());
    case Request::kDropSnapshot:
      return catalog(request.drop_snapshot().session());
    case Request::kListSessions:
    case Request::kFindOwned:
    case Request::kSumUsage:
    case Request::kHello:
      return {"catalog"};
    default:
      return {};  // No call waits for it.
  }
}

// The time that each name's spans cover, the longest first.
std::vector<SlowCall::Part> parts_of(Spans spans) {
  std::vector<SlowCall::Part> parts;
  for (auto& [name, own] : spans) {
    std::ranges::sort(own);
    Duration covered{};
    Time reached = Time::min();
    for (const auto& [from, until] : own) {
      if (until > reached) covered += until - std::max(from, std::exchange(reached, until));
    }
    parts.push_back({name, std::chrono::duration_cast<std::chrono::microseconds>(covered)});
  }
  std::ranges::stable_sort(parts, std::greater(), &SlowCall::Part::time);
  return parts;
}

}  // namespace

struct SlowCalls::Watch final : RequestWatch {
  Watch(SlowCalls& calls, Awaited awaited) : calls(calls), listed{std::move(awaited), {}} {
    calls.open_.push_back(listed);
  }
  Watch(const Watch&) = delete;
  ~Watch() override {
    calls.open_.erase(calls.open_.iterator_to(listed));
    listed.until = calls.clock_.now();
    if (listed.until - listed.from < calls.slow_after_ / kShortestOneIn) return;
    if (calls.ended_.size() == kMaxRemembered) calls.ended_.pop_front();
    calls.ended_.push_back(std::move(listed));
  }
  void on_reply(const wire::Reply& reply) override {
    if (reply.has_view()) calls.note_extents(reply.view().manifest());
  }

  SlowCalls& calls;
  Listed listed;
};

std::unique_ptr<RequestWatch> SlowCalls::watch(const Address& node, const Request& request) {
  const auto [phase, extent, session] = subject_of(request);
  if (phase == nullptr) return nullptr;
  return std::make_unique<Watch>(*this,
                                 Awaited{phase, &node, extent, std::string(session), clock_.now()});
}

// A call that fails before it has a handle has no manifest to go by.
void SlowCalls::note_extents(const wire::Manifest& manifest) {
  for (const wire::Extent& extent : manifest.extents()) {
    if (extents_.size() == kMaxRemembered) extents_.pop_front();
    extents_.emplace_back(extent.id(), public_name(manifest.name()));
  }
}

std::optional<SlowCall> SlowCalls::explain(Time began, std::string_view session,
                                           const wire::Manifest* manifest) const {
  const Time now = clock_.now();
  if (now - began < slow_after_) return std::nullopt;
  std::set<uint64_t> extents;
  for (const auto& [extent, name] : extents_) {
    if (name == session) extents.insert(extent);
  }
  if (manifest != nullptr) {
    for (const wire::Extent& extent : manifest->extents()) extents.insert(extent.id());
  }
  Spans phases;
  Spans nodes;
  const auto consider = [&](const Awaited& one) {
    if (one.extent != 0 ? !extents.contains(one.extent) : one.session != session) return;
    const std::pair span(std::max(one.from, began), std::min(one.until, now));
    phases[one.phase].push_back(span);
    nodes[*one.node].push_back(span);
  };
  for (auto one = ended_.rbegin(); one != ended_.rend() && one->until > began; ++one)
    consider(*one);
  std::ranges::for_each(open_, consider);
  return SlowCall{.time = std::chrono::duration_cast<std::chrono::microseconds>(now - began),
                  .phases = parts_of(std::move(phases)),
                  .nodes = parts_of(std::move(nodes))};
}

}  // namespace shardkeep
