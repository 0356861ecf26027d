// The commands `shardkeep drain`, `undrain`, `repair`, `forget` and `ok-to-stop`.
#pragma once

#include "shardkeep/client.h"
#include "wire/message.pb.h"

namespace shardkeep::cli {

void run_admin(const ClientOptions& cluster, const wire::Steer& steer);

// Forgets the node of this name, or all nodes of this rack, provided that they are down.
void run_forget(const ClientOptions& cluster, const std::string& name);

// Fails, with the reasons, unless it is safe to stop the node or rack of this name now.
void run_ok_to_stop(const ClientOptions& cluster, const std::string& name);

}  // namespace shardkeep::cli
