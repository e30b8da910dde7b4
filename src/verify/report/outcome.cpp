#include "report/outcome.h"

#include <algorithm>
#include <set>

#include "check/sound_bounds.h"

namespace canopy::report {
namespace {

// A device may add this many changes of state to its regular seconds, or as many as those if they are more.
constexpr std::size_t kLeastChanges = 100;

// Between good and poor a device may flicker all through a run, so that is no change of state.
bool same_state(const Outcome& a, const Outcome& b) {
  return a.error.has_value() == b.error.has_value() && a.is_wrong() == b.is_wrong() &&
         (!a.is_wrong() || a.covered == b.covered);
}

}  // namespace

Grade Outcome::grade() const {
  if (!error) return Grade::kNoFix;
  if (is_wrong()) return covered ? Grade::kViolation : Grade::kWrongOutsideEnvelope;
  return error->good ? Grade::kGood : Grade::kPoor;
}

double Outcome::error_over_bound() const {
  if (!error) return 0;
  const double ratio = std::fmax(error->horizontal_m / bound_h_m(), error->vertical_m / bound_v_m());
  // A fix without a usable bound is wrong, too.
  constexpr double kLargest = 1e6;
  return std::isnan(ratio) ? kLargest : std::clamp(ratio, is_wrong() ? 1.0 : 0.0, kLargest);
}

std::vector<Outcome> outcomes_of(const check::DeviceRecords& records, const check::RunInfo& run) {
  std::map<Epoch, const check::OutputLine*> lines;
  // Under a wrong time, a device may answer an epoch that was called `missed` before its first fix.
  bool has_fixed = false;
  std::set<Epoch> missed_early;
  for (const check::OutputLine& line : records.outputs) {
    has_fixed = has_fixed || line.status == hal::Status::kFix;
    if (missed_early.erase(line.epoch) > 0) lines.erase(line.epoch);
    const bool is_first = lines.emplace(line.epoch, &line).second;
    if (is_first && !has_fixed && line.status == hal::Status::kMissed) missed_early.insert(line.epoch);
  }
  const auto outcome_at = [&](Epoch epoch, const check::Place& place, bool covered) {
    const auto found = lines.find(epoch);
    if (found == lines.end()) return Outcome{epoch, place, covered, nullptr, {}};
    return Outcome{epoch, place, covered, found->second, check::fix_error(place, *found->second)};
  };
  std::vector<Outcome> outcomes;
  const auto add_edge = [&](Epoch epoch, const std::optional<check::Place>& place, bool covered) {
    if (!place) return;
    if (const Outcome edge = outcome_at(epoch, *place, covered); edge.error) outcomes.push_back(edge);
  };
  for (const check::TruthLine& truth : records.truth) {
    add_edge(truth.epoch - 1, truth.before, truth.covers_edges());
    Outcome& outcome = outcomes.emplace_back(outcome_at(truth.epoch, truth.place, truth.covered));
    if (outcome.line != nullptr) outcome.covered = truth.covers(outcome.line->senders());
    add_edge(truth.epoch + 1, truth.after, truth.covers_edges());
  }
  for (Outcome& outcome : outcomes) {
    outcome.breaks_sound_bounds = outcome.covered && outcome.error && outcome.error->inside_bounds &&
                                  check::breaks_sound_bounds(*outcome.line, *outcome.error, run);
  }
  return outcomes;
}

const Outcome* worst_fix(std::span<const Outcome> outcomes, const check::RunInfo& run) {
  const auto worst = std::ranges::max_element(outcomes, {}, [&](const Outcome& outcome) {
    if (!outcome.error) return -1.0;
    return run.scored ? outcome.error_over_bound() : outcome.line->bound_h_m;
  });
  return worst != outcomes.end() && worst->error ? &*worst : nullptr;
}

std::vector<Outcome> thin(std::span<const Outcome> outcomes, const check::RunInfo& run, int stride_s) {
  const Outcome* worst = worst_fix(outcomes, run);
  // Each grade has its own allowance, so that many outages cannot crowd out a wrong fix.
  const std::size_t most_changes = std::max(kLeastChanges, outcomes.size() / stride_s);
  std::map<Grade, std::size_t> changes;
  std::vector<Outcome> kept;
  for (const Outcome& outcome : outcomes) {
    const bool regular = kept.empty() || (outcome.epoch - run.start_epoch) % stride_s == 0;
    if (regular || &outcome == worst || &outcome == &outcomes.back()) {
      kept.push_back(outcome);
    } else if (!same_state(outcome, kept.back())) {
      const bool recovers = outcome.error && !outcome.is_wrong();
      if (recovers || ++changes[outcome.grade()] <= most_changes) kept.push_back(outcome);
    }
  }
  return kept;
}

}  // namespace canopy::report
