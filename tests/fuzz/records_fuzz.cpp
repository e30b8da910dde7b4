// The checker, on any mixture of a run's lines. The first character of each says which file it is from.

#include <nlohmann/json.hpp>
#include <sstream>

#include "check/checker.h"
#include "check/verdict.h"
#include "records/formats.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::check;
  RunInfo run;
  run.audit = true;
  run.start_epoch = 100;
  run.duration_s = 60;
  run.events = {{"kill", 35, 5, "", {1}}};
  Checker checker(run);
  std::istringstream lines(std::string(data, data + size));
  try {
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with('t')) checker.add_truth(parse_truth(1, line.substr(1)));
      if (line.starts_with('o')) checker.add_output(parse_output(line.substr(1)));
      if (line.starts_with('a')) checker.add_audit(parse_audit(1, line.substr(1)));
    }
    describe(conclude(checker.finish()));
  } catch (const canopy::InputError&) {
    return 0;
  }
  return 0;
}
