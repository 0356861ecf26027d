#include "core/holder/holder.h"

#include "core/holder/tuning.h"
#include "core/paxos/mark.h"
#include "tests/core/store/rig.h"
#include "tests/rig/arena.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

using wire::Reply;
using wire::Request;

class HolderTest : public testing::Test {
 protected:
  explicit HolderTest(size_t arena_bytes = 4 * kMiB) : rig_(arena_bytes) {
    restart_as(1);
    EXPECT_EQ(status(agree()), Reply::OK);
  }

  void restart_as(uint64_t incarnation) {
    holder_.reset();
    rig_.restart();
    wire::Holder self;
    self.set_node(7);
    self.set_incarnation(incarnation);
    holder_.emplace(rig_.process.runtime(), *rig_.store, self);
  }

  Answer ask(const Request& request) { return holder_->answer(request, {}).value(); }
  Reply::Status status(const Request& request) { return ask(request).reply.status(); }

  Request agree() const {
    Request request;
    request.mutable_agree()->set_extent(slot_.extent());
    request.mutable_agree()->set_slot(slot_.slot());
    request.mutable_agree()->set_session("s");
    request.mutable_agree()->set_session_id(1);
    return request;
  }
  Request promise(uint64_t ballot) const {
    Request request;
    *request.mutable_promise()->mutable_slot() = slot_;
    request.mutable_promise()->set_ballot(ballot);
    return request;
  }
  Request accept(uint64_t ballot, int records) const {
    Request request;
    *request.mutable_accept()->mutable_slot() = slot_;
    request.mutable_accept()->mutable_mark()->set_ballot(ballot);
    while (records-- > 0) add_record(*request.mutable_accept()->mutable_mark());
    return request;
  }
  Request peek() const {
    Request request;
    *request.mutable_peek()->mutable_slot() = slot_;
    return request;
  }
  Request get(uint32_t number, uint32_t offset, uint32_t length, bool verify = false) const {
    Request request;
    *request.mutable_get()->mutable_slot() = slot_;
    request.mutable_get()->set_number(number);
    request.mutable_get()->set_ballot(raw(record(number).ballot));
    request.mutable_get()->set_offset(offset);
    request.mutable_get()->set_length(length);
    request.mutable_get()->set_verify(verify);
    return request;
  }
  Request list(uint32_t from = 0) const {
    Request request;
    *request.mutable_list()->mutable_slot() = slot_;
    request.mutable_list()->set_from(from);
    return request;
  }
  Request release(uint32_t superseded, uint32_t abandoned) const {
    Request request;
    *request.mutable_release()->mutable_slot() = slot_;
    *request.mutable_release()->add_superseded() = record_ref(record(superseded));
    *request.mutable_release()->add_abandoned() = record_ref(record(abandoned));
    return request;
  }

  // As a transport delivers it. `checksum_slot` is the slot that the sender had in mind.
  Reply::Status put(const wire::RecordHeader& header, size_t size, int checksum_slot = 3) {
    std::vector<std::byte> bytes(size);
    fill(bytes, header.number());
    Request request;
    *request.mutable_put()->mutable_slot() = slot_;
    *request.mutable_put()->mutable_header() = header;
    request.mutable_put()->set_checksum(
        fragment_checksum(kKey.extent, checksum_slot, id_of(header), bytes));
    const Bytes receive_buffer = holder_->receive_buffer_for(request, size);
    if (receive_buffer.size() > 0) std::ranges::copy(bytes, receive_buffer.span.begin());
    return holder_->answer(request, receive_buffer)->reply.status();
  }
  Reply::Status put(uint32_t number, size_t size) { return put(header_of(number, size), size); }

  // A range of the fragment of record 0, which has `size` bytes.
  Reply put_piece(size_t size, size_t offset, size_t length, uint32_t contents = 0) {
    std::vector<std::byte> bytes(size);
    fill(bytes, 0);
    Request request;
    wire::Put& put = *request.mutable_put();
    *put.mutable_slot() = slot_;
    *put.mutable_header() = header_of(0, size);
    put.set_checksum(fragment_checksum(kKey.extent, 3, id_of(put.header()), bytes));
    put.set_fragment_bytes(size);
    put.set_offset(offset);
    bytes.resize(std::max(size, offset + length));
    fill(bytes, contents);
    const Bytes receive_buffer = holder_->receive_buffer_for(request, length);
    std::ranges::copy(std::span(bytes).subspan(offset, length), receive_buffer.span.begin());
    return holder_->answer(request, receive_buffer)->reply;
  }

