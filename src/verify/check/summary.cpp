#include "check/summary.h"

#include <fmt/format.h>
#include <zlib.h>

#include <cstring>
#include <memory>
#include <nlohmann/json.hpp>

#include "check/promises.h"
#include "os/file.h"
#include "records/formats.h"

namespace canopy::check {

using nlohmann::json;

// The numerous records are bare lists of small numbers, which compress best.
void to_json(json& pair, const Rate& rate) { pair = {rate.hits, rate.of}; }
void from_json(const json& pair, Rate& rate) { rate = {pair.at(0), pair.at(1)}; }

void to_json(json& counts, const Loss& loss) { counts = {loss.strict, loss.forced, loss.sound}; }
void from_json(const json& counts, Loss& loss) { loss = {counts.at(0), counts.at(1), counts.at(2)}; }

// The lengths of the gaps and of the runs, in turn.
void to_json(json& lengths, const EpochSet& set) {
  lengths = json::array();
  Epoch end = 0;
  for (const EpochSet::Run& run : set.runs) {
    lengths.push_back(run.first - end);
    lengths.push_back(run.count);
    end = run.first + run.count;
  }
}
void from_json(const json& lengths, EpochSet& set) {
  Epoch end = 0;
  Epoch members = 0;
  for (std::size_t k = 0; k < lengths.size(); k += 2) {
    const Epoch gap = lengths.at(k);
    const Epoch count = lengths.at(k + 1);
    if (gap < 0 || gap > kMaxEpoch - end || count < 1 ||
        count > 2 * static_cast<Epoch>(kMaxDurationS) - members) {
      throw InputError("a set of epochs is out of range");
    }
    set.runs.push_back({end + gap, count});
    end += gap + count;
    members += count;
  }
}

void to_json(json& pair, const UsedGrids& used) {
  pair = {used.epochs, used.has_digest ? json(used.digest) : json()};
}
void from_json(const json& pair, UsedGrids& used) {
  pair.at(0).get_to(used.epochs);
  used.has_digest = !pair.at(1).is_null();
  if (used.has_digest) pair.at(1).get_to(used.digest);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Waits, by_ms, infinite)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ledger, by_cause)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RiderTally, any_age, sound, waits, lost)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Start, at_ms, venue, cause)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RiderBreakdown, by_venue, by_group, by_start)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Worst, value, device, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Breaches, count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClaimTally, checked, wrong, excused, rare, allowed, worst,
                                                is_region)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EstimateTally, within_radius, error_m, radius_m)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConfidenceTenth, within_15_m, confidence_sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CutOffs, count, before_sum, after_sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Tally, good, available, missed, coherent, pooled, right_floor, peers_sum, error_h_m, error_v_m,
    height_error_m, bound_h_m, bound_v_m, code_phase_m, doppler_hz, latency_ms, calibration, good_by_cluster,
    reasons, outage_s, device_seconds, fixes, violations, uncovered_fixes, uncovered_violations, tunnel_fixes,
    cluster_epochs, grids_verified, grids_unverifiable, error_over_bound, link_kbit_s, first_fix_s,
    restart_fix_s, cut_offs, plot, claims, broken, riders, answered, estimates)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Timeline, good, fixing, with_signal, in_crowds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VenueTally, good, fixed_epochs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoggedGrids, epochs, fingerprints)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SenderLog, parts, kept_from)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, run, tally, timelines, venues, good_of_drawn, logged, used)

namespace {

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxTextBytes = 256U << 20U;

std::string read_gzipped(const std::filesystem::path& file) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> in(gzopen(file.c_str(), "rb"), gzclose);
  if (!in) throw InputError(std::strerror(errno));
  std::string text;
  std::array<char, 1U << 16U> block{};
  for (int size = 0; (size = gzread(in.get(), block.data(), block.size())) > 0;) {
    text.append(block.data(), size);
    if (text.size() > kMaxTextBytes) throw InputError("it is larger than 256 MiB");
  }
  int error = Z_OK;
  gzerror(in.get(), &error);
  if (error != Z_OK) throw InputError("it is cut off or damaged");
  return text;
}

