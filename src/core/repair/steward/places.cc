#include "core/repair/steward/places.h"

#include "core/placement/code.h"
#include "core/repair/steward/safety.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

// The last is the first to be asked.
std::vector<wire::Member> keepers_among(const wire::Members& members) {
  std::map<std::string_view, const wire::Member*> by_name;
  for (const auto& entry : members.entries()) {
    if (entry.up()) by_name[entry.member().name()] = &entry.member();
  }
  std::vector<wire::Member> keepers;
  for (const auto& [name, member] : by_name) {
    if (std::ranges::count(keepers, member->rack(), &wire::Member::rack) == 0)
      keepers.insert(keepers.begin(), *member);
    if (keepers.size() > tolerance_of(members.settings())) break;
  }
  return keepers;
}

class PlaceRequest : public Operation {
 public:
  PlaceRequest(Runtime runtime, Transport& transport, const wire::Members& members,
               const std::string& name, std::function<void(wire::Safety)> done)
      : clock_(runtime.clock),
        transport_(transport),
        keepers_(keepers_among(members)),
        done_(std::move(done)) {
    request_.mutable_node_status()->set_stopping(name);
    request_.set_to_cluster(members.cluster());
    step_ = survey_safety(runtime, transport, members, name, [this](wire::Safety safety) {
      safety_ = std::move(safety);
      request_.mutable_node_status()->set_holds_place_in_view(safety_.view());
      ask_next();
    });
  }

 private:
  void ask_next() {
    step_ = nullptr;
    timer_ = nullptr;
    if (keepers_.empty() || !is_safe(safety_)) return finish(done_, std::move(safety_));
    request_.set_to_node(keepers_.back().node());
    step_ = transport_.call(keepers_.back().address(), request_, {},
                            [this](const wire::Reply& reply) { on_reply(reply); });
    timer_ = clock_.after(kSurveyReplyTimeout, [this] { on_reply({}); });
  }

  void on_reply(const wire::Reply& reply) {
    if (!reply.has_safety() || reply.safety().view() != safety_.view()) {
      add_objection(reply.has_safety() ? wire::Objection::LAGGING : wire::Objection::SILENT,
                    keepers_.back().name(), safety_);
    }
    add_place(reply.safety(), safety_);
    keepers_.pop_back();
    ask_next();
  }

  Clock& clock_;
  Transport& transport_;
  std::vector<wire::Member> keepers_;  // Those that are yet to answer.
  std::function<void(wire::Safety)> done_;
  wire::Request request_;
  wire::Safety safety_;
  Pending step_;
  Pending timer_;
};

}  // namespace

Pending ask_for_a_place(Runtime runtime, Transport& transport, const wire::Members& members,
                        const std::string& name, std::function<void(wire::Safety)> done) {
  return std::make_unique<PlaceRequest>(runtime, transport, members, name, std::move(done));
}

// A node that is only taken for down for a while has its place again when it returns.
void Places::judge(const std::set<NodeId>& stopping, wire::Safety& safety) const {
  std::set<std::string_view> racks;
  for (const NodeId node : stopping) {
    if (const KnownMember* known = membership_.find(node)) racks.insert(known->member().rack());
  }
  for (const auto& [node, place] : places_) {
    const KnownMember* known = membership_.find(node);
    if (!known || !known->up || known->rumour.registered_at() != place.registered_at ||
        place.ends <= clock_.now() || racks.contains(known->member().rack())) {
      continue;
    }
    safety.set_place_held_for(known->member().name());
    return safety.set_place_held_s(
        std::chrono::ceil<std::chrono::seconds>(place.ends - clock_.now()).count());
  }
}

wire::Safety Places::hold(const wire::NodeStatus& question) {
  wire::Safety safety;
  if (!membership_.ready()) return safety;
  const std::set<NodeId> stopping = nodes_called(question.stopping(), membership_);
  safety.set_view(view_of(membership_));
  judge(stopping, safety);
  if (safety.view() != question.holds_place_in_view() || !is_safe(safety)) return safety;
  const Time now = clock_.now();
  std::erase_if(places_, [&](const auto& entry) { return entry.second.ends <= now; });
  for (const NodeId node : stopping) {
    if (const KnownMember* known = membership_.find(node))
      places_[node] = {known->rumour.registered_at(), now + kPlaceIsHeldFor};
  }
  return safety;
}

}  // namespace shardkeep::repair
