#include "standby.h"

namespace shardkeep::load {
namespace {

constexpr int kReadsAtOnce = 8;
constexpr std::chrono::milliseconds kWaitFor{5000};

}  // namespace

// A standby that fails leaves more for the takeover to fetch, and that is all.
Standby::Standby(RealBackend& backend, const std::string& name, uint32_t largest_block_bytes)
    : backend_(backend), largest_block_bytes_(largest_block_bytes) {
  backend.client->open_async(name, {}, backend.on_answer<Session>([this](auto opened, Time) {
    if (!opened) return;
    reader_ = *opened;
    catch_up();
  }));
}

void Standby::follow() {
  if (!is_following_ || backend_.now() >= backend_.end) return;
  waiting_ = reader_->await_changes_async(
      kWaitFor, backend_.on_answer<std::optional<Changes>>([this](const auto& changes, Time) {
        if (changes) *changes ? catch_up() : follow();
      }));
}

void Standby::catch_up() {
  if (!is_following_) return;
  const auto then = [this](const Status&) { follow(); };
  fetch_more(std::make_shared<Fetch>(Fetch{*reader_, keep_only_current(*reader_), then}));
}

// Returns the critical blocks that are missing.
std::deque<uint32_t> Standby::keep_only_current(const Session& session) {
  std::map<uint32_t, Held> current;
  std::deque<uint32_t> missing;
  for (const BlockInfo& block : blocks_of(session)) {
    if (!block.critical) continue;
    auto held = held_.extract(block.index);
    if (held && held.mapped().info.version == block.version) {
      current.insert(std::move(held));
    } else {
      missing.push_back(block.index);
    }
  }
  held_ = std::move(current);
  return missing;
}

void Standby::fetch_more(const std::shared_ptr<Fetch>& fetch) {
  if (fetch->indexes.empty() && fetch->reading == 0) return fetch->done(fetch->outcome);
  for (; !fetch->indexes.empty() && fetch->reading < kReadsAtOnce; fetch->indexes.pop_front()) {
    ++fetch->reading;
    const Buffer buffer = backend_.buffers.take(largest_block_bytes_);
    const auto on_block = [=, this, is_ahead = is_following_](const Result<Block>& block, Time) {
      --fetch->reading;
      if (is_ahead && !is_following_) return;  // The new owner reads it again.
      if (block) {
        held_[block->info.index] = {buffer, block->info, identify(block->data)};
        backend_.bytes_read += block->data.size();
      } else {
        fetch->outcome = block.error();
      }
      fetch_more(fetch);
    };
    fetch->from.read_into_async(fetch->indexes.front(), *buffer, {},
                                backend_.on_answer<Block>(on_block));
  }
}

OwnedSession::StreamRunner Standby::hand_over(OpenSession owner) {
  is_following_ = false;
  waiting_.cancel();
  const CallId call =
      backend_.history.call("stream", {{"handle", owner.id}, {"which", "critical"}});
  return [=, this, missing = keep_only_current(owner.session)](const std::function<void()>& done) {
    const auto record = [=, this](const Status& outcome) {
      const Time now = backend_.now();
      for (const auto& [index, held] : std::exchange(held_, {})) {
        backend_.history.note(
            now,
            {{"of", call}, {"index", index}, {"bytes", held.info.size}, {"content", held.content}});
      }
      backend_.record(call, outcome, now);
      backend_.at(now, done);
    };
    fetch_more(std::make_shared<Fetch>(Fetch{owner.session, missing, record}));
  };
}

}  // namespace shardkeep::load
