// The content of run.json.
#pragma once

#include "run/folder.h"
#include "run/records.h"

namespace canopy::run {

struct Manifest {
  Manifest(const world::World& world, const Options& options, std::string name, std::string built_commit);

  nlohmann::json to_json() const;

  records::RunInfo info;
  nlohmann::json scenario;
  std::string scenario_toml;  // from which the checker builds the world again
  std::vector<std::string> used_devices;
  bool coherent;
  bool stagger;
  std::string commit;
  nlohmann::json machine;  // the files that it read, and in real time how it fared
};

}  // namespace canopy::run
