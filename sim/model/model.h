// Checks, call by call, that all that is seen of one session's name is linearizable.
//
// It keeps every story that explains the answers so far: an order in which changes took effect. A
// change enters a story as late as it can, when an answer needs it, which rules out nothing that
// could still be seen. Each method that takes an answer returns false if no story is left.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "sim/model/state.h"

namespace shardkeep::sim {

class Model {
 public:
  using Test = std::function<bool(const State&)>;

  Model();

  CallNumber begin(Edit change);
  // For a call that changes no block: a read, an open or a resume.
  CallNumber begin_look();
  // Every call must be ended, after its answer has been given to one of the methods below. A change
  // that was neither acknowledged nor refused is in doubt: it may take effect at any later time.
  void end(CallNumber call);

  // `length` is the session's length just after the change, where the answer tells.
  [[nodiscard]] bool acknowledged(CallNumber call, std::optional<size_t> length = {});
  [[nodiscard]] bool refused(CallNumber call);
  // The test held at some moment since the call began.
  [[nodiscard]] bool saw(CallNumber call, const Test& test);
  // The same, and from that moment the call's handle was the owner.
  [[nodiscard]] bool resumed(CallNumber call, const Test& test);

  bool could_see(CallNumber call, const Test& test) const;
  // Changes that are in progress or in doubt. The work grows exponentially with their number.
  size_t unsettled() const { return changes_.size(); }
  const State& some_state() const { return stories_.front().now(); }
  std::string describe() const;

 private:
  struct Step {
    std::shared_ptr<const State> state;
    CallNumber latest_call =
        0;                   // When the step was added. Later calls cannot see what it replaced.
    size_t fingerprint = 0;  // Of the state.

    bool operator==(const Step& other) const {
      return latest_call == other.latest_call && *state == *other.state;
    }
  };
  struct Story {
    std::vector<Step> steps;                // Back to the start of the oldest call in progress.
    std::map<CallNumber, size_t> includes;  // Unsettled changes, and the length after each.

    const State& now() const { return *steps.back().state; }
    size_t step_at_start_of(CallNumber call) const;
    bool shows(CallNumber call, const Test& test) const;
    void forget_idle_owners(const std::set<CallNumber>& in_progress);
    size_t fingerprint() const;
    bool operator==(const Story&) const = default;
  };
  struct Unsettled {
    Edit change;
    CallNumber latest_call_at_end = UINT32_MAX;
  };
  using Stories = std::vector<Story>;
  using Visit = std::function<bool(const Story&)>;

  // Visits the story and all that can follow from it, not going beyond one for which `visit` is
  // true.
  void explore(const Story& story, const Visit& visit) const;
  std::optional<Story> follow(const Story& story, CallNumber call,
                              const Unsettled& unsettled) const;
  Story with_state(Story story, State state) const;
  bool keep(Stories stories);
  void settle(CallNumber call);
  void forget_the_past();

  CallNumber latest_call_ = 0;
  std::set<CallNumber> in_progress_;
  std::map<CallNumber, Unsettled> changes_;
  Stories stories_;
};

}  // namespace shardkeep::sim
