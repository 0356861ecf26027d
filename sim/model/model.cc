#include "sim/model/model.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace shardkeep::sim {

size_t Model::Linearization::step_at_start_of(CallNumber call) const {
  size_t step = steps.size() - 1;
  while (step > 0 && steps[step].latest_call >= call) --step;
  return step;
}

bool Model::Linearization::shows(CallNumber call, const Test& test) const {
  return std::any_of(steps.begin() + static_cast<ptrdiff_t>(step_at_start_of(call)), steps.end(),
                     [&](const Step& step) { return test(*step.state); });
}

// Drops past steps that only changed the owner. Such a step looks like the one before it, except to
// that owner's own calls, which began in it. Without this, each of many racing resumes would double
// the number of linearizations.
void Model::Linearization::drop_idle_owners(const std::set<CallNumber>& in_progress) {
  for (size_t next = steps.size() - 1; next >= 2; --next) {
    const Step& step = steps[next - 1];
    const State& before = *steps[next - 2].state;
    const auto call = in_progress.upper_bound(step.latest_call);
    const bool began_in_it = call != in_progress.end() && *call <= steps[next].latest_call;
    if (!began_in_it && step.state->last_write == 0 && step.state->blocks == before.blocks &&
        step.state->created_by == before.created_by) {
      steps.erase(steps.begin() + static_cast<ptrdiff_t>(next - 1));
    }
  }
}

size_t Model::Linearization::fingerprint() const {
  size_t sum = boost::hash_range(includes.begin(), includes.end());
  for (const Step& step : steps) {
    boost::hash_combine(sum, step.fingerprint);
    boost::hash_combine(sum, step.latest_call);
  }
  return sum;
}

Model::Model(const std::vector<State>& states) {
  for (const State& state : states) linearizations_.push_back(with_state({}, state));
}

CallNumber Model::begin(Edit change) {
  latest_call_ += change.steps().size() - 1;
  const CallNumber call = begin_read();
  changes_[call] = {std::move(change)};
  return call;
}

CallNumber Model::begin_read() {
  in_progress_.insert(++latest_call_);
  return latest_call_;
}

void Model::end(CallNumber call) {
  in_progress_.erase(call);
  if (const auto found = changes_.find(call); found != changes_.end()) {
    found->second.latest_call_at_end = latest_call_;
  }
  prune_history();
}

bool Model::acknowledged(CallNumber call, std::optional<size_t> length) {
  Linearizations next;
  for (const Linearization& start : linearizations_) {
    explore(start, [&](const Linearization& linearization) {
      const auto found = linearization.includes.find(call);
      if (found == linearization.includes.end()) return false;
      if (found->second == length.value_or(found->second)) next.push_back(linearization);
      return true;
    });
  }
  if (!keep(std::move(next))) return false;
  settle(call);
  return true;
}

bool Model::refused(CallNumber call) {
  Linearizations next = linearizations_;
  std::erase_if(next, [&](const Linearization& linearization) {
    return linearization.includes.contains(call);
  });
  if (!keep(std::move(next))) return false;
  settle(call);
  return true;
}

bool Model::saw(CallNumber call, const Test& test) {
  Linearizations next;
  for (const Linearization& start : linearizations_) {
    explore(start, [&](const Linearization& linearization) {
      if (!linearization.shows(call, test)) return false;
      next.push_back(linearization);
      return true;
    });
  }
  return keep(std::move(next));
}

bool Model::resumed(CallNumber call, const Test& test) {
  // The handle may have been deposed already, by a call that was answered sooner.
  const auto was_overtaken = [&](const Linearization& linearization) {
    for (size_t step = linearization.step_at_start_of(call); step + 1 < linearization.steps.size();
         ++step) {
      const State& state = *linearization.steps[step].state;
      if (state.exists() && state.owner != linearization.steps[step + 1].state->owner &&
          test(state)) {
        return true;
      }
    }
    return false;
  };
  Linearizations next;
  for (const Linearization& start : linearizations_) {
    if (was_overtaken(start)) next.push_back(start);
    explore(start, [&](const Linearization& linearization) {
      if (!linearization.now().exists() || !test(linearization.now())) return false;
      State state = linearization.now();
      state.owner = call;
      state.last_write = 0;
      next.push_back(with_state(linearization, std::move(state)));
      return false;
    });
  }
  return keep(std::move(next));
}

