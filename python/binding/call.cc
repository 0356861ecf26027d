#include "call.h"

#include <sys/eventfd.h>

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

Call::~Call() {
  if (pinned_.empty() || state_.is_inherited() || has_ended()) return;
  (*borrower_)->close();
  State& state = **state_;
  std::unique_lock lock(state.mutex);
  state.changed.wait(lock, [&] { return state.ended; });
}

std::span<std::byte> Call::borrow(nb::handle buffer, bool writable, const Session& session) {
  return borrow_all({buffer}, writable, session).front();
}

std::vector<std::span<std::byte>> Call::borrow_all(const std::vector<nb::handle>& buffers,
                                                   bool writable, const Session& session) {
  std::vector<std::unique_ptr<PinnedBuffer>> pinned;
  std::vector<std::span<std::byte>> memory;
  for (const nb::handle buffer : buffers) {
    memory.push_back(
        pinned.emplace_back(std::make_unique<PinnedBuffer>(buffer, writable))->bytes());
  }
  borrower_.emplace(session);
  pinned_ = std::move(pinned);
  return memory;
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

void Call::notify_at_end(std::shared_ptr<Notifier> notifier, uint64_t key) {
  State& state = **state_;
  const std::lock_guard lock(state.mutex);
  if (state.ended) return notifier->notify(key);
  state.notifier = std::move(notifier);
  state.key = key;
}

nb::object Call::finish() {
  const Outcome outcome = has_ended() ? std::exchange((*state_)->outcome, nullptr) : nullptr;
  if (!outcome) throw Error{ErrorCode::kInvalid, "wait for one block before asking for the next"};
  const auto pinned = std::exchange(pinned_, {});  // The outcome may be one of those buffers.
  borrower_.reset();
  return outcome();
}

}  // namespace shardkeep::python
