#include "core/session/read/reader.h"

#include <fmt/format.h>

#include <memory>
#include <set>

#include "base/check.h"
#include "core/session/read/header_search.h"
#include "core/session/read/hold.h"
#include "core/session/read/loss_proof.h"

namespace shardkeep {

// One read. It fetches the fragments while the log is being confirmed, and returns the version that
// the table names after that. This is nearly always the version that it has been fetching.
class Reader::Read : public Fetch, Backlog::Call {
 public:
  Read(Reader& reader, ReadRequest request, Callback<Block> done)
      : reader_(reader),
        log_(reader.log_),
        request_(std::move(request)),
        waiting_since_(reader.context_.runtime.clock.now()),
        done_(std::move(done)) {
    if (request_.earlier) waiting_since_ = request_.earlier->waiting_since;
    if (!request_.timeout) {
      begin();
      return;
    }
    const Table& table = log_.table();
    const bool is_critical = request_.index < table.size() && table.is_critical(request_.index);
    const bool is_taken =
        reader.context_.flows.of(request_.priority).enqueue(*this, is_critical, *request_.timeout);
    if (is_taken && !is_waiting()) return;
    step_ = reader.context_.runtime.clock.after(is_taken ? *request_.timeout / 16 * 15 : Duration{},
                                                [this] { refuse(); });
  }

  void hurry() override {
    waiting_since_ = Time::min();
    if (gather_) gather_->hurry();
  }

 private:
  void on_turn() override { begin(); }

  void begin() {
    const Version* version = log_.certain_version(request_.index);
    if (version && !is_too_new() && !request_.is_for_a_move) fetch(*version);
    if (request_.confirmed && gather_) {
      confirmed_ = true;
    } else if (request_.confirmed) {
      step_ = reader_.context_.runtime.clock.after({}, [this] { on_confirmed(); });
    } else {
      confirm([this] { on_confirmed(); });
    }
  }

  void refuse() {
    leave_queue();
    reader_.context_.runtime.counters.add("read.shed");
    end(Error{.code = ErrorCode::kUnavailable,
              .message = "this process is overloaded: it asks for reads faster than they can be "
                         "served, so ask for fewer at a time",
              .overloaded = true});
  }

  void confirm(std::function<void()> then) {
    confirmed_ = false;
    step_ = reader_.confirm([this, then = std::move(then)](const Status& status) {
      status ? then() : end(status.error());
    });
  }

  void on_confirmed() {
    if (request_.index >= log_.table().size()) {
      return end(no_such_block(request_.index, log_.table().size()));
    }
    const Version* version = log_.certain_version(request_.index);
    if (!version) return resolve_gaps();
    if (is_too_new()) return end(changed_error(request_.index));
    if (is_overtaken_by(*version) && is_time_for_a_hold()) return hold_and_confirm(version->place);
    confirmed_ = true;
    if (!is_going_well(*version) && !is_under_way(*version)) fetch(*version);
    if (fetched_) on_fetched();
  }

  bool is_too_new() const {
    const std::optional<LogPlace>* end = request_.written_before;
    return end && *end && log_.table().origin(request_.index) >= **end;
  }

  // Whether the version that it was fetching has been freed too soon, as the next may be too.
  bool is_overtaken_by(const Version& version) const {
    return version_ && version_->place != version.place &&
           (is_short_ || (fetched_ && fetched_->is_loss()));
  }

  // A read that was merely held up is overtaken once, and a hold costs three messages to each node.
  bool is_time_for_a_hold() {
    Context& context = reader_.context_;
    const auto messages = static_cast<int>(3 * sources_->size());
    return std::exchange(was_overtaken_, true) &&
           context.peers.may_react(messages, context.runtime.clock.now() - began_);
  }

  void hold_and_confirm(LogPlace from) {
    stop_fetching();
    version_.reset();
    hold_.emplace(reader_.context_, log_, from);
    confirm([this] {
      hold_->add_new_nodes();
      const Version* version = log_.certain_version(request_.index);
      if (version)
        hold_->narrow(version->place, {version->place.position, version->place.number + 1});
      on_confirmed();
    });
  }