bool Model::could_see(CallNumber call, const Test& test) const {
  bool found = false;
  for (const Linearization& start : linearizations_) {
    explore(start, [&](const Linearization& linearization) {
      return found = found || linearization.shows(call, test);
    });
  }
  return found;
}

bool Model::may_be(const Test& test) const { return could_see(latest_call_ + 1, test); }

std::string Model::describe() const {
  std::string text;
  for (const Linearization& linearization : linearizations_)
    text += "\n  may be " + sim::describe(linearization.now());
  for (const auto& [call, unsettled] : changes_) {
    text += fmt::format("\n  call {} is {}: {}", call,
                        in_progress_.contains(call) ? "in progress" : "in doubt",
                        sim::describe(unsettled.change));
  }
  return text;
}

void Model::explore(const Linearization& linearization, const Visitor& visit) const {
  if (visit(linearization)) return;
  for (const auto& [call, unsettled] : changes_) {
    if (const auto next = follow(linearization, call, unsettled)) explore(*next, visit);
  }
}

std::optional<Model::Linearization> Model::follow(const Linearization& linearization,
                                                  CallNumber call,
                                                  const Unsettled& unsettled) const {
  if (linearization.includes.contains(call)) return std::nullopt;
  // A removal in doubt never applies to a session that was created after the removal was answered.
  if (linearization.now().created_by > unsettled.latest_call_at_end) return std::nullopt;
  std::optional<State> state = apply(linearization.now(), unsettled.change, call);
  if (!state) return std::nullopt;
  Linearization next = with_state(linearization, *std::move(state));
  next.includes[call] = next.now().blocks.size();
  return next;
}

Model::Linearization Model::with_state(Linearization linearization, State state) const {
  size_t fingerprint = boost::hash_value(std::tie(state.created_by, state.owner, state.last_write));
  for (const BlockState& block : state.blocks) boost::hash_combine(fingerprint, block.bytes);
  linearization.steps.push_back(
      {std::make_shared<const State>(std::move(state)), latest_call_, fingerprint});
  return linearization;
}

bool Model::keep(Linearizations linearizations) {
  if (linearizations.empty()) return false;
  linearizations_.clear();
  std::map<size_t, std::vector<size_t>> alike;  // Indexed, as there can be tens of thousands.
  for (Linearization& linearization : linearizations) {
    std::vector<size_t>& others = alike[linearization.fingerprint()];
    if (std::ranges::any_of(others,
                            [&](size_t other) { return linearizations_[other] == linearization; }))
      continue;
    others.push_back(linearizations_.size());
    linearizations_.push_back(std::move(linearization));
  }
  return true;
}

void Model::settle(CallNumber call) {
  changes_.erase(call);
  for (Linearization& linearization : linearizations_) linearization.includes.erase(call);
}

void Model::prune_history() {
  std::vector<CallNumber> moot;
  for (const auto& [call, unsettled] : changes_) {
    const auto is_moot = [&, call = call,
                          &change = unsettled.change](const Linearization& linearization) {
      const State& now = linearization.now();
      return linearization.includes.contains(call) ||
             (change.is_write() && (now.owner != change.handle || now.last_write > call));
    };
    if (!in_progress_.contains(call) && std::ranges::all_of(linearizations_, is_moot))
      moot.push_back(call);
  }
  for (const CallNumber call : moot) settle(call);

  const CallNumber oldest = in_progress_.empty() ? latest_call_ + 1 : *in_progress_.begin();
  for (Linearization& linearization : linearizations_) {
    const auto past = static_cast<ptrdiff_t>(linearization.step_at_start_of(oldest));
    linearization.steps.erase(linearization.steps.begin(), linearization.steps.begin() + past);
    linearization.steps.front().latest_call = 0;
    linearization.drop_idle_owners(in_progress_);
  }
  keep(std::move(linearizations_));
}

}  // namespace shardkeep::sim
