// From the catalog's form of a transaction to the bytes of etcd/api.proto, and back.
#pragma once

#include <string>

#include "catalog/kv.h"

namespace shardkeep {

std::string encode_txn(const KvTxn& txn);
std::string encode_compaction(Revision before);

// `reads` is how many the transaction had.
Result<KvReply> decode_reply(const std::string& bytes, size_t reads);

}  // namespace shardkeep
