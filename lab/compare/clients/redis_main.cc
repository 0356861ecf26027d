// redis-load: one session's client of a Redis Cluster. Its commands are in lab/compare/worker.py.
#include <fmt/core.h>

#include <boost/json.hpp>
#include <iostream>
#include <latch>
#include <thread>

#include "buffers.h"
#include "content.h"
#include "redis_client.h"
#include "rng.h"

namespace shardkeep::redis {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;
using load::ContentId;

constexpr std::chrono::milliseconds kForEver{0};

int64_t now_ns() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

void answer(const json::object& line) { std::cout << line << std::endl; }

json::object next_command() {
  std::string line;
  if (!std::getline(std::cin, line)) std::_Exit(EXIT_SUCCESS);
  return json::parse(line).as_object();
}

template <typename T>
T get(const json::object& command, const char* key) {
  return json::value_to<T>(command.at(key));
}

class Worker {
 public:
  explicit Worker(const json::object& plan)
      : name_(get<std::string>(plan, "name")),
        blocks_(get<uint32_t>(plan, "blocks")),
        block_bytes_(get<size_t>(plan, "block_bytes")),
        replicas_(get<int>(plan, "copies") - 1),
        seed_(get<uint64_t>(plan, "seed")),
        ids_(get<uint32_t>(plan, "writer")),
        slots_(get<std::vector<std::string>>(plan, "seeds")),
        client_(slots_, seed_),
        current_(buffers_.take(block_bytes_)),
        other_(buffers_.take(block_bytes_)) {}

  json::object execute(const json::object& command) {
    const auto what = get<std::string>(command, "do");
    if (what == "preload") return preload();
    if (what == "write") return write(command);
    if (what == "read") return read(command);
    if (what == "resume") return resume(command);
    throw std::runtime_error("unknown command: " + what);
  }

 private:
  json::object preload() {
    std::vector<ContentId> contents;
    for (uint32_t index = 0; index < blocks_; ++index) {
      contents.push_back(fill(*current_));
      client_.set(key(index), *current_, replicas_, kForEver);
    }
    return {{"contents", json::value_from(contents)}};
  }

  json::object write(const json::object& command) {
    fill(*current_);
    return flat_out(command, [&](uint32_t index) {
      client_.set(key(index), *current_, replicas_, kForEver, [&] { fill(*other_); });
      std::swap(current_, other_);
    });
  }

  json::object read(const json::object& command) {
    const auto contents = get<std::vector<ContentId>>(command, "contents");
    const auto read_block = way_to_read(command);
    Client::Meanwhile check_last = [] {};
    json::object result = flat_out(command, [&](uint32_t index) {
      (client_.*read_block)(key(index), *current_, check_last);
      std::swap(current_, other_);
      check_last = [&, index] { check(*other_, contents[index]); };
    });
    check_last();
    return result;
  }

  // Every block has a thread, so that all silent servers are found out at the same time.
  json::object resume(const json::object& command) {
    const auto contents = get<std::vector<ContentId>>(command, "contents");
    const auto read_block = way_to_read(command);
    load::BufferPool touched(std::bit_ceil(block_bytes_) * blocks_);
    std::vector<load::Buffer> blocks;
    std::vector<int64_t> arrived_ns(blocks_);
    std::latch go(1);
    std::vector<std::jthread> readers;
    for (uint32_t index = 0; index < blocks_; ++index) {
      readers.emplace_back([&, index, into = *blocks.emplace_back(touched.take(block_bytes_))] {
        Client client(slots_, seed_ + index);
        go.wait();
        (client.*read_block)(key(index), into, {});
        arrived_ns[index] = now_ns();
        check(into, contents[index]);
      });
    }
    fill(*current_);
    answer({});
    next_command();

    go.count_down();
    const int copies = client_.set(key(blocks_), *current_, replicas_, kRetryAfter);
    const int64_t written_ns = now_ns();
    readers.clear();
    return {
        {"read_ns", std::ranges::max(arrived_ns)}, {"written_ns", written_ns}, {"copies", copies}};
  }

  json::object flat_out(const json::object& command, const std::function<void(uint32_t)>& operate) {
    const auto end_ns = get<int64_t>(command, "end_ns");
    const auto skew = get<double>(command, "skew");
    load::Rng rng(seed_, 0);
    uint64_t bytes = 0;
    for (; now_ns() < end_ns; bytes += block_bytes_) operate(rng.zipf(blocks_, skew));
    return {{"bytes", bytes}};
  }

  static decltype(&Client::get) way_to_read(const json::object& command) {
    return command.at("mode") == "replicas" ? &Client::get_any : &Client::get;
  }

  static void check(std::span<const std::byte> block, ContentId expected) {
    if (load::identify(block) != expected) throw std::runtime_error("read a wrong block");
  }

  ContentId fill(std::span<std::byte> block) {
    const ContentId id = ids_.next(block.size());
    load::fill(id, block);
    return id;
  }

  std::string key(uint32_t index) const { return fmt::format("{}/{}", name_, index); }

  const std::string name_;
  const uint32_t blocks_;
  const size_t block_bytes_;
  const int replicas_;
  const uint64_t seed_;
  load::ContentIds ids_;
  SlotMap slots_;
  Client client_;
  load::BufferPool buffers_{2 * std::bit_ceil(block_bytes_)};
  load::Buffer current_, other_;
};

}  // namespace
}  // namespace shardkeep::redis

int main() {
  using namespace shardkeep::redis;
  Worker worker(next_command());
  answer({});
  while (true) answer(worker.execute(next_command()));
}
