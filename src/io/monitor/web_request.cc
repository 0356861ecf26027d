#include "io/monitor/web_request.h"

#include <charconv>

namespace shardkeep {

namespace http = boost::beast::http;

std::string percent_decoded(std::string_view text) {
  std::string bytes;
  for (size_t i = 0; i < text.size(); ++i) {
    uint8_t byte = 0;
    const bool escaped =
        text[i] == '%' && i + 2 < text.size() &&
        std::from_chars(&text[i + 1], &text[i + 2] + 1, byte, 16).ptr > &text[i + 2];
    bytes.push_back(escaped ? static_cast<char>(byte) : text[i]);
    if (escaped) i += 2;
  }
  return bytes;
}

WebRequest simplified(const http::request_header<>& request) {
  const std::string_view target = request.target();
  const size_t mark = std::min(target.find('?'), target.size());
  const std::string_view credentials = request[http::field::authorization];
  constexpr std::string_view kScheme = "Bearer ";
  return {.path = std::string(target.substr(0, mark)),
          .query = percent_decoded(target.substr(std::min(mark + 1, target.size()))),
          .token = std::string(credentials.starts_with(kScheme) ? credentials.substr(kScheme.size())
                                                                : "")};
}

}  // namespace shardkeep
