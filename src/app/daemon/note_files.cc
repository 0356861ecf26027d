#include "app/daemon/note_files.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <sstream>

#include "app/daemon/file.h"
#include "base/hash.h"
#include "base/runtime.h"

namespace shardkeep {
namespace {

// However fast the notes change, the disk gets a pause after each write. etcd may share it.
constexpr Duration kPauseAfterNotes = 200ms;
constexpr Duration kSlowNotesAlarmAfter = 10s;
constexpr Duration kLastNotesTimeout = 3s;

std::string first_line_for(std::string_view bytes) {
  return fmt::format("{:016x}\n", hash_of(bytes));
}

}  // namespace

struct NoteFiles::Queue {
  void run() {
    std::unique_lock lock(mutex);
    for (bool is_last = false; !is_last;) {
      changed.wait(lock, [this] { return is_closing || !waiting.empty(); });
      is_last = is_closing;
      auto notes = std::exchange(waiting, {});
      writing_since = std::chrono::steady_clock::now();
      lock.unlock();
      const Status written = write_and_remove(notes);
      lock.lock();
      writing_since.reset();
      outcome = written;
      waiting.merge(notes);  // This keeps the newer of two.
      changed.wait_for(lock, kPauseAfterNotes, [this] { return is_closing; });
    }
    has_ended = true;
    changed.notify_all();
  }

  Status write_and_remove(std::map<std::string, std::string>& notes) const {
    Status all = Ok{};
    for (auto note = notes.begin(); note != notes.end();) {
      const Status written =
          write_durably(folder / note->first, first_line_for(note->second) + note->second);
      if (!written) all = written;
      note = written ? notes.erase(note) : std::next(note);
    }
    return all;
  }

  std::filesystem::path folder;
  std::mutex mutex;  // For all that follows.
  std::condition_variable changed;
  std::map<std::string, std::string> waiting;
  std::optional<std::chrono::steady_clock::time_point> writing_since;
  Status outcome = Ok{};
  bool is_closing = false;
  bool has_ended = false;
};

NoteFiles::NoteFiles(std::filesystem::path folder) : queue_(std::make_shared<Queue>()) {
  queue_->folder = std::move(folder);
  thread_ = std::thread([queue = queue_] { queue->run(); });
}

NoteFiles::~NoteFiles() {
  std::unique_lock lock(queue_->mutex);
  queue_->is_closing = true;
  queue_->changed.notify_all();
  const bool has_ended =
      queue_->changed.wait_for(lock, kLastNotesTimeout, [this] { return queue_->has_ended; });
  lock.unlock();
  has_ended ? thread_.join() : thread_.detach();
}

std::string NoteFiles::read(const std::string& name) const {
  const std::filesystem::path path = queue_->folder / name;
  const std::ifstream file(path, std::ios::binary);
  if (!file && errno == ENOENT) return "";
  std::stringstream content;
  content << file.rdbuf();
  const std::string text = content.str();
  std::string bytes = text.substr(text.find('\n') + 1);
  if (text == first_line_for(bytes) + bytes) return bytes;
  spdlog::warn("{} is damaged or unreadable, so this node begins it again", path.string());
  return "";
}

void NoteFiles::write(const std::string& name, std::string bytes) {
  const std::lock_guard lock(queue_->mutex);
  queue_->waiting[name] = std::move(bytes);
  queue_->changed.notify_all();
}

Status NoteFiles::state() const {
  const std::lock_guard lock(queue_->mutex);
  const auto now = std::chrono::steady_clock::now();
  if (now - queue_->writing_since.value_or(now) < kSlowNotesAlarmAfter) return queue_->outcome;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the disk of {} does not answer", queue_->folder.string())};
}

}  // namespace shardkeep
