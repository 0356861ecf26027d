// A node's answer to the census after a rollback of etcd.
#pragma once

#include "core/store/storage.h"
#include "wire/epoch.pb.h"

namespace shardkeep::epoch {

wire::Holdings list_holdings(const Storage& store, const wire::ListHoldings& from);
// One entry for each session that the node spares, from that name on.
wire::Holdings list_spared(Storage& store, const std::string& from);

}  // namespace shardkeep::epoch
