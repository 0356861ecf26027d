#include "core/session/token_check.h"

#include "core/session/multi_step_call.h"

namespace shardkeep {
namespace {

class CheckToken : public MultiStepCall<Ok> {
 public:
  CheckToken(Context& context, const Result<std::string>& token, Duration timeout,
             Callback<Ok> done)
      : MultiStepCall(context, timeout, std::move(done)) {
    if (!token) {
      step_ = context.runtime.clock.after({}, [this, why = token.error()] { end(why); });
      return;
    }
    wire::Request request;
    request.mutable_hello()->set_token(*token);
    step_ = context.catalog_client.ask(std::move(request), [this](const wire::Reply& reply) {
      reply.status() == wire::Reply::OK ? end(Ok{}) : end(error_of(reply));
    });
  }
};

}  // namespace

PendingCall check_token(Context& context, const Result<std::string>& token, Duration timeout,
                        Callback<Ok> done) {
  return std::make_unique<CheckToken>(context, token, timeout, std::move(done));
}

}  // namespace shardkeep
