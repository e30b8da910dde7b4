#include "acquisition/pilot_start.h"

#include <utility>

namespace canopy::device {
namespace {

// Between sweeps, the search for weak signals runs for this many epochs.
constexpr int kEpochsBetweenSweeps = 10;
// Within these limits that search covers everything in a few epochs, so it runs first.
constexpr double kNarrowM = 300;
constexpr double kNarrowHz = 160;
constexpr double kNarrowS = 0.03;
// A stronger find may lie off its frequency, at a wrong time whose secondary code makes up for the offset.
// It shows without that code, so it is pulled in from this far.
constexpr double kStrongPower = 3;
constexpr int kPullInHz = 175;
// The device's first step of an epoch can come this late in its window.
constexpr double kPullInFromS = 0.3;

double limit_hz(const hal::Assistance& assistance) {
  return assistance.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
}

bool is_narrow(const hal::Assistance& assistance) {
  return assistance.position_limit_m <= kNarrowM &&
         limit_hz(assistance) + assistance.tuner_limit_hz <= kNarrowHz && assistance.time_limit_s <= kNarrowS;
}

}  // namespace

// The systems take turns, since the front end may receive only one of them.
gnss::System PilotStart::next_system(gnss::SystemSet systems) {
  while (!systems.contains(gnss::kSystems[++turn_ % gnss::kSystems.size()])) {
  }
  return gnss::kSystems[turn_ % gnss::kSystems.size()];
}

void PilotStart::begin(const Setting& setting) {
  const hal::Assistance& assistance = setting.assistance;
  const Reference& centre = setting.centre;
  has_tuner_ = assistance.tuner_limit_hz > 0;
  if (const std::optional<Reference> rough = std::exchange(rough_, std::nullopt)) {
    const LocalNs from = centre.local_at(setting.from_s + kPullInFromS);
    const Reference present = rough->for_epoch(rough->epoch + std::llround(rough->since_middle_s(from)));
    if (!pulled_in_at_) pulled_system_ = sweep_ ? sweep_->system() : next_system(setting.systems);
    pull_in_.emplace(present, sky_at(setting.navigation, present, {pulled_system_}),
                     pulled_in_at_ ? kGuessStepHz : kPullInHz, present.since_middle_s(from) + kMiddleS);
    sweep_.reset();
    return;
  }
  if (!epochs_to_sweep_) epochs_to_sweep_ = is_narrow(assistance) ? kEpochsBetweenSweeps : 0;
  if (!sweep_ && (*epochs_to_sweep_)-- <= 0) {
    sweep_.emplace(next_system(setting.systems), centre.clock_rate,
                   limit_hz(assistance) + assistance.tuner_limit_hz, setting.limits);
    epochs_to_sweep_ = kEpochsBetweenSweeps;
  }
  if (sweep_) {
    sweep_->begin(centre, sky_at(setting.navigation, centre, {sweep_->system()}), setting.from_s,
                  setting.to_s);
  } else {
    search_.begin(centre, sky_at(setting.navigation, centre, setting.systems), limit_hz(assistance),
                  assistance.time_limit_s, setting.from_s, setting.to_s);
  }
}

void PilotStart::advance(hal::Correlator& correlator) {
  if (pull_in_) return pull_in_->advance(correlator);
  sweep_ ? sweep_->advance(correlator) : search_.advance(correlator);
}

std::optional<Reference> PilotStart::finish() {
  if (const std::optional<PilotPullIn> pull_in = std::exchange(pull_in_, std::nullopt)) {
    if (const auto since = std::exchange(pulled_in_at_, std::nullopt))
      return pull_in->result_with_tuner(*since);
    if (!has_tuner_ || !pull_in->result()) return pull_in->result();
    rough_ = pull_in->result();
    pulled_in_at_ = pull_in->measured_at();
    return std::nullopt;
  }
  if (sweep_) {
    if (!sweep_->has_ended()) return std::nullopt;
    rough_ = sweep_->best();
    if (!rough_) sweep_.reset();
    return std::nullopt;
  }
  const std::optional<PilotColdSearch::Find> found = search_.finish();
  if (found && found->power > kStrongPower) rough_ = found->reference;
  return found && !rough_ ? std::optional(found->reference) : std::nullopt;
}

}  // namespace canopy::device
