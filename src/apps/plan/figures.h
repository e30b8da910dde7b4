// The figures of a venue or of a whole scenario, under one sky and over many.
#pragma once

#include <array>

#include "check/verdict.h"
#include "sweep/alone.h"

namespace canopy::plan {

struct Figure {
  enum Kind { kRate, kMeasure, kCount, kWorst };  // over skies: the mean, the median, the sum and the largest
  const char* key;
  const char* heading;
  Kind kind;
  bool of_venue;  // otherwise only the whole scenario has it
};

inline constexpr std::array<Figure, 17> kFigures{{
    {"good_fix_rate", "good", Figure::kRate, true},
    {"availability", "available", Figure::kRate, true},
    {"error_p50_m", "error p50", Figure::kMeasure, true},
    {"error_p95_m", "error p95", Figure::kMeasure, true},
    {"bound_h_m", "bound", Figure::kMeasure, true},
    {"height_m", "height", Figure::kMeasure, true},
    {"bound_v_m", "v. bound", Figure::kMeasure, true},
    {"code_phase_p95_m", "code p95", Figure::kMeasure, false},
    {"doppler_p95_hz", "Doppler p95", Figure::kMeasure, false},
    {"first_fix_p95_s", "first fix p95", Figure::kMeasure, false},
    {"cluster_start_s", "start", Figure::kMeasure, false},
    {"link_kbit_s", "kbit/s", Figure::kMeasure, false},
    {"fixes", "fixes", Figure::kCount, false},
    {"violations", "violations", Figure::kCount, false},
    {"breaches", "broken", Figure::kCount, false},
    {"uncovered_fixes", "uncovered", Figure::kCount, false},
    {"uncovered_violations", "of those wrong", Figure::kCount, false},
}};

// Of a venue, a group or the whole scenario.
inline constexpr std::array<Figure, 7> kRiderFigures{{
    {"any_age_rate", "any-age", Figure::kRate, true},
    {"sound_rate", "sound", Figure::kRate, true},
    {"wait_p50_s", "wait p50", Figure::kMeasure, true},
    {"wait_p90_s", "wait p90", Figure::kMeasure, true},
    {"longest_wait_s", "longest", Figure::kWorst, true},
    {"waits", "waits", Figure::kCount, true},
    {"infinite_waits", "never", Figure::kCount, true},
}};

// Shares of the seconds with signal, as check::Loss counts them.
struct LostShares {
  double strict = 0;
  double forced = 0;
  double sound = 0;
};

struct Figures {
  std::map<std::string, double> values;  // by key; one that could not be measured is absent
  std::map<std::string, double> limits;  // the share of eligible seconds that each cause kept from being good
  std::map<std::string, LostShares> lost{};  // by cause, at any age

  // Not-a-number if it is absent.
  double operator[](const std::string& key) const;
};

// By the venue's name. The whole scenario has the empty name, which no venue can have.
using FiguresByVenue = std::map<std::string, Figures>;
// The guests of all venues are measured apart, under this name.
inline constexpr const char* kGuests = "(guests)";

FiguresByVenue measure(const check::Verdict& verdict, const sweep::SecondsByDevice& seconds);
FiguresByVenue measure_groups(const check::Verdict& verdict);
// Adds "worst_good_fix_rate" and "worst_any_age_rate".
Figures over_skies(std::span<const Figures> skies);

// The names of the largest limits, with the largest first.
std::vector<std::string> main_causes(const Figures& figures);
// The same with their shares, as in "error over 15 m (4.2%)".
std::string main_limits(const Figures& figures);

void to_json(nlohmann::json& json, const Figures& figures);
void from_json(const nlohmann::json& json, Figures& figures);

}  // namespace canopy::plan
