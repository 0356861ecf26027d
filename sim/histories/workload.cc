// The calls of a history. Each session makes one at a time, so its state is nearly always known.
#include "sim/campaign/finality.h"
#include "sim/campaign/redundancy.h"
#include "sim/histories/history.h"

namespace shardkeep::sim::histories {

void History::work(Session& session) {
  if (!working_ || session.calls_left-- <= 0) return;
  cluster_.world().scheduler().post(
      spread(random_, 1ms, think_), [this, &session, began_in = era_] {
        if (!working_ || began_in != era_) return;
        if (!session.manifest) return create(session);
        if (std::exchange(session.end_called_lost, false) && recovers_ && chance(random_, 0.5))
          return recover(session);
        if (deletes_ && chance(random_, 0.01)) return remove(session);
        if (!session.deposed.expired() && session.is_deposed && chance(random_, 0.05))
          return use_deposed(session);
        if (has_readers_ && session.shortest > 0 && chance(random_, 0.2))
          return read_elsewhere(session);
        if (session.handle.expired() || chance(random_, 0.07))
          return resume(session, [this, &session] { work(session); });
        const uint32_t size = session.blocks.size(), index = random_.below(std::max(size, 1U));
        const int draw = size == 0 ? 0 : between(random_, 0, 19);
        if (draw < 7 && size < most_blocks_) return write(session, Change::Kind::kAppend, size);
        if (draw < 10 && overwrites_) return write(session, Change::Kind::kOverwrite, index);
        if (draw == 10 && overwrites_)
          return write(session, Change::Kind::kTruncate, std::max(index, size * 3 / 4));
        if (draw == 11) return write(session, Change::Kind::kDemote, index);
        read(session, index, [this, &session] { work(session); });
      });
}

void History::drop_handle(Session& session) {
  if (const HandlePtr handle = std::exchange(session.handle, {}).lock())
    session.client->close(handle);
}

void History::create(Session& session) {
  drop_handle(session);
  session.client->create(session.name, session.options, kScriptTimeout,
                         [this, &session, began = now()](auto handle) {
                           say("{} create: {}", session.name, outcome(handle));
                           if (!handle && is_a_hang(session, handle.error(), began, true))
                             fail("verdict", "create {}: {}", session.name, outcome(handle));
                           if (handle) session.handle = *handle, session.used_at = began;
                           work(session);
                         });
}

void History::use_deposed(Session& session) {
  const auto done = [this, &session](const auto& result) {
    say("{} through a deposed handle: {}", session.name, outcome(result));
    if (result) fail("wrong", "a deposed owner of {} is served", session.name);
    cluster_.world().scheduler().post(0s, [&session] {
      if (!session.deposed.expired()) session.client->close(session.deposed.lock());
    });
    work(session);
  };
  Handle& handle = *session.deposed.lock();
  chance(random_, 0.5) ? handle.read(0, {}, kScriptTimeout, done)
                       : handle.change({}, kScriptTimeout, done);
}

void History::remove(Session& session) {
  drop_handle(session);
  session.may_be_deleted = true;
  session.client->remove(session.name, {}, kScriptTimeout,
                         [this, &session, began = now()](auto result) {
                           say("{} remove: {}", session.name, outcome(result));
                           if (!result && is_a_hang(session, result.error(), began, true))
                             fail("verdict", "remove {}: {}", session.name, outcome(result));
                           work(session);
                         });
}

void History::recover(Session& session) {
  drop_handle(session);
  session.client->recover(session.name, {}, kScriptTimeout,
                          [this, &session, began = now()](auto result) {
                            say("{} recover: {}", session.name, outcome(result));
                            if (!result && is_a_hang(session, result.error(), began, true))
                              fail("verdict", "recover {}: {}", session.name, outcome(result));
                            if (result.is(ErrorCode::kLostForNow) && gives_up_) forget_nodes(true);
                            work(session);
                          });
}

void History::resume(Session& session, std::function<void()> then) {
  if (!session.handle.expired() && session.deposed.expired() && chance(random_, 0.5))
    session.deposed = std::exchange(session.handle, {}), session.is_deposed = false;
  drop_handle(session);
  if (chance(random_, 0.15)) session.client->restart(), session.knows_only_its_seeds = true;
  const auto on_listed = [=, this, &session, began = now(), life = session.life,
                          began_in = era_](const Status& status) {
    if (began_in != era_) return;
    say("{} resume: {}", session.name, outcome(status));
    session.knows_only_its_seeds &= status.is(ErrorCode::kUnavailable);
    if (life == session.life && !status)
      judge_error(session, "a resume", status.error(), began, {});
    if (life != session.life || !status) return drop_handle(session), then();
    if (session.is_rolled_back) fail("wrong", "{} opens before its recovery", session.name);
    if (session.end_called_lost_for_good)
      fail("returned", "{}'s end was lost for good, and is back", session.name);
    const size_t size = session.handle.lock()->log().table().size();
    if (session.recovered) {  // Each block must be what it was in some state of that length.
      session.blocks.assign(size, {.excused = true});
      for (const auto& state : session.states) {
        for (uint32_t i = 0; i < size && state.size() == size; ++i)
          session.blocks[i].texts.insert(state[i].texts.begin(), state[i].texts.end());
      }
      session.states.push_back(session.blocks);
    }
    if (size < session.shortest || size > session.blocks.size())
      fail("wrong", "{} has {} blocks, not {} to {}", session.name, size, session.shortest,
           session.blocks.size());
    session.blocks.resize(session.shortest = size);
    session.recovered = session.end_called_lost_for_good = false;
    session.used_at = began;
    session.is_deposed = true;
    then();
  };
  session.client->resume(session.name, kScriptTimeout, [this, &session, on_listed](auto handle) {
    if (handle) session.handle = *handle;
    cluster_.world().scheduler().post(0s,
                                      [=] { on_listed(handle ? Status(Ok{}) : handle.error()); });
  });
}

void History::write(Session& session, Change::Kind kind, uint32_t index) {
  const bool has_data = kind == Change::Kind::kAppend || kind == Change::Kind::kOverwrite;
  const auto text = std::make_shared<std::string>();
  if (has_data && !(empty_blocks_ && chance(random_, 0.1)))
    *text = fmt::format("{}{}", ++texts_made_, std::string(random_.below(largest_block_), '.'));
  Change change{
      .kind = kind, .index = index, .data = std::as_bytes(std::span(*text)), .keep_alive = text};
  if (has_data && chance(random_, critical_share_)) change.critical = true;
  const bool pins =
      change.critical == true || (index < session.blocks.size() && session.blocks[index].is_pinned);
  if (kind == Change::Kind::kDemote) session.blocks[index].is_pinned = false;
  const std::vector<Block> before = session.blocks;
  if (kind == Change::Kind::kAppend) session.blocks.emplace_back();
  if (has_data) session.blocks[index].texts.insert(*text);
  if (kind == Change::Kind::kTruncate) session.shortest = index;
  session.states.emplace_back(
      session.blocks.begin(),
      session.blocks.begin() + (kind == Change::Kind::kTruncate ? index : session.blocks.size()));
  const auto done = [=, this, &session, began = now(),
                     life = session.life](const Result<uint32_t>& result) {
    say("{} {} {} ({} bytes): {}", session.name,
        std::array{"append", "overwrite", "truncate", "demote"}[int(kind)], index, text->size(),
        outcome(result));
    if (life != session.life) return drop_handle(session), work(session);
    if (result) {
      if (kind != Change::Kind::kDemote && index < before.size() + has_data)
        session.used_at = began;
      if (has_data) session.blocks[index] = {.texts = {*text}, .is_pinned = pins};
      if (kind == Change::Kind::kTruncate) session.blocks.resize(index);
      session.shortest = session.blocks.size();
    } else if (result.is(ErrorCode::kInDoubt)) {
      if (has_data) session.blocks[index].called_lost_at.reset();
      drop_handle(session);
    } else {
      if (has_data && index < before.size()) session.blocks[index].texts = before[index].texts;
      session.blocks.resize(session.shortest = before.size());
    }
    if (last_destruction_ >= began) excuse(session);
    if (!result)
      judge_error(session, kind == Change::Kind::kTruncate ? "a truncation" : "a write",
                  result.error(), began, {});
    work(session);
  };
  session.handle.lock()->change(std::move(change), kScriptTimeout, done);
}

void History::read_elsewhere(Session& session) {
  if (!session.reader.expired() && session.life_of_reader != session.life)
    session.client->close(session.reader.lock());
  if (!session.reader.expired())
    return read(
        session, random_.below(session.shortest), [this, &session] { work(session); }, true);
  session.life_of_reader = session.life;
  session.client->open(session.name, {}, kScriptTimeout, [this, &session](auto handle) {
    if (handle) session.reader = *handle;
    work(session);
  });
}

void History::read(Session& session, uint32_t index, std::function<void()> then, bool elsewhere) {
  const auto done = [=, this, &session, began = now(), life = session.life](const auto& got) {
    say("{} read {}{}: {}", session.name, index, elsewhere ? " elsewhere" : "", outcome(got));
    if (life != session.life) return drop_handle(session), then();
    const auto handle = (elsewhere ? session.reader : session.handle).lock();
    // A rolled-back etcd names holders that may have been replaced since.
    if (got.is(ErrorCode::kLost) && !got.error().lost_blocks.empty() && handle &&
        !session.is_rolled_back) {
      const std::string way_back = find_way_back(cluster_, handle->log(), index, began);
      if (!way_back.empty()) fail("returned", "{}: {}", session.name, way_back);
    }
    if (!got) return judge_error(session, "a read", got.error(), began, index), then();
    const std::string text(reinterpret_cast<const char*>(got->data.data()), got->data.size());
    Block& block = session.blocks[index];
    if (!block.texts.contains(text))
      fail("wrong", "block {} of {} is '{:.8}'", index, session.name, text);
    const uint64_t version = got->info.version;
    const size_t digest = std::hash<std::string>()(text);
    if (digests_by_version_.try_emplace(version, digest).first->second != digest)
      fail("wrong", "block {} of {} has the version of other bytes", index, session.name);
    if (!text.empty() && versions_by_digest_.try_emplace(digest, version).first->second != version)
      fail("wrong", "block {} of {} has changed its version", index, session.name);
    if (block.is_pinned && !got->info.critical)
      fail("wrong", "block {} of {} has become bulk", index, session.name);
    const auto lost_at = std::exchange(block.called_lost_at, {});
    if (lost_at && !was_rolled_back(cluster_, *lost_at))
      fail("returned", "block {} of {} was lost for good, and is back", index, session.name);
    if (!elsewhere) block.texts = {text};
    if (block.excused) excuse(session);
    then();
  };
  (elsewhere ? session.reader : session.handle).lock()->read(index, {}, kScriptTimeout, done);
}

void History::on_manifest(const wire::Manifest& manifest) {
  Session& session = *std::ranges::find(sessions_, manifest.name(), &Session::name);
  if (session.is_rolled_back) return on_rolled_back_manifest(session, manifest);
  if (session.manifest && session.manifest->recoveries() != manifest.recoveries()) {
    if (!session.end_excused && !session.recovered)
      fail("lost", "{} is recovered without need", session.name);
    const size_t kept = manifest.recovered_blocks();
    if (manifest.recoveries_were_exact() && !session.recovered && !session.is_rolled_back &&
        (kept < session.shortest || kept > session.blocks.size()))
      fail("wrong", "an exact recovery of {} keeps {} blocks", session.name, kept);
    reset(session), session.recovered = true;
    session.manifest.reset();
  }
  if (session.manifest && open_extent(*session.manifest).id() != open_extent(manifest).id() &&
      on_calm_nodes(session, now() - 5s).spare_votes < 0) {
    session.rescued_at = now();
  }
  const bool is_new = !std::exchange(session.manifest, manifest);
  if (is_new) excuse(session);
  consider_a_backup();
  if (options_.tells_story) say("{} is now {}", session.name, describe(manifest));
  if (shares_a_rack(cluster_, manifest))
    fail("wrong", "two slots of {} are in one rack", session.name);
  if (!injecting_ || !chance(random_, strikes_at_changes_) || strikes_left_-- <= 0) return;
  cluster_.world().scheduler().post(spread(random_, 100us, 1s),
                                    [this] { injecting_ ? inject() : void(); });
}

void History::on_deleted(Session& session) {
  say("{} is deleted", session.name);
  if (session.is_rolled_back && !session.may_be_deleted)
    fail("wrong", "{} is discarded before its recovery", session.name);
  if (!std::exchange(session.may_be_deleted, false) && session.manifest &&
      (session.options.ttl == 0s || now() < session.used_at + session.options.ttl))
    fail("wrong", "{} has expired early", session.name);
  reset(session);
  session.manifest.reset();
  session.recovered = session.has_met_a_forget = false;
}

void History::reset(Session& session) {
  ++session.life;
  session.blocks.clear();
  session.shortest = 0;
  session.end_excused = session.is_rolled_back = session.end_called_lost_for_good = false;
  cluster_.world().scheduler().post(0s, [this, &session] { drop_handle(session); });
}

}  // namespace shardkeep::sim::histories
