// What one machine found in its share of a run, and the evidence that other machines' shares are held to.
#pragma once

#include <filesystem>

#include "check/promises.h"
#include "check/riders.h"
#include "check/rules/epoch_set.h"
#include "check/tally.h"

namespace canopy::check {

// The devices in reach, itself included, from which a device is in a crowd.
inline constexpr int kLeastCrowd = 10;

// Counts for each second of the run, in one venue with all its copies.
struct Timeline {
  std::vector<Rate> good;         // of eligible devices
  std::vector<Rate> fixing;       // of running devices, warm-up included
  std::vector<Rate> with_signal;  // as `good`, without the devices in a tunnel
  std::vector<Rate> in_crowds;    // and without those among fewer than kLeastCrowd
};

struct VenueTally {
  Rate good;
  EpochSet fixed_epochs;
};

// The low bits of a grid's hash. One changed grid in 256 escapes, but no fault that changes many.
using Fingerprint = std::uint8_t;

// One device's grids of one part that were used. The digest adds up the fingerprints of what was delivered.
struct UsedGrids {
  EpochSet epochs;
  bool has_digest = true;
  Fingerprint digest = 0;
};

struct LoggedGrids {
  EpochSet epochs;
  std::vector<Fingerprint> fingerprints;  // one for each epoch, with --audit
};

struct SenderLog {
  std::map<std::string, LoggedGrids> parts;
  Epoch kept_from = 0;  // older grids may have aged out of the log
};

struct Summary {
  RunInfo run;
  Span span;
  bool logs_lag = false;  // as in `run`, whose stored form lacks it
  Tally tally;            // the receivers' figures, and the promises of all
  Tally guests;
  std::map<std::string, Timeline> timelines;
  std::map<std::string, VenueTally> venues;
  RiderBreakdown riders;
  RiderBreakdown guest_riders;
  std::vector<Rate> good_of_drawn;  // for each event: its own devices, while it lasted
  std::map<DeviceId, SenderLog> logged;
  std::map<DeviceId, std::map<std::string, UsedGrids>> used;  // of senders on other machines, by part
};

nlohmann::json tally_to_json(const Tally& tally);
// May throw nlohmann::json::exception.
Tally tally_from_json(const nlohmann::json& object);

inline constexpr std::size_t kMaxSummaryBytes = 50'000;

// Gzipped JSON, by convention summary.json.gz. If the evidence does not fit, it keeps that of a sample of the
// senders, and the other grids count as unverifiable. Both throw InputError.
void write_summary(const Summary& summary, const std::filesystem::path& file,
                   std::size_t most_bytes = kMaxSummaryBytes);
Summary read_summary(const std::filesystem::path& file);

}  // namespace canopy::check
