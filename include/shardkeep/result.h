// The results and errors of the library's calls. An expected failure is returned as an Error inside
// a Result, and is never thrown.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

namespace shardkeep {

enum class ErrorCode : uint8_t {
  kLost,         // Too many holders are proven to have lost the data. This is final.
  kLostForNow,   // Too few holders answer this client. The data comes back if they do.
  kFenced,       // The session was resumed elsewhere or deleted. This handle will not work again.
  kUnavailable,  // The call timed out or was cancelled. If it was a write, it did not happen.
  kInDoubt,      // A write may or may not take effect. If it does, it keeps its order.
  kNotFound,
  kExists,
  kFull,      // The cluster has no free memory. Acknowledged data is not affected.
  kInvalid,   // An argument is wrong or the handle is closed. The message says what is wrong.
  kDenied,    // The token forbids the call or has expired. See Client::set_token.
  kConflict,  // A conditional resume has found another generation, and has fenced nobody.
};

// Returns the code's name: "lost", "lost_for_now", "fenced", "unavailable", "in_doubt",
// "not_found", "exists", "full", "invalid", "denied" or "conflict".
std::string_view name_of(ErrorCode code);

// Who has a session.
struct Claim {
  std::string name;   // Of the session.
  std::string owner;  // The label that its creator or its last resumer gave. Empty is none.
  // Positive, and below 2^63. It rises with every resume, and a later session of the same name has
  // higher ones, so it can fence writes to other systems too.
  uint64_t generation = 0;

  bool operator==(const Claim&) const = default;
};

struct Error {
  ErrorCode code = ErrorCode::kInvalid;
  std::string message;
  // With kLost and kLostForNow: the indexes of the blocks, of which nothing was served. It is empty
  // if what was lost is the end of the session's log, because then the affected blocks are unknown.
  std::vector<uint32_t> lost_blocks = {};
  // With kUnavailable: this process refused the call, because it has more than it can serve.
  bool overloaded = false;
  // With kNotFound and kFenced: the session was deleted because its time to live had passed. The
  // cluster remembers that only for a while, so false proves nothing.
  bool expired = false;
  // With kConflict: the owner and the generation that the call has found.
  std::shared_ptr<const Claim> claim = {};

  // Whether this is kLost or kLostForNow. Only kLost is a reason to erase anything.
  bool is_loss() const { return code == ErrorCode::kLost || code == ErrorCode::kLostForNow; }
};

// Holds either a value or an error. Check ok() first: accessing the one that is absent throws
// std::bad_variant_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}      // NOLINT: implicit
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}  // NOLINT: implicit
  template <std::derived_from<T> U>
  Result(const Result<U>& other)  // NOLINT: implicit
      : Result(other ? Result(T(*other)) : Result(other.error())) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }
  bool is(ErrorCode code) const { return !ok() && error().code == code; }
  bool is_loss() const { return !ok() && error().is_loss(); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

// The value of a call that succeeds without returning anything.
struct Ok {};
using Status = Result<Ok>;

template <typename T>
using Callback = std::function<void(Result<T>)>;

// Refers to an asynchronous call. Dropping it does nothing.
class Call {
 public:
  Call() = default;
  explicit Call(std::function<void()> cancel) : cancel_(std::move(cancel)) {}

  // Ends the call as if its time had run out, unless it has ended already. The callback still runs,
  // without waiting for the cluster, and from then on the call starts nothing new and touches no
  // buffer. A write fails with kUnavailable if it was withdrawn, and otherwise with kInDoubt.
  void cancel() const {
    if (cancel_) cancel_();
  }

 private:
  std::function<void()> cancel_;
};

// The outcome of a batch: one result for each of its blocks, in the order in which they were given.
template <typename T>
struct [[nodiscard]] Results : std::vector<Result<T>> {
  using std::vector<Result<T>>::vector;

  // The first error, if any block has failed.
  Status status() const {
    for (const Result<T>& result : *this) {
      if (!result) return result.error();
    }
    return if_empty;
  }

  // A batch of no blocks can fail too, as it does behind a failed write of its pipeline.
  Status if_empty = Ok{};
};

template <typename T>
using BatchCallback = std::function<void(Results<T>)>;

}  // namespace shardkeep
