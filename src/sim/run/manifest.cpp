#include "run/manifest.h"

#include "records/formats.h"
#include "world/input_hashes.h"

namespace canopy::run {

Manifest::Manifest(const world::World& world, const Options& options, std::string name,
                   std::string built_commit)
    : info(run_info(world, options)),
      scenario(world::to_json(world.scenario())),
      scenario_toml(world::to_toml(world.scenario())),
      coherent(options.coherent),
      stagger(options.stagger),
      commit(std::move(built_commit)),
      machine({{"inputs", world::input_hashes(world.scenario())}}) {
  info.name = std::move(name);
  info.complete = false;
  for (const world::Member& member : world.population().members) {
    if (member.used) used_devices.push_back(std::to_string(member.id));
  }
}

nlohmann::json Manifest::to_json() const {
  nlohmann::json json = records::run_to_json(info);
  json["scenario"] = scenario;
  json["scenario_toml"] = scenario_toml;
  json["used_devices"] = used_devices;
  json["commit"] = commit;
  json["options"]["coherent"] = coherent;
  if (stagger) json["options"]["stagger"] = true;
  json["machine"] = machine;
  return json;
}

}  // namespace canopy::run
