#include "app/serve/request.h"

#include "io/monitor/json_text.h"

namespace shardkeep::serve {

uint32_t Request::index() const { return number_in(path.at("index"), "an index", 0, kMaxBlocks); }

Snapshot Request::snapshot() const {
  return {name(), number_in(path.at("snapshot"), "a snapshot's id", 1, INT64_MAX)};
}

std::optional<uint64_t> Request::generation() const {
  const auto text = exchange.header(kGenerationHeader);
  if (!text) return std::nullopt;
  return number_in(*text, kGenerationHeader, 1, kMaxGeneration);
}

uint64_t Request::required_generation() const {
  if (const std::optional<uint64_t> given = generation()) return *given;
  throw invalid("a write needs the header Shardkeep-Generation, from the latest answer", 428);
}

std::chrono::milliseconds Request::time_left() const {
  return std::chrono::ceil<std::chrono::milliseconds>(deadline - Deadline::clock::now());
}

void Request::report_generation(uint64_t generation) {
  exchange.set_header(kGenerationHeader, std::to_string(generation));
}

void Request::answer(const boost::json::object& json, unsigned status) {
  const std::string line = line_of(json);
  exchange.answer(status, "application/json", std::as_bytes(std::span(line)));
}

std::string line_of(const boost::json::object& json) { return json_text(json) + "\n"; }

void send_text(Request& request, std::string_view lines) {
  const Piece piece = std::as_bytes(std::span(lines));
  request.exchange.send("application/x-ndjson", {&piece, 1});
}

}  // namespace shardkeep::serve
