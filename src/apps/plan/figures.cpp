#include "plan/figures.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "check/promises.h"

namespace canopy::plan {
namespace {

std::string limit_of(const check::Second& second) {
  if (!second.fix) return "no fix: " + second.reason;
  if (second.bound_h_m > check::kGoodBoundM)
    return fmt::format("bound over {} m{}{}", check::kGoodBoundM, second.hypothesis.empty() ? "" : ": ",
                       second.hypothesis);
  return second.error_h_m > check::kGoodErrorM ? fmt::format("error over {} m", check::kGoodErrorM)
                                               : "late or outside its bound";
}

class Counts {
 public:
  void add(const check::Second& second) {
    good_.add(second.good);
    available_.add(second.available);
    error_h_m_.add(second.error_h_m);
    error_v_m_.add(second.error_v_m);
    if (!second.good) ++limits_[limit_of(second)];
    if (!second.fix) return;
    bound_h_m_.add(second.bound_h_m);
    bound_v_m_.add(second.bound_v_m);
  }

  Figures figures() const {
    Figures figures{{{"good_fix_rate", good_.value()},
                     {"availability", available_.value()},
                     {"error_p50_m", error_h_m_.percentile(50)},
                     {"error_p95_m", error_h_m_.percentile(95)},
                     {"bound_h_m", bound_h_m_.percentile(50)},
                     {"height_m", error_v_m_.percentile(check::kHeightPercentile)},
                     {"bound_v_m", bound_v_m_.percentile(50)}},
                    limits_};
    for (auto& [cause, share] : figures.limits) share /= static_cast<double>(good_.of);
    return figures;
  }

