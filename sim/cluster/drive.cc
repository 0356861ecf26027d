#include "sim/cluster/drive.h"

#include "base/check.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kSectorBytes = 512;

template <typename Map, typename Key>
std::optional<std::string> value_in(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? std::nullopt : std::optional(found->second);
}

template <typename Map, typename Values>
void put_back(Map& map, const Values& values) {
  for (const auto& [key, value] : values) {
    if (value) map[key] = *value;
    if (!value) map.erase(key);
  }
}

}  // namespace

void DiskImage::read(uint64_t offset, ByteSpan into) const {
  std::ranges::fill(into, std::byte{0});
  while (!into.empty()) {
    const size_t size = std::min(into.size(), kSectorBytes - offset % kSectorBytes);
    if (const auto sector = sectors.find(offset / kSectorBytes); sector != sectors.end()) {
      sector->second.copy(reinterpret_cast<char*>(into.data()), size, offset % kSectorBytes);
    }
    offset += size;
    into = into.subspan(size);
  }
}

class Drive::Opened final : public Disk {
 public:
  Opened(Drive& drive, Process& process, std::function<void()> die)
      : drive_(drive), image_(drive.image_), process_(process), die_(std::move(die)) {}

  ~Opened() override {
    write(one_of(drive_.random_, {0.0, 0.5, 0.95, 1.0}), chance(drive_.random_, 0.5));
  }

  uint64_t file_bytes() const override { return drive_.bytes_ / kDiskPageBytes * kDiskPageBytes; }
  uint64_t index_bytes() const override { return drive_.bytes_ / 8; }

  Result<uint64_t> allocate() override {
    return std::min(file_bytes(), std::exchange(drive_.cut_at_, UINT64_MAX));
  }

  void lend(uint64_t offset, uint64_t bytes) override {
    image_.sectors.erase(image_.sectors.lower_bound(offset / kSectorBytes),
                         image_.sectors.lower_bound((offset + bytes) / kSectorBytes));
  }
  void take_back(uint64_t /*offset*/, uint64_t /*bytes*/) override {}
  void shrink_index(uint64_t /*lent_bytes*/, std::function<void()> done) override {
    begin(std::move(done));
  }

  void scan(std::string_view prefix, const See& see) override {
    for (auto at = image_.index.lower_bound(prefix);
         at != image_.index.end() && at->first.starts_with(prefix); ++at) {
      see(at->first, at->second);
    }
  }

  void commit(std::vector<DiskPiece> pieces, IndexChanges changes,
              std::function<void()> done) override {
    check(changes_.empty(), "only one commit runs at a time");
    for (const DiskPiece& piece : pieces) {
      check(piece.offset % kDiskPageBytes == 0 && piece.offset + piece.bytes.size() <= file_bytes(),
            "a write begins at a page of the file");
    }
    pieces_ = std::move(pieces);
    changes_ = std::move(changes);
    const auto work = [this, done = std::move(done)] {
      const bool fails = !is_draining_ && std::exchange(drive_.fails_, false);
      if (fails) return die_();
      write(1.0, true);
      done();
    };
    begin(work, drive_.commit_delay_);
  }

  // It reads at its end, when the pages may have been given to another fragment.
  void read(std::vector<DiskPiece> pieces, OnRead done) override {
    const Duration wait = drive_.book_read(pieces);
    auto work = [this, pieces = std::move(pieces), done = std::move(done)] {
      bool has_read_all = true;
      for (const auto& [offset, bytes, key] : pieces) {
        if (key.empty()) image_.read(offset, bytes.span);
        if (key.empty() && offset < drive_.unreadable_below_) {
          // A buffer that is used again may have the right bytes already.
          if (chance(drive_.random_, 0.5)) std::ranges::fill(bytes.span, std::byte{0xee});
          has_read_all = false;
        }
        if (const auto value = image_.index.find(key); value != image_.index.end()) {
          value->second.copy(reinterpret_cast<char*>(bytes.span.data()), bytes.size());
        }
      }
      done(has_read_all);
    };
    begin(std::move(work), wait);
  }

  void drain() override {
    is_draining_ = true;
    while (!running_.empty()) end(running_.begin()->first);
    is_draining_ = false;
  }

