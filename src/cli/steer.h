// `shardkeep drain`, `undrain` and `repair`.
#pragma once

#include "shardkeep/client.h"
#include "wire/message.pb.h"

namespace shardkeep::cli {

Status run_steer(const ClientOptions& cluster, const wire::Steer& steer);

}  // namespace shardkeep::cli
