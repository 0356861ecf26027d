#include "app/serve/body.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

namespace shardkeep::serve {
namespace {

namespace json = boost::json;

// Removes the field, so that unknown ones are left.
std::optional<json::value> take(json::object& line, std::string_view key, json::kind kind) {
  const auto field = line.find(key);
  if (field == line.end()) return std::nullopt;
  if (field->value().kind() != kind) throw invalid(fmt::format("a frame has a bad {}", key));
  json::value value = field->value();
  line.erase(field);
  return value;
}

uint32_t within(const json::value& number, std::string_view what, uint64_t most) {
  return number_in(std::to_string(number.get_int64()), what, 0, most);
}

json::object take_line(Piece& frames) {
  const std::string_view text(reinterpret_cast<const char*>(frames.data()),
                              std::min(frames.size(), kMaxFrameLineBytes));
  const size_t end = text.find('\n');
  json::error_code error;
  json::value line = json::parse(text.substr(0, end), error);
  if (end == std::string_view::npos || error || !line.is_object()) {
    throw invalid("a frame must begin with a line that has one JSON object");
  }
  frames = frames.subspan(end + 1);
  return std::move(line.get_object());
}

}  // namespace

Piece Body::read_part(size_t most) {
  size_t size = 0;
  while (size < most && !exchange_.is_body_read()) {
    if (size == capacity_) {
      const uint64_t more = exchange_.body_left().value_or(std::max(size, 64 * kKiB));
      capacity_ = size + std::min<uint64_t>(more, most - size);
      share_.grow_to(capacity_);
      void* grown = std::realloc(bytes_.get(), capacity_);
      if (grown == nullptr) throw overloaded("the server is out of memory");
      std::ignore = bytes_.release();
      bytes_.reset(static_cast<std::byte*>(grown));
    }
    size += exchange_.read_body({bytes_.get() + size, capacity_ - size});
  }
  return {bytes_.get(), size};
}

Piece Body::read_all(size_t most) {
  if (exchange_.body_left().value_or(0) <= most) {
    const Piece all = read_part(most + 1);
    if (all.size() <= most) return all;
  }
  throw invalid(fmt::format("this body may have at most {} bytes", most), 413);
}

Commit changes_in(Piece frames) {
  Commit changes;
  while (!frames.empty()) {
    if (changes.writes.size() + changes.appends.size() == kMaxCommitChanges) {
      throw invalid(fmt::format("a commit has at most {} changes", kMaxCommitChanges), 413);
    }
    json::object line = take_line(frames);
    const auto size = take(line, "size", json::kind::int64);
    const auto index = take(line, "index", json::kind::int64);
    const auto pin = take(line, "critical", json::kind::bool_);
    const auto name = index ? std::nullopt : take(line, "name", json::kind::string);
    if (!size || !line.empty()) {
      throw invalid("a frame has a size, and may have critical, and either an index or a name");
    }
    const uint32_t bytes = within(*size, "a frame's size", kMaxBlockBytes);
    if (bytes > frames.size()) throw invalid("the body ends inside a frame");
    const std::optional<bool> critical = pin ? std::optional(pin->get_bool()) : std::nullopt;
    if (index) {
      changes.writes.push_back(
          {within(*index, "a frame's index", kMaxBlocks), frames.first(bytes), critical});
    } else {
      changes.appends.push_back(
          {frames.first(bytes), name ? std::string(name->get_string()) : "", critical});
    }
    frames = frames.subspan(bytes);
  }
  return changes;
}

}  // namespace shardkeep::serve
