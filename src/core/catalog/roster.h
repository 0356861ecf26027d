// The key that every change of a member's record writes too. While it is unchanged, so are all the
// records, and one condition on it can stand for those on each of an extent's nodes (R3).
#pragma once

#include "core/catalog/kv.h"

namespace shardkeep {

inline constexpr const char* kMemberKeyPrefix = "members/";

// Makes the transaction write the roster if it writes a member's record.
void keep_the_roster(KvTxn& txn);

// Replaces the conditions that members' records are older than some revision by one on the roster,
// and returns whether there were any. It holds only if they all do, but may fail although they do.
bool ask_the_roster(KvTxn& txn);

}  // namespace shardkeep