  static wire::SlotRef our_slot() {
    wire::SlotRef slot;
    slot.set_extent(raw(kKey.extent));
    slot.set_slot(kKey.slot);
    slot.set_incarnation(1);
    return slot;
  }

  StoreRig rig_;
  wire::SlotRef slot_ = our_slot();
  std::optional<Holder> holder_;
};

TEST_F(HolderTest, JoinsTheFragmentsOfSeveralRecordsOrSendsNone) {
  for (uint32_t number = 0; number < 3; ++number) ASSERT_EQ(put(number, 100 + number), Reply::OK);
  const auto get_with = [&](uint32_t further, uint32_t length, int times = 1) {
    Request request = get(2, 0, length);
    request.mutable_get()->mutable_further()->Resize(times, further);
    return ask(request);
  };
  const Answer both = get_with(0, 202);
  ASSERT_EQ(both.payload.size(), 202);
  EXPECT_TRUE(is_filled(both.payload.span.first(102), 2));
  EXPECT_TRUE(is_filled(both.payload.span.last(100), 0));

  EXPECT_EQ(get_with(3, 205).reply.status(), Reply::NO_FRAGMENT);
  for (const Answer& refused : {get_with(0, 201), get_with(0, 203), get_with(0, UINT32_MAX),
                                get_with(0, 102 + 100 * 2000, 2000)}) {
    EXPECT_EQ(refused.reply.status(), Reply::INVALID);
    EXPECT_EQ(refused.payload.size(), 0);
  }
}

TEST_F(HolderTest, ServesARangeStraightFromTheArena) {
  ASSERT_EQ(put(0, 1000), Reply::OK);
  const Answer whole = ask(get(0, 0, 1000));
  EXPECT_TRUE(is_filled(whole.payload.span, 0));
  EXPECT_EQ(whole.payload.span.data(), &rig_.memory[list_fragments(rig_.memory)->at(0).offset]);
  EXPECT_EQ(ask(get(0, 990, 10)).payload.span.data(), whole.payload.span.data() + 990);
  EXPECT_EQ(status(get(0, 0, 0)), Reply::OK);
  EXPECT_EQ(status(get(0, 991, 10)), Reply::INVALID);
  EXPECT_EQ(status(get(0, 0xffffffff, 2)), Reply::INVALID);
  EXPECT_EQ(status(get(1, 0, 0)), Reply::NO_FRAGMENT);
}

TEST_F(HolderTest, StoresAFragmentOnlyOnceItsPiecesCoverIt) {
  EXPECT_TRUE(put_piece(3000, 2000, 1000).partial());
  EXPECT_TRUE(put_piece(3000, 0, 1000).partial());
  EXPECT_TRUE(put_piece(3000, 0, 1000).partial());
  EXPECT_EQ(status(get(0, 0, 1000)), Reply::NO_FRAGMENT);
  EXPECT_EQ(put_piece(3000, 2500, 1000).status(), Reply::INVALID);
  const Reply last = put_piece(3000, 500, 2000);
  EXPECT_EQ(last.status(), Reply::OK);
  EXPECT_FALSE(last.partial());
  EXPECT_TRUE(is_filled(ask(get(0, 0, 3000)).payload.span, 0));
}

TEST_F(HolderTest, NeverCallsAFragmentStoredWhoseEarlierPiecesItHasLost) {
  EXPECT_TRUE(put_piece(2000, 0, 1000).partial());
  restart_as(1);
  EXPECT_TRUE(put_piece(2000, 1000, 1000).partial());
  rig_.world.run_for(2 * kPartialLifetime);
  EXPECT_TRUE(put_piece(2000, 0, 1000).partial());
  EXPECT_EQ(status(get(0, 0, 1000)), Reply::NO_FRAGMENT);
}

