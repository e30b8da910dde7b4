#include <fmt/core.h>

#include "capture/recording_writer.h"
#include "cli/commands.h"
#include "generator/iq_generator.h"

namespace canopy::cli {
namespace {

struct GenerateOptions {
  std::filesystem::path scenario;
  std::optional<std::uint64_t> seed;
  std::optional<double> rate_hz;
  std::filesystem::path galileo_codes;
  capture::RecordingRequest request;
};

void generate(const GenerateOptions& options) {
  world::Scenario scenario = world::load_scenario(options.scenario);
  scenario.seed = options.seed.value_or(scenario.seed);
  if (options.rate_hz) scenario.sample_rate_hz = static_cast<int>(std::lround(*options.rate_hz));
  if (!options.galileo_codes.empty()) scenario.galileo_codes = options.galileo_codes;
  const bool galileo = scenario.systems.contains(gnss::System::kGalileo);
  capture::RecordingRequest request = options.request;
  if (request.stem.extension().string().starts_with(".sigmf")) request.stem.replace_extension();
  if (!request.stem.has_filename()) throw InputError("--out needs a name for the files, not a folder");
  const double seconds = capture::write_recording(world::World(std::move(scenario)), request);
  fmt::print(
      "Wrote {:g} s of device {}: {}.sigmf-data, .sigmf-meta, .rnx, {}.sensors.jsonl and .truth.jsonl\n",
      seconds, request.device, request.stem.string(), galileo ? ".galileo.txt, " : "");
}

}  // namespace

void add_generate_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("generate", "Write one simulated device's IQ samples as SigMF");
  const auto options = std::make_shared<GenerateOptions>();
  capture::RecordingRequest& request = options->request;
  command->add_option("SCENARIO", options->scenario, "A scenario file")->required();
  command->add_option("--out", request.stem, "The files' name, without an ending")->required();
  command->add_option("--device", request.device, "Whose samples (default 1)");
  command->add_option("--from", request.from_s, "Seconds into the run (default: when the device enters)");
  command->add_option("--seconds", request.seconds, "How long (default: until the device leaves)");
  command->add_option("--rate", options->rate_hz, "Replaces the scenario's sample rate, in Hz")
      ->check(CLI::Range(generator::kMinSampleRateHz * 1.0, generator::kMaxSampleRateHz * 1.0));
  command->add_option("--galileo-codes", options->galileo_codes,
                      "A table of Galileo's codes, in place of the scenario's");
  command->add_option("--seed", options->seed, "Replaces the scenario's seed");
  command->callback([options] { generate(*options); });
}

}  // namespace canopy::cli
