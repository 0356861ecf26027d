// The state behind a public Session.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "app/client/engine.h"
#include "core/session/handle.h"
#include "shardkeep/session.h"

namespace shardkeep {

// Every call in progress keeps this alive, and this keeps the client alive.
struct Session::Impl {
  Impl(std::shared_ptr<Client::Impl> client, std::unique_ptr<Handle> handle)
      : client(std::move(client)),
        name(this->client->short_name(handle->log().manifest().name())),
        is_known_listed(handle->is_listed()),
        handle(std::move(handle)) {
    this->client->adopt(this->handle);
  }
  ~Impl() { client->release(std::move(handle)); }

  const std::shared_ptr<Client::Impl> client;
  const std::string name;
  std::atomic<uint64_t> failures_reported = 0;  // The handle's, for callers on other threads.
  std::atomic<uint64_t> failures_before_pipeline = 0;
  std::atomic<bool> closed = false;
  std::atomic<bool> is_known_listed;
  std::shared_ptr<Handle> handle;  // Used, and destroyed, only on the client's thread.
};

}  // namespace shardkeep
