// Checks a request's bytes before they are parsed, since parsing alone accepts too much.
//
// A node keeps parts of requests, with any fields that it does not know, and puts them into other
// messages at other depths. A limit on the depth of a request would only move the problem, because
// a part at the limit would be beyond it in the next message. So the rules here hold for a part
// wherever it is put: it has no groups, and no message is nested within one of its own type. No
// release sends either, and without them the schema bounds the depth.
#pragma once

#include <string_view>

#include "base/bytes.h"

namespace shardkeep {

struct Inspection {
  const char* broken_rule = nullptr;  // The sender is told this.
  bool may_be_parsed = false;         // Also false for bytes that are not protobuf at all.
  size_t heap_bytes = 0;              // About the most that the request takes once it is parsed.
};

Inspection inspect_request(ByteView header);
// The same rules for the headers of a Batch, which are only bytes to the request.
bool are_fit_to_parse(std::string_view joined_headers);

}  // namespace shardkeep
