// Flows over a model of one link, in virtual time.
#include "core/flow/flow.h"

#include <gtest/gtest.h>

#include <limits>
#include <list>
#include <map>
#include <numeric>

#include "sim/world/world.h"

namespace shardkeep {
namespace {

constexpr int kHolders = 8;
constexpr double kMbit = 125e3;

// Requests cross at once. Replies share one first-in first-out queue.
class Link : public Transport {
 public:
  Link(Clock& clock, double bytes_per_s) : clock_(clock), bytes_per_s_(bytes_per_s) {}

  Pending call(const Address& to, const wire::Request& request, CallBuffers /*buffers*/,
               ReplyHandler on_reply) override {
    const Time now = clock_.now();
    if (request.has_ping()) ++pings[{to, request.priority()}];
    const Duration stall = stalls[to] + (request.has_get() ? piece_stalls[to] : 0s);
    const Time sent = now + way_there + stall;
    const Duration extra(random_.below(jitter.count() + 1));
    const Time first_byte = std::max(now, free_at_) + way_there + stall + way_back + extra;
    const Duration takes(static_cast<int64_t>(1e9 * request.get().length() / bytes_per_s_));
    free_at_ = std::max(now, free_at_) + takes;
    wire::Reply reply;
    reply.set_request_arrived_ns(stamp_of(now + way_there + kClockOffset));
    reply.set_sent_ns(stamp_of(sent + kClockOffset));
    reply.set_arrived_ns(stamp_of(first_byte + takes));
    if (request.priority() == wire::RESUME_CRITICAL) served_critical_at_ = sent;
    if (request.priority() == wire::RESUME_BULK && served_critical_at_) {
      reply.set_rival_served_us_ago((sent - *served_critical_at_) / 1us);
    }
    const Duration reading(static_cast<int64_t>(1e9 * request.get().length() / read_bytes_per_s));
    Time read = first_byte + takes + nap;
    if (reading > 0s) read = reader_free_at_ = std::max(read, reader_free_at_) + reading;
    if (absence > 0s) {
      const Duration phase = read.time_since_epoch() % (2 * absence);
      if (phase < absence) read += absence - phase;
    }
    return clock_.after(read - now, [reply, on_reply]() mutable { on_reply(reply); });
  }

  double queue_bytes() const {
    return bytes_per_s_ * std::chrono::duration<double>(free_at_ - clock_.now()).count();
  }

  Duration way_there = 50us;
  Duration way_back = 50us;
  Duration jitter{};   // The way back takes up to this much longer, at random.
  Duration absence{};  // The reader is without a core for so long, and then has one for as long.
  std::map<Address, Duration> stalls;
  // The reader takes replies from its sockets this late, and at most at this rate.
  Duration nap{};
  double read_bytes_per_s = std::numeric_limits<double>::infinity();
  std::map<Address, Duration> piece_stalls;  // These holders still answer pings at once.
  std::map<std::pair<Address, wire::Priority>, int> pings;

 private:
  static constexpr Duration kClockOffset = 17h;

  Clock& clock_;
  double bytes_per_s_;
  Random random_{1};
  Time free_at_{};
  Time reader_free_at_{};
  std::optional<Time> served_critical_at_;
};

// One process that reads from all holders in turn, for ever.
class Download : Flow::Consumer {
 public:
  Download(Runtime given, Link& link, wire::Priority first)
      : runtime(given), peers(runtime, link), flows(peers), flow(flows.of(first)), priority(first) {
    start();
  }

  // As a resume does, it hears from the holders before it asks for any bytes.
  void start() {
    only_.reset();
    for (int holder = 0; holder < kHolders; ++holder) peers.at(std::to_string(holder)).ping();
    start_ = runtime.clock.after(20ms, [this] { flow.want(ticket_, *this); });
  }

  void ask(const Address& holder, size_t bytes) {
    Peer& peer = peers.at(holder);
    wire::Request request;
    request.set_priority(priority);
    request.mutable_get()->set_length(bytes);
    wanted_bytes_ += bytes;
    ++pieces_by_time_asked[runtime.clock.now()];
    const auto piece = pieces_.emplace(pieces_.end());
    piece->flight.emplace(flow, peer, priority, bytes, [this] { ++late_pieces; });
    piece->call = peer.call(request, [this, piece, bytes](const wire::Reply& reply) {
      piece->flight->arrive(reply);
      arrived_bytes += static_cast<double>(bytes);
      wanted_bytes_ -= bytes;
      flow.want(ticket_, *this);
      pieces_.erase(piece);
    });
  }

