#include "app/serve/router.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "app/serve/routes.h"
#include "io/net/address.h"

namespace shardkeep::serve {
namespace {

// Each route also takes `timeout_ms`. These two stand among the parameters.
constexpr std::string_view kIf = kGenerationHeader;
constexpr std::string_view kBody = "a body";

struct Route {
  std::string_view method;
  std::string_view pattern;
  void (*run)(Request&);
  std::vector<std::string_view> takes = {};
  std::vector<std::string> segments = RequestTarget(pattern).segments;
};

void list_routes(Request& request);

const std::vector<Route>& routes() {
  // clang-format off
  static const std::vector<Route> all{
      {"GET", "/v1", list_routes},
      {"GET", "/v1/sessions", list_sessions, {"prefix"}},
      {"GET", "/v1/claims", list_claims, {"owner"}},
      {"PUT", "/v1/sessions/{name}", create_session,
       {"owner", "critical_first", "critical_last", "ttl_ms", "evictable", "forkable"}},
      {"GET", "/v1/sessions/{name}", describe_session, {kIf}},
      {"DELETE", "/v1/sessions/{name}", delete_session},
      {"POST", "/v1/sessions/{name}/resume", resume_session, {kIf, "owner"}},
      {"POST", "/v1/sessions/{name}/release", release_session, {kIf}},
      {"POST", "/v1/sessions/{name}/blocks", append_blocks,
       {kIf, kBody, "index", "block_name", "critical", "block_bytes"}},
      {"PUT", "/v1/sessions/{name}/blocks/{index}", write_block, {kIf, kBody, "critical"}},
      {"POST", "/v1/sessions/{name}/commit", commit_changes, {kIf, kBody, "truncate", "index"}},
      {"GET", "/v1/sessions/{name}/blocks/{index}", read_block, {kIf}},
      {"GET", "/v1/sessions/{name}/blocks", list_blocks, {kIf}},
      {"GET", "/v1/sessions/{name}/frames", stream_blocks,
       {kIf, "first", "end", "critical", "skip_lost"}},
      {"GET", "/v1/sessions/{name}/bytes", stream_bytes, {kIf, "first", "end", "critical"}},
      {"GET", "/v1/sessions/{name}/changes", follow_session},
      {"POST", "/v1/sessions/{name}/snapshots", take_snapshot, {kIf, "label", "keep_last"}},
      {"GET", "/v1/sessions/{name}/snapshots", list_snapshots},
      {"DELETE", "/v1/sessions/{name}/snapshots/{snapshot}", drop_snapshot},
      {"PUT", "/v1/sessions/{name}/snapshots/{snapshot}/forks/{child}", fork_snapshot,
       {"owner", "critical_first", "critical_last", "ttl_ms", "evictable", "forkable"}},
      {"POST", "/v1/sessions/{name}/snapshots/{snapshot}/rewind", rewind_session, {kIf}},
      {"GET", "/v1/sessions/{name}/snapshots/{snapshot}/blocks/{index}", read_block},
      {"GET", "/v1/sessions/{name}/snapshots/{snapshot}/blocks", list_blocks},
      {"GET", "/v1/sessions/{name}/snapshots/{snapshot}/frames", stream_blocks,
       {"first", "end", "critical", "skip_lost"}},
      {"GET", "/v1/sessions/{name}/snapshots/{snapshot}/bytes", stream_bytes,
       {"first", "end", "critical"}},
  };
  // clang-format on
  return all;
}

void list_routes(Request& request) {
  send_lines(request, routes(), [](const Route& route) {
    const boost::json::array takes(route.takes.begin(), route.takes.end());
    return boost::json::object{{"method", route.method}, {"path", route.pattern}, {"takes", takes}};
  });
}

const Route& route_of(HttpExchange& exchange, const RequestTarget& target) {
  const auto fits = [](const std::string& wanted, const std::string& given) {
    return wanted.starts_with('{') ? !given.empty() : wanted == given;
  };
  std::vector<std::string_view> methods;
  for (const Route& route : routes()) {
    if (!std::ranges::equal(route.segments, target.segments, fits)) continue;
    if (route.method == exchange.method()) return route;
    methods.push_back(route.method);
  }
  // It is not `not_found`, which would say that a session is gone.
  if (methods.empty()) throw invalid("there is no such path: GET /v1 lists them");
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  exchange.set_header("Allow", allowed);
  throw invalid("this path takes only " + allowed, 405);
}

void refuse_strays(const Route& route, const RequestTarget& target, const HttpExchange& exchange) {
  const auto check = [&route](std::string_view given) {
    if (given == "timeout_ms" || std::ranges::count(route.takes, given) > 0) return;
    throw invalid(fmt::format("{} {} does not take {}", route.method, route.pattern, given));
  };
  for (const auto& [key, values] : target.parameters) {
    check(key == kIf || key == kBody ? key + " in its query" : key);
  }
  if (exchange.header(kIf)) check(kIf);
  if (exchange.body_left().value_or(0) > 0) check(kBody);
  for (const char* unknown :
       {"If-Match", "If-None-Match", "Range", "Content-Range", "Content-Encoding"}) {
    if (exchange.header(unknown)) check(unknown);
  }
  if (const auto coding = exchange.header("Transfer-Encoding");
      coding && !boost::iequals(*coding, "chunked")) {
    throw invalid("the only Transfer-Encoding is chunked");
  }
}

// Any web page can make its visitor's browser send requests to loopback.
void refuse_web_pages(const HttpExchange& exchange, bool checks_host) {
  const std::string host(exchange.header("Host").value_or(""));
  const Result<HostPort> address = parse_address(host);
  const Result<HostPort> named = address ? address : parse_address(host + ":80");
  if (exchange.header("Origin") || (checks_host && !(named && is_loopback(named->host)))) {
    throw Refusal({ErrorCode::kDenied, "a request may have no Origin, and only a loopback Host"});
  }
}

std::string token_in(const HttpExchange& exchange) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view given = exchange.header("Authorization").value_or(kScheme);
  if (!boost::istarts_with(given, kScheme)) throw invalid("only a Bearer token is understood");
  return std::string(given.substr(kScheme.size()));
}

}  // namespace

void Router::handle(HttpExchange& exchange) {
  refuse_web_pages(exchange, checks_host);
  const RequestTarget target(exchange.target());
  const Route& route = route_of(exchange, target);
  if (std::ranges::count(route.takes, kBody) == 0 && !exchange.body_left()) {
    std::byte first{};  // Node.js sends an empty body in chunks.
    if (exchange.read_body({&first, 1}) > 0) throw invalid("this request takes no body");
  }
  refuse_strays(route, target, exchange);
  const auto longest = std::chrono::ceil<std::chrono::milliseconds>(kLongestRequestTimeout).count();
  const std::chrono::milliseconds limit(
      target.number("timeout_ms", 1, longest).value_or(timeout.count()));
  const std::shared_ptr<Caller> caller = callers.with(token_in(exchange));
  Request request{exchange, exchange.fiber(), target, {}, *caller, memory, limit};
  for (size_t i = 0; i < route.segments.size(); ++i) {
    const std::string_view wanted = route.segments[i];
    if (wanted.starts_with('{')) {
      request.path[wanted.substr(1, wanted.size() - 2)] = target.segments[i];
    }
  }
  route.run(request);
  caller->has_been_served |= route.run != list_routes;
}

}  // namespace shardkeep::serve
