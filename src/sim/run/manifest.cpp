#include "run/manifest.h"

#include <algorithm>

#include "records/formats.h"

namespace canopy::run {
namespace {

// To judge claims, or to work out the envelope anew if a real machine fails.
bool checker_needs_world(const world::World& world, const Options& options) {
  return options.audit || std::ranges::any_of(world.scenario().events, world::corrupts);
}

}  // namespace

Manifest::Manifest(const world::World& world, const Options& options, std::string name,
                   std::string built_commit)
    : info(run_info(world, options)),
      scenario(world::to_json(world.scenario())),
      scenario_toml(checker_needs_world(world, options) ? world::to_toml(world.scenario()) : ""),
      coherent(options.coherent),
      commit(std::move(built_commit)) {
  info.name = std::move(name);
  info.complete = false;
}

nlohmann::json Manifest::to_json() const {
  nlohmann::json json = records::run_to_json(info);
  json["scenario"] = scenario;
  if (!scenario_toml.empty()) json["scenario_toml"] = scenario_toml;
  json["commit"] = commit;
  json["options"]["coherent"] = coherent;
  if (!machine.is_null()) json["machine"] = machine;
  return json;
}

}  // namespace canopy::run