  // From now on it asks only for these, all at once.
  void ask_only(const std::vector<Address>& holders, size_t bytes) {
    only_ = holders;
    only_bytes_ = bytes;
    flow.want(ticket_, *this);
  }

  Runtime runtime;
  Peers peers;
  Flows flows;
  Flow& flow;
  wire::Priority priority;
  double arrived_bytes = 0;
  int late_pieces = 0;
  int lagging_holders = 0;
  std::map<Time, int> pieces_by_time_asked;
  size_t most_wanted_bytes = SIZE_MAX;  // At a time.

 private:
  struct Piece {
    std::optional<Flow::Flight> flight;
    Pending call;
  };

  bool pull() override {
    if (only_) {
      for (const Address& holder : std::exchange(*only_, {})) ask(holder, only_bytes_);
      return false;
    }
    if (wanted_bytes_ >= most_wanted_bytes) return false;
    const Address holder = std::to_string(asked_++ % kHolders);
    const Flow::Pace pace = flow.pace_of(peers.at(holder));
    if (pace == Flow::Pace::kLate) return ++late_in_a_row_ % kHolders != 0;
    late_in_a_row_ = 0;
    lagging_holders += pace == Flow::Pace::kLagging;
    ask(holder, flow.window().next_piece_bytes(kMiB));
    return true;
  }

  const Flow::Ticket ticket_ = flow.ticket(priority);
  std::optional<std::vector<Address>> only_;
  size_t only_bytes_ = 0;
  int asked_ = 0;
  int late_in_a_row_ = 0;
  size_t wanted_bytes_ = 0;
  std::list<Piece> pieces_;
  Pending start_;
};

class FlowTest : public testing::Test {
 protected:
  // Gives each download's rate over that time.
  std::vector<double> rates(std::vector<Download*> downloads, Duration span) {
    for (Download* download : downloads) download->arrived_bytes = 0;
    world_.run_for(span);
    std::vector<double> result;
    result.reserve(downloads.size());
    for (const Download* download : downloads) {
      result.push_back(download->arrived_bytes / std::chrono::duration<double>(span).count());
    }
    return result;
  }

  // Leaves it idle, and knowing how long pieces and pings take.
  void warm_up(Download& download) {
    world_.run_for(1s);
    download.ask_only({}, 0);
    world_.run_for(100ms);
  }

