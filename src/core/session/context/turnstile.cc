#include "core/session/context/turnstile.h"

#include "core/session/tuning.h"

namespace shardkeep {

Turnstile::Place::Place(Turnstile& turnstile, std::function<void()> on_turn)
    : turnstile_(turnstile), on_turn_(std::move(on_turn)) {
  if (turnstile.waiting_.empty() && turnstile.turns_ < kOpeningsAtOnce) {
    ++turnstile.turns_;
    return;
  }
  turnstile.waiting_.push_back(*this);
  if (!turnstile.next_) turnstile.plan_next_turn();
}

Turnstile::Place::~Place() {
  if (!has_turn()) {
    turnstile_.waiting_.erase(turnstile_.waiting_.iterator_to(*this));
    if (turnstile_.waiting_.empty()) turnstile_.next_ = nullptr;
  } else if (--turnstile_.turns_ < kOpeningsAtOnce) {
    turnstile_.plan_next_turn();
  }
}

void Turnstile::plan_next_turn() {
  const auto give = [this] { give_turn(); };
  if (waiting_.empty()) return next_.reset();
  next_ = turns_ < kOpeningsAtOnce ? clock_.after({}, give) : clock_.when_idle(give);
}

void Turnstile::give_turn() {
  Place& first = waiting_.front();
  waiting_.pop_front();
  ++turns_;
  plan_next_turn();
  finish(first.on_turn_);
}

}  // namespace shardkeep