TEST_F(HolderTest, RefusesAFragmentWithADamagedPieceOrWhoseWriterWasFencedHalfWay) {
  EXPECT_TRUE(put_piece(2000, 0, 1000, 9).partial());
  EXPECT_NE(put_piece(2000, 1000, 1000).status(), Reply::OK);
  EXPECT_TRUE(put_piece(2000, 0, 1000).partial());
  ASSERT_EQ(status(promise(raw(record(0).ballot) + 1)), Reply::OK);
  EXPECT_EQ(put_piece(2000, 1000, 1000).status(), Reply::REFUSED);
  EXPECT_EQ(status(get(0, 0, 1000)), Reply::NO_FRAGMENT);
}

TEST_F(HolderTest, LosesNoPieceOnceTheHeapIsFullOfThem) {
  for (size_t i = 0; i < kMaxPartialBytes / kLeastPieceCharge; ++i) {
    ASSERT_TRUE(put_piece(3000, i == 0 ? 0 : 1000, 1000).partial());
  }
  EXPECT_EQ(rig_.store->memory_use().fragment_bytes(), 0);
  EXPECT_TRUE(put_piece(3000, 2000, 500).partial());
  EXPECT_GE(rig_.store->unlisted().with_prefix("s"), 3000);
  EXPECT_FALSE(put_piece(3000, 2500, 500).partial());
  EXPECT_TRUE(is_filled(ask(get(0, 0, 3000)).payload.span, 0));
  EXPECT_EQ(rig_.store->unlisted().with_prefix("s"), 0);
}

class RoomyHolderTest : public HolderTest {
 protected:
  RoomyHolderTest() : HolderTest(64 * kMiB) {}
};

TEST_F(RoomyHolderTest, TakesPiecesWhileAnotherTenantHasFilledTheTableOfThem) {
  Request agreement = agree();
  agreement.mutable_agree()->set_extent(slot_.extent() + 1);
  agreement.mutable_agree()->set_session("mallory/s");
  agreement.mutable_agree()->set_session_id(2);
  ASSERT_EQ(status(agreement), Reply::OK);
  Request request;
  wire::Put& put = *request.mutable_put();
  *put.mutable_slot() = slot_;
  put.mutable_slot()->set_extent(slot_.extent() + 1);
  put.set_fragment_bytes(2);
  const auto hog = [&](uint64_t ballot) {
    put.mutable_header()->set_ballot(ballot);
    return holder_->answer(request, holder_->receive_buffer_for(request, 1))->reply;
  };
  for (uint64_t ballot = 1; ballot <= kMaxPartials; ++ballot) ASSERT_TRUE(hog(ballot).partial());

  EXPECT_TRUE(put_piece(3000, 0, 1000).partial());
  EXPECT_EQ(hog(kMaxPartials + 1).status(), Reply::UNAVAILABLE);
  const Reply last = put_piece(3000, 1000, 2000);
  EXPECT_EQ(last.status(), Reply::OK);
  EXPECT_FALSE(last.partial());
  EXPECT_TRUE(is_filled(ask(get(0, 0, 3000)).payload.span, 0));
}

TEST_F(HolderTest, GivesBackThePlaceOfAFragmentWhoseWriterHasStopped) {
  for (size_t i = 0; i <= kMaxPartialBytes / kLeastPieceCharge; ++i) put_piece(3000, 0, 1000);
  EXPECT_GT(rig_.store->memory_use().fragment_bytes(), 0);
  rig_.world.run_for(2 * kPartialLifetime);
  EXPECT_EQ(rig_.store->memory_use().fragment_bytes(), 0);
}

TEST_F(HolderTest, RefusesLowerBallotsAndKeepsTheHighestMark) {
  ASSERT_EQ(status(accept(5, 2)), Reply::OK);
  ASSERT_EQ(status(accept(5, 1)), Reply::OK);
  const Reply promised = ask(promise(6)).reply;
  EXPECT_EQ(promised.status(), Reply::OK);
  EXPECT_EQ(length_of(promised.vote().mark()), 2);

  restart_as(1);
  EXPECT_EQ(status(promise(6)), Reply::REFUSED);
  EXPECT_EQ(ask(accept(5, 3)).reply.vote().promised(), 6);
  EXPECT_EQ(put(0, 10), Reply::REFUSED);
  EXPECT_EQ(length_of(ask(peek()).reply.vote().mark()), 2);
  EXPECT_EQ(rig_.store->memory_use().fragment_bytes(), 0);
}

