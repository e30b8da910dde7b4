#include "survey/follower.h"

#include <Eigen/Cholesky>

namespace canopy::survey {
namespace {

using Covariance = Eigen::Matrix<double, kElements, kElements>;

Covariance one_second_on() {
  Covariance step = Covariance::Identity();
  step(kClockM, kCarrierHz) = gnss::kWavelengthM;
  step(kClockM, kTunerHz) = -gnss::kWavelengthM;
  step(kClockM, kRampHzS) = gnss::kWavelengthM / 2;
  step(kCarrierHz, kRampHzS) = 1;
  return step;
}

// In a second: a surveyor's steps, and a TCXO's flicker and changes of temperature.
Covariance wander() {
  return (State() << 1.5, 1.5, 0.3, 0, 0.5, 1.5, 0, 0.5).finished().cwiseAbs2().asDiagonal();
}

struct Estimate {
  State state;
  Covariance covariance;

  Estimate predicted() const {
    const Covariance step = one_second_on();
    return {step * state, step * covariance * step.transpose() + wander()};
  }

  // `residual` is against `looked`. A reflection can be far off, so none counts for over three deviations.
  void update(const State& gradient, double residual, double variance, const State& looked) {
    const State shared = covariance * gradient;
    const double total = gradient.dot(shared) + variance;
    const double most = 3 * std::sqrt(total);
    state += shared / total * std::clamp(residual - gradient.dot(state - looked), -most, most);
    covariance -= shared * shared.transpose() / total;
  }
};

// The power that a satellite probably has in this second, from its mean so far and the second's own reading.
double likely_power(const Meter& now, const Meter& so_far, double typical) {
  constexpr double kTypicalBlocks = 200;
  constexpr double kFadingShare = 0.5;
  const double mean = std::max(
      (so_far.prompt() * so_far.blocks() + typical * kTypicalBlocks) / (so_far.blocks() + kTypicalBlocks),
      0.0);
  const double fading = square(kFadingShare * mean);
  return std::lerp(mean, now.prompt(), fading / (fading + (1 + 2 * mean) / now.blocks()));
}

void learn(Estimate& estimate, const State& looked, const device::Satellite& satellite, const Meter& now,
           double power) {
  constexpr double kEchoesM = 15;
  constexpr double kWalkerHz = 5;
  constexpr double kRadPerHz = kPi * gnss::kBitS;
  const device::Shape& shape = device::gps_shape();
  const double gain = 2 * shape.sharpness() * power;
  State gradient = State::Zero();
  gradient.head<5>() << satellite.direction, -satellite.rate_m_s, 1;
  estimate.update(gradient, shape.slice_slope_weights(0).dot(now.slice()) / gain,
                  2 * shape.sharpness() * (1 + power) / now.blocks() / square(gain) + square(kEchoesM),
                  looked);
  const double gain_by_hz = power / 2 * kRadPerHz;
  estimate.update(State::Unit(kCarrierHz), now.turn().imag() / gain_by_hz,
                  (1 + power) / (2 * now.blocks()) / square(gain_by_hz) + square(kWalkerHz), looked);
}

// Rauch, Tung and Striebel's backward pass.
std::vector<State> smoothed(std::span<const Estimate> filtered) {
  std::vector<State> states(filtered.size(), filtered.back().state);
  for (std::size_t k = filtered.size() - 1; k-- > 0;) {
    const Estimate next = filtered[k].predicted();
    states[k] = filtered[k].state + filtered[k].covariance * one_second_on().transpose() *
                                        next.covariance.ldlt().solve(states[k + 1] - next.state);
  }
  return states;
}

// Seconds beyond those of `guide` are looked for where the filter predicts them.
Followed run_filter(const Site& site, const Find& find, const Course& guide, int seconds) {
  constexpr double kLeastPower = 0.02;
  Playback playback(site.samples, site.codes);
  Followed followed{{{}, guide.whole_ms}, {}};
  std::vector<Estimate> filtered;
  std::vector<Meter> so_far;
  Estimate estimate{find.state, find.sigmas.cwiseAbs2().asDiagonal()};
  for (int number = 0; number < seconds; ++number) {
    const State looked = number < std::ssize(guide.seconds) ? guide.seconds[number] : estimate.state;
    const Second second(site, number, looked, guide.whole_ms);
    std::vector<Meter> now;
    for (int piece = 0; piece < kPieces; ++piece) measure(playback, second, piece, {gnss::System::kGps}, now);
    so_far.resize(now.size());
    Meter& all = followed.seconds.emplace_back();
    for (std::size_t s = 0; s < now.size(); ++s) {
      if (now[s].blocks() == 0) continue;
      all.add(now[s]);
      so_far[s].add(now[s]);
      const double power = likely_power(now[s], so_far[s], std::min(find.power, 1.0));
      if (power > kLeastPower) learn(estimate, looked, second.sky()[s], now[s], power);
    }
    filtered.push_back(estimate);
    estimate = estimate.predicted();
  }
  followed.course.seconds = smoothed(filtered);
  return followed;
}

}  // namespace

Followed follow(const Site& site, const Find& find, int seconds) {
  return run_filter(site, find, {{}, find.whole_ms}, seconds);
}

Followed follow_again(const Site& site, const Find& find, const Course& earlier) {
  return run_filter(site, find, earlier, static_cast<int>(earlier.seconds.size()));
}

}  // namespace canopy::survey
