#include "io/drive/drive.h"

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <charconv>
#include <condition_variable>
#include <future>
#include <list>
#include <mutex>

#include "io/drive/file_watch.h"
#include "io/drive/index_space.h"
#include "io/drive/page_file.h"
#include "io/file/file.h"

namespace shardkeep {
namespace {

namespace fs = std::filesystem;

// Eight reads at a time take most of what an NVMe drive can give in fragments of 256 KiB.
constexpr size_t kReadingThreads = 8;
// The index gets this share of the folder, and a little more, so that the smallest disk has room
// for the headers of a whole extent. Its entries may fill a third of that.
constexpr uint64_t kIndexOneIn = 8;
constexpr uint64_t kIndexExtraBytes = 2 * kMiB;

constexpr const char* kFile = "fragments";
constexpr const char* kIndex = "fragments.index";

// RocksDB takes damage at the end of its own manifest for a torn write, and may then lose some
// commits but keep later ones. So each commit adds a link and deletes the one before, except for
// link 0, which the first commit adds too. A gap leaves a link too many, or takes that one away.
constexpr std::string_view kLinkPrefix = "C";
std::string link_of(uint64_t commit) { return fmt::format("{}{:020}", kLinkPrefix, commit); }

Error cannot(std::string_view action, const fs::path& path, std::string_view why,
             ErrorCode code = ErrorCode::kInvalid) {
  return {code, fmt::format("cannot {} {}: {}", action, path.string(), why)};
}

// RocksDB calls a table of a later format corrupt, and tells the two apart only in its message.
bool is_of_a_later_format(const rocksdb::Status& status) {
  return status.IsCorruption() &&
         status.ToString().find("Corrupt or unsupported") != std::string::npos;
}

// It also calls an index corrupt if a system call fails while it checks the files. Only a file that
// is not there proves anything (R16).
bool quotes_a_failed_call(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  for (int error = 1; error <= EHWPOISON; ++error) {
    if (error != ENOENT && text.find(std::generic_category().message(error)) != std::string::npos)
      return true;
  }
  return false;
}

bool is_damaged(const rocksdb::Status& status) {
  return status.IsCorruption() && !is_of_a_later_format(status) && !quotes_a_failed_call(status);
}

// As in `file_error`. RocksDB keeps errno only in its message.
ErrorCode code_of(const rocksdb::Status& status) {
  if (status.IsNoSpace()) return ErrorCode::kFull;
  if (status.ToString().find(std::generic_category().message(EACCES)) != std::string::npos)
    return ErrorCode::kInvalid;
  return status.IsIOError() || quotes_a_failed_call(status) ? ErrorCode::kUnavailable
                                                            : ErrorCode::kInvalid;
}

std::string describe(const rocksdb::Status& status) {
  if (!is_of_a_later_format(status)) return status.ToString();
  return status.ToString() +
         ". A later RocksDB may have written it: start the program that did, or empty the disk's "
         "folder";
}

// In place of RocksDB's own log file, whose writer aborts on a full file system.
class IndexLog final : public rocksdb::Logger {
 public:
  IndexLog() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, kKiB> line{};
    if (std::vsnprintf(line.data(), line.size(), format, arguments) > 0) {
      spdlog::warn("the disk's index: {}", line.data());
    }
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options options_for(uint64_t index_bytes) {
  rocksdb::Options options;
  options.create_if_missing = true;
  // A power cut may tear the log's last write anywhere. The stamp shows if more than that is gone.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.write_buffer_size = std::clamp<uint64_t>(index_bytes / 32, 64 * kKiB, 16 * kMiB);
  // Small steps of compaction, and no space taken ahead, keep the index within its share.
  options.target_file_size_base = options.write_buffer_size;
  options.max_compaction_bytes = 8 * options.write_buffer_size;
  options.level_compaction_dynamic_level_bytes = true;
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 12;
  options.allow_fallocate = false;
  options.max_bytes_for_level_base = 4 * options.write_buffer_size;
  options.compression = rocksdb::kNoCompression;
  options.max_open_files = 128;
  options.max_manifest_file_size = options.write_buffer_size;
  options.max_file_opening_threads = 1;
  // So a program that is built with a later RocksDB writes what an earlier one can read.
  rocksdb::BlockBasedTableOptions tables;
  tables.format_version = 5;
  tables.checksum = rocksdb::kXXH3;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(tables));
  options.info_log = std::make_shared<IndexLog>();
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  return options;
}

class Drive final : public Disk {
 public:
  Drive(EventLoop& loop, fs::path folder, uint64_t bytes)
      : loop_(loop), folder_(std::move(folder)), bytes_(bytes) {}