TEST_F(HolderTest, NoticesForTheLatestManifestAddUpAndOutlastARestart) {
  const auto give = [&](int64_t revision, uint64_t retired) {
    Request request = peek();
    request.mutable_peek()->mutable_notice()->set_revision(revision);
    request.mutable_peek()->mutable_notice()->set_retired(retired);
    return ask(request).reply.vote().notice();
  };
  give(7, 0b001);
  restart_as(1);
  EXPECT_EQ(give(7, 0b010).retired(), 0b011);
  EXPECT_EQ(give(6, 0b100).retired(), 0b011);
  EXPECT_EQ(give(6, 0).revision(), 7);
  EXPECT_EQ(give(8, 0).retired(), 0);
}

TEST_F(HolderTest, ASecondAgreementDoesNotResetTheVote) {
  ASSERT_EQ(status(promise(6)), Reply::OK);
  EXPECT_EQ(status(agree()), Reply::EXISTS);
  EXPECT_EQ(ask(peek()).reply.vote().promised(), 6);
}

TEST_F(HolderTest, ANewIncarnationServesFragmentsAndHasNoSayWhicheverOneIsAskedFor) {
  ASSERT_EQ(put(0, 10), Reply::OK);
  ASSERT_EQ(status(accept(5, 1)), Reply::OK);
  restart_as(2);
  for (const uint64_t asked : {1, 2}) {
    slot_.set_incarnation(asked);
    for (const Request& request : {promise(9), accept(9, 2), peek()}) {
      EXPECT_EQ(status(request), Reply::WRONG_INCARNATION);
    }
    EXPECT_EQ(put(1, 10), Reply::WRONG_INCARNATION);
    EXPECT_EQ(ask(peek()).reply.vote().promised(), 5);
    EXPECT_EQ(status(get(0, 0, 10, true)), Reply::OK);
    EXPECT_EQ(ask(list()).reply.listing().entries_size(), 1);
  }
}

TEST_F(HolderTest, NoRequestBringsAFreedSlotBack) {
  rig_.store->erase(kKey);
  for (const Request& request :
       {promise(9), accept(9, 2), peek(), get(0, 0, 0, true), list(), release(0, 1)}) {
    EXPECT_EQ(status(request), Reply::NO_SLOT);
  }
  EXPECT_EQ(put(0, 10), Reply::NO_SLOT);
  EXPECT_EQ(rig_.used_bytes(), 0);
}

TEST_F(HolderTest, RefusesAFragmentThatWasMeantForAnotherSlot) {
  EXPECT_EQ(put(header_of(0, 10), 10, 4), Reply::CORRUPT);
  EXPECT_EQ(ask(list()).reply.listing().entries_size(), 0);
}

TEST_F(HolderTest, ARepeatedPutCostsNothingAndCannotChangeTheRecord) {
  ASSERT_EQ(put(0, 100), Reply::OK);
  const uint64_t used = rig_.used_bytes();
  EXPECT_EQ(put(0, 100), Reply::OK);
  EXPECT_EQ(put(0, 200), Reply::REFUSED);
  EXPECT_EQ(rig_.used_bytes(), used);
}

TEST_F(HolderTest, WhenFullItRefusesDataAndStillTruncatesVotesAndAgrees) {
  uint32_t number = 0;
  while (put(number, 64 * kKiB) == Reply::OK) ++number;
  EXPECT_EQ(put(number, 64 * kKiB), Reply::FULL);
  while (put(number, 1) == Reply::OK) ++number;
  EXPECT_EQ(put(number, 1), Reply::FULL);
  EXPECT_EQ(put(0, 64 * kKiB), Reply::OK);
  while (put(number, 0) == Reply::OK) ++number;
  wire::RecordHeader header = header_of(number, 0);
  header.clear_block();
  header.set_demotes(0);
  while (put(header, 0) == Reply::OK) header.set_number(++number);
  EXPECT_EQ(put(header, 0), Reply::FULL);
  header.clear_demotes();
  EXPECT_EQ(put(header, 0), Reply::OK);
  EXPECT_EQ(status(accept(5, 1)), Reply::OK);
  EXPECT_EQ(status(release(0, 1)), Reply::OK);
  EXPECT_EQ(put(number + 1, 64 * kKiB), Reply::OK);
  slot_.set_slot(4);
  EXPECT_EQ(status(agree()), Reply::OK);
}

