// Extracts the path, the query and the bearer token from a parsed HTTP request.
#pragma once

#include <boost/beast/http/fields.hpp>
#include <boost/beast/http/message.hpp>

#include "io/monitor/http_server.h"

namespace shardkeep {

std::string percent_decoded(std::string_view text);

// The query is decoded, and the path is left as it was sent.
WebRequest simplified(const boost::beast::http::request_header<>& request);

}  // namespace shardkeep
