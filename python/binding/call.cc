#include "call.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

namespace shardkeep::python {

Notifier::Notifier() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ >= 0) return;
  PyErr_SetFromErrno(PyExc_OSError);
  throw nb::python_error();
}

Notifier::~Notifier() { close(descriptor_); }

void Notifier::notify(uint64_t key) {
  {
    const std::lock_guard lock(mutex_);
    keys_.push_back(key);
  }
  eventfd_write(descriptor_, 1);
}

std::vector<uint64_t> Notifier::take() {
  eventfd_t rings = 0;
  eventfd_read(descriptor_, &rings);
  const std::lock_guard lock(mutex_);
  return std::exchange(keys_, {});
}

PinnedBuffer::PinnedBuffer(nb::handle buffer, bool writable) {
  if (PyObject_GetBuffer(buffer.ptr(), &view_, writable ? PyBUF_WRITABLE : PyBUF_SIMPLE) != 0) {
    throw nb::python_error();
  }
}

Call::Call() : state_(std::make_shared<State>()) {}

Call::Call(Call&& other) noexcept
    : state_(std::move(other.state_)),
      pinned_(std::move(other.pinned_)),
      running_(std::exchange(other.running_, std::nullopt)) {}

std::span<std::byte> Call::borrow(nb::handle buffer, bool writable) {
  return pinned_.emplace_back(std::make_unique<PinnedBuffer>(buffer, writable))->bytes();
}

void Call::State::end(Outcome result) {
  std::unique_lock lock(mutex);
  ended = true;
  outcome = std::move(result);
  const std::shared_ptr<Notifier> to_notify = std::move(notifier);
  lock.unlock();
  changed.notify_all();
  if (to_notify) to_notify->notify(key);
}

bool Call::has_ended() const {
  State& state = **state_;
  const std::lock_guard lock(state.mutex);
  return state.ended;
}

std::function<void(const BlockInfo&, size_t)> Call::reporting() {
  return [state = *state_](const BlockInfo& block, size_t offset) {
    const std::lock_guard lock(state->mutex);
    state->arrivals.emplace_back(block.index, offset, offset + block.size);
    if (state->notifier && state->arrivals.size() == 1) state->notifier->notify(state->key);
  };
}

std::vector<Call::Arrival> Call::take_arrivals() {
  State& state = **state_;
  const std::lock_guard lock(state.mutex);
  return std::exchange(state.arrivals, {});
}

std::vector<HeldBlock>* Call::holding(const nb::bytes& packed) {
  static_assert(sizeof(HeldBlock) == 16, "_contents.py knows the layout");
  std::vector<HeldBlock>& held = (*state_)->held;
  held.resize(packed.size() / sizeof(HeldBlock));
  const auto bytes = std::as_writable_bytes(std::span(held));
  std::copy_n(static_cast<const std::byte*>(packed.data()), bytes.size(), bytes.begin());
  return &held;
}

nb::bytes Call::held() const {
  if (!has_ended()) return nb::bytes("");
  const auto bytes = std::as_bytes(std::span((*state_)->held));
  return nb::bytes(bytes.data(), bytes.size());
}

void Call::notify(std::shared_ptr<Notifier> notifier, uint64_t key) {
  State& state = **state_;
  const std::lock_guard lock(state.mutex);
  if (state.ended || !state.arrivals.empty()) notifier->notify(key);
  if (state.ended) return;
  state.notifier = std::move(notifier);
  state.key = key;
}

nb::object Call::result() const {
  if (!has_ended() || !running_) throw Error{ErrorCode::kInvalid, "the call has no result"};
  return (*state_)->outcome();
}

// Even if the call has ended, the handle must learn that nobody takes its outcome.
void Call::cancel() {
  if (running_ && !state_.is_inherited()) running_->cancel();
  stop();
}

void Call::stop() {
  const auto running = std::exchange(running_, std::nullopt);
  if (running && !state_.is_inherited()) {
    if (!has_ended()) running->cancel();
    State& state = **state_;
    std::unique_lock lock(state.mutex);
    state.changed.wait(lock, [&] { return state.ended; });
    // The outcome may hold a handle, which nobody will ask for now.
    const Outcome dropped = std::exchange(state.outcome, nullptr);
    lock.unlock();
  }
  pinned_.clear();
}

}  // namespace shardkeep::python
