// An online linearizability checker for the calls on one session name.
//
// It keeps every linearization that explains the answers so far, that is, every order in which the
// changes may have taken effect. A change is added to a linearization only when an answer requires
// it. This keeps the set small, and rules out nothing that could still be observed. Each method
// that takes an answer returns false if no linearization is left, which is a violation.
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

  // It begins in one of these states.
  explicit Model(const std::vector<State>& states = {State{}});

  CallNumber begin(Edit change);
  // Begins a call that changes no block: a read, an open or a resume.
  CallNumber begin_read();
  // Every call must be ended, after its answer has been given to one of the methods below. A change
  // that was neither acknowledged nor refused is in doubt: it may take effect at any later time.
  void end(CallNumber call);

  // `length` is the session's length just after the change, if the answer reveals it.
  [[nodiscard]] bool acknowledged(CallNumber call, std::optional<size_t> length = {});
  [[nodiscard]] bool refused(CallNumber call);
  // Reports that `test` held at some moment since the call began.
  [[nodiscard]] bool saw(CallNumber call, const Test& test);
  // The same, and reports that the call's handle became the owner at that moment.
  [[nodiscard]] bool resumed(CallNumber call, const Test& test);

  bool could_see(CallNumber call, const Test& test) const;
  // The same for a call that would begin now.
  bool may_be(const Test& test) const;
  // The number of changes in progress or in doubt. The checker's work grows exponentially with it.
  size_t unsettled() const { return changes_.size(); }
  const State& some_state() const { return linearizations_.front().now(); }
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
  struct Linearization {
    std::vector<Step> steps;                // Back to the start of the oldest call in progress.
    std::map<CallNumber, size_t> includes;  // Unsettled changes, and the length after each.

    const State& now() const { return *steps.back().state; }
    size_t step_at_start_of(CallNumber call) const;
    bool shows(CallNumber call, const Test& test) const;
    void drop_idle_owners(const std::set<CallNumber>& in_progress);
    size_t fingerprint() const;
    bool operator==(const Linearization&) const = default;
  };
  struct Unsettled {
    Edit change;
    CallNumber latest_call_at_end = UINT32_MAX;
  };
  using Linearizations = std::vector<Linearization>;
  using Visitor = std::function<bool(const Linearization&)>;

  // Calls `visit` on the linearization and on every extension of it. A linearization for which
  // `visit` returns true is not extended further.
  void explore(const Linearization& linearization, const Visitor& visit) const;
  std::optional<Linearization> follow(const Linearization& linearization, CallNumber call,
                                      const Unsettled& unsettled) const;
  Linearization with_state(Linearization linearization, State state) const;
  bool keep(Linearizations linearizations);
  void settle(CallNumber call);
  void prune_history();

  CallNumber latest_call_ = 0;
  std::set<CallNumber> in_progress_;
  std::map<CallNumber, Unsettled> changes_;
  Linearizations linearizations_;
};

}  // namespace shardkeep::sim