 private:
  check::Rate good_;
  check::Rate available_;
  check::Histogram error_h_m_;
  check::Histogram error_v_m_;
  check::Histogram bound_h_m_;
  check::Histogram bound_v_m_;
  std::map<std::string, double> limits_;
};

std::vector<double> sorted_values(std::span<const Figures> skies, const std::string& key) {
  std::vector<double> values;
  for (const Figures& sky : skies) {
    if (sky.values.contains(key)) values.push_back(sky[key]);
  }
  std::ranges::sort(values);
  return values;
}

void drop_unmeasured(FiguresByVenue& all) {
  for (auto& [name, figures] : all)
    std::erase_if(figures.values, [](const auto& entry) { return std::isnan(entry.second); });
}

void add_riders(const check::RiderTally& riders, Figures& figures) {
  figures.values.insert({{"any_age_rate", riders.any_age.value()},
                         {"sound_rate", riders.sound.value()},
                         {"wait_p50_s", riders.waits.percentile(50)},
                         {"wait_p90_s", riders.waits.percentile(90)},
                         {"longest_wait_s", riders.waits.percentile(100)},
                         {"waits", static_cast<double>(riders.waits.count())},
                         {"infinite_waits", static_cast<double>(riders.waits.infinite)}});
  const auto of_all = [&](std::uint64_t seconds) { return check::Rate{seconds, riders.any_age.of}.value(); };
  for (const auto& [cause, loss] : riders.lost.by_cause)
    figures.lost[cause] = {of_all(loss.strict), of_all(loss.forced), of_all(loss.sound)};
}

// The values are in order, and there is at least one.
double combine(const std::vector<double>& values, Figure::Kind kind) {
  if (kind == Figure::kWorst) return values.back();
  if (kind == Figure::kMeasure) return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  return kind == Figure::kRate ? sum / static_cast<double>(values.size()) : sum;
}

}  // namespace

double Figures::operator[](const std::string& key) const {
  return values.contains(key) ? values.at(key) : std::numeric_limits<double>::quiet_NaN();
}

FiguresByVenue measure(const check::Verdict& verdict, const sweep::SecondsByDevice& seconds) {
  std::map<std::string, Counts> counts{{"", {}}};
  for (const auto& [id, of_device] : seconds) {
    for (const auto& [epoch, second] : of_device) {
      Counts& venue = counts[second.guest ? kGuests : verdict.run.without_copy_number(second.venue)];
      if (second.eligible) venue.add(second);
      if (second.eligible && !second.guest) counts[""].add(second);
    }
  }
  FiguresByVenue by_venue;
  for (const auto& [venue, counted] : counts) by_venue[venue] = counted.figures();
  const check::Tally& tally = verdict.tally;
  by_venue[""].values.insert({{"code_phase_p95_m", tally.code_phase_m.percentile(95)},
                              {"doppler_p95_hz", tally.doppler_hz.percentile(95)},
                              {"first_fix_p95_s", tally.first_fix_s.percentile(95)},
                              {"cluster_start_s", verdict.cluster_start_s},
                              {"link_kbit_s", tally.link_kbit_s.value},
                              {"fixes", static_cast<double>(tally.fixes)},
                              {"violations", static_cast<double>(tally.violations)},
                              {"uncovered_fixes", static_cast<double>(tally.uncovered_fixes)},
                              {"uncovered_violations", static_cast<double>(tally.uncovered_violations)},
                              {"breaches", static_cast<double>(tally.breaches())}});
  add_riders(tally.riders, by_venue[""]);
  if (by_venue.contains(kGuests)) {
    add_riders(verdict.guests.riders, by_venue[kGuests]);
    by_venue[kGuests].values["link_kbit_s"] = verdict.guests.link_kbit_s.value;
  }
  for (const auto& [venue, riders] : verdict.riders.by_venue) add_riders(riders, by_venue[venue]);
  drop_unmeasured(by_venue);
  return by_venue;
}

FiguresByVenue measure_groups(const check::Verdict& verdict) {
  FiguresByVenue by_group;
  for (const auto& [group, riders] : verdict.riders.by_group) add_riders(riders, by_group[group]);
  drop_unmeasured(by_group);
  return by_group;
}

Figures over_skies(std::span<const Figures> skies) {
  Figures all;
  for (const std::span<const Figure> list : {std::span<const Figure>(kFigures), {kRiderFigures}}) {
    for (const Figure& figure : list) {
      const std::vector<double> values = sorted_values(skies, figure.key);
      if (!values.empty()) all.values[figure.key] = combine(values, figure.kind);
    }
  }
  const std::vector<double> any_age = sorted_values(skies, "any_age_rate");
  if (!any_age.empty()) all.values["worst_any_age_rate"] = any_age.front();
  const std::vector<double> good = sorted_values(skies, "good_fix_rate");
  if (!good.empty()) all.values["worst_good_fix_rate"] = good.front();
  for (const Figures& sky : skies) {
    for (const auto& [cause, share] : sky.limits)
      all.limits[cause] += share / static_cast<double>(good.size());
    for (const auto& [cause, shares] : sky.lost) {
      for (const auto share : {&LostShares::strict, &LostShares::forced, &LostShares::sound})
        all.lost[cause].*share += shares.*share / static_cast<double>(any_age.size());
    }
  }
  return all;
}

std::vector<std::string> main_causes(const Figures& figures) {
  constexpr std::size_t kShown = 2;
  constexpr double kLeastShare = 0.0005;
  std::vector<std::string> causes;
  for (const auto& [cause, share] : figures.limits) {
    if (share >= kLeastShare) causes.push_back(cause);
  }
  std::ranges::stable_sort(causes, std::greater(),
                           [&](const auto& cause) { return figures.limits.at(cause); });
  causes.resize(std::min(causes.size(), kShown));
  return causes;
}

std::string main_limits(const Figures& figures) {
  std::vector<std::string> texts;
  for (const std::string& cause : main_causes(figures))
    texts.push_back(fmt::format("{} ({:.1f}%)", cause, 100 * figures.limits.at(cause)));
  return fmt::format("{}", fmt::join(texts, "; "));
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LostShares, strict, forced, sound)

// JSON has no infinity.
void to_json(nlohmann::json& json, const Figures& figures) {
  json = {{"limits", figures.limits}, {"lost", figures.lost}};
  for (const auto& [key, value] : figures.values)
    json[key] = std::isinf(value) ? nlohmann::json("inf") : nlohmann::json(value);
}

void from_json(const nlohmann::json& json, Figures& figures) {
  json.at("limits").get_to(figures.limits);
  json.at("lost").get_to(figures.lost);
  for (const auto& [key, value] : json.items()) {
    if (!value.is_object()) figures.values[key] = value.is_string() ? check::kInfinity : value.get<double>();
  }
}

}  // namespace canopy::plan
