// Changes the session's time to live (R12). The mark decides, because only the owner can write it
// and every expiry needs its promises. The manifest gets a copy, for the day that the mark is lost.
#pragma once

#include "core/session/write/owner.h"

namespace shardkeep {

class TtlSetter {
 public:
  // Finishes or cancels the replacement of that session (R20).
  using Settle = std::function<Pending(const wire::Manifest&, Callback<Ok>)>;

  // Makes up for a copy that an earlier owner did not get to.
  TtlSetter(Context& context, const Log& log, Owner& owner, Settle settle);

  // `on_proposed` runs once the change may take effect whatever becomes of the call.
  [[nodiscard]] Pending set(uint64_t ms, std::function<void()> on_proposed, Callback<Ok> done);

 private:
  Pending copy(Callback<Ok> done);

  Context& context_;
  const Log& log_;
  Owner& owner_;
  const Settle settle_;
  Coalescer<Ok> copies_;
};

}  // namespace shardkeep