  ~Drive() override {
    watch_.reset();
    if (index_) index_->DisableManualCompaction();
    for (auto* threads : {&readers_, &writers_, &compactor_}) {
      threads->stop();
      threads->join();
    }
    index_.reset();
    if (lock_ >= 0) close(lock_);
  }

  Status open() {
    if (Status made = make_directories(folder_); !made) return made;
    lock_ = ::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (lock_ < 0) return file_error("open", folder_);
    if (flock(lock_, LOCK_EX | LOCK_NB) != 0) {
      return errno == EWOULDBLOCK ? cannot("use", folder_, "another node has it")
                                  : file_error("lock", folder_);
    }
    std::error_code error;
    if (const fs::path open = fmt::format("/proc/self/fd/{}", lock_); fs::exists(open, error))
      index_path_ = open / kIndex;
    if (Status opened = open_file(); !opened) return opened;
    if (Status opened = open_index(); !opened) return opened;
    space_.emplace(*index_, file_, bytes_ - file_bytes());
    // Any of these folders may be new.
    for (fs::path path = fs::absolute(folder_);; path = path.parent_path()) {
      std::unique_ptr<rocksdb::Directory> folder;
      if (index_->GetEnv()->NewDirectory(path, &folder).ok())
        folder->Fsync().PermitUncheckedError();
      if (!path.has_relative_path()) return Ok{};
    }
  }

  uint64_t file_bytes() const override {
    return (bytes_ - bytes_ / kIndexOneIn - kIndexExtraBytes) / kDiskPageBytes * kDiskPageBytes;
  }
  uint64_t index_bytes() const override { return (bytes_ / kIndexOneIn + kIndexExtraBytes) / 3; }

  Result<uint64_t> allocate() override {
    std::error_code error;
    const fs::space_info space = fs::space(folder_, error);
    const uint64_t taken = bytes_taken_by(folder_ / kFile) + bytes_taken_by(index_path_);
    if (!error && found_bytes_ < file_bytes() && space.available + taken < bytes_) {
      return cannot("fill", folder_, fmt::format("only {} MiB are free", space.available / kMiB),
                    space.capacity < bytes_ ? ErrorCode::kInvalid : ErrorCode::kFull);
    }
    error = file_.extend(file_bytes());
    if (error) return file_error("allocate", folder_ / kFile, error);
    watch_.emplace([this] { return needed_files(); });
    return found_bytes_;
  }

  bool has_its_files() const override { return !watch_ || watch_->are_all_there(); }

  void lend(uint64_t offset, uint64_t bytes) override { loans_.push_back({offset, bytes, true}); }
  void take_back(uint64_t offset, uint64_t bytes) override {
    loans_.push_back({offset, bytes, false});
  }

  void shrink_index(uint64_t lent_bytes, std::function<void()> done) override {
    boost::asio::post(compactor_, [this, lent_bytes, done = std::move(done)] {
      end_unless_ok(space_->shrink_to(lent_bytes));
      loop_.post([done, alive = std::weak_ptr(alive_)] {
        if (!alive.expired()) done();
      });
    });
  }

