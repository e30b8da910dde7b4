#include "timing/time_belief.h"

namespace canopy::device {

Epoch TimeBelief::unsure_at() const {
  return std::max(doubted_at_.value_or(0), steps_.empty() ? 0 : steps_.back().epoch);
}

void TimeBelief::cover(double step_s) {
  if (range_) (step_s < 0 ? range_->least_s : range_->most_s) += step_s;
}

void TimeBelief::uncover(double step_s) {
  if (range_) (step_s < 0 ? range_->least_s : range_->most_s) -= step_s;
}

void TimeBelief::establish(double within_s, Epoch evidence_from) {
  std::erase_if(steps_, [&](const Step& step) { return step.epoch < evidence_from; });
  range_ = {-within_s, within_s};
  for (const Step& step : steps_) cover(step.seconds);
  doubted_at_.reset();
}

void TimeBelief::add_step(double step_s, Epoch epoch, double jitter_s) {
  // Far more than any evidence spans. Older steps stay in the range until it is next established.
  constexpr std::size_t kMostSteps = 64;
  constexpr Epoch kReturnEpochs = 2;
  if (!steps_.empty() && epoch - steps_.back().epoch <= kReturnEpochs && step_s * steps_.back().seconds < 0 &&
      std::max(std::abs(step_s), std::abs(steps_.back().seconds)) <=
          std::min(jitter_s, steps_.back().jitter_s)) {
    uncover(steps_.back().seconds);
    step_s += steps_.back().seconds;
    steps_.pop_back();
  }
  if (steps_.size() == kMostSteps) steps_.erase(steps_.begin());
  steps_.push_back({epoch, step_s, jitter_s});
  cover(step_s);
}

void TimeBelief::doubt(Epoch epoch) {
  if (range_) doubted_at_ = epoch;
}

void TimeBelief::include(double within_s) {
  if (range_) range_ = range_->hull({-within_s, within_s});
}

void TimeBelief::widen(double seconds) {
  if (range_) range_ = {range_->least_s - seconds, range_->most_s + seconds};
}

void TimeBelief::shift(double seconds) {
  if (range_) range_ = range_->shifted(seconds);
  if (doubted_at_) doubted_at_ = renamed(*doubted_at_, seconds);
  for (Step& step : steps_) step.epoch = renamed(step.epoch, seconds);
}

}  // namespace canopy::device
