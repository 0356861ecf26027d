// A node's answer to the census after a rollback of etcd.
#pragma once

#include "core/store/storage.h"
#include "wire/epoch.pb.h"

namespace shardkeep::epoch {

wire::Holdings list_holdings(const Storage& store, const wire::ListHoldings& from);

}  // namespace shardkeep::epoch
