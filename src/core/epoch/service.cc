#include "core/epoch/service.h"

#include "base/printable.h"
#include "core/epoch/findings.h"
#include "core/epoch/retrace.h"
#include "core/epoch/tuning.h"
#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

using wire::Reply;

Reply refusal_for(const Error& error) {
  if (error.code == ErrorCode::kNotFound) return reply_of(Reply::NOT_FOUND);
  return reply_of(error.code == ErrorCode::kInvalid ? Reply::INVALID : Reply::UNAVAILABLE,
                  printable(error.message));
}

}  // namespace

bool Service::serves(const wire::Request& request) {
  return request.has_accept_restore() || request.has_retrace() || request.has_testify();
}

template <typename T>
Callback<T> Service::ending(uint64_t number, T* (Reply::*field)(), Responder respond) {
  return [=, this](const Result<T>& result) {
    const auto ended = jobs_.extract(number);
    Reply reply = result ? Reply() : refusal_for(result.error());
    if (result) *(reply.*field)() = *result;
    respond(reply, {});
  };
}

void Service::handle(const wire::Request& request, Responder respond) {
  if (request.has_testify()) {
    Reply reply;
    *reply.mutable_testimony() = testify(store_, request.testify());
    return respond(reply, {});
  }
  if (jobs_.size() >= kMaxRequestsAtOnce || (request.has_retrace() && !membership_.ready())) {
    return respond(reply_of(Reply::UNAVAILABLE, "this node is starting or busy; ask another"), {});
  }
  const uint64_t number = ++jobs_started_;
  if (request.has_retrace()) {
    if (!fits_session_name(request.retrace().session())) {
      return respond(reply_of(Reply::INVALID, "a name has 1 to 255 bytes"), {});
    }
    jobs_[number] = retrace(peers_, manifests_, membership_, request.retrace(),
                            ending(number, &Reply::mutable_retraced, std::move(respond)));
  } else if (request.to_cluster() == 0) {
    respond(reply_of(Reply::INVALID, "a restore is accepted only for a cluster that is named"), {});
  } else {
    jobs_[number] = catalog_.accept_restore(
        request.accept_restore(), ending(number, &Reply::mutable_accepted, std::move(respond)));
  }
}

}  // namespace shardkeep::epoch
