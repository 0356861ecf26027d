// Whether a call may have taken effect. A call that fails with any code but kInDoubt has changed
// nothing, so each call has one Doubt. A step raises it where a request leaves that could make the
// change, and the call passes every outcome through it, be that a reply, a deadline or a
// cancellation. Steps report plain errors, and never kInDoubt.
#pragma once

#include <memory>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace shardkeep {

// `outlook` says what may happen, as in "it may yet be deleted".
inline Error in_doubt(std::string_view outlook, const Error& cause) {
  return {ErrorCode::kInDoubt, std::string(outlook) + ": " + cause.message};
}

class Doubt {
 public:
  void raise(const char* outlook) { outlook_ = outlook; }
  // For an answer which proves that nothing that the call has sent makes the change, now or later.
  void dispel() { outlook_ = nullptr; }

  // What the caller is told.
  Error apply(Error error) const { return outlook_ ? in_doubt(outlook_, error) : error; }
  template <typename T>
  Result<T> apply(Result<T> outcome) const {
    if (outcome) return outcome;
    return apply(outcome.error());
  }

 private:
  const char* outlook_ = nullptr;
};

// A call of the Client in progress. Whoever cancels it by destroying it first asks what to report.
class ClientCall : public Operation {
 public:
  const Doubt& doubt() const { return doubt_; }

 protected:
  Doubt doubt_;
};
using PendingCall = std::unique_ptr<ClientCall>;

}  // namespace shardkeep
