#include "standalone/live_facts.h"

#include "hal/hardware.h"
#include "os/file.h"
#include "recording/json_fields.h"
#include "recording/sigmf.h"

namespace canopy::standalone {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LiveFacts, solo, guest, coherent, sample_delay_s,
                                                time_covers_present, multicast, needs_discovery, air_mbit_s,
                                                neighbours, neighbours_are_exact)

nlohmann::json json_of(const LiveFacts& facts) { return facts; }

std::optional<LiveFacts> read_live_facts(const std::filesystem::path& metadata) {
  const std::string text = os::read_file(metadata, recording::kMaxSigmfBytes);
  try {
    const recording::Json root = recording::parse_json(text);
    const recording::Json& stated = recording::member(recording::member(root, "global"), LiveFacts::kKey);
    if (stated.is_null()) return std::nullopt;
    const auto facts = stated.get<LiveFacts>();
    if (!(facts.sample_delay_s >= 0 && facts.sample_delay_s <= hal::kMostSampleDelayS &&
          facts.air_mbit_s >= 0))
      throw InputError("its `sample_delay_s` or `air_mbit_s` is impossible");
    return facts;
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: cannot read {}: {}", metadata.string(), LiveFacts::kKey, error.what()));
  }
}

}  // namespace canopy::standalone
