// Writes JSON that may hold text from a tenant or from a damaged file.
#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace shardkeep {

// One line of valid UTF-8 that cannot steer a terminal. Bytes that are not UTF-8 are left out.
std::string json_text(const boost::json::value& value);

}  // namespace shardkeep
