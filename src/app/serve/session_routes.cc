#include "app/serve/ownership.h"
#include "app/serve/routes.h"

namespace shardkeep::serve {

void list_sessions(Request& request) {
  const std::string prefix = request.target.text("prefix").value_or("");
  const auto names = request.fiber.value_of<std::vector<std::string>>(
      [&](auto done) { request.caller.client.sessions_async(prefix, request.timeout, done); });
  send_lines(request, names, [](const std::string& name) {
    boost::json::object json;
    put_name(json, "name", name);
    return json;
  });
}

void list_claims(Request& request) {
  const auto owners = request.target.parameters.find("owner");
  if (owners == request.target.parameters.end()) throw invalid("give at least one owner");
  const auto claims = request.fiber.value_of<std::vector<Claim>>([&](auto done) {
    request.caller.client.owned_by_async(owners->second, request.timeout, done);
  });
  send_lines(request, claims, [](const Claim& claim) { return described(claim); });
}

CreateOptions create_options_in(const Request& request) {
  const RequestTarget& query = request.target;
  return {.critical_first = query.count("critical_first").value_or(0),
          .critical_last = query.count("critical_last").value_or(0),
          .ttl = std::chrono::milliseconds(query.number("ttl_ms", 0, INT64_MAX).value_or(0)),
          .evictable = query.flag("evictable").value_or(false),
          .timeout = request.timeout,
          .owner = query.text("owner").value_or(""),
          .forkable = query.flag("forkable").value_or(false)};
}

void create_session(Request& request) {
  const CreateOptions options = create_options_in(request);
  begin_tenancy(request, 201, [&](auto done) {
    request.caller.client.create_async(request.name(), options, done);
  });
}

void resume_session(Request& request) {
  const ResumeOptions options{.owner = request.target.text("owner").value_or(""),
                              .if_generation = request.generation(),
                              .timeout = request.timeout};
  begin_tenancy(request, 200, [&](auto done) {
    request.caller.client.resume_async(request.name(), options, done);
  });
}

void describe_session(Request& request) { request.answer(described(as_reader(request))); }

void release_session(Request& request) {
  OwnersWrite(request).run([&](View& owner) {
    request.fiber.value_of<Ok>(
        [&](auto done) { owner.handle.release_async(request.time_left(), done); });
  });
  request.answer({});
}

void delete_session(Request& request) {
  request.caller.readers.erase(request.name());
  request.fiber.value_of<Ok>([&](auto done) {
    request.caller.client.remove_async(request.name(), {.timeout = request.timeout}, done);
  });
  request.answer({});
}

}  // namespace shardkeep::serve
