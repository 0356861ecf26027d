#include "real_backend.h"

#include <boost/asio/steady_timer.hpp>

#include "coding/checksum.h"
#include "real_session.h"

namespace shardkeep::load {
namespace {

template <typename T>
boost::json::object mark_expected(const Result<T>& result, Backend::Expected expected) {
  return {{"expected", expected && result.is(*expected)}};
}

}  // namespace

void RealBackend::at(Time time, std::function<void()> task) {
  auto timer = std::make_shared<boost::asio::steady_timer>(io, time);
  timer->async_wait([timer, task = std::move(task)](boost::system::error_code) { task(); });
}

Payload RealBackend::make_payload(uint32_t bytes) {
  const ContentId id = ids_.next(bytes);
  const Buffer buffer = buffers.take(size_of(id));
  fill(id, *buffer);
  return {.bytes = *buffer, .memory = buffer, .content_id = id, .checksum = checksum(*buffer)};
}

void RealBackend::create(const std::string& name, const SessionPlan& plan, Expected expected,
                         SessionCallback done) {
  const CallId call = history.call("create", {{"session", name},
                                              {"critical_first", plan.critical_first},
                                              {"critical_last", plan.critical_last}});
  const auto answered = [=, this, &plan](Result<Session> session, Time time) {
    record(call, session, time, mark_expected(session, expected));
    hand_over(session, call, plan, done);
  };
  client->create_async(name,
                       {.critical_first = plan.critical_first, .critical_last = plan.critical_last},
                       on_answer<Session>(answered));
}

void RealBackend::resume(const std::string& name, const SessionPlan& plan, Expected expected,
                         SessionCallback done) {
  const CallId call = history.call("resume", {{"session", name}});
  const auto answered = [=, this, &plan](Result<Session> session, Time time) {
    record(call, session, time, session ? describe(*session) : mark_expected(session, expected));
    hand_over(session, call, plan, done);
  };
  // The history describes every block, so a resume counts as ended once they are listed.
  client->resume_async(name, {}, [end = on_answer<Session>(answered)](Result<Session> session) {
    if (!session) return end(session);
    session->await_listing_async(
        {}, [end, session](const Status& listed) { listed ? end(session) : end(listed.error()); });
  });
}

void RealBackend::remove(const std::string& name, Expected expected, std::function<void()> done) {
  const CallId call = history.call("delete", {{"session", name}});
  client->remove_async(name, {}, on_answer<Ok>([=, this](Status status, Time time) {
                         record(call, status, time, mark_expected(status, expected));
                         done();
                       }));
}

void RealBackend::hand_over(const Result<Session>& session, CallId call, const SessionPlan& plan,
                            const SessionCallback& done) {
  if (!session) return done(session.error());
  done(std::unique_ptr<OwnedSession>(
      std::make_unique<RealSession>(*this, OpenSession{*session, call}, plan.max_block_bytes)));
}

std::vector<BlockInfo> blocks_of(const Session& session) {
  auto listed = session.list();
  if (!listed.is_loss() && !listed.is(ErrorCode::kInvalid)) return *std::move(listed);
  std::vector<BlockInfo> blocks;
  for (uint32_t index = 0; index < session.size(); ++index) {
    const Result<BlockInfo> info = session.info(index);
    blocks.push_back(info ? *info : BlockInfo{.index = index});
  }
  return blocks;
}

boost::json::object describe(const Session& session) {
  uint64_t bytes = 0, critical_bytes = 0;
  const std::vector<BlockInfo> blocks = blocks_of(session);
  for (const BlockInfo& block : blocks) {
    bytes += block.size;
    if (block.critical) critical_bytes += block.size;
  }
  return {{"blocks", blocks.size()}, {"bytes", bytes}, {"critical_bytes", critical_bytes}};
}

}  // namespace shardkeep::load
