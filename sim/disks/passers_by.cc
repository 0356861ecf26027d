#include "sim/disks/passers_by.h"

#include <fmt/format.h>

#include "sim/world/random.h"

namespace shardkeep::sim::disks {
namespace {

std::string name_for(int number) { return fmt::format("p{}", number); }

}  // namespace

void PassersBy::work() {
  is_idle_ = !stage_.is_working || !stage_.violation.empty();
  if (is_idle_) return;
  visitors_.empty() || chance(random_, 0.4) ? create() : resume(one_of(random_, visitors_));
}

void PassersBy::go_on() {
  world_.scheduler().post(spread(random_, 10ms, 10s), [this] { work(); });
}

void PassersBy::look_at(Visitor& visitor) {
  const bool has_gone = !stage_.cluster.manifest(visitor.name);
  if (visitor.has_gone && !has_gone) stage_.fail("wrong: " + visitor.name + " has come back");
  if (has_gone && world_.now() < visitor.used_at + visitor.safe_for)
    stage_.fail("lost: " + visitor.name + " has gone early");
  if (has_gone && !std::exchange(visitor.has_gone, true))
    world_.counters().add(visitor.expires ? "sim.expired_on_disks" : "sim.evicted_from_disks");
}

// A call may hear of a deletion before etcd has it.
void PassersBy::judge(Visitor& visitor, const Error& error) {
  world_.trace().say("CALL {}: {}", visitor.name, error.message);
  const bool is_safe = world_.now() < visitor.used_at + visitor.safe_for;
  if (error.code == ErrorCode::kLost || (error.code == ErrorCode::kNotFound && is_safe))
    stage_.fail(fmt::format("lost: {} says {}", visitor.name, error.message));
}

void PassersBy::create() {
  for (Visitor& visitor : visitors_) look_at(visitor);
  const wire::ClusterSettings settings = stage_.cluster.settings();
  const auto ttl = 1ms * between(random_, 2000, 60'000);
  Visitor visitor{.name = name_for(names_made_++),
                  .expires = chance(random_, 0.3),
                  .used_at = world_.now(),
                  .text = std::make_shared<std::string>()};
  visitor.safe_for =
      visitor.expires ? ttl : std::chrono::milliseconds(settings.repair().min_idle_ms());
  // The smallest go into the disks' indexes.
  const size_t size = one_of<size_t>(random_, {1900, 10'000, 20'000}) * settings.max_k();
  while (visitor.text->size() < size) *visitor.text += visitor.name;
  const CreateOptions options{.ttl = visitor.expires ? ttl : 0ms, .evictable = !visitor.expires};
  client_.create(visitor.name, options, kScriptTimeout, [=, this](const Result<HandlePtr>& handle) {
    handle ? append(visitors_.emplace_back(visitor), *handle, between(random_, 1, 15)) : go_on();
  });
}

void PassersBy::append(Visitor& visitor, const std::weak_ptr<Handle>& handle, int count) {
  if (count == 0) return close(handle);
  const Change change{.kind = Change::Kind::kAppend,
                      .data = std::as_bytes(std::span(*visitor.text)),
                      .critical = true,
                      .keep_alive = visitor.text};
  const auto on_written = [=, this, &visitor, began = world_.now()](const Result<uint32_t>& index) {
    if (!index) return judge(visitor, index.error()), close(handle);
    visitor.used_at = began;
    ++visitor.acknowledged;
    append(visitor, handle, count - 1);
  };
  handle.lock()->change(change, kScriptTimeout, on_written);
}

void PassersBy::resume(Visitor& visitor) {
  look_at(visitor);
  const auto on_resumed = [this, &visitor, began = world_.now()](const Result<HandlePtr>& handle) {
    if (!handle) return judge(visitor, handle.error()), go_on();
    if (visitor.has_gone) stage_.fail("wrong: " + visitor.name + " is resumed after it has gone");
    if ((*handle)->log().table().size() < visitor.acknowledged)
      stage_.fail("wrong: " + visitor.name + " is shorter");
    visitor.used_at = began;
    read_from(0, visitor, *handle);
  };
  client_.resume(visitor.name, kScriptTimeout, on_resumed);
}

void PassersBy::read_from(uint32_t index, Visitor& visitor, const std::weak_ptr<Handle>& handle) {
  if (index >= handle.lock()->log().table().size()) return close(handle);
  handle.lock()->read(index, {}, kScriptTimeout, [=, this, &visitor](const Result<Block>& block) {
    if (!block) return judge(visitor, block.error()), close(handle);
    if (!std::ranges::equal(block->data, std::as_bytes(std::span(*visitor.text))))
      stage_.fail("wrong: " + visitor.name + " has other bytes");
    read_from(index + 1, visitor, handle);
  });
}

void PassersBy::close(const std::weak_ptr<Handle>& handle) {
  client_.close(handle.lock());
  go_on();
}

void PassersBy::check_that_all_leave() {
  world_.run_until([this] { return is_idle_; });
  const Duration deadline = world_.now() + 10min;
  for (Visitor& visitor : visitors_) {
    for (look_at(visitor); visitor.expires && !visitor.has_gone; look_at(visitor)) {
      if (world_.now() > deadline) return stage_.fail("hang: " + visitor.name + " never expires");
      world_.run_for(1s);
    }
  }
  // A create that was in doubt may have made one too.
  for (int number = 0; number < names_made_; ++number) {
    const Status removed = ScriptedSession::remove(client_, name_for(number)).wait();
    if (!removed && !removed.is(ErrorCode::kNotFound))
      return stage_.fail("hang: a deletion says " + removed.error().message);
  }
}

}  // namespace shardkeep::sim::disks
