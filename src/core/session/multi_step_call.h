// The base of the calls that are a chain of steps under one deadline.
#pragma once

#include <fmt/core.h>

#include "core/session/context/context.h"
#include "core/session/context/doubt.h"

namespace shardkeep {

template <typename T>
class MultiStepCall : public ClientCall {
 public:
  MultiStepCall(Context& context, Duration timeout, Callback<T> done)
      : context_(context), done_(std::move(done)) {
    set_deadline(timeout);
    refusals_ = context.peers.heap_refusals().subscribe([this](const Error& why) {
      end(Error{ErrorCode::kUnavailable, why.message});
    });
  }

 protected:
  void set_deadline(Duration timeout) {
    deadline_ = context_.runtime.clock.after(timeout, [this, timeout] {
      end(Error{ErrorCode::kUnavailable,
                context_.catalog_client.with_last_failure(why_late_, timeout)});
    });
  }

  // Ends the call with an error, and returns false, if the name is invalid.
  bool accepts_name(const std::string& name) {
    if (!name.empty() && fits_session_name(name)) return true;
    step_ = context_.runtime.clock.after({}, [this] {
      end(Error{ErrorCode::kInvalid, fmt::format("a name has 1 to {} bytes", kMaxNameBytes)});
    });
    return false;
  }

  // For a call that has work beside `step_`.
  virtual void stop_other_work() {}

  void end(Result<T> result) {
    stop_other_work();
    step_ = nullptr;
    deadline_ = nullptr;
    refusals_ = nullptr;
    finish(done_, doubt_.apply(std::move(result)));
  }

  // For an error which proves that the change has not been made, and never will be.
  void end_unchanged(Error error) {
    doubt_.dispel();
    end(std::move(error));
  }

  Context& context_;
  Pending step_;
  std::string why_late_ = "no answer in time: check the seed addresses, and `shardkeep status`";

 private:
  Callback<T> done_;
  Pending deadline_;
  Pending refusals_;
};

}  // namespace shardkeep
