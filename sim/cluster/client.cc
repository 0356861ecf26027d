#include "sim/cluster/client.h"

#include "core/session/forks.h"
#include "core/session/owned.h"
#include "core/session/sessions.h"

namespace shardkeep::sim {

Client::Client(World& world, const std::string& name, std::vector<Address> seeds, Limits limits)
    : world_(world), host_(world.network().host(name)), seeds_(std::move(seeds)), limits_(limits) {
  restart();
}

Client::~Client() { crash(); }

// Keeps a call until it has ended.
template <typename T, typename Start>
void Client::run(Callback<T> done, Start start) {
  const uint64_t number = calls_made_++;
  calls_[number] = start([this, number, done = std::move(done)](Result<T> result) {
    calls_.erase(number);
    done(std::move(result));
  });
}

Callback<std::unique_ptr<Handle>> Client::keeping(Callback<HandlePtr> done) {
  return [this, done = std::move(done)](Result<std::unique_ptr<Handle>> handle) {
    if (!handle) return done(handle.error());
    done(handles_.emplace_back(*std::move(handle)));
  };
}

void Client::create(const std::string& name, const CreateOptions& options, Duration timeout,
                    Callback<HandlePtr> done) {
  run(keeping(std::move(done)),
      [&](auto end) { return create_session(*context_, name, options, timeout, end); });
}

void Client::resume(const std::string& name, Duration timeout, Callback<HandlePtr> done) {
  run(keeping(std::move(done)),
      [&](auto end) { return resume_session(*context_, name, timeout, end, Headers::kFirstStep); });
}

void Client::claim(const std::string& name, const ResumeOptions& options, Duration timeout,
                   Callback<HandlePtr> done) {
  run(keeping(std::move(done)), [&](auto end) {
    return claim_session(*context_, name, options, timeout, end, Headers::kFirstStep);
  });
}

void Client::owned_by(const std::vector<std::string>& labels, Duration timeout,
                      Callback<std::vector<Claim>> done) {
  run(std::move(done), [&](auto end) { return find_owned(*context_, "", labels, timeout, end); });
}

void Client::open(const std::string& name, const OpenOptions& options, Duration timeout,
                  Callback<HandlePtr> done) {
  run(keeping(std::move(done)),
      [&](auto end) { return open_session(*context_, name, options, timeout, end); });
}

void Client::remove(const std::string& name, const RemoveOptions& /*options*/, Duration timeout,
                    Callback<Ok> done) {
  run(std::move(done), [&](auto end) { return delete_session(*context_, name, timeout, end); });
}

void Client::recover(const std::string& name, const RecoverOptions& /*options*/, Duration timeout,
                     Callback<Recovery> done) {
  run(std::move(done), [&](auto end) { return recover_session(*context_, name, timeout, end); });
}

void Client::fork(const Snapshot& from, const std::string& name, const CreateOptions& options,
                  Duration timeout, Callback<HandlePtr> done) {
  run(keeping(std::move(done)),
      [&](auto end) { return fork_session(*context_, from, name, options, timeout, end); });
}

void Client::open_snapshot(const Snapshot& snapshot, Duration timeout, Callback<HandlePtr> done) {
  run(keeping(std::move(done)),
      [&](auto end) { return shardkeep::open_snapshot(*context_, snapshot, timeout, end); });
}

void Client::snapshots(const std::string& name, Duration timeout,
                       Callback<std::vector<Snapshot>> done) {
  run(std::move(done), [&](auto end) { return list_snapshots(*context_, name, timeout, end); });
}

void Client::drop(const Snapshot& snapshot, Duration timeout, Callback<Ok> done) {
  run(std::move(done),
      [&](auto end) { return delete_snapshot(*context_, snapshot, timeout, end); });
}

void Client::accept_rollback(epoch::AcceptOptions options, Callback<epoch::Acceptance> done) {
  if (options.seeds.empty()) options.seeds = seeds_;
  run(std::move(done), [&](auto end) { return epoch::accept_rollback(*context_, options, end); });
}

// A creator starts from the open extent's mark and lists nothing, so it is given the whole log.
HandlePtr Client::copy_of(const Handle& owner) {
  const auto copy = std::make_shared<Handle>(*context_);
  const_cast<Log&>(copy->log()) = owner.log();
  wire::SessionView view = owner.log().view();
  *view.mutable_manifest()->mutable_extents()->rbegin()->mutable_mark() = owner.log().mark();
  copy->start_as_creator(view, open_extent(view.manifest()));
  return handles_.emplace_back(copy);
}

void Client::close(const HandlePtr& handle) {
  handle->close();
  std::erase(handles_, handle);
}

void Client::crash() {
  if (!context_) return;
  world_.trace().say("{} ends", host_.name);
  process_->kill();
  calls_.clear();
  handles_.clear();
  context_.reset();
}

void Client::restart(int64_t skew_ppm) {
  crash();
  process_ = &world_.spawn(host_.name, skew_ppm);
  context_ = std::make_unique<Context>(process_->runtime(), process_->transport(), seeds_, limits_);
}

}  // namespace shardkeep::sim
