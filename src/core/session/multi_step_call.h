// The base of the calls that are a chain of steps under one deadline.
#pragma once

#include <fmt/core.h>

#include "core/session/context/context.h"

namespace shardkeep {

template <typename T>
class MultiStepCall : public Operation {
 public:
  MultiStepCall(Context& context, Duration timeout, Callback<T> done)
      : context_(context), done_(std::move(done)) {
    deadline_ = context.runtime.clock.after(timeout, [this, timeout] {
      on_timeout_.message = context_.catalog_client.with_last_failure(on_timeout_.message, timeout);
      end(on_timeout_);
    });
    refusals_ = context.peers.heap_refusals().subscribe([this](const Error& why) {
      end(Error{on_timeout_.code, why.message});
    });
  }

 protected:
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
    // A token may expire between two steps, and a refusal of the later one takes nothing back.
    if (result.is(ErrorCode::kDenied) && on_timeout_.code == ErrorCode::kInDoubt) {
      result = Error{ErrorCode::kInDoubt,
                     "the change may have taken effect before a later step was denied: " +
                         result.error().message};
    }
    finish(done_, std::move(result));
  }

  Context& context_;
  Pending step_;
  Error on_timeout_{ErrorCode::kUnavailable,
                    "no answer in time: check the seed addresses, and `shardkeep status`"};

 private:
  Callback<T> done_;
  Pending deadline_;
  Pending refusals_;
};

}  // namespace shardkeep
