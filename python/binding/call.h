// A call in progress, as Python sees it.
//
// The client's thread never touches the interpreter, and nothing here waits for the cluster: a call
// that ends signals a notifier, which is a file descriptor, and Python waits for that in its own
// ways. So the GIL, signals, asyncio and the interpreter's exit all behave as they do for a socket.
#pragma once

#include <nanobind/nanobind.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "process_bound.h"
#include "shardkeep/session.h"

namespace shardkeep::python {

namespace nb = nanobind;

// Readable from the time it is notified until its keys are taken.
class Notifier {
 public:
  Notifier();
  ~Notifier();

  int fileno() const { return descriptor_; }
  void notify(uint64_t key);
  std::vector<uint64_t> take();

 private:
  const int descriptor_;
  std::mutex mutex_;
  std::vector<uint64_t> keys_;
};

// Keeps a Python buffer where it is. Made and destroyed with the GIL.
class PinnedBuffer {
 public:
  PinnedBuffer(nb::handle buffer, bool writable);
  PinnedBuffer(const PinnedBuffer&) = delete;
  ~PinnedBuffer() { PyBuffer_Release(&view_); }

  std::span<std::byte> bytes() const {
    return {static_cast<std::byte*>(view_.buf), static_cast<size_t>(view_.len)};
  }

 private:
  Py_buffer view_{};
};

class Call {
 public:
  Call();
  Call(Call&& other) noexcept;
  ~Call() { stop(); }

  // The buffer's memory, which is kept until this object is cancelled or destroyed.
  std::span<std::byte> borrow(nb::handle buffer, bool writable);
  // Takes the library's call, whose callback must have come from `ending`.
  Call started(shardkeep::Call call) {
    running_ = std::move(call);
    return std::move(*this);
  }

  // The callback that ends this call. `convert` runs later, with the GIL.
  template <typename T, typename Convert>
  Callback<T> ending(Convert convert) {
    return [state = *state_, convert](Result<T> result) {
      state->end([result = std::move(result), convert]() -> nb::object {
        if (!result) throw result.error();
        return convert(*result);
      });
    };
  }

  // The callback with which a restore reports its blocks, and those that it has reported since they
  // were last taken. Each is its index, and where it begins and ends in the buffer.
  using Arrival = std::tuple<uint32_t, size_t, size_t>;
  std::function<void(const BlockInfo&, size_t)> reporting();
  std::vector<Arrival> take_arrivals();

  // A restore's `have`, which Python keeps as the bytes of the structs. `held` is for after the
  // end.
  std::vector<HeldBlock>* holding(const nb::bytes& packed);
  nb::bytes held() const;

  bool has_ended() const;
  // It is notified at the end, and when there are arrivals to take.
  void notify(std::shared_ptr<Notifier> notifier, uint64_t key);
  // After the end: returns the value or throws the Error, as often as it is asked.
  nb::object result() const;
  // Ends the call and gives the buffers back. It waits for the client's thread, not the cluster.
  void cancel();

 private:
  void stop();

  using Outcome = std::function<nb::object()>;
  struct State {
    void end(Outcome result);

    std::mutex mutex;
    std::condition_variable changed;
    bool ended = false;
    Outcome outcome;
    std::vector<Arrival> arrivals;
    std::vector<HeldBlock> held;
    std::shared_ptr<Notifier> notifier;
    uint64_t key = 0;
  };

  ProcessBound<std::shared_ptr<State>> state_;
  std::vector<std::unique_ptr<PinnedBuffer>> pinned_;
  std::optional<shardkeep::Call> running_;
};

}  // namespace shardkeep::python
