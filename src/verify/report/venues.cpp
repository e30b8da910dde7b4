#include "report/venues.h"

#include "check/promises.h"

namespace canopy::report {
namespace {

using nlohmann::json;

constexpr double kMaxSteps = 1000;

std::size_t steps_in(double length, double step) {
  return static_cast<std::size_t>(std::max(1.0, std::ceil(length / step)));
}

// Not-a-number becomes null, which is a gap in the line.
double rounded(double value) { return std::round(value * 10) / 10; }

// A mean over a step would hide an outage of one second.
json lowest_percent(const std::vector<check::Rate>& seconds, std::size_t step_s) {
  std::vector<double> lowest((seconds.size() + step_s - 1) / step_s, NAN);
  for (std::size_t t = 0; t < seconds.size(); ++t)
    lowest[t / step_s] = std::fmin(lowest[t / step_s], rounded(100 * seconds[t].value()));
  return lowest;
}

}  // namespace

Group::Group(const check::RunInfo& run)
    : run_(run),
      step_s_(steps_in(run.duration_s, kMaxSteps)),
      steps_(steps_in(run.duration_s, static_cast<double>(step_s_))),
      fixing_(steps_in(run.duration_s, 1)),
      good_(fixing_.size()) {}

Group::Step& Group::step_of(Epoch epoch) {
  const Epoch step = (epoch - run_.start_epoch) / static_cast<Epoch>(step_s_);
  return steps_[std::clamp<Epoch>(step, 0, std::ssize(steps_) - 1)];
}

void Group::add(const Outcome& outcome) {
  Step& step = step_of(outcome.epoch);
  if (outcome.is_wrong()) ++step.wrong_fixes;
  if (outcome.line != nullptr && outcome.line->status != hal::Status::kMissed)
    step.latency_ms.add(outcome.line->latency_ms);
}

void Group::add(Epoch epoch, const check::Second& second) {
  const auto count_in = [eligible = second.eligible](Count& count) {
    ++count.all;
    if (eligible) ++count.eligible;
  };
  count_in(second.fix ? hypotheses_[second.hypothesis] : reasons_[second.reason]);
  if (second.fix && second.bound_h_m > check::kGoodBoundM) {
    count_in(poor_[second.hypothesis.empty() ? "unknown" : second.hypothesis]);
  } else if (second.fix && run_.scored && second.error_h_m > check::kGoodErrorM) {
    count_in(poor_[""]);
  }
  const auto t = std::min(static_cast<std::size_t>(epoch - run_.start_epoch), fixing_.size() - 1);
  if (second.running) fixing_[t].add(second.fix);
  if (second.eligible) good_[t].add(run_.scored ? second.good : second.available);
}

json Group::to_json() const {
  const auto each_step = [&](auto value_of) {
    json values = json::array();
    for (const Step& step : steps_) values.push_back(value_of(step));
    return values;
  };
  const auto percentile = [&](check::Histogram Step::*histogram, double percent) {
    return each_step([&](const Step& step) { return rounded((step.*histogram).percentile(percent)); });
  };
  const auto rows = [](const std::map<std::string, Count>& counts) {
    json list = json::array();
    for (const auto& [name, count] : counts)
      list.push_back({{"name", name}, {"eligible", count.eligible}, {"all", count.all}});
    return list;
  };
  check::Rate whole;
  for (const check::Rate& second : good_) whole.merge(second);
  return {{"rate", whole.value()},
          {"reasons", rows(reasons_)},
          {"hypotheses", rows(hypotheses_)},
          {"poor", rows(poor_)},
          {"series",
           {{"step_s", step_s_},
            {"good", lowest_percent(good_, step_s_)},
            {"fixing", lowest_percent(fixing_, step_s_)},
            {"wrong", each_step([](const Step& step) { return step.wrong_fixes; })},
            {"latency_p50", percentile(&Step::latency_ms, 50)},
            {"latency_max", percentile(&Step::latency_ms, 100)},
            {"link_p50", percentile(&Step::link_kbit_s, 50)},
            {"link_max", percentile(&Step::link_kbit_s, 100)}}}};
}

std::vector<Group*> Venues::groups_of(const std::string& venue, bool is_guest) {
  Group* own = &groups_.try_emplace({venue, is_guest}, run_).first->second;
  return is_guest ? std::vector{own} : std::vector{own, &all_};
}

void Venues::add(const check::DeviceRecords& records, std::span<const Outcome> outcomes) {
  auto outcome = outcomes.begin();
  double bytes = 0;
  for (std::size_t k = 0; k < records.truth.size(); ++k) {
    const check::TruthLine& truth = records.truth[k];
    const std::vector<Group*> groups = groups_of(truth.venue, truth.guest);
    bytes += truth.link_bytes;
    if (k >= check::kRateWindowS) bytes -= records.truth[k - check::kRateWindowS].link_bytes;
    for (Group* group : groups) group->add_load(truth.epoch, bytes * 8 / 1000 / check::kRateWindowS);
    // The windows in which it enters and leaves go with the nearest truth line.
    const bool is_last = k + 1 == records.truth.size();
    for (; outcome != outcomes.end() && (is_last || outcome->epoch <= truth.epoch); ++outcome) {
      for (Group* group : groups) group->add(*outcome);
    }
  }
}

void Venues::add(const check::Seconds& seconds) {
  for (const auto& [epoch, second] : seconds) {
    for (Group* group : groups_of(second.venue, second.guest)) group->add(epoch, second);
  }
}

json Venues::to_json() const {
  json venues = json::array({all_.to_json()});
  for (const auto& [key, group] : groups_) {
    const auto& [venue, of_guests] = key;
    venues.push_back(group.to_json());
    venues.back().update({{"name", group_name(venue, of_guests)},
                          {"place", venue},
                          {"copy_of", run_.without_copy_number(venue)},
                          {"of_guests", of_guests}});
  }
  return venues;
}

}  // namespace canopy::report
