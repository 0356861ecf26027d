#include "io/monitor/endpoints.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <vector>

#include "base/printable.h"
#include "core/repair/steward/safety.h"
#include "io/monitor/http_server.h"
#include "io/monitor/limits.h"
#include "io/monitor/metrics.h"
#include "io/monitor/report_json.h"
#include "io/monitor/web_request.h"

namespace shardkeep {
namespace {

constexpr const char* kPage =
#include "io/monitor/page.inc"
#include "wire/packed.h"
    ;

// The name is a part of the path, because kubectl rewrites queries.
constexpr std::string_view kOkToStop = "/ok-to-stop/";

WebAnswer json_answer(std::string body) {
  return {.type = "application/json", .body = std::move(body)};
}

WebAnswer refusal(unsigned status, const std::string& why) {
  return {.status = status, .body = why + "\n"};
}

WebAnswer readiness(const wire::NodeReport& report, bool with_names) {
  if (!report.ready()) {
    return refusal(503, "starting, stopping, or waiting for etcd" +
                            (report.alarms().empty() ? "" : ": " + report.alarms(0)));
  }
  if (!report.has_held_up_by()) return {.body = "ready\n"};
  return refusal(503, "serving, but it is not safe yet to stop the next node:\n" +
                          repair::why_not_safe(report.held_up_by(), with_names));
}

WebAnswer permission(const wire::Reply& reply, bool with_names) {
  if (!reply.has_safety())
    return refusal(reply.status() == wire::Reply::NOT_FOUND ? 404 : 503, reply.detail());
  if (repair::is_safe(reply.safety())) return {.body = "ok\n"};
  return refusal(503, repair::why_not_safe(reply.safety(), with_names));
}

WebAnswer tenants_json(const wire::UsagePage& usage) {
  boost::json::array tenants;
  for (const wire::UsagePage::Entry& tenant : usage.entries()) {
    tenants.push_back(
        {{"name", printable(tenant.name())},
         {"bytes", tenant.bytes()},
         {"quota_bytes", tenant.quota_bytes() == 0 ? boost::json::value() : tenant.quota_bytes()}});
  }
  return json_answer(boost::json::serialize(tenants));
}

WebAnswer metrics_answer(std::string body) {
  return {.type = "text/plain; version=0.0.4", .body = std::move(body)};
}

WebAnswer tenants_metrics(const wire::UsagePage& usage) {
  return metrics_answer(tenant_metrics_text(usage));
}

class Endpoints : public Operation {
 public:
  Endpoints(EventLoop& loop, Service& node, AdminCheck is_admin)
      : loop_(loop), node_(node), is_admin_(std::move(is_admin)) {}

  Status listen(const Address& address) {
    auto server = serve_http(loop_, address, std::bind_front(&Endpoints::handle, this));
    if (!server) return server.error();
    server_ = std::move(*server);
    return Ok{};
  }

 private:
  void handle(const WebRequest& request, const WebResponder& respond) {
    const std::string& path = request.path;
    if (path == "/") return respond({.type = "text/html; charset=utf-8", .body = kPage});
    if (path == "/healthz") return respond({.body = "ok\n"});
    if (path == "/readyz") return respond(readiness(report(), is_admin_(request.token)));
    if (path.starts_with(kOkToStop)) return ask_to_stop(request, respond);
    if (path == "/metrics") {
      return respond(metrics_answer(metrics_text(report(), members(), loop_.longest_turn())));
    }
    if (path == "/status.json") return from_a_report(overview_, respond);
    const bool is_of_tenants = path == "/tenants.json" || path == "/tenants/metrics";
    if (path != "/troubles.json" && path != "/session.json" && !is_of_tenants)
      return respond(refusal(404, "no such page"));

    if (!is_admin_(request.token))
      return respond(refusal(403, "this takes an administrator's token"));
    if (is_of_tenants)
      return add_up({}, path == "/tenants.json" ? tenants_json : tenants_metrics, respond);
    path == "/session.json" ? look_up(request.query, respond) : from_a_report(troubles_, respond);
  }

