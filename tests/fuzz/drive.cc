// A node starts on a real folder whose files are damaged, cut, missing or old. By its second start
// it has what some commit left, or nothing, and takes writes. It keeps its votes only if it has the
// last commit.
//
// Each start is a child process, because a drive that meets damage late ends its process.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "base/check.h"
#include "io/drive/drive.h"
#include "sim/cluster/drive.h"
#include "tests/fuzz/used_disk.h"

namespace shardkeep::fuzz {
namespace {

namespace fs = std::filesystem;
using Files = std::map<fs::path, std::string>;

// In memory, where a flush takes no time.
struct Folder {
  Folder() { check(mkdtemp(path.data()) != nullptr, "the fuzzer has a folder"); }
  ~Folder() { fs::remove_all(path); }

  Files read() const {
    Files files;
    for (const auto& entry : fs::recursive_directory_iterator(path)) {
      if (!entry.is_regular_file()) continue;
      std::string& bytes = files[entry];
      bytes.resize(std::min(entry.file_size(), kUsedFileBytes));
      std::ifstream(entry.path()).read(bytes.data(), std::ssize(bytes));
    }
    return files;
  }

  void write(const Files& files) const {
    for (const auto& entry : fs::directory_iterator(path)) fs::remove_all(entry);
    for (const auto& [name, bytes] : files) {
      fs::create_directories(name.parent_path());
      std::ofstream(name) << bytes;
    }
  }

  std::string path = "/dev/shm/shardkeep-fuzz-XXXXXX";
};

class Machine {
 public:
  // Each start turns the index's log into a table, so there are several of those.
  Machine() {
    for (uint32_t first = 0; first < kCommits; first += kCommits / 3) {
      const bool ran = run([&](disk::DiskStore& store) {
        for (uint32_t i = 0; i < kCommits / 3; ++i) commit_changes(store, first + i);
      });
      check(ran, "the fuzzer starts from a disk with data");
      older_ = std::exchange(latest_, folder_.read());
    }
    last_witness_ = witness_;
  }

  void damage_and_start(FuzzedDataProvider& input) {
    Files files = latest_;
    for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) damage(files, input);
    folder_.write(files);
    witness_ = last_witness_;
    const auto examine = [&](disk::DiskStore& store) {
      const Contents found = read_all(store);
      check(files != latest_ || found == history_.back(), "an intact disk has everything");
      check(std::ranges::count(history_, found.votes_and_headers, &Contents::votes_and_headers) > 0,
            "the index is as some commit left it");
      check(witness_.incarnation() != last_witness_.incarnation() ||
                found.votes_and_headers == history_.back().votes_and_headers,
            "only the last commit keeps its votes");
      check(commit_changes(store, kCommits + 2), "the disk takes writes");
      read_all(store);
    };
    check(run(examine) || run(examine), "damage ends a node at most once");
  }

 private:
  static std::vector<Contents> simulated_history() {
    sim::World world;
    sim::Process& process = world.spawn("node");
    sim::Drive drive(world, kMinDiskBytes);
    Witness witness;
    const StartedDisk node(process.runtime(), drive.open(process, {}), witness);
    std::vector<Contents> history(1);
    for (uint32_t commit = 0; commit < kCommits; ++commit) {
      commit_changes(*node.store, commit);
      history.push_back(read_all(*node.store));
    }
    return history;
  }

  void damage(Files& files, FuzzedDataProvider& input) const {
    const auto one_of = [&](auto& all) {
      return std::next(all.begin(), input.ConsumeIntegralInRange({}, std::ssize(all) - 1));
    };
    const auto file = one_of(files);
    std::string& bytes = file->second;
    const size_t at = input.ConsumeIntegralInRange({}, bytes.size());
    const size_t size = std::min<size_t>(input.ConsumeIntegralInRange(1, 4096), bytes.size() - at);
    switch (input.ConsumeIntegralInRange(0, 7)) {
      case 1:
        files.erase(file);
        return;
      case 2:
        return bytes.resize(at);
      case 3:
        bytes.replace(at, size, size, '\0');
        return;
      case 4:
        bytes += input.ConsumeRandomLengthString(32);
        return;
      case 5: {
        const auto& [name, old] = *one_of(older_);
        files[name] = old;
        return;
      }
      default:
        if (size > 0) bytes[at] = input.ConsumeIntegral<char>();
    }
  }

  // Returns false if the drive has ended the process.
  bool run(const std::function<void(disk::DiskStore&)>& work) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(50);
      start_node(work);
      std::_Exit(EXIT_SUCCESS);
    }
    int status = 0;
    check(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) > 0 && WIFEXITED(status) &&
              WEXITSTATUS(status) <= EXIT_FAILURE,
          "the node does not crash");
    return WEXITSTATUS(status) == EXIT_SUCCESS;
  }

  void start_node(const std::function<void(disk::DiskStore&)>& work) {
    EventLoop loop;
    auto drive = open_drive(loop, folder_.path, kMinDiskBytes);
    if (!drive) check(false, "a damaged folder opens: " + drive.error().message);
    const StartedDisk node(loop.runtime(), *std::move(drive), witness_);
    check(node.store != nullptr, "a store starts on a damaged folder");
    work(*node.store);
  }

  const std::vector<Contents> history_ = simulated_history();
  const Folder folder_;
  Witness& witness_ = *new (mmap(nullptr, sizeof(Witness), PROT_READ | PROT_WRITE,
                                 MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Witness;
  Witness last_witness_;
  Files latest_;
  Files older_;
};

}  // namespace
}  // namespace shardkeep::fuzz

// A sanitizer's report must not look like a drive that ends its process.
extern "C" const char* __asan_default_options() { return "exitcode=2"; }   // NOLINT
extern "C" const char* __ubsan_default_options() { return "exitcode=2"; }  // NOLINT

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  static shardkeep::fuzz::Machine machine;
  FuzzedDataProvider input(data, size);
  machine.damage_and_start(input);
  return 0;
}