std::string gzipped(const Summary& summary) {
  json object = summary;
  object["canopy_summary"] = kFormatVersion;
  object["riders"] = summary.riders;
  if (summary.guests.device_seconds > 0) {
    object["guests"] = summary.guests;
    object["guest_riders"] = summary.guest_riders;
  }
  if (summary.span.from_s) object["from_s"] = *summary.span.from_s;
  if (summary.span.to_s) object["to_s"] = *summary.span.to_s;
  object["logs_lag"] = summary.logs_lag;
  std::string text = object.dump(-1, ' ', false, json::error_handler_t::replace);
  constexpr int kGzipWindow = MAX_WBITS + 16;
  z_stream stream{};
  if (deflateInit2(&stream, Z_BEST_COMPRESSION, Z_DEFLATED, kGzipWindow, MAX_MEM_LEVEL, Z_FILTERED) != Z_OK)
    throw std::bad_alloc();
  std::string packed(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = static_cast<uInt>(packed.size());
  deflate(&stream, Z_FINISH);  // It cannot fail with that much room.
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

// Every machine ranks the senders alike, so the samples that they keep overlap as far as they can.
void keep_evidence_of(double share_of_senders, Summary& summary) {
  const auto dropped = [&](DeviceId sender) {
    return std::fmod(sender * std::numbers::phi, 1) >= share_of_senders;
  };
  for (auto& [sender, log] : summary.logged) {
    if (!dropped(sender)) continue;
    for (auto& [part, grids] : log.parts) grids.fingerprints.clear();
  }
  for (const auto& [sender, parts] : summary.used) {
    if (!dropped(sender)) continue;
    for (const auto& [part, grids] : parts) summary.tally.grids_unverifiable += grids.epochs.size();
  }
  std::erase_if(summary.used, [&](const auto& entry) { return dropped(entry.first); });
}

}  // namespace

json tally_to_json(const Tally& tally) { return tally; }
Tally tally_from_json(const json& object) { return object.get<Tally>(); }

void write_summary(const Summary& summary, const std::filesystem::path& file, std::size_t most_bytes) {
  std::string packed = gzipped(summary);
  Summary sample = summary;
  for (const double share_of_senders : {0.8, 0.6, 0.4, 0.2, 0.1, 0.03, 0.0}) {
    if (packed.size() <= most_bytes) break;
    keep_evidence_of(share_of_senders, sample);
    packed = gzipped(sample);
  }
  os::replace_file(file, packed);
}

Summary read_summary(const std::filesystem::path& file) {
  try {
    const json object = json::parse(read_gzipped(file), nullptr, false);
    if (!object.contains("canopy_summary")) throw InputError("it is neither a summary nor a run's folder");
    if (object["canopy_summary"] != kFormatVersion) throw InputError("it is of a later format");
    auto summary = object.get<Summary>();
    // Earlier versions wrote none of these, or `warm_up_s` in place of `from_s`.
    summary.riders = object.value("riders", RiderBreakdown());
    if (object.value("warm_up_s", kWarmUpS) != kWarmUpS)
      summary.span.from_s = object["warm_up_s"].get<double>();
    if (object.contains("from_s")) summary.span.from_s = object["from_s"].get<double>();
    if (object.contains("to_s")) summary.span.to_s = object["to_s"].get<double>();
    summary.guests = object.value("guests", Tally());
    summary.guest_riders = object.value("guest_riders", RiderBreakdown());
    summary.logs_lag = object.value("logs_lag", false);
    return summary;
  } catch (const std::exception& error) {
    throw InputError(fmt::format("cannot read the summary {}: {}", file.string(), error.what()));
  }
}

}  // namespace canopy::check
