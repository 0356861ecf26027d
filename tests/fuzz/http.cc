// Any bytes, as the HTTP server would parse them: alone, and as the target of a good request.
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/check.h"
#include "io/monitor/web_request.h"

namespace shardkeep {
namespace {

void parse(const std::string& text) {
  boost::beast::http::request_parser<boost::beast::http::empty_body> parser;
  boost::system::error_code error;
  parser.put(boost::asio::buffer(text), error);
  if (error || !parser.is_done()) return;
  const WebRequest request = simplified(parser.get());
  check(request.path.find('?') == std::string::npos, "a path ends where the query begins");
  check(request.query.size() + request.token.size() < text.size(), "decoding adds nothing");
}

}  // namespace
}  // namespace shardkeep

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(data, data + size);
  shardkeep::parse(text);
  shardkeep::parse("GET /" + text + " HTTP/1.1\r\nAuthorization: " + text + "\r\n\r\n");
  return 0;
}
