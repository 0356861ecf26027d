// Converts the catalog's transactions and replies to and from the messages of io/etcd/api.proto.
#pragma once

#include <string>

#include "core/catalog/kv.h"

namespace shardkeep {

std::string encode_txn(const KvTxn& txn);
std::string encode_compaction(Revision before);

// `reads` is the number of reads in the transaction that this answers.
Result<KvReply> decode_reply(const std::string& bytes, size_t reads);

}  // namespace shardkeep