TEST_F(HolderTest, ASupersededRecordKeepsItsHeaderAndAnAbandonedOneDoesNot) {
  for (uint32_t i = 0; i < 3; ++i) ASSERT_EQ(put(i, 10), Reply::OK);
  ASSERT_EQ(status(release(0, 1)), Reply::OK);
  ASSERT_EQ(status(release(50, 51)), Reply::OK);
  const wire::Listing listing = ask(list()).reply.listing();
  ASSERT_EQ(listing.entries_size(), 2);
  EXPECT_FALSE(listing.entries(0).held());
  EXPECT_EQ(listing.entries(1).header().number(), 2);
  EXPECT_TRUE(listing.entries(1).held());
}

TEST_F(HolderTest, OutlinesManyRecordsAndListsThoseThatAreAskedFor) {
  for (uint32_t i = 0; i < 6; ++i) ASSERT_EQ(put(i, 10), Reply::OK);
  ASSERT_EQ(status(release(4, 2)), Reply::OK);
  Request request = list(1);
  request.mutable_list()->set_outline_beyond(3);
  wire::Listing listing = ask(request).reply.listing();
  EXPECT_EQ(listing.entries_size(), 0);
  const RangeSet headers = RangeSet(1, 6).without({2, 3});
  EXPECT_EQ(numbers_in(listing.outline().headers()), headers);
  EXPECT_EQ(numbers_in(listing.outline().fragments()), headers.without({4, 5}));

  *request.mutable_list()->mutable_only() = ranges_of(RangeSet(0, 5).without({1, 4}));
  listing = ask(request).reply.listing();
  ASSERT_EQ(listing.entries_size(), 2);
  EXPECT_EQ(listing.entries(0).header().number(), 0);
  EXPECT_EQ(listing.entries(1).header().number(), 4);
}

TEST_F(HolderTest, ChecksAFragmentOnlyWhenAskedAndThenDropsACorruptOne) {
  ASSERT_EQ(put(0, 100), Reply::OK);
  rig_.memory[list_fragments(rig_.memory)->at(0).offset + 50] ^= std::byte{1};
  EXPECT_EQ(status(get(0, 0, 10)), Reply::OK);
  EXPECT_EQ(status(get(0, 0, 10, true)), Reply::NO_FRAGMENT);
  EXPECT_EQ(status(get(0, 0, 10)), Reply::NO_FRAGMENT);
  EXPECT_FALSE(ask(list()).reply.listing().entries(0).held());
}

TEST_F(HolderTest, AJoinedListingHasTheSameEntriesAndNoDamagedOne) {
  for (uint32_t i = 0; i < 4; ++i) ASSERT_EQ(put(i, 10), Reply::OK);
  ASSERT_EQ(status(release(2, 50)), Reply::OK);
  const Place header = rig_.store->find(kKey)->records.at(record(1)).header_entry;
  rig_.memory[header.offset() + header.size() - 1] ^= std::byte{1};
  Request request = list();
  request.mutable_list()->set_joined(true);
  const wire::Listing listing = ask(request).reply.listing();
  std::string expected;
  for (const uint32_t number : {0, 2, 3}) join_header(expected, header_of(number, 10));
  EXPECT_EQ(listing.headers(), expected);
  EXPECT_TRUE(std::ranges::equal(listing.held(), std::array{true, false, true}));
}

