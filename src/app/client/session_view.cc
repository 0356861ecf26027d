// The calls of Session that answer from the handle's own view, without the cluster.
#include <fmt/core.h>

#include "app/client/engine.h"
#include "core/paxos/roll.h"
#include "shardkeep/session.h"

namespace shardkeep {
namespace {

Error report_hidden(Handle& handle, const std::vector<uint32_t>& blocks) {
  handle.seek_missing_headers();
  return {handle.log().loss_of(blocks),
          fmt::format("block {} is lost together with its size, class and name", blocks.front()),
          blocks};
}

}  // namespace

const std::string& Session::name() const { return impl_->name; }

std::optional<std::chrono::sys_seconds> Session::created_at() const {
  if (impl_->created_s == 0) return std::nullopt;
  return std::chrono::sys_seconds(std::chrono::seconds(impl_->created_s));
}

SessionOptions Session::options() const {
  if (!impl_->client->is_inherited())
    return impl_->client->call([this] { return impl_->handle->options(); });
  SessionOptions options = impl_->first_options;
  options.ttl = impl_->last_ttl;
  return options;
}

std::string Session::owner() const {
  std::unique_lock lock(impl_->last_owner_mutex, std::defer_lock);
  if (!impl_->client->is_inherited()) lock.lock();
  return {impl_->last_owner.data(), impl_->last_owner_bytes};
}

uint64_t Session::generation() const { return impl_->last_generation; }

std::optional<Recovered> recovery_in(const wire::Manifest& manifest) {
  if (manifest.recoveries() == 0) return std::nullopt;
  return Recovered{manifest.recoveries(), blocks_kept_by_recovery(manifest),
                   !manifest.recoveries_were_exact()};
}

std::optional<Recovered> Session::recovered() const { return impl_->recovered; }

uint32_t Session::size() const {
  if (impl_->client->is_inherited()) return impl_->last_size;
  return impl_->client->call([this] { return impl_->handle->log().table().shown_size(); });
}

Result<BlockInfo> Session::info(uint32_t index) const {
  if (const Status listed = await_listing(); !listed) return listed.error();
  return impl_->client->call([&]() -> Result<BlockInfo> {
    const Table& table = impl_->handle->log().table();
    if (index >= table.shown_size()) return no_such_block(index, table.shown_size());
    if (impl_->handle->log().shown_hides(index)) return report_hidden(*impl_->handle, {index});
    return impl_->handle->info(index);
  });
}

Result<std::vector<BlockInfo>> Session::list() const {
  if (const Status listed = await_listing(); !listed) return listed.error();
  return impl_->client->call([this]() -> Result<std::vector<BlockInfo>> {
    const std::vector<uint32_t> hidden = impl_->handle->log().shown_hidden();
    if (!hidden.empty()) return report_hidden(*impl_->handle, hidden);
    const Table& table = impl_->handle->log().table();
    std::vector<BlockInfo> blocks;
    blocks.reserve(table.shown_size());
    for (uint32_t index = 0; index < table.shown_size(); ++index) {
      blocks.push_back(impl_->handle->info(index));
    }
    return blocks;
  });
}

Result<uint32_t> Session::find(const std::string& block_name) const {
  if (const Status listed = await_listing(); !listed) return listed.error();
  return impl_->client->call([&] { return impl_->handle->find(block_name); });
}

}  // namespace shardkeep