  sim::World world_{1};
  sim::Process& process_ = world_.spawn("reader");
};

TEST_F(FlowTest, FillsSlowAndFastAndFarLinksAndKeepsTheirQueuesShort) {
  for (const double rate : {100 * kMbit, 1000 * kMbit, 25'000 * kMbit}) {
    for (const Duration one_way : {Duration(50us), Duration(5ms)}) {
      SCOPED_TRACE(testing::Message() << rate << " B/s, " << one_way.count() << " ns");
      Link link(process_, rate);
      link.way_there = link.way_back = one_way;
      Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
      world_.run_for(500ms);
      EXPECT_GT(rates({&download}, 5s)[0], 0.95 * rate);
      double mean_queue_bytes = 0;
      for (int i = 0; i < 100; ++i) {
        world_.run_for(7ms);
        mean_queue_bytes += link.queue_bytes() / 100;
      }
      // A long path may have half its round trip queued, against jitter. A short one may have 2 ms.
      const double allowed_s =
          std::chrono::duration<double>(std::max<Duration>(2ms, one_way)).count();
      EXPECT_LT(mean_queue_bytes, std::max(128.0 * kKiB, rate * allowed_s));
    }
  }
}

TEST_F(FlowTest, FillsAFastLinkWithinFifteenRoundTripsThatTheHostsMakeLong) {
  Link link(process_, 25'000 * kMbit);
  for (int holder = 0; holder < kHolders; ++holder) link.stalls[std::to_string(holder)] = 2ms;
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(20ms + 15 * 2ms);
  EXPECT_GT(rates({&download}, 10ms)[0], 0.9 * 25'000 * kMbit);
}

TEST_F(FlowTest, FillsAFastLinkWithinEightRoundTripsOfALongPath) {
  Link link(process_, 2000 * kMbit);
  link.way_there = link.way_back = 18ms;
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(20ms + 8 * 36ms);
  EXPECT_GT(rates({&download}, 3 * 36ms)[0], 0.9 * 2000 * kMbit);
}

TEST_F(FlowTest, KeepsTheLinkBusyWhileItsThreadWaitsForACore) {
  Link link(process_, 1000 * kMbit);
  link.absence = 8ms;
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(300ms);
  EXPECT_GT(rates({&download}, 1s)[0], 900 * kMbit);
}

TEST_F(FlowTest, AfterAPauseItNoLongerKeepsAQueueForAThreadThatWasLate) {
  Link link(process_, 1000 * kMbit);
  link.absence = 8ms;
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  warm_up(download);
  link.absence = 0s;
  world_.run_for(2s);
  download.start();
  for (int i = 0; i < 70; ++i) {
    world_.run_for(1ms);
    ASSERT_LT(link.queue_bytes(), 400 * kKiB);
  }
  EXPECT_GT(rates({&download}, 10ms)[0], 900 * kMbit);
}

TEST_F(FlowTest, DoesNotTakeJitterForItsOwnQueue) {
  Link link(process_, 2000 * kMbit);
  link.way_there = link.way_back = 750us;
  link.jitter = 5ms;
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(300ms);
  EXPECT_GT(rates({&download}, 1s)[0], 0.9 * 2000 * kMbit);
}

TEST_F(FlowTest, FillsTheLinkAgainSoonAfterThePathHasBecomeLonger) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_BULK);
  world_.run_for(2s);
  link.way_there = link.way_back = 5ms;
  world_.run_for(2 * flow::kBaseDelayPeriod + 500ms);
  EXPECT_GT(rates({&download}, 1s)[0], 950 * kMbit);
}

TEST_F(FlowTest, AtSlowHoldersWritesGiveWayToANewReadButNotToALateOne) {
  Link link(process_, 10'000 * kMbit);
  for (int holder = 0; holder < kHolders; ++holder)
    link.piece_stalls[std::to_string(holder)] = 50ms;
  Download reads(process_.runtime(), link, wire::PACED);
  Download writes(process_.runtime(), link, wire::WRITE);
  writes.flow.share_holders_with(reads.flow);
  world_.run_for(5s);
  const double usual = rates({&writes}, 1s)[0];
  struct : Backlog::Call {
    void on_turn() override {}
  } read;
  ASSERT_TRUE(reads.flow.enqueue(read, true, 30s));
  world_.run_for(100ms);
  EXPECT_LT(rates({&writes}, 300ms)[0], 0.6 * usual);
  world_.run_for(2s);
  EXPECT_GT(rates({&writes}, 1s)[0], 0.8 * usual);
}

TEST_F(FlowTest, ReadsThatAreBackingUpDoNotWaitForTheOldDelayToFade) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::PACED);
  world_.run_for(2s);
  struct : Backlog::Call {
    void on_turn() override {}
  } reads[2];
  for (auto& read : reads) ASSERT_TRUE(download.flow.enqueue(read, true, 30s));
  link.way_there = link.way_back = 10ms;
  world_.run_for(500ms);
  EXPECT_GT(rates({&download}, 500ms)[0], 900 * kMbit);
}

TEST_F(FlowTest, FillsAFastLinkAfterThreeRoundTrips) {
  Link link(process_, 25'000 * kMbit);
  link.way_there = link.way_back = 250us;
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(20ms + 3 * 500us);
  EXPECT_GT(rates({&download}, 3ms)[0], 0.9 * 25'000 * kMbit);
}

TEST_F(FlowTest, AHoldersHiccupCostsAFastStreamNoHedgeAndLittleDecoding) {
  Link link(process_, 40'000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(100ms);
  link.stalls["3"] = 5ms;
  world_.run_for(300us);
  link.stalls["3"] = 0ms;
  world_.run_for(10ms);
  EXPECT_EQ(download.late_pieces, 0);
  EXPECT_EQ(download.flow.pace_of(download.peers.at("3")), Flow::Pace::kOnTime);
}

TEST_F(FlowTest, ACrowdOfResumesFillsALinkAndKeepsItsQueueShort) {
  Link link(process_, 1000 * kMbit);
  std::list<Download> crowd;
  std::vector<Download*> all;
  while (all.size() < 100) {
    all.push_back(&crowd.emplace_back(process_.runtime(), link, wire::RESUME_CRITICAL));
  }
  world_.run_for(400ms);
  const std::vector<double> got = rates(all, 500ms);
  EXPECT_GT(std::reduce(got.begin(), got.end()), 950 * kMbit);
  EXPECT_GT(std::ranges::min(got), 5 * kMbit);
  EXPECT_LT(link.queue_bytes(), 100 * flow::kSmallestPieceBytes * 3 / 4);
}

TEST_F(FlowTest, AWorkingSessionKeepsItsBytesBesideFourteenResumes) {
  Link link(process_, 300 * kMbit);
  Download working(process_.runtime(), link, wire::PACED);
  world_.run_for(300ms);
  std::list<Download> crowd;
  while (crowd.size() < 14) crowd.emplace_back(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(300ms);
  EXPECT_GT(rates({&working}, 500ms)[0], 100 * kMbit);
}

TEST_F(FlowTest, AShortStreamGoesBeforeALongOneButNotForEver) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  const auto ticket_for = [&](uint64_t bytes) {
    return download.flow.ticket(wire::RESUME_CRITICAL, {}, bytes);
  };
  const Flow::Ticket of_long = ticket_for(4096 * kMiB);
  world_.run_for(100ms);
  EXPECT_LT(ticket_for(8 * kMiB), of_long);
  world_.run_for(400ms);
  EXPECT_GT(ticket_for(1), of_long);
}

TEST_F(FlowTest, AHolderWhosePiecesWaitLongerIsPassedOverForAWhile) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  warm_up(download);
  const auto pace_after = [&](Duration time) {
    world_.run_for(time);
    download.ask_only({}, 0);
    world_.run_for(1us);
    return download.flow.pace_of(download.peers.at("3"));
  };
  link.piece_stalls["3"] = 5ms;
  download.ask_only({"3"}, 16 * kKiB);
  EXPECT_EQ(pace_after(10ms), Flow::Pace::kLagging);
  EXPECT_EQ(pace_after(50ms), Flow::Pace::kOnTime);
}

TEST_F(FlowTest, ADelayOnTheWayOfItsRequestsDoesNotSlowItDown) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(1s);
  link.way_there = 10ms;
  world_.run_for(200ms);
  EXPECT_GT(rates({&download}, 200ms)[0], 950 * kMbit);
}

TEST_F(FlowTest, EqualsShareALinkEvenlyAndRepairGetsLess) {
  Link link(process_, 500 * kMbit);
  Download one(process_.runtime(), link, wire::RESUME_BULK);
  Download other(process_.runtime(), link, wire::RESUME_BULK);
  Download repair(process_.runtime(), link, wire::REPAIR_BULK);
  world_.run_for(200ms);
  const std::vector<double> got = rates({&one, &other, &repair}, 1s);
  EXPECT_NEAR(got[1] / got[0], 1, 0.3);
  EXPECT_LT(got[2], got[0] / 3);
}

TEST_F(FlowTest, RepairsPiecesAreSmallOnASlowLinkAndLargeOnAFastOne) {
  const auto piece_bytes = [&](double rate) {
    Link link(process_, rate);
    Download repair(process_.runtime(), link, wire::REPAIR_BULK);
    world_.run_for(500ms);
    return repair.flow.window().next_piece_bytes(kMiB);
  };
  EXPECT_EQ(piece_bytes(100 * kMbit), flow::kSmallestPieceBytes);
  EXPECT_GE(piece_bytes(10'000 * kMbit), 64 * kKiB);
}

TEST_F(FlowTest, BulkYieldsToAnotherProcessesCriticalStream) {
  Link link(process_, 500 * kMbit);
  Download bulk(process_.runtime(), link, wire::RESUME_BULK);
  world_.run_for(200ms);
  Download critical(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(100ms);
  const std::vector<double> got = rates({&critical, &bulk}, 100ms);
  EXPECT_LT(got[1], got[0] / 3);
}

TEST_F(FlowTest, BulkDoesNotYieldToItsOwnCriticalBlocks) {
  Link link(process_, 25'000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_CRITICAL);
  world_.run_for(50ms);
  download.priority = wire::RESUME_BULK;
  EXPECT_GT(rates({&download}, 10ms)[0], 0.95 * 25'000 * kMbit);
}

TEST_F(FlowTest, OneBlockAtATimeMovesInWholeFragmentsOnAFastLink) {
  Link link(process_, 25'000 * kMbit);
  Download download(process_.runtime(), link, wire::PACED);
  download.most_wanted_bytes = 2 * kMiB;
  world_.run_for(100ms);
  EXPECT_EQ(download.flow.window().next_piece_bytes(256 * kKiB), 256 * kKiB);
  EXPECT_LT(download.flow.window().bytes(), 8 * kMiB);
}

TEST_F(FlowTest, AReaderThatIsSlowerThanItsLinkBlamesNoHolder) {
  Link link(process_, 100'000 * kMbit);
  link.read_bytes_per_s = 25'000 * kMbit;
  Download download(process_.runtime(), link, wire::RESUME_BULK);
  world_.run_for(200ms);
  download.lagging_holders = 0;
  link.read_bytes_per_s = 15'000 * kMbit;
  world_.run_for(200ms);
  EXPECT_EQ(download.lagging_holders, 0);
}

TEST_F(FlowTest, AReaderThatIsSlowerThanItsLinkLeavesABoundedAmountUnread) {
  Link link(process_, 100'000 * kMbit);
  link.read_bytes_per_s = 25'000 * kMbit;
  Download download(process_.runtime(), link, wire::RESUME_BULK);
  world_.run_for(200ms);
  EXPECT_GT(rates({&download}, 500ms)[0], 0.95 * link.read_bytes_per_s);
  EXPECT_LT(download.flow.window().bytes(), 2 * flow::kMostUnreadBytes);
}

TEST_F(FlowTest, OnlyAReaderThatIsSlowerThanItsLinkAsksForManyPiecesTogether) {
  const auto pieces_asked_together = [this](double link_rate, double read_rate) {
    Link link(process_, link_rate);
    link.read_bytes_per_s = read_rate;
    Download download(process_.runtime(), link, wire::RESUME_BULK);
    world_.run_for(200ms);
    download.pieces_by_time_asked.clear();
    world_.run_for(200ms);
    int pieces = 0;
    for (const auto& [time, count] : download.pieces_by_time_asked) pieces += count;
    return pieces / static_cast<double>(download.pieces_by_time_asked.size());
  };
  EXPECT_GT(pieces_asked_together(100'000 * kMbit, 25'000 * kMbit), kHolders);
  EXPECT_LT(pieces_asked_together(25'000 * kMbit, 100'000 * kMbit), 2);
}

TEST_F(FlowTest, AReaderThatAlwaysWaitsForACoreStillFillsItsLink) {
  Link link(process_, 10'000 * kMbit);
  link.nap = 5ms;
  Download download(process_.runtime(), link, wire::RESUME_BULK);
  world_.run_for(500ms);
  EXPECT_GT(rates({&download}, 500ms)[0], 0.95 * 10'000 * kMbit);
}

TEST_F(FlowTest, OnlyThePiecesOfAHolderThatStallsAreLate) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::PACED);
  world_.run_for(1s);
  EXPECT_EQ(download.late_pieces, 0);
  link.stalls["3"] = 10s;
  world_.run_for(15ms);
  EXPECT_EQ(download.flow.pace_of(download.peers.at("3")), Flow::Pace::kLate);
  EXPECT_GT(rates({&download}, 1s)[0], 950 * kMbit);
  EXPECT_LE(download.late_pieces, 10);
}

TEST_F(FlowTest, APieceThatALiveHolderOwesIsFollowedByAFewPingsOnItsOwnConnection) {
  Link link(process_, 1000 * kMbit);
  Download download(process_.runtime(), link, wire::RESUME_BULK);
  warm_up(download);
  const int& pings = link.pings[{"3", wire::RESUME_BULK}];
  EXPECT_EQ(pings, 0);
  link.piece_stalls["3"] = 200ms;
  download.ask_only({"3", "3", "3", "3"}, 16 * kKiB);
  world_.run_for(10ms);
  EXPECT_GE(pings, 1);
  world_.run_for(1s);
  EXPECT_LE(pings, 20);
}

TEST_F(FlowTest, APieceThatIsLeftBehindOnAnIdleLinkIsLateBeforeItsTimeout) {
  constexpr Duration kUsual = 22ms;  // The link's time for the window.
  Link link(process_, 100 * kMbit);
  Download download(process_.runtime(), link, wire::PACED);
  warm_up(download);
  link.piece_stalls["3"] = 10s;
  download.ask_only({"3", "4"}, 16 * kKiB);
  world_.run_for(kUsual / 2);
  EXPECT_EQ(download.late_pieces, 0);
  world_.run_for(kUsual);
  EXPECT_EQ(download.late_pieces, 1);
}

TEST_F(FlowTest, ADeadHolderIsFoundBeforeItIsSilentEvenIfNoOtherIsBeingAsked) {
  Link link(process_, 10'000 * kMbit);
  Download download(process_.runtime(), link, wire::PACED);
  warm_up(download);
  link.stalls["3"] = 10s;
  download.ask_only({"3"}, 16 * kKiB);
  world_.run_for(flow::kLeastSilence / 2);
  EXPECT_EQ(download.late_pieces, 1);
}

TEST_F(FlowTest, HedgesForJitterLeaveSomeOfTheBudgetForADeadHolder) {
  Link link(process_, 10'000 * kMbit);
  Download download(process_.runtime(), link, wire::PACED);
  warm_up(download);
  link.piece_stalls["3"] = 15ms;
  for (int i = 0; i < 100; ++i) {
    download.ask_only({"3", "4"}, 128 * kKiB);
    world_.run_for(20ms);
  }
  EXPECT_LT(download.late_pieces, 50);
  for (int i = 0; i < 50; ++i) {  // The timeouts recover, and the budget hardly does.
    download.ask_only({"4"}, 32 * kKiB);
    world_.run_for(1ms);
  }

  download.late_pieces = 0;
  link.stalls["5"] = 10s;
  download.ask_only({"5", "4"}, 512 * kKiB);
  world_.run_for(flow::kLeastSilence - 1ms);
  EXPECT_EQ(download.late_pieces, 1);
}

TEST_F(FlowTest, APeerThatLostToAHedgeIsSlowForAMultipleOfWhatItTook) {
  Link link(process_, 1000 * kMbit);
  Runtime runtime = process_.runtime();
  Peers peers(runtime, link);
  Peer& peer = peers.at("0");
  link.stalls["0"] = 10ms;
  peer.suspect_slow(wire::PACED, process_.now());
  world_.run_for(flow::kSlowFactor * 10ms);
  EXPECT_EQ(peer.health(process_.now()), PeerHealth::kSlow);
  world_.run_for(20ms);
  EXPECT_EQ(peer.health(process_.now()), PeerHealth::kGood);
}

TEST_F(FlowTest, APeerThatLostToAHedgeByAHiccupIsSlowOnlyUntilItAnswers) {
  Link link(process_, 1000 * kMbit);
  Peers peers(process_.runtime(), link);
  Peer& peer = peers.at("0");
  link.stalls["0"] = 2ms;
  peer.suspect_slow(wire::PACED, process_.now());
  EXPECT_EQ(peer.health(process_.now()), PeerHealth::kSlow);
  world_.run_for(3ms);
  EXPECT_EQ(peer.health(process_.now()), PeerHealth::kGood);
}

TEST_F(FlowTest, APeerHasFailedOnlyAfterSecondsOfSilenceAndOnlyUntilItAnswers) {
  Link link(process_, 1000 * kMbit);
  Runtime runtime = process_.runtime();
  Peers peers(runtime, link);
  Peer& peer = peers.at("0");
  const Time since = process_.now();
  const auto ever_fails_within = [&](Duration span) {
    for (const Time end = process_.now() + span; process_.now() < end; world_.run_for(10ms)) {
      if (peer.has_failed(since, process_.now())) return true;
    }
    return false;
  };
  EXPECT_FALSE(ever_fails_within(10s));

  link.stalls["0"] = 20s;
  peer.ping();
  EXPECT_FALSE(ever_fails_within(flow::kSilenceBeforeLost));
  EXPECT_TRUE(ever_fails_within(16s));

  link.stalls.clear();
  world_.run_for(20s);
  EXPECT_FALSE(ever_fails_within(10s));
}

}  // namespace
}  // namespace shardkeep