  void scan(std::string_view prefix, const See& see) override {
    const std::string end = std::string(prefix) + std::string(32, '\xff');  // No key is as long.
    const rocksdb::Slice bound(end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &bound;
    const std::unique_ptr<rocksdb::Iterator> entry(index_->NewIterator(options));
    for (entry->Seek(prefix); entry->Valid(); entry->Next()) {
      see(entry->key().ToStringView(), entry->value().ToStringView());
    }
    end_unless_ok(entry->status());
  }

  void commit(std::vector<DiskPiece> pieces, IndexChanges changes,
              std::function<void()> done) override {
    uint64_t bytes = 0;
    for (const DiskPiece& piece : pieces) bytes += in_whole_pages(piece.bytes.size());
    uint64_t logged = 0;
    for (const auto& [key, value] : changes) logged += key.size() + (value ? value->size() : 0);
    loop_.runtime().counters.add("disk.written_bytes", bytes + in_whole_pages(logged));

    changes[link_of(commits_)] = commits_ == 0 ? std::optional<std::string>("") : std::nullopt;
    changes[link_of(++commits_)] = "";
    const int parts = pieces.empty() && loans_.empty() ? 1 : 2;
    const auto job = jobs_.insert(
        jobs_.end(), {std::move(pieces), [done = std::move(done)](bool) { done(); }, parts});
    const bool has_loans = !loans_.empty();
    // Whichever part comes first runs it, and the other waits.
    const std::shared_future<void> room =
        std::async(std::launch::deferred, [this, logged, loans = std::exchange(loans_, {})] {
          end_unless_ok(space_->prepare_commit(loans, logged));
        });
    if (parts == 2) {
      run(writers_, job, [this, job, has_loans, room] {
        if (has_loans) room.get();
        if (const auto error = file_.write_and_flush(job->pieces)) end_process(error.message());
      });
    }
    run(writers_, job, [this, room, changes = std::move(changes)] {
      room.get();
      rocksdb::WriteBatch batch;
      for (const auto& [key, value] : changes) {
        end_unless_ok(value ? batch.Put(key, *value) : batch.Delete(key));
      }
      rocksdb::WriteOptions options;
      options.sync = true;
      look_at_log();
      end_unless_ok(index_->Write(options, &batch));
      look_at_log();
    });
  }

  void read(std::vector<DiskPiece> pieces, OnRead done) override {
    const auto job = jobs_.insert(jobs_.end(), {std::move(pieces), std::move(done), 1});
    run(readers_, job, [this, job] {
      // A bad sector costs only its fragment. Any other error says nothing about the bytes.
      const std::error_code error = file_.read(job->pieces);
      if (error && error != std::errc::io_error && error != std::errc::no_message_available) {
        end_process(error.message());
      }
      job->has_read_all = !error;
      for (const auto& [offset, bytes, key] : job->pieces) {
        if (key.empty()) continue;
        std::string value;
        const rocksdb::Status status = index_->Get({}, key, &value);
        if (!status.IsNotFound()) end_unless_ok(status);
        value.copy(reinterpret_cast<char*>(bytes.span.data()), bytes.size());
      }
    });
  }

  void drain() override {
    while (!jobs_.empty()) {
      std::unique_lock lock(mutex_);
      has_ended_.wait(lock, [this] { return !ended_.empty(); });
      lock.unlock();
      run_callbacks();
    }
  }

 private:
  // Only the loop's thread makes and destroys one, because it owns buffers of the cache.
  struct Job {
    std::vector<DiskPiece> pieces;
    OnRead done;
    int parts_left = 0;
    bool has_read_all = true;
  };
  using Jobs = std::list<Job>;

  static uint64_t in_whole_pages(uint64_t bytes) {
    return (bytes + kDiskPageBytes - 1) / kDiskPageBytes * kDiskPageBytes;
  }

  Status open_file() {
    std::error_code error;
    found_bytes_ = fs::file_size(folder_ / kFile, error);
    if (error && error != std::errc::no_such_file_or_directory) {
      return file_error("use", folder_ / kFile, error);
    }
    if (error) found_bytes_ = 0;
    if (found_bytes_ > file_bytes()) {
      return cannot("shrink", folder_, "give the earlier --disk, or drain the node and empty it");
    }
    if (found_bytes_ == 0) discard_index("its file of fragments is gone");
    error = file_.open(folder_ / kFile);
    return error ? Status(file_error("open", folder_ / kFile, error)) : Ok{};
  }

  // Gives the name of the index's log, unless that is gone or was cut short. The next write would
  // bring it back to its length, so it is looked at around each.
  std::optional<std::string> look_at_log() {
    const std::scoped_lock lock(log_mutex_);
    std::unique_ptr<rocksdb::LogFile> log;
    if (!index_->GetCurrentWalFile(&log).ok()) return std::nullopt;
    const std::pair end(log->LogNumber(), log->SizeFileBytes());
    if (end < std::exchange(log_end_, end)) cut_log_ = end.first;
    return cut_log_ == end.first ? std::nullopt : std::optional(log->PathName());
  }

  // By the names under which the next start would look for them.
  std::optional<FileWatch::Names> needed_files() {
    std::vector<std::string> live;
    uint64_t manifest_bytes = 0;
    const std::optional<std::string> log = look_at_log();
    if (!log || !index_->GetLiveFiles(live, &manifest_bytes, /*flush_memtable=*/false).ok()) {
      return std::nullopt;
    }
    live.push_back(*log);
    FileWatch::Names names{{folder_ / kFile, FileWatch::kOnlyGrows}};
    for (const std::string& name : live) {
      if (name.starts_with("/OPTIONS")) continue;
      names[folder_ / (kIndex + name)] =
          name == "/CURRENT" ? FileWatch::kMayBeReplaced : FileWatch::kOnlyGrows;
    }
    return names;
  }

  Status open_index() {
    const auto try_to_open = [this] {
      mkdir(index_path_.c_str(), 0700);
      rocksdb::DB* opened = nullptr;
      auto status = rocksdb::DB::Open(options_for(index_bytes()), index_path_, &opened);
      index_.reset(opened);
      if (status.ok() && !has_no_gap()) status = rocksdb::Status::Corruption("commits are missing");
      if (!status.ok()) index_.reset();
      return status;
    };
    const auto seems_lost = [](const rocksdb::Status& status) {
      return is_damaged(status) || status.IsPathNotFound();
    };
    rocksdb::Status status = try_to_open();
    // RocksDB does not report every call that has failed, and real damage shows again.
    if (seems_lost(status)) status = try_to_open();
    if (seems_lost(status)) {
      discard_index(status.ToString());
      status = try_to_open();
    }
    if (status.ok()) return Ok{};
    return cannot("open", folder_ / kIndex, describe(status), code_of(status));
  }

  bool has_no_gap() {
    std::vector<uint64_t> links;
    scan(kLinkPrefix, [&](std::string_view key, std::string_view /*value*/) {
      std::from_chars(key.begin() + kLinkPrefix.size(), key.end(), links.emplace_back());
    });
    commits_ = links.empty() ? 0 : links.back();
    return links.empty() || (links.front() == 0 && links.size() == 2);
  }

  void discard_index(std::string_view why) const {
    std::error_code error;
    if (!fs::exists(index_path_, error)) return;
    spdlog::warn("the disk in {} counts as blank, and repair refills it: {}", folder_.string(),
                 why);
    fs::remove_all(index_path_, error);
  }

  // The next start would meet the same damage.
  void end_unless_ok(const rocksdb::Status& status) const {
    if (is_damaged(status)) discard_index(status.ToString());
    if (!status.ok()) end_process(describe(status));
  }

  [[noreturn]] void end_process(std::string_view why) const {
    spdlog::critical("the disk in {} has failed, so the node ends: {}", folder_.string(), why);
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }

  template <typename Work>
  void run(boost::asio::thread_pool& threads, Jobs::iterator job, Work work) {
    boost::asio::post(threads, [this, job, work = std::move(work)] {
      work();
      const std::scoped_lock lock(mutex_);
      ended_.push_back(job);
      has_ended_.notify_one();
      if (ended_.size() > 1) return;
      loop_.post([this, alive = std::weak_ptr(alive_)] {
        if (!alive.expired()) run_callbacks();
      });
    });
  }

  void run_callbacks() {
    std::unique_lock lock(mutex_);
    const std::vector<Jobs::iterator> ended = std::exchange(ended_, {});
    lock.unlock();
    for (const auto job : ended) {
      if (--job->parts_left > 0) continue;
      const OnRead done = std::move(job->done);
      const bool has_read_all = job->has_read_all;
      jobs_.erase(job);
      done(has_read_all);
    }
  }

  EventLoop& loop_;
  const fs::path folder_;
  // RocksDB opens files by name as it goes, and must not get into a volume that is mounted over its
  // folder. So this leads through the open folder, where the system allows that.
  fs::path index_path_ = folder_ / kIndex;
  const uint64_t bytes_;
  int lock_ = -1;
  PageFile file_;
  uint64_t found_bytes_ = 0;  // Of the file, at the start.
  std::unique_ptr<rocksdb::DB> index_;
  std::mutex log_mutex_;
  std::pair<uint64_t, uint64_t> log_end_;  // Its number and its size.
  uint64_t cut_log_ = 0;
  std::optional<FileWatch> watch_;
  std::optional<IndexSpace> space_;
  std::vector<IndexSpace::Loan> loans_;  // For the next commit.
  Jobs jobs_;
  uint64_t commits_ = 0;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable has_ended_;
  std::vector<Jobs::iterator> ended_;    // Once for each part.
  boost::asio::thread_pool writers_{2};  // For the file and the index, side by side.
  boost::asio::thread_pool readers_{kReadingThreads};
  boost::asio::thread_pool compactor_{1};
};

}  // namespace

Result<std::unique_ptr<Disk>> open_drive(EventLoop& loop, const fs::path& folder, uint64_t bytes) {
  auto drive = std::make_unique<Drive>(loop, folder, bytes);
  if (Status opened = drive->open(); !opened) return opened.error();
  return std::unique_ptr<Disk>(std::move(drive));
}

}  // namespace shardkeep
