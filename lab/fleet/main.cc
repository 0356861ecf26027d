// The simulator of whole fleets, for `tools/lab run --sim`. It reads one order a line, as JSON, and
// answers each with a line. The first order describes the cluster.
#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <iostream>

#include "lab/fleet/run.h"

// For jemalloc, if it is linked: tens of gigabytes are touched at random.
extern "C" const char* const malloc_conf = "thp:always,metadata_thp:always";

int main() {
  spdlog::set_level(spdlog::level::off);
  std::optional<shardkeep::fleet::Run> run;
  try {
    for (std::string line; std::getline(std::cin, line);) {
      const boost::json::object order = boost::json::parse(line).as_object();
      boost::json::object answer;
      if (run) {
        answer = run->obey(order);
      } else {
        run.emplace(order);
      }
      std::cout << boost::json::serialize(answer) << std::endl;
    }
  } catch (const std::exception& error) {
    std::cerr << error.what() << std::endl;
    std::_Exit(1);
  }
  std::_Exit(0);  // Taking a fleet apart object by object would take minutes.
}
