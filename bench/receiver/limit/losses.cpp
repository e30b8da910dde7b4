#include <fmt/core.h>

#include "studies.h"

namespace canopy::limit {
namespace {

constexpr Handicaps kAll{true, true, true, true};

// One number for a receiver's error, steadier than any one percentile.
double log_error(const Score& score) {
  double sum = 0;
  for (int percent = 25; percent <= 95; ++percent) sum += std::log(score.error_m.percentile(percent));
  return sum;
}

// Turns an error into the drop in C/N0 at which the truth-fed receiver would be as bad.
class Yardstick {
 public:
  Yardstick(const Effort& effort, Setup setup) {
    setup.cn0_dbhz += kStepDb;
    for (double& each : log_errors_) {
      each = log_error(score(effort, setup, {}, {likeliest})[0]);
      setup.cn0_dbhz -= kStepDb;
    }
  }

  double loss_db(const Score& score) const {
    std::size_t step = 0;
    while (step + 2 < log_errors_.size() && log_errors_[step + 1] < log_error(score)) ++step;
    const double share = (log_error(score) - log_errors_[step]) / (log_errors_[step + 1] - log_errors_[step]);
    return (static_cast<double>(step) - 1 + share) * kStepDb;
  }

 private:
  static constexpr double kStepDb = 2.5;
  std::array<double, 3> log_errors_{};
};

void print_setup(const Effort& effort, const Setup& setup) {
  const Yardstick yardstick(effort, setup);
  fmt::print("\n{} devices at {} to {} dB-Hz\n{:32}{:>10}{:>10}{:>10}\n", setup.devices, setup.cn0_dbhz - 2.5,
             setup.cn0_dbhz + 2.5, "", "median m", "p95 m", "loss dB");
  const auto row = [&](const char* name, const Score& found, double baseline_db = 0) {
    fmt::print("{:32}{:10.2f}{:10.2f}{:10.2f}\n", name, found.median_m(), found.p95_m(),
               yardstick.loss_db(found) - baseline_db);
    std::fflush(stdout);
  };
  const auto in_one_noise = [&](bool doppler) {
    return score(effort, setup, {.doppler = doppler, .same_noise_hz = hal::kSampleRateHz}, {likeliest})[0];
  };
  const std::vector<Score> ideal = score(effort, setup, {}, {likeliest, as_device});
  row("truth-fed", ideal[0]);
  row("alignment", score(effort, setup, {.alignment = true}, {likeliest})[0]);
  row("lateness", score(effort, setup, {.lateness = true}, {likeliest})[0]);
  row("quantisation", score(effort, setup, {.quantisation = true}, {likeliest})[0]);
  row("Doppler", in_one_noise(true), yardstick.loss_db(in_one_noise(false)));
  row("the device's estimator", ideal[1]);
  row("all five", score(effort, setup, kAll, {as_device})[0]);
  row("the whole device", score_devices(effort, setup));
}

}  // namespace

void print_losses(const Effort& effort) {
  for (const Setup& setup : {Setup{40, 17.5}, Setup{60, 12.5}, Setup{60, 7.5}}) print_setup(effort, setup);
}

}  // namespace canopy::limit
