#include "check/summary.h"

#include <fmt/format.h>
#include <zlib.h>

#include <cstring>
#include <memory>
#include <nlohmann/json.hpp>

#include "check/formats.h"
#include "check/promises.h"

namespace canopy::check {

using nlohmann::json;

// The two most numerous records are bare pairs.
void to_json(json& pair, const Rate& rate) { pair = {rate.hits, rate.of}; }
void from_json(const json& pair, Rate& rate) { rate = {pair.at(0), pair.at(1)}; }
void to_json(json& pair, const EpochSet::Run& run) { pair = {run.first, run.count}; }
void from_json(const json& pair, EpochSet::Run& run) {
  run = {pair.at(0), pair.at(1)};
  if (run.count < 1 || static_cast<double>(run.count) > kMaxDurationS ||
      run.first > std::numeric_limits<Epoch>::max() - run.count) {
    throw InputError("a run of epochs is out of range");
  }
}
void to_json(json& object, const RunInfo& run) { object = run_to_json(run); }
void from_json(const json& object, RunInfo& run) { run = run_from_json(object); }

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Worst, value, device, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Breaches, count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConfidenceTenth, within_15_m, confidence_sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CutOffs, count, before_sum, after_sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, good, available, missed, coherent, pooled, peers_sum, error_h_m,
                                   error_v_m, bound_h_m, bound_v_m, code_phase_m, doppler_hz, latency_ms,
                                   calibration, good_by_cluster, reasons, outage_s, device_seconds, fixes,
                                   violations, uncovered_fixes, uncovered_violations, tunnel_fixes,
                                   cluster_epochs, grids_verified, grids_unverifiable, error_over_bound,
                                   link_kbit_s, first_fix_s, restart_fix_s, cut_offs, plot, broken)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochSet, runs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Timeline, good, fixing)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VenueTally, good, fixed_epochs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UsedGrids, epochs, has_digest, digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoggedGrids, epochs, fingerprints)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SenderLog, parts, kept_from)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, run, tally, timelines, venues, good_of_drawn, logged, used)

namespace {

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxSummaryBytes = 256U << 20U;

std::string read_gzipped(const std::filesystem::path& file) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> in(gzopen(file.c_str(), "rb"), gzclose);
  if (!in) throw InputError(std::strerror(errno));
  std::string text;
  std::array<char, 1U << 16U> block{};
  for (int size = 0; (size = gzread(in.get(), block.data(), block.size())) > 0;) {
    text.append(block.data(), size);
    if (text.size() > kMaxSummaryBytes) throw InputError("it is larger than 256 MiB");
  }
  int error = Z_OK;
  gzerror(in.get(), &error);
  if (error != Z_OK) throw InputError("it is cut off or damaged");
  return text;
}

}  // namespace

void write_summary(const Summary& summary, const std::filesystem::path& file) {
  json object = summary;
  object["canopy_summary"] = kFormatVersion;
  const std::string text = object.dump(-1, ' ', false, json::error_handler_t::replace);
  gzFile out = gzopen(file.c_str(), "wb9");
  const bool written = out != nullptr && gzfwrite(text.data(), text.size(), 1, out) == 1;
  if (gzclose(out) != Z_OK || !written) {
    throw InputError(fmt::format("cannot write {}: {}", file.string(), std::strerror(errno)));
  }
}

Summary read_summary(const std::filesystem::path& file) {
  try {
    const json object = json::parse(read_gzipped(file), nullptr, false);
    if (!object.contains("canopy_summary")) throw InputError("it is neither a summary nor a run's folder");
    if (object["canopy_summary"] != kFormatVersion) throw InputError("it is of a later format");
    return object.get<Summary>();
  } catch (const std::exception& error) {
    throw InputError(fmt::format("cannot read the summary {}: {}", file.string(), error.what()));
  }
}

}  // namespace canopy::check
