// Expected failures are returned, never thrown.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

namespace shardkeep {

enum class ErrorCode : uint8_t {
  kLost,         // More holders failed than the block's class tolerates. No byte was handed out.
  kFenced,       // Another handle owns the session now, or it was deleted. Final for this handle.
  kUnavailable,  // The deadline passed with no verdict. A write that says this did not happen.
  kInDoubt,      // A write may or may not take effect. If it does, it keeps its place in the order.
  kNotFound,
  kExists,
  kFull,     // The cluster has no room. Nothing acknowledged was touched.
  kInvalid,  // The call itself is wrong; the message says how.
  kDenied,   // The token does not allow it, or has ended. Then the handle is done too.
};

// "lost", "fenced", "unavailable", "in_doubt", "not_found", "exists", "full", "invalid", "denied".
std::string_view name_of(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInvalid;
  std::string message;
  // With kLost: the blocks concerned (none if the end of the session's log is what is unknown), and
  // whether holders that are silent now could still bring them back.
  std::vector<uint32_t> lost_blocks = {};
  bool may_return = false;
};

// A value or an error. Asking for the one that is not there throws std::bad_variant_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}      // NOLINT: implicit
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}  // NOLINT: implicit

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }
  bool is(ErrorCode code) const { return !ok() && error().code == code; }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

struct Ok {};
using Status = Result<Ok>;

template <typename T>
using Callback = std::function<void(Result<T>)>;

}  // namespace shardkeep
