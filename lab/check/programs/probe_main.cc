// Sends wire requests to nodes for programs that speak only JSON, and decides nothing itself.
//
// A batch on stdin is a line with a timeout in milliseconds, a line "ADDRESS REQUEST" for each
// request, and an empty line. The replies follow on stdout, one a line and in the same order. Both
// are in protobuf's JSON form. Once no reply has come for that long, the rest are UNREACHABLE.
#include <google/protobuf/util/json_util.h>

#include <iostream>
#include <string>
#include <vector>

#include "app/client/settings.h"
#include "io/net/event_loop.h"
#include "wire/packed.h"

namespace shardkeep {
namespace {

namespace json = google::protobuf::util;

struct Question {
  Address address;
  wire::Request request;
  wire::Reply reply;
};

Result<std::vector<Question>> read_batch(std::istream& in) {
  std::vector<Question> batch;
  for (std::string line; std::getline(in, line) && !line.empty();) {
    const size_t space = line.find(' ');
    Question& question = batch.emplace_back();
    question.address = line.substr(0, space);
    question.reply.set_status(wire::Reply::UNREACHABLE);
    const auto parsed = json::JsonStringToMessage(line.substr(space + 1), &question.request);
    if (!parsed.ok()) return Error{ErrorCode::kInvalid, line + ": " + parsed.ToString()};
  }
  return batch;
}

void ask(EventLoop& loop, std::vector<Question>& batch, Duration timeout) {
  Pending timer;
  const auto wait_again = [&] {
    timer = loop.runtime().clock.after(timeout, [&] { loop.stop(); });
  };
  size_t unanswered = batch.size();
  std::vector<Pending> calls;
  calls.reserve(batch.size());
  for (Question& question : batch) {
    calls.push_back(
        loop.transport().call(question.address, question.request, {}, [&](wire::Reply& reply) {
          if (reply.has_view()) unpack(*reply.mutable_view()->mutable_manifest());
          question.reply = std::move(reply);
          wait_again();
          if (--unanswered == 0) loop.stop();
        }));
  }
  wait_again();
  if (unanswered > 0) loop.run();
}

void print_replies(const std::vector<Question>& batch, std::ostream& out) {
  json::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  for (const Question& question : batch) {
    std::string text;
    if (!json::MessageToJsonString(question.reply, &text, options).ok()) {
      text = R"({"status": "INVALID", "detail": "the reply has no JSON form"})";
    }
    out << text << '\n';
  }
  out.flush();
}

int serve() {
  const auto credentials = find_credentials();
  if (!credentials) {
    std::cerr << "shardkeep-probe: " << credentials.error().message << '\n';
    return 2;
  }
  EventLoop loop(*credentials);
  for (int timeout_ms = 0; std::cin >> timeout_ms >> std::ws;) {
    auto batch = read_batch(std::cin);
    if (!batch) {
      std::cerr << "shardkeep-probe: " << batch.error().message << '\n';
      return 2;
    }
    ask(loop, *batch, std::chrono::milliseconds(timeout_ms));
    print_replies(*batch, std::cout);
  }
  return 0;
}

}  // namespace
}  // namespace shardkeep

int main() {
  std::ios::sync_with_stdio(false);
  return shardkeep::serve();
}