  bool is_under_way(const Version& version) const {
    if (!version_ || version_->place != version.place) return false;
    if (fetched_ && fetched_->ok()) return true;
    const auto& pass = log_.pass(version.extent);  // The key that signed it may have been retired.
    return *sources_ == *log_.sources(version.extent, asking_) &&
           (!pass || (pass_ && pass->signature() == pass_->signature()));
  }

  // Such a fetch is not restarted just because repair has named other holders.
  bool is_going_well(const Version& version) const {
    return version_ && version_->place == version.place && !fetched_ && !is_short_;
  }

  void stop_fetching() {
    gather_.reset();
    search_ = nullptr;
    reload_ = nullptr;
  }

  void fetch(const Version& version) {
    is_short_ = false;
    fetching_since_ = reader_.context_.runtime.clock.now();
    stop_fetching();
    fetched_.reset();
    is_proven_ = false;
    if (!version_ || version_->place != version.place) {
      wanted_since_ = fetching_since_;
      lacking_.clear();
    }
    version_ = version;
    if (version.size == 0) asking_ = WhomToAsk::kFormerHoldersToo;
    sources_ = log_.sources(version.extent, asking_);
    pass_ = log_.pass(version.extent);
    const wire::Extent* extent = find_extent(log_.manifest(), version.extent);
    if (!extent) {
      fetched_ = Error{ErrorCode::kLost, "its extent is gone"};
      is_proven_ = true;
      witnesses_.clear();
    } else if (const Status placed = place(); !placed) {
      fetched_ = placed;
    } else if (version.size == 0 && !log_.is_frozen()) {
      start_search(version);
    } else {
      start_gather(*extent, version);
    }
  }

  Status place() {
    wipe();  // The next version may be shorter, or be placed elsewhere.
    block_ = {};
    Result<Block> placed =
        place_block(reader_.context_, request_, log_.table().info(request_.index));
    if (!placed) return placed.error();
    block_ = *std::move(placed);
    return Ok{};
  }

  void start_gather(const wire::Extent& extent, const Version& version) {
    GatherPlan plan{
        .route = {.extent = version.extent,
                  .ballot = version.ballot,
                  .k = static_cast<int>(extent.code().k()),
                  .sources = sources_,
                  .likely = log_.likely_holders(version),
                  .priority = request_.priority,
                  .stream = request_.stream,
                  .shuffle = log_.shuffle()},
        .blocks = {{version.place.number, version.checksum, block_.data}},
        .lacking = &lacking_,
        .waiting_since = waiting_since_,
        .has_failed_its_checksum = request_.earlier && request_.earlier->has_failed_its_checksum,
        .shuns_relays = request_.earlier.has_value(),
        .forming = &reader_.convoys_,
        .on_short = [this] { find_new_holders(); },
        .is_awaited = [this](NodeId node) { return is_awaited(node); }};
    plan.route.pass = pass_;
    Context& context = reader_.context_;
    gather_.emplace(context.flows.of(request_.priority), context.relays, std::move(plan),
                    std::bind_front(&Read::on_gathered, this));
  }

  void start_search(const Version& version) {
    HeaderSearch search{.version = version,
                        .holders = *sources_,
                        .likely = log_.likely_holders(version),
                        .priority = request_.priority,
                        .pass = pass_,
                        .is_awaited = std::bind_front(&Read::is_awaited, this),
                        .on_short = [this] { find_new_holders(); }};
    search_ = search_for_header(reader_.context_.peers, std::move(search),
                                std::bind_front(&Read::on_gathered, this));
  }

  void on_gathered(Status status) {
    reload_ = nullptr;
    fetched_ = std::move(status);
    if (confirmed_) on_fetched();
  }

  // Reloads the mark and the holders without waiting for the old holders to time out. The version
  // may have been superseded and freed, or repair may have moved its fragments.
  void find_new_holders() {
    is_short_ = true;
    if (confirmed_) confirm([this] { on_confirmed(); });
    reload_ = reader_.holders_.join([this](const Result<Freshness>& status) {
      if (status.is(ErrorCode::kDenied)) return end(status.error());
      // A snapshot has no mark that would tell.
      if (log_.has_outlived_its_snapshot() ||
          (log_.is_of_a_snapshot() && status.is(ErrorCode::kNotFound))) {
        return end(no_such_snapshot());
      }
      if (status && confirmed_) confirm([this] { on_confirmed(); });
    });
  }

