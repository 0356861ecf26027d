// The simulator of whole fleets, for `tools/lab run --sim`. It reads one command a line, as JSON,
// and answers each with a line. The first command describes the cluster.
#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <iostream>

#include "lab/fleet/controller.h"

// For jemalloc, if it is linked: tens of gigabytes are touched at random.
extern "C" const char* const malloc_conf = "thp:always,metadata_thp:always";

int main() {
  spdlog::set_level(spdlog::level::off);
  std::optional<shardkeep::fleet::Controller> run;
  try {
    for (std::string line; std::getline(std::cin, line);) {
      const boost::json::object command = boost::json::parse(line).as_object();
      boost::json::object answer;
      if (run) {
        answer = run->execute(command);
      } else {
        shardkeep::fleet::costs = shardkeep::fleet::parse_costs(command.at("costs").as_object());
        run.emplace(command);
      }
      std::cout << boost::json::serialize(answer) << std::endl;
    }
  } catch (const std::exception& error) {
    std::cerr << error.what() << std::endl;
    std::_Exit(1);
  }
  std::_Exit(0);  // Taking a fleet apart object by object would take minutes.
}