TEST_F(HolderTest, ABatchIsOkOnlyIfEveryRecordIsStored) {
  const Bytes payload = BufferPool().copy(std::vector<std::byte>(30));
  Request sound;
  wire::Batch& batch = *sound.mutable_batch();
  *batch.mutable_slot() = slot_;
  for (uint32_t i = 0; i < 3; ++i) {
    join_header(*batch.mutable_headers(), header_of(i, 10));
    batch.add_put_bytes(10);
    batch.add_checksums(fragment_checksum(kKey.extent, 3, record(i), payload.span.first(10)));
  }
  const auto status_after = [&](auto change) {
    Request request = sound;
    change(*request.mutable_batch());
    return holder_->answer(request, payload)->reply.status();
  };
  EXPECT_EQ(status_after([](auto& b) { b.add_checksums(0); }), Reply::INVALID);
  EXPECT_EQ(status_after([](auto& b) { b.mutable_headers()->pop_back(); }), Reply::INVALID);
  const std::string with_a_group = "\x02\x73\x74";
  EXPECT_EQ(status_after([&](auto& b) { b.mutable_headers()->insert(0, with_a_group); }),
            Reply::INVALID);
  EXPECT_EQ(status_after([](auto& b) { b.set_put_bytes(2, 11); }), Reply::UNAVAILABLE);
  EXPECT_EQ(ask(list()).reply.listing().entries_size(), 0);
  EXPECT_EQ(status_after([](auto& b) { b.set_checksums(1, 0); }), Reply::CORRUPT);
  EXPECT_EQ(status(get(1, 0, 10)), Reply::NO_FRAGMENT);
  EXPECT_EQ(status_after([](auto&) {}), Reply::OK);
  for (uint32_t i = 0; i < 3; ++i) EXPECT_EQ(status(get(i, 0, 10, true)), Reply::OK);
  ASSERT_EQ(status(promise(raw(record(0).ballot) + 1)), Reply::OK);
  EXPECT_EQ(status_after([](auto&) {}), Reply::REFUSED);
}

TEST_F(HolderTest, NeverListsADamagedHeader) {
  for (uint32_t i = 0; i < 3; ++i) ASSERT_EQ(put(i, 10), Reply::OK);
  const Place header = rig_.store->find(kKey)->records.at(record(1)).header_entry;
  rig_.memory[header.offset() + header.size() - 1] ^= std::byte{1};
  const wire::Listing listing = ask(list()).reply.listing();
  ASSERT_EQ(listing.entries_size(), 2);
  EXPECT_EQ(listing.entries(1).header().number(), 2);
}

TEST_F(HolderTest, PagesNameEveryHeaderOnceEvenWhereBallotsShareANumber) {
  std::vector<RecordId> written, listed;
  for (uint32_t i = 0; i < 3000; ++i) {
    wire::RecordHeader header = header_of(i / 7, 0);
    header.set_ballot(i % 7);
    header.mutable_block()->set_name(std::string(255, 'n'));
    ASSERT_EQ(put(header, 0), Reply::OK);
    written.push_back(id_of(header));
  }
  int pages = 0;
  for (std::optional<uint32_t> from = 0; from; ++pages) {
    const wire::Listing page = ask(list(*from)).reply.listing();
    for (const auto& entry : page.entries()) listed.push_back(id_of(entry.header()));
    from = page.has_next() ? std::optional(page.next()) : std::nullopt;
  }
  EXPECT_EQ(listed, written);
  EXPECT_GT(pages, 3);
}

TEST_F(HolderTest, MalformedRequestsAreInvalidAndChangeNothing) {
  const Contents before = contents_of(*rig_.store);
  slot_.set_slot(4);
  std::vector<Request> bad(5, agree());
  bad[0].mutable_agree()->set_extent(0);
  bad[1].mutable_agree()->set_slot(kMaxSlots);
  bad[2].mutable_agree()->set_session("");
  bad[3].mutable_agree()->set_session(std::string(256, 's'));
  bad[4].mutable_agree()->set_session_id(0);
  slot_ = our_slot();
  bad.push_back(accept(5, 1));
  bad.back().mutable_accept()->mutable_mark()->mutable_last_run()->set_ballot(6);
  bad.push_back(accept(5, 1));
  bad.back().mutable_accept()->clear_mark();
  for (const Request& request : bad) EXPECT_EQ(status(request), Reply::INVALID);

  wire::RecordHeader header = header_of(0, 10);
  header.mutable_block()->set_name(std::string(256, 'n'));
  EXPECT_EQ(put(header, 10), Reply::INVALID);
  EXPECT_EQ(contents_of(*rig_.store), before);
}

}  // namespace
}  // namespace shardkeep