  void on_fetched() {
    check(confirmed_, "a read ends only under a confirmed mark");
    if (fetched_->ok()) return end(std::move(block_));
    if (!fetched_->is_loss()) return end(fetched_->error());
    // Check the mark first, because that needs no catalog and usually explains the failure.
    confirm([this] { is_still_wanted() ? make_sure_it_is_lost() : try_again(); });
  }

  // Either verdict needs the manifest and the mark, read again, to name the same record and
  // holders (R11).
  void make_sure_it_is_lost() {
    auto& holders = is_proven_ ? reader_.holders_after_a_proof_ : reader_.holders_;
    step_ = holders.join([this](const Result<Freshness>& reloaded) {
      confirm([this, reloaded] {
        if (!reloaded) return end(reloaded.error());
        if (!is_still_wanted()) return try_again();
        if (*reloaded == Freshness::kMaybeStale) return make_sure_it_is_lost();
        // Its proof is that for a missing header, which a handle that has seen it never seeks.
        if (search_) return end_with_loss(lost_for_now("no node that answers has its header"));
        if (is_proven_ || fetched_->is(ErrorCode::kLost) || !has_doubts()) return judge();
        doubt();
      });
    });
  }

  void doubt() {
    reader_.context_.runtime.counters.add("read.verdicts_doubted");
    fetch_again();
  }

  // What the gather has heard may be out of date, so all are asked once more. That stands between
  // two reads of the manifest, so that no slot can have moved to a node that was not asked.
  void judge() {
    std::vector<Source> witnesses = *log_.sources(version_->extent, WhomToAsk::kFormerHoldersToo);
    if (is_proven_ && witnesses == witnesses_) return conclude();
    witnesses_ = std::move(witnesses);
    const wire::Extent* extent = find_extent(log_.manifest(), version_->extent);
    if (!extent) return fetch_again();
    Clock& clock = reader_.context_.runtime.clock;
    const auto on_asked = [this, &clock, began = clock.now()](Finding finding) {
      reload_ = nullptr;
      const bool was_slow = clock.now() - began > 2 * flow::kPingPeriod;
      if (finding != Finding::kUnproven || !was_slow) return on_finding(finding);
      // Repair may have named new holders meanwhile.
      step_ = reader_.holders_.join([this, finding](const auto&) { on_finding(finding); });
    };
    step_ = prove_loss(reader_.context_.peers, log_.view(), *extent, version_->header(), witnesses_,
                       lacking_, wanted_since_, on_asked);
    watch_witnesses_after(flow::kSilenceBeforeLost);
  }

  // The proof waits for a silent witness until the view says that it is presumed dead.
  void watch_witnesses_after(Duration pause) {
    reload_ = reader_.context_.runtime.clock.after(pause, [this] {
      reload_ =
          reader_.holders_.join([this](const auto&) { watch_witnesses_after(flow::kPingPeriod); });
    });
  }

  // The witnesses cannot bring the block back, and the mark has been read since they said so.
  void conclude() {
    const wire::Extent* extent = find_extent(log_.manifest(), version_->extent);
    if (extent && has_unlisted_holders(*extent)) {
      return end_with_loss(
          lost_for_now("its holders have changed too often to ask all the earlier ones"));
    }
    if (!log_.is_being_compacted(version_->place.position)) return end_with_loss(lost());
    Clock& clock = reader_.context_.runtime.clock;
    if (request_.is_for_a_move || clock.now() - wanted_since_ >= flow::kSilenceBeforeLost) {
      return end_with_loss(
          lost_for_now("too few nodes have it, but the session's owner was copying it and may yet "
                       "write it anew: "
                       "if that process has gone, resume the session"));
    }
    step_ = clock.after(kRetryHolderAfter,
                        [this] { confirm([this] { is_still_wanted() ? judge() : try_again(); }); });
  }

