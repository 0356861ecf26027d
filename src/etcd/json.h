// The bodies of etcd's JSON gateway. Its habits: bytes are base64, 64-bit integers are strings, a
// field at its default is left out (so a failed transaction has no "succeeded"), and an unknown
// field is ignored, so that a misspelt "compare" would write unconditionally.
#pragma once

#include <string>
#include <string_view>

#include "catalog/kv.h"

namespace shardkeep {

std::string txn_to_json(const KvTxn& txn);
std::string compaction_to_json(Revision before);

// `reads` is how many the transaction had.
Result<KvReply> reply_from_json(std::string_view body, size_t reads);

// What etcd says in the body of a response that is not 200.
std::string complaint_in(std::string_view body);

}  // namespace shardkeep
