#include "core/repair/steward/readiness.h"

#include <algorithm>

#include "core/repair/context/stewardship.h"
#include "core/repair/steward/places.h"
#include "core/repair/steward/safety.h"
#include "core/repair/tuning.h"
#include "wire/reply.h"

namespace shardkeep::repair {
namespace {

wire::Safety no_answer_from(const std::string& node) {
  wire::Safety safety;
  add_objection(wire::Objection::SILENT, node, safety);
  return safety;
}

}  // namespace

Readiness::Readiness(Runtime runtime, Transport& transport, const Membership& membership,
                     const Storage& store)
    : runtime_(runtime),
      transport_(transport),
      membership_(membership),
      store_(store),
      held_up_by_(no_answer_from("the other nodes")),
      timer_(runtime_.clock.after(kReadinessPause, [this] { ask(); })) {}

void Readiness::ask() {
  const auto give_up = [this] { on_answer(reply_of(wire::Reply::UNAVAILABLE)); };
  const KnownMember* first = first_able_member(membership_);
  if (!membership_.ready() || !first) return give_up();
  wire::Request request;
  request.mutable_ok_to_stop();
  call_ = transport_.call(first->member().address(),
                          addressed(request, first->id(), membership_.cluster()), {},
                          [this](const wire::Reply& reply) { on_answer(reply); });
  timer_ = runtime_.clock.after(kReadinessTimeout, give_up);
}

void Readiness::on_answer(const wire::Reply& reply) {
  if (reply.has_safety()) {
    held_up_by_ = reply.safety();
    // It has lost nothing since the rollback, so its start is no step of a rolling reboot.
    if (store_.anchor().spares()) held_up_by_->clear_sparing_nodes();
    // The others may agree on a cluster in which this node is down, or has not restarted.
    if (reply.safety().view() != view_of(membership_))
      add_objection(wire::Objection::LAGGING, membership_.self().name(), *held_up_by_);
  }
  call_ = nullptr;
  timer_ = nullptr;
  if (is_safe(*held_up_by_)) return held_up_by_.reset();
  const Duration waited = runtime_.clock.now() - started_;
  const Duration pause = kReadinessPause +
                         kReadinessPausePerMember * std::ssize(membership_.member_list()) +
                         std::min(waited / kReadinessPauseOneIn, kReadinessPauseGrowsBy);
  timer_ = runtime_.clock.after(runtime_.random.around(pause), [this] { ask(); });
}

void Readiness::handle(const wire::OkToStop& request, Responder respond) {
  const std::string& name = request.name();
  if (!membership_.ready()) {
    return respond(reply_of(wire::Reply::UNAVAILABLE, "this node is still learning the members"),
                   {});
  }
  if (!name.empty() && nodes_called(name, membership_).empty()) {
    return respond(reply_of(wire::Reply::NOT_FOUND,
                            "no node or rack has that name; `shardkeep status` lists them"),
                   {});
  }
  const bool holds_place = request.holds_place() && !name.empty();
  auto question = std::ranges::find_if(questions_, [&](const Question& other) {
    return other.name == name && other.holds_place == holds_place;
  });
  if (question == questions_.end() ? questions_.size() == kMaxSurveysWaiting
                                   : question->askers.size() == kMaxAskersOfASurvey) {
    return respond(reply_of(wire::Reply::UNAVAILABLE, "this node is busy; ask another"), {});
  }
  if (question == questions_.end()) question = questions_.insert(question, {name, holds_place, {}});
  question->askers.push_back(std::move(respond));
  if (!survey_) survey_next();
}

// The pause after each survey bounds their cost, however many ask.
void Readiness::survey_next() {
  survey_ = nullptr;
  if (questions_.empty()) return;
  Question question = std::move(questions_.front());
  questions_.pop_front();
  const auto on_sum = [this, askers = std::move(question.askers)](wire::Safety safety) {
    wire::Reply reply;
    *reply.mutable_safety() = std::move(safety);
    for (const Responder& respond : askers) respond(reply, {});
    survey_ = runtime_.clock.after(kReadinessPause, [this] { survey_next(); });
  };
  const auto survey = question.holds_place ? ask_for_a_place : survey_safety;
  survey_ = survey(runtime_, transport_, membership_.list(), question.name, on_sum);
}

}  // namespace shardkeep::repair
