#include "sim/disks/user.h"

#include <fmt/format.h>

#include "sim/disks/images.h"
#include "sim/world/random.h"

namespace shardkeep::sim::disks {
namespace {

// As long as the guarantees allow after a partition.
constexpr Duration kTimeToComeBack = 20s;

}  // namespace

void Stage::fail(const std::string& why) {
  cluster.world().trace().say("VIOLATION {}", why);
  if (violation.empty()) violation = why;
}

void Stage::note_fault(const Host& host, Duration length) {
  faulty_until[&host] = std::max(faulty_until[&host], cluster.world().now() + length);
}

bool Stage::excuses_a_failure(const Host& client, Duration since) {
  const auto was_faulty = [&](const Host& host) {
    const auto fault = faulty_until.find(&host);
    return fault != faulty_until.end() && fault->second + kTimeToComeBack >= since;
  };
  const auto nodes =
      std::ranges::count_if(cluster.nodes(), [&](Node& node) { return was_faulty(node.host()); });
  const auto tolerance = static_cast<int>(cluster.settings().tolerance());
  return !has_room || was_faulty(client) || was_faulty(cluster.etcd().host(0)) ||
         nodes > (is_all_critical ? tolerance : std::max(1, tolerance - 1));
}

User::User(Stage& stage, std::string name)
    : stage_(stage), name_(std::move(name)), client_(&stage.cluster.client("of-" + name_)) {}

void User::work() {
  is_idle_ = !stage_.is_working || !stage_.violation.empty();
  if (is_idle_) return;
  began_ = stage_.cluster.world().now();
  Random& random = stage_.random;
  if (must_remove_ || (!states_.empty() && chance(random, 0.005))) return remove();
  if (states_.empty()) return create();
  if (chance(random, must_resume_ ? 0.3 : 0.05)) return observe();
  if (claim_ && chance(random, 0.05)) return find_by_owner();
  if (must_resume_ || owner_.expired() || chance(random, 0.05)) return resume();
  if (!deposed_.expired() && chance(random, 0.3)) return use_deposed();
  if (chance(random, 0.1)) return read_all(owner_.lock(), [this](bool) { go_on(); });
  write_pipeline();
}

void User::go_on() {
  stage_.cluster.world().scheduler().post(spread(stage_.random, 1ms, 3s), [this] { work(); });
}

// No fault of a run goes beyond what the disks tolerate.
void User::judge(const Error& error, const char* call) {
  stage_.cluster.world().trace().say("CALL {} {}: {}", name_, call, error.message);
  if (error.code == ErrorCode::kLost || error.code == ErrorCode::kNotFound) {
    stage_.fail(fmt::format("lost: {} of {} says {}", call, name_, error.message));
  }
  // Only the latest owner and readers get here, and no power cut fences those.
  if (error.code == ErrorCode::kFenced)
    stage_.fail(fmt::format("wrong: {} of {} says {}", call, name_, error.message));
  if (!stage_.excuses_a_failure(client_->host(), began_)) {
    stage_.fail(
        fmt::format("hang: within the tolerance, {} of {} says {}", call, name_, error.message));
  }
}

// A create in doubt may take effect at any time, so it is repeated until the session exists.
void User::create() {
  const CreateOptions options{.critical_last = one_of<uint32_t>(stage_.random, {0, 2})};
  client_->create(name_, options, kScriptTimeout, [this](const Result<HandlePtr>& handle) {
    if (handle || handle.is(ErrorCode::kExists)) states_ = {{}};
    if (handle) owner_ = *handle;
    must_resume_ = !handle;
    go_on();
  });
}

void User::remove() {
  claim_.reset();
  client_->remove(name_, {}, kScriptTimeout, [this](const Status& removed) {
    if (!removed && !must_remove_) judge(removed.error(), "a deletion");
    must_remove_ = !removed && !removed.is(ErrorCode::kNotFound);
    if (!must_remove_ && stage_.cluster.manifest(name_))
      stage_.fail("wrong: a deleted session stays");
    if (!must_remove_) states_.clear();
    go_on();
  });
}

void User::resume() {
  must_resume_ = true;
  const std::optional<Claim> last = std::exchange(claim_, std::nullopt);
  const auto call = claims_.begin(fmt::format("{}.{}", name_, claims_.labels_given().size()),
                                  last ? std::optional(last->generation) : std::nullopt);
  const ResumeOptions options{call.label, call.if_generation};
  client_->claim(name_, options, kScriptTimeout, [this, call](const Result<HandlePtr>& handle) {
    if (handle.is(ErrorCode::kConflict)) judge_claim("its generation has changed by itself");
    if (!handle) return judge(handle.error(), "a resume"), go_on();
    claim_ = {name_, call.label, (*handle)->generation()};
    judge_claim(claims_.won(call, claim_->generation, (*handle)->label()));
    if (const HandlePtr older = deposed_.lock()) client_->close(older);
    deposed_ = std::exchange(owner_, *handle);
    read_all(*handle, [this](bool has_read) {
      if (has_read) states_.resize(1);
      must_resume_ = !has_read;
      go_on();
    });
  });
}

void User::judge_claim(const std::string& wrong) {
  if (!wrong.empty()) stage_.fail(fmt::format("wrong: of a call on {}, {}", name_, wrong));
}

void User::find_by_owner() {
  client_->owned_by(claims_.labels_given(), kScriptTimeout, [this](const auto& found) {
    if (found && *found != std::vector{*claim_}) judge_claim("owned_by has not found its owner");
    if (!found) judge(found.error(), "owned_by");
    go_on();
  });
}

void User::observe() {
  Client& reader = stage_.cluster.client("reader");
  reader.open(name_, {}, kScriptTimeout, [this, &reader](const Result<HandlePtr>& handle) {
    if (!handle) return judge(handle.error(), "an open"), go_on();
    if (claim_ && claim_ != Claim{name_, (*handle)->label(), (*handle)->generation()})
      judge_claim("its owner or its generation has changed by itself");
    read_all(*handle, [this, &reader, weak = std::weak_ptr(*handle)](bool) {
      reader.close(weak.lock());
      go_on();
    });
  });
}

void User::use_deposed() {
  Texts ignored;
  deposed_.lock()->change(draw_change(ignored), 5s, [this](const Result<uint32_t>& written) {
    if (written) stage_.fail("wrong: a deposed owner of " + name_ + " has written");
    go_on();
  });
}

std::string User::draw_text() {
  const std::string word = fmt::format("{}.{} ", name_, ++texts_made_);
  std::string text;
  for (const size_t size = between(stage_.random, 1, stage_.largest_block); text.size() < size;)
    text += word;
  return text;
}

Change User::draw_change(Texts& state) {
  Random& random = stage_.random;
  const auto index = static_cast<uint32_t>(random.below(std::max<size_t>(state.size(), 1)));
  if (state.size() > 12 || (!state.empty() && chance(random, 0.05))) {
    state.resize(index);
    return {.kind = Change::Kind::kTruncate, .index = index};
  }
  if (!state.empty() && chance(random, 0.05) && !stage_.is_all_critical)
    return {.kind = Change::Kind::kDemote, .index = index};
  if (chance(random, 0.2)) {
    TextCommit commit = TextCommit::draw(random, state, [this] { return draw_text(); });
    commit.critical = chance(random, 0.5) || stage_.is_all_critical;
    return commit.change();
  }
  const auto text = std::make_shared<std::string>(draw_text());
  const bool overwrites = !state.empty() && chance(random, 0.3);
  (overwrites ? state[index] : state.emplace_back()) = *text;
  return {.kind = overwrites ? Change::Kind::kOverwrite : Change::Kind::kAppend,
          .index = overwrites ? index : 0,
          .data = std::as_bytes(std::span(*text)),
          .critical = chance(random, 0.5) || stage_.is_all_critical,
          .keep_alive = text};
}

void User::write_pipeline() {
  const int writes = one_of(stage_.random, {1, 1, 2, 6});
  const auto left = std::make_shared<int>(writes);
  Texts state = states_.front();
  const bool was_mixed = stage_.is_mixed;
  for (int i = 0; i < writes; ++i) {
    const Change change = draw_change(state);
    owner_.lock()->change(change, kScriptTimeout, [=, this](const Result<uint32_t>& index) {
      if (index) {
        stage_.cluster.world().counters().add("sim.writes_acknowledged");
        // A truncation may be answered after later writes, since it waits for the window's parity.
        if (i >= newest_acknowledged_) states_.front() = state;
        newest_acknowledged_ = std::max(newest_acknowledged_, i);
        if (i == writes - 1 && !was_mixed) check_disks(owner_.lock()->log(), change, *index);
      } else {
        judge(index.error(), "a write");
        if (index.is(ErrorCode::kInDoubt)) states_.push_back(state);
        must_resume_ = true;
      }
      if (--*left == 0) newest_acknowledged_ = 0, go_on();
    });
  }
}

// The disks alone must suffice for what has just been acknowledged.
void User::check_disks(const Log& log, const Change& change, uint32_t result) {
  Cluster& cluster = stage_.cluster;
  const wire::Extent& open = open_extent(log.manifest());
  const bool is_sealed = open_extent(cluster.manifest(name_).value()).position() > open.position();
  const int marks = slots_with_mark(cluster, ExtentId{open.id()}, log.mark());
  if (!is_sealed && log.mark().has_last_run() && marks + stage_.fragile_disks < majority_of(open)) {
    stage_.fail(fmt::format("unflushed: a write of {} has its mark on {} disks", name_, marks));
  }
  const std::span<const Change> records = change.records();
  for (size_t i = 0; i < records.size(); ++i) {
    const bool is_append = records[i].kind == Change::Kind::kAppend;
    const uint32_t in_a_commit = is_append ? result - (records.size() - i) : records[i].index;
    check_fragments(log, records[i], change.kind == Change::Kind::kCommit ? in_a_commit : result);
  }
}

void User::check_fragments(const Log& log, const Change& change, uint32_t index) {
  if (change.data.empty()) return;
  Cluster& cluster = stage_.cluster;
  const Version& version = *log.table().version(index);
  const wire::Code& code = find_extent(log.manifest(), version.extent)->code();
  const int fragments = slots_with_fragment(cluster, version);
  if (std::cmp_less(fragments + stage_.fragile_disks,
                    code.k() + (change.critical == true ? code.tolerance() : code.bulk_parity()))) {
    stage_.fail(fmt::format("unflushed: block {} of {} is on {} disks", index, name_, fragments));
  }
}

void User::read_all(const HandlePtr& handle, std::function<void(bool)> done) {
  struct Reading {
    Texts texts;
    size_t left = texts.size() + 1;
    bool is_whole = true;
  };
  const auto reading = std::make_shared<Reading>(Reading{Texts(handle->log().table().size())});
  // A write in doubt may take effect under a read-only handle, which then reads two states.
  const auto has_moved = [weak = std::weak_ptr(handle), end = handle->log().end()] {
    return weak.lock()->is_read_only() && weak.lock()->log().end() != end;
  };
  const auto count_one = [this, reading, has_moved, done = std::move(done)] {
    if (--reading->left > 0) return;
    if (!reading->is_whole || has_moved()) return done(false);
    const auto found = std::ranges::find(states_, reading->texts);
    if (found == states_.end()) {
      stage_.fail(fmt::format("wrong: the {} blocks of {} are no state that it may be in",
                              reading->texts.size(), name_));
    } else {
      states_.erase(states_.begin(), found);
    }
    done(true);
  };
  for (uint32_t i = 0; i < reading->texts.size(); ++i) {
    handle->read(i, {}, kScriptTimeout, [=, this](const Result<Block>& block) {
      if (block) {
        reading->texts[i].assign(reinterpret_cast<const char*>(block->data.data()),
                                 block->data.size());
      } else {
        judge(block.error(), "a read");
        reading->is_whole = false;
      }
      count_one();
    });
  }
  count_one();
}

void User::check_that_all_is_there() {
  if (states_.empty() || must_remove_) return;
  const Future<ScriptedSession> resumed =
      ScriptedSession::resume(stage_.cluster.client("last"), name_);
  if (!resumed.ok()) {
    return stage_.fail(
        fmt::format("hang: a resume of {} says {}", name_, resumed.wait().error().message));
  }
  ScriptedSession session = *resumed;
  Texts texts = session.blocks();
  if (std::ranges::count(states_, texts) == 0) {
    return stage_.fail(fmt::format("wrong: {} ends as {:.12}", name_, fmt::join(texts, "|")));
  }
  if (!session.append(texts.emplace_back("the end")).ok())
    stage_.fail("hang: " + name_ + " takes no write");
  states_ = {texts};
  session.close();
}

void User::check_that_no_loss_is_silent() {
  if (states_.empty() || must_remove_) return;
  Client& client = stage_.cluster.client("last");
  if (!ScriptedSession::resume(client, name_).ok()) {
    const Future<Recovery> recovered(stage_.cluster.world());
    client.recover(name_, {}, kScriptTimeout, recovered.callback());
    if (!recovered.ok()) {
      return stage_.fail(
          fmt::format("hang: a recovery of {} says {}", name_, recovered.wait().error().message));
    }
  }
  if (!stage_.cluster.manifest(name_)->recoveries_were_exact()) {
    return stage_.cluster.world().counters().add("sim.losses_reported");
  }
  const Future<ScriptedSession> resumed = ScriptedSession::resume(client, name_);
  const auto is_right = [](const std::string& read, const std::string& written) {
    return read == written || read.starts_with("<lost");
  };
  if (!resumed.ok() || !std::ranges::equal((*resumed).blocks(), states_.front(), is_right)) {
    stage_.fail("wrong: " + name_ + " lacks writes, and does not say so");
  }
}

}  // namespace shardkeep::sim::disks