  void on_finding(Finding finding) {
    is_proven_ = finding == Finding::kLost;
    if (is_proven_) return make_sure_it_is_lost();
    if (finding == Finding::kUnproven) {
      // It may have been superseded meanwhile, and freed. Or a holder has been heard again.
      return confirm([this] {
        const auto sends = [this](const Source& one) { return still_sends(log_.view(), one.node); };
        if (std::ranges::any_of(witnesses_, sends)) asking_ = WhomToAsk::kFormerHoldersToo;
        if (!is_still_wanted()) return try_again();
        has_doubts() ? doubt() : end_with_loss(lost_for_now(why_unproven()));
      });
    }
    reader_.context_.runtime.counters.add("read.verdicts_disproved");
    asking_ = WhomToAsk::kFormerHoldersToo;
    lacking_.clear();
    step_ = reader_.context_.runtime.clock.after(kRetryHolderAfter, [this] { fetch_again(); });
  }

  std::string why_unproven() const {
    std::set<std::string_view> down;
    for (const wire::Contact& contact : log_.view().contacts()) {
      if (!contact.name_if_down().empty() &&
          std::ranges::count(witnesses_, NodeId{contact.node()}, &Source::node) > 0) {
        down.insert(contact.name_if_down());
      }
    }
    const std::string why = "too few of the nodes that hold or held it answer";
    return down.empty() ? why
                        : fmt::format("{}, and these seem down: {}", why, fmt::join(down, " "));
  }

  void fetch_again() {
    const Version* version = log_.certain_version(request_.index);
    if (version) fetch(*version);
    try_again();
  }

  bool is_awaited(NodeId holder) const {
    const Source& source = *std::ranges::find(*sources_, holder, &Source::node);
    return may_still_answer(reader_.context_.peers, log_.view(), source, fetching_since_);
  }

  // Whether k holders may yet deliver. One that has timed out may have been heard since, by this
  // process or by another.
  bool has_doubts() const {
    const wire::Extent* extent = find_extent(log_.manifest(), version_->extent);
    SlotMask possible;
    for (const Source& source : *sources_) {
      if (!lacking_.contains({source.slot, source.node}) && is_awaited(source.node)) {
        possible.set(source.slot);
      }
    }
    return extent && possible.count() >= extent->code().k();
  }

  bool is_still_wanted() const {
    const Version* version = log_.certain_version(request_.index);
    return version && is_under_way(*version);
  }

  void try_again() {
    reader_.context_.runtime.counters.add("read.versions_moved");
    on_confirmed();
  }

  void resolve_gaps() {
    stop_fetching();
    version_.reset();
    step_ = reader_.gaps_.join([this](const Result<GapsFilled>& filled) {
      confirm([this, filled, gap = log_.last_gap()] {
        if (!filled) return end(filled.error());
        if (filled->newer_view) reader_.log_.discard_dropped(*filled->newer_view);
        const bool settled = !filled->newer_view && log_.last_gap() == gap;
        const bool exists = request_.index < log_.table().size();
        if (!settled || !exists || log_.certain_version(request_.index)) return on_confirmed();
        if (log_.loss_of({request_.index}) == ErrorCode::kLost) return end_with_loss(lost());
        end_with_loss(
            lost_for_now(log_.are_gaps_final()
                             ? "a lost record may have replaced it, which only an older handle "
                               "could rule out"
                             : "too few nodes answer to tell its latest version"));
      });
    });
  }

  Error lost() {
    check(!log_.certain_version(request_.index) || is_proven_,
          "a block is called lost only with proof");
    return loss(ErrorCode::kLost,
                "is lost: more of its holders have failed than its class tolerates");
  }

  Error lost_for_now(std::string_view why) {
    return loss(ErrorCode::kLostForNow, fmt::format("is lost for now: {}", why));
  }

  Error loss(ErrorCode code, std::string_view what) {
    reader_.context_.runtime.counters.add(code == ErrorCode::kLost ? "read.lost"
                                                                   : "read.lost_for_now");
    return {code, fmt::format("block {} {}", request_.index, what), {request_.index}};
  }

  void end_with_loss(const Error& loss) {
    if (log_.has_outlived_its_snapshot()) return end(no_such_snapshot());
    if (!log_.is_frozen() || log_.is_of_a_snapshot()) return end(loss);
    stop_fetching();
    step_ = reader_.later_log_.refresh([this, loss](const Status& found) {
      if (!found && !found.is_loss()) return end(found.error());
      end(reader_.later_log_.has_changed(request_.index) ? changed_error(request_.index) : loss);
    });
  }

