#include "lab/fleet/session.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "lab/fleet/client.h"
#include "lab/fleet/fragment_check.h"

namespace shardkeep::fleet {
namespace {

using load::status_of;

Callback<uint32_t> without_index(Callback<Ok> done) {
  return [done = std::move(done)](const Result<uint32_t>& index) { done(status_of(index)); };
}

}  // namespace

SimulatedSession::SimulatedSession(Client& client, std::unique_ptr<Handle> handle)
    : client_(client),
      handle_(std::move(handle)),
      name_(log().manifest().name()),
      sampling_seed_(hash_of(name_)) {}

void SimulatedSession::append(load::Payload block, bool pinned, load::Reason reason,
                              Callback<uint32_t> done) {
  submit("append", {.data = block.bytes, .critical = pinned ? std::optional(true) : std::nullopt},
         reason, std::move(done));
}

void SimulatedSession::overwrite(uint32_t index, load::Payload block, load::Reason reason,
                                 Callback<Ok> done) {
  submit("write", {.kind = Change::Kind::kOverwrite, .index = index, .data = block.bytes}, reason,
         without_index(std::move(done)));
}

void SimulatedSession::truncate(uint32_t blocks, load::Reason reason, Callback<Ok> done) {
  submit("truncate", {.kind = Change::Kind::kTruncate, .index = blocks}, reason,
         without_index(std::move(done)));
}

void SimulatedSession::submit(const char* kind, Change change, load::Reason reason,
                              Callback<uint32_t> done) {
  const Call call = begin(kind, reason, change.data.size());
  handle_->change(std::move(change), kCallTimeout, [this, call, done](Result<uint32_t> index) {
    if (index) client_.count_appended(call.bytes);
    end(call, status_of(index), "");
    done(std::move(index));
  });
}

void SimulatedSession::read(uint32_t index, load::Reason reason, ReadCallback done) {
  const Call call = begin("read", reason, 0);
  handle_->read(index, std::nullopt, kCallTimeout, [=, this](const Result<Block>& block) {
    const size_t bytes = block ? block->data.size() : 0;
    client_.count_read(bytes);
    if (block.is_loss()) note_lost(index);
    const bool expected = done(status_of(block));
    end(call, status_of(block),
        expected ? History::kExpected : fmt::format(R"(,"bytes":{})", bytes));
  });
}

load::OwnedSession::StreamRunner SimulatedSession::open_stream(Blocks which) {
  const char* keys = which == Blocks::kCritical ? R"(,"which":"critical")" : R"(,"which":"bulk")";
  const StreamId stream = handle_->open_stream(which, {.skip_lost = true});
  const uint64_t call = client_.history.call(client_.now(), "stream", name_, keys);
  ++open_streams_;
  return [=, this](std::function<void()> done) { read_to_end(stream, call, std::move(done)); };
}

void SimulatedSession::read_to_end(StreamId stream, uint64_t call, std::function<void()> done) {
  handle_->next(stream, kCallTimeout, [=, this](Result<std::optional<Block>> next) {
    if (!next || !*next) {
      client_.history.answer(client_.now(), call, History::keys_of(next));
      handle_->close_stream(stream);
      --open_streams_;
      return done();
    }
    const Block& block = **next;
    if (block.lost) {
      client_.history.lost_block(client_.now(), call, block);
      note_lost(block.info.index);
    }
    client_.count_read(block.data.size());
    read_to_end(stream, call, done);
  });
}

std::vector<uint32_t> SimulatedSession::block_sizes() const {
  const Table& table = log().table();
  std::vector<uint32_t> sizes(table.size());
  for (uint32_t index = 0; index < table.size(); ++index) sizes[index] = table.info(index).size;
  return sizes;
}

void SimulatedSession::note_lost(uint32_t index) {
  if (!is_beyond_tolerance(client_.cluster, log(), index)) {
    client_.lost_within_tolerance[name_].insert(index);
  }
}

SimulatedSession::Call SimulatedSession::begin(const char* kind, load::Reason reason,
                                               size_t bytes) {
  Call call{kind, reason.due, bytes};
  const bool sampled =
      mix(sampling_seed_, to_ns(reason.due)) % client_.cluster.calls_per_sample == 0;
  if (sampled || reason.name != std::string_view("load")) record(call, reason.name);
  return call;
}

void SimulatedSession::record(Call& call, const char* reason) {
  call.id = client_.history.call(
      client_.now(), call.kind, name_,
      fmt::format(R"(,"for":"{}","due":{},"bytes":{})", reason, to_ns(call.due), call.bytes));
}

void SimulatedSession::end(Call call, const Status& status, const std::string& keys) {
  if (call.id == 0 && !status) record(call, "unsampled");
  if (call.id != 0) client_.history.answer(client_.now(), call.id, keys + History::keys_of(status));
}

}  // namespace shardkeep::fleet
