// The JSON that describes sessions and blocks. Numbers of 64 bits are strings, since JavaScript
// would round them.
#pragma once

#include <boost/json/object.hpp>
#include <string_view>

#include "shardkeep/session.h"

namespace shardkeep::serve {

// A handle, with what it said of itself when a call ended.
struct View {
  // Only for the client's thread. Any other would have to wait for that one.
  explicit View(const Session& handle)
      : handle(handle),
        claim{handle.name(), handle.owner(), handle.generation()},
        length(handle.size()),
        options(handle.options()),
        recovered(handle.recovered()) {}

  Session handle;
  Claim claim;
  uint32_t length;
  SessionOptions options;
  std::optional<Recovered> recovered;
};

// A name may be any bytes. One that is not UTF-8 goes under KEY_encoded, as in a URL.
void put_name(boost::json::object& json, std::string_view key, std::string_view name);

boost::json::object described(const Claim& claim);
boost::json::object described(const View& view);
boost::json::object described(const Snapshot& snapshot);
boost::json::object described(const BlockInfo& block);
// The line in front of its bytes in a stream.
boost::json::object described(const Block& block);

}  // namespace shardkeep::serve
