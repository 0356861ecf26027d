// Runs surveys of safety (safety.h) for whoever asks this node, and finds out for `/readyz` when it
// has become safe, after this node's start, to stop any other.
//
// A survey asks every member, and thousands of nodes may start together. So they all ask the same
// node, the first that is up, whose next survey answers all who are waiting.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "core/membership/membership.h"
#include "core/store/storage.h"

namespace shardkeep::repair {

class Readiness {
 public:
  Readiness(Runtime runtime, Transport& transport, const Membership& membership,
            const Storage& store);

  // The latest refusal, or null once it has been safe. Later failures do not change that.
  const wire::Safety* held_up_by() const { return held_up_by_ ? &*held_up_by_ : nullptr; }

  // Answers from a survey that begins after the request has arrived.
  void handle(const wire::OkToStop& request, Responder respond);

 private:
  struct Question {
    std::string name;
    bool holds_place = false;
    std::vector<Responder> askers;
  };

  void ask();
  void on_answer(const wire::Reply& reply);
  void survey_next();

  Runtime runtime_;
  Transport& transport_;
  const Membership& membership_;
  const Storage& store_;
  const Time started_ = runtime_.clock.now();

  std::optional<wire::Safety> held_up_by_;
  Pending call_;
  Pending timer_;

  std::deque<Question> questions_;  // Their surveys have not begun.
  Pending survey_;
};

}  // namespace shardkeep::repair
