// Protects the client's objects against use after a fork.
#pragma once

#include <memory>
#include <tuple>

#include "app/client/process_id.h"
#include "shardkeep/result.h"

namespace shardkeep::python {

// Holds something that depends on the client's thread, which a forked child does not have. There,
// using it is an error, and it is never destroyed: its destructor would wait for that thread.
template <typename T>
class ProcessBound {
 public:
  explicit ProcessBound(T value) : value_(std::make_unique<T>(std::move(value))) {}
  ProcessBound(ProcessBound&&) = default;
  ~ProcessBound() {
    if (is_inherited()) std::ignore = value_.release();
  }

  bool is_inherited() const { return process_id() != process_; }

  T& operator*() const {
    if (is_inherited()) {
      throw Error{ErrorCode::kInvalid,
                  "this belongs to the process before the fork: resume or open the session here"};
    }
    return *value_;
  }
  T* operator->() const { return &**this; }

 private:
  pid_t process_ = process_id();
  std::unique_ptr<T> value_;
};

}  // namespace shardkeep::python