  void end(Result<Block> result) {
    check(!result || (fetched_ && fetched_->ok()), "only a block that was verified is served");
    stop_fetching();
    step_ = nullptr;
    hold_.reset();
    if (!result) wipe();
    finish(done_, std::move(result));
  }

  // Whatever arrived is unverified or unconfirmed, and must not be taken for the block.
  void wipe() {
    if (request_.place) std::ranges::fill(block_.data, std::byte{0});
  }

  Reader& reader_;
  const Log& log_;
  const ReadRequest request_;
  // Kept when the read restarts, or a block that is often overwritten would never reach the front
  // of the queue.
  Time waiting_since_;
  Callback<Block> done_;
  const Time began_ = waiting_since_;
  bool confirmed_ = false;
  bool was_overtaken_ = false;
  bool is_short_ = false;  // The gather has lacked holders.
  std::optional<Version> version_;
  WhomToAsk asking_ = WhomToAsk::kHolders;
  SharedSources sources_;
  std::shared_ptr<const wire::Pass> pass_;
  LackingHolders lacking_;
  Block block_;
  std::optional<Status> fetched_;
  std::vector<Source> witnesses_;
  bool is_proven_ = false;  // By those witnesses.
  Time wanted_since_;       // The first fetch of this version.
  Time fetching_since_;
  std::optional<Hold> hold_;
  std::optional<RoutedGather> gather_;
  Pending search_;  // In its place, for an empty block.
  Pending reload_;
  Pending step_;
};

Reader::Reader(Context& context, Log& log, HeaderLister& lister, Confirm confirm)
    : context_(context),
      log_(log),
      confirm_(std::move(confirm)),
      holders_(context.runtime.clock,
               [this](auto done) { return reload_holders(/*is_logged=*/false, done); }),
      holders_after_a_proof_(
          context.runtime.clock,
          [this](auto done) { return reload_holders(/*is_logged=*/true, done); }),
      gaps_(context.runtime.clock, [&](Callback<GapsFilled> done) {
        return fill_gaps(context, log, lister, std::nullopt, std::nullopt, std::move(done));
      }) {}

std::unique_ptr<Fetch> Reader::read(ReadRequest request, Callback<Block> done) {
  return std::make_unique<Read>(*this, std::move(request), std::move(done));
}

Pending Reader::reload_holders(bool is_logged, Callback<Freshness> done) {
  return context_.catalog_client.refresh(
      log_.manifest(), log_.newest_revision(),
      [this, done = std::move(done)](auto refreshed) {
        if (!refreshed) return done(refreshed.error());
        log_.update_holders(refreshed->view);
        done(refreshed->freshness);
      },
      is_logged, revisions_of_ancestors(log_.view()));
}

Result<Block> place_block(Context& context, const ReadRequest& request, const BlockInfo& info) {
  if (!request.place) {
    Bytes bytes = context.runtime.buffers.take(info.size);
    return Block{.info = info, .data = bytes.span, .owner = std::move(bytes.owner)};
  }
  const ByteSpan memory = request.place(info);
  if (memory.size() >= info.size) return Block{.info = info, .data = memory.first(info.size)};
  return Error{ErrorCode::kInvalid,
               fmt::format("block {} has {} bytes, and the buffer has room for only {}", info.index,
                           info.size, memory.size())};
}

Error changed_error(uint32_t index) {
  return {ErrorCode::kUnavailable,
          fmt::format("block {} was changed while the session was being read, and too few nodes "
                      "have its earlier version, because they have failed or could not keep it: "
                      "read the session again",
                      index)};
}

Error no_such_snapshot() {
  return {ErrorCode::kNotFound,
          "there is no such snapshot: it may have been dropped, or its session deleted"};
}

Error no_such_block(uint32_t index, uint32_t blocks) {
  return {ErrorCode::kNotFound,
          fmt::format("there is no block {}: the session has {} blocks", index, blocks)};
}

}  // namespace shardkeep