  void from_a_report(const std::string& text, const WebResponder& respond) {
    if (loop_.runtime().clock.now() < stale_at_) return respond(json_answer(text));
    if (!collecting_) {
      if (!report().ready()) return respond(refusal(503, "this node is not ready: ask another"));
      collecting_ = collect_report(loop_.runtime(), loop_.transport(), members(),
                                   std::bind_front(&Endpoints::on_report, this));
    }
    if (waiting_.size() == kMaxWaitingForReport)
      return respond(refusal(503, "too many are asking"));
    waiting_.emplace_back([&text, respond] { respond(json_answer(text)); });
  }

  void on_report(const ClusterReport& seen) {
    overview_ = boost::json::serialize(overview_json(seen));
    troubles_ = boost::json::serialize(troubles_json(seen));
    stale_at_ = loop_.runtime().clock.now() + kMinReportLifetime +
                kReportLifetimePerNode * std::ssize(seen.nodes);
    for (const auto& answer : std::exchange(waiting_, {})) answer();
    collecting_ = nullptr;
  }

  void add_up(const wire::UsagePage& so_far, WebAnswer (*present)(const wire::UsagePage&),
              const WebResponder& respond) {
    wire::Request request;
    wire::CountUsage& asked = *request.mutable_sum_usage();
    if (!so_far.entries().empty()) asked.set_after(so_far.entries().rbegin()->name());
    node_.handle(request, {}, [=, this](const wire::Reply& reply, const Bytes&) {
      if (!reply.has_usage()) return respond(refusal(503, reply.detail()));
      wire::UsagePage all = so_far;
      all.MergeFrom(reply.usage());
      reply.usage().more() ? add_up(all, present, respond) : respond(present(all));
    });
  }

  void ask_to_stop(const WebRequest& asked, const WebResponder& respond) {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(percent_decoded(asked.path.substr(kOkToStop.size())));
    request.mutable_ok_to_stop()->set_holds_place(asked.query != "only-ask");
    node_.handle(request, {},
                 [respond, with_names = is_admin_(asked.token)](const wire::Reply& reply, auto&&) {
                   respond(permission(reply, with_names));
                 });
  }

  void look_up(const std::string& session, const WebResponder& respond) {
    wire::Request request;
    request.mutable_lookup()->set_session(session);
    node_.handle(request, {}, [respond, known = members()](const wire::Reply& reply, const Bytes&) {
      if (reply.status() == wire::Reply::NOT_FOUND) return respond(refusal(404, "no such session"));
      if (reply.status() == wire::Reply::INVALID)
        return respond(refusal(400, "that is not a session's name"));
      if (reply.status() != wire::Reply::OK) return respond(refusal(503, "etcd does not answer"));
      wire::SessionView view = reply.view();
      unpack(*view.mutable_manifest());
      respond(json_answer(boost::json::serialize(session_json(view, known))));
    });
  }

  wire::NodeReport report() {
    wire::Request request;
    request.mutable_node_status();
    return ask(request).report();
  }

  wire::Members members() {
    wire::Request request;
    request.mutable_list_members();
    return ask(request).members();
  }

  // Only for requests that the node answers synchronously.
  wire::Reply ask(const wire::Request& request) {
    const auto kept = std::make_shared<wire::Reply>();
    node_.handle(request, {}, [kept](const wire::Reply& reply, const Bytes&) { *kept = reply; });
    return std::move(*kept);
  }

  EventLoop& loop_;
  Service& node_;
  AdminCheck is_admin_;
  std::string overview_;
  std::string troubles_;
  Time stale_at_ = Time::min();
  std::vector<std::function<void()>> waiting_;
  Pending collecting_;
  Pending server_;
};

}  // namespace

Result<Pending> serve_endpoints(EventLoop& loop, const Address& address, Service& node,
                                AdminCheck is_admin) {
  auto endpoints = std::make_unique<Endpoints>(loop, node, std::move(is_admin));
  if (auto listening = endpoints->listen(address); !listening) return listening.error();
  return Pending(std::move(endpoints));
}

}  // namespace shardkeep
