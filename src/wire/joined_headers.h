// Record headers in one string, each after its length. A repeated field would take several
// allocations for each header at both ends, which is most of what a small block costs.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "wire/log.pb.h"

namespace shardkeep {

void join_header(std::string& joined, const wire::RecordHeader& header);
void join_serialized_header(std::string& joined, std::string_view header);

// Shows the first `count` headers, each with its place among them, for as long as `see` returns
// true. Returns false if `see` did, or if there are not so many that can be parsed.
bool for_each_header(std::string_view joined, int count,
                     const std::function<bool(int, wire::RecordHeader&)>& see);

}  // namespace shardkeep