 private:
  void begin(std::function<void()> work, Duration delay = {}) {
    const uint64_t number = ++begun_;
    running_[number].first = std::move(work);
    end_after(number, delay + spread(drive_.random_, drive_.latency_ / 10, drive_.latency_));
  }

  void end_after(uint64_t number, Duration delay) {
    running_[number].second = process_.after(delay, [this, number] {
      const Duration stall = drive_.stalls_until_ - drive_.world_.now();
      stall > 0s ? end_after(number, std::clamp<Duration>(stall, 1ms, 1s)) : end(number);
    });
  }

  void end(uint64_t number) { running_.extract(number).mapped().first(); }

  void write(double share_of_sectors, bool with_index) {
    Undo* undo = drive_.begin_undo();
    for (const DiskPiece& piece : std::exchange(pieces_, {})) {
      std::string pages(reinterpret_cast<const char*>(piece.bytes.span.data()), piece.bytes.size());
      pages.resize((pages.size() + kDiskPageBytes - 1) / kDiskPageBytes * kDiskPageBytes);
      for (size_t at = 0; at < pages.size(); at += kSectorBytes) {
        if (share_of_sectors < 1 && !chance(drive_.random_, share_of_sectors)) continue;
        const uint64_t sector = (piece.offset + at) / kSectorBytes;
        if (undo) undo->sectors.try_emplace(sector, value_in(image_.sectors, sector));
        image_.sectors[sector] = pages.substr(at, kSectorBytes);
      }
    }
    for (auto& [key, value] : std::exchange(changes_, {})) {
      if (undo) undo->index.try_emplace(key, value_in(image_.index, key));
      if (with_index && value) image_.index[key] = *std::move(value);
      if (with_index && !value) image_.index.erase(key);
    }
  }

  Drive& drive_;
  DiskImage& image_;
  Process& process_;
  std::function<void()> die_;
  std::vector<DiskPiece> pieces_;  // These two are of the running commit.
  IndexChanges changes_;
  std::map<uint64_t, std::pair<std::function<void()>, Pending>> running_;
  uint64_t begun_ = 0;
  bool is_draining_ = false;
};

Drive::Drive(World& world, size_t bytes)
    : world_(world), random_(world.random().next()), bytes_(bytes) {}

std::unique_ptr<Disk> Drive::open(Process& process, std::function<void()> die) {
  return std::make_unique<Opened>(*this, process, std::move(die));
}

void Drive::set_image(DiskImage image) {
  image_ = std::move(image);
  cached_.clear();
  ++exchanges_;
}

void Drive::ignore_flushes_for(Duration cached, bool only_some) {
  cached_for_ = cached;
  loses_only_some_ = only_some;
  cached_.clear();
}

Duration Drive::book_read(const std::vector<DiskPiece>& pieces) {
  if (read_bytes_per_s_ == 0) return {};
  reads_until_ = std::max(reads_until_, world_.now());
  for (const DiskPiece& piece : pieces)
    reads_until_ += Duration(1s) * static_cast<int64_t>(piece.bytes.size()) / read_bytes_per_s_;
  return reads_until_ - world_.now();
}

Drive::Undo* Drive::begin_undo() {
  while (!cached_.empty() && cached_.front().at + cached_for_ <= world_.now()) cached_.pop_front();
  return cached_for_ > 0s ? &cached_.emplace_back(Undo{.at = world_.now()}) : nullptr;
}

// If it goes back beyond its stamp, its node is refused, and the operator lets it start.
void Drive::lose_power() {
  if (!begin_undo()) return;
  const size_t kept = loses_only_some_ ? random_.below(cached_.size()) : 0;
  for (; cached_.size() > kept; cached_.pop_back()) {
    if (!cached_.back().index.empty()) world_.counters().add("sim.confirmed_commits_lost");
    put_back(image_.sectors, cached_.back().sectors);
    put_back(image_.index, cached_.back().index);
  }
  cached_.clear();
  ++exchanges_;
}

void Drive::cut_file(uint64_t bytes) {
  cut_at_ = bytes;
  image_.sectors.erase(image_.sectors.lower_bound(bytes / kSectorBytes), image_.sectors.end());
}

void Drive::rot(uint64_t offset) {
  const auto sector = image_.sectors.find(offset / kSectorBytes);
  if (sector != image_.sectors.end()) ++sector->second[offset % kSectorBytes];
}

}  // namespace shardkeep::sim
