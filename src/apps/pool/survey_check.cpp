#include "pool/survey_check.h"

#include <fmt/core.h>

#include <Eigen/Geometry>
#include <numeric>

#include "base/statistics.h"
#include "pool/recorded_hardware.h"

namespace canopy::pool {
namespace {

// A sound survey of 256 receivers passes this in all but one trial of a thousand.
constexpr double kSigmas = 5;
// A solo height is so rough that more would name few slips. A sound receiver's place is left out once in
// 2,000 times.
constexpr double kHeightSigmas = 3.5;
// A wrong scale must show in several pairs, so each gets less allowance for the heights that it may span.
constexpr double kScaleRiseSigmas = 1.5;
// A height that passes is known to no better than this, at the risk of a fix.
constexpr double kBoundSigmas = 5.33;
constexpr double kFeetPerMetre = 3.28084;
// A scale nearer to 1 than this is no mistake of units.
constexpr double kLeastWrongScale = 1.25;

// A surveyed distance, in the horizontal plane where the heights are known, beside that of the signals.
struct Pair {
  DeviceId a;
  DeviceId b;
  double surveyed_m;
  double seen_m;
  double tolerance_m;
  double most_rise_m;  // that `surveyed_m` may still hold, where only the signals give the heights

  // If the survey is `scale` times too long.
  double misfit_m(double scale = 1) const {
    const double longest_m = surveyed_m / scale;
    const double shortest_m = std::sqrt(std::max(0.0, square(longest_m) - square(most_rise_m)));
    return std::max({0.0, shortest_m - seen_m, seen_m - longest_m});
  }
};

double most_rise_m(const SignalPlace& a, const SignalPlace& b, double sigmas) {
  if (!a.height || !b.height) return 0;
  return std::abs(a.height->height_m - b.height->height_m) +
         sigmas * std::hypot(a.height->sigma_m, b.height->sigma_m);
}

std::vector<Pair> pairs_of(const Trial& trial, const SignalPlaces& places,
                           double rise_sigmas = kHeightSigmas) {
  std::vector<Pair> pairs;
  for (const Receiver& a : trial.receivers) {
    for (const Receiver& b : trial.receivers) {
      const std::optional<double> distance_m = trial.distances.between(a.id, b.id);
      if (a.id >= b.id || !distance_m || !places.contains(a.id) || !places.contains(b.id)) continue;
      const double rise_m = a.up_m && b.up_m ? *a.up_m - *b.up_m : 0;
      const SignalPlace& from = places.at(a.id);
      const SignalPlace& to = places.at(b.id);
      pairs.push_back({a.id, b.id, std::sqrt(std::max(0.0, square(*distance_m) - square(rise_m))),
                       (to.position_m - from.position_m).norm(),
                       kSigmas * std::hypot(from.sigma_m, to.sigma_m) + 2 * trial.site.limit_m,
                       a.up_m && b.up_m ? 0 : most_rise_m(from, to, rise_sigmas)});
    }
  }
  return pairs;
}

// The stated sigmas allow for typical echoes. With enough pairs, their median misfit shows where a site has
// fewer, and a smaller slip can then be seen.
SignalPlaces sharpened(const Trial& trial, SignalPlaces places) {
  constexpr std::size_t kLeastPairs = 15;
  constexpr double kSigmasPerMedian = 1.483;
  constexpr double kMargin = 1.5;  // for the error of a median of so few
  std::vector<double> misfits;
  for (const Pair& pair : pairs_of(trial, places))
    misfits.push_back(kSigmas * std::abs(pair.surveyed_m - pair.seen_m) / pair.tolerance_m);
  if (misfits.size() < kLeastPairs) return places;
  const double factor = std::min(1.0, kMargin * kSigmasPerMedian * median(misfits));
  for (auto& [id, place] : places) place.sigma_m = std::max(kLeastLastingM, factor * place.sigma_m);
  return places;
}

// The receiver that is in the most of some pairs, and in how many.
std::pair<DeviceId, std::size_t> commonest(std::span<const Pair> pairs) {
  std::map<DeviceId, std::size_t> counts{{0, 0}};
  for (const Pair& pair : pairs) {
    ++counts[pair.a];
    ++counts[pair.b];
  }
  return *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
}

std::vector<Pair> contradicted(std::vector<Pair> pairs, double scale = 1) {
  std::erase_if(pairs, [&](const Pair& pair) { return pair.misfit_m(scale) <= pair.tolerance_m; });
  return pairs;
}

// How many times too long the survey is, if one such factor explains most of what the signals contradict, and
// one wrong receiver does not.
std::optional<double> wrong_scale(const std::vector<Pair>& pairs) {
  std::vector<double> ratios;
  ratios.reserve(pairs.size());
  for (const Pair& pair : pairs) ratios.push_back(pair.surveyed_m / std::max(pair.seen_m, 1.0));
  const double scale = ratios.empty() ? 1 : median(ratios);
  const std::vector<Pair> wrong = contradicted(pairs);
  const bool explains = std::max(scale, 1 / scale) > kLeastWrongScale &&
                        commonest(wrong).second < wrong.size() &&
                        2 * contradicted(pairs, scale).size() < wrong.size();
  return explains ? std::optional(scale) : std::nullopt;
}

// For each offset that the signal contradicts once the survey is turned by `turn`: how far apart the two are.
std::map<DeviceId, double> misfits_m(const hal::Site& site, const SignalPlaces& places, const Mat2& turn) {
  std::map<DeviceId, Vec2> gaps_m;
  std::array<std::vector<double>, 2> axes_m;
  for (const auto& [id, offset_m] : site.offsets_m) {
    if (!places.contains(id)) continue;
    const Vec2& gap_m = gaps_m[id] = places.at(id).position_m - turn * offset_m.head<2>();
    for (const int axis : {0, 1}) axes_m[axis].push_back(gap_m[axis]);
  }
  if (gaps_m.empty()) return {};
  const Vec2 origin_m(median(axes_m[0]), median(axes_m[1]));
  std::map<DeviceId, double> misfits;
  for (const auto& [id, gap_m] : gaps_m) {
    const double apart_m = (gap_m - origin_m).norm();
    if (apart_m > kSigmas * places.at(id).sigma_m + site.limit_m) misfits[id] = apart_m;
  }
  return misfits;
}

// The devices find the layout's orientation themselves, so a survey that is turned or mirrored as a whole is
// no slip. Of the orientations that fit the most offsets, the least turned counts.
std::map<DeviceId, double> wrong_offsets_m(const hal::Site& site, const SignalPlaces& places) {
  std::map<DeviceId, double> fewest = misfits_m(site, places, Mat2::Identity());
  for (const double mirror : {1.0, -1.0}) {
    for (int step = 0; step <= 360 && !fewest.empty(); ++step) {
      const int degrees = step % 2 == 0 ? step / 2 : -(step + 1) / 2;
      const Mat2 turn = Eigen::Rotation2Dd(degrees * kRadPerDeg).matrix() * Vec2(1, mirror).asDiagonal();
      if (auto misfits = misfits_m(site, places, turn); misfits.size() < fewest.size())
        fewest = std::move(misfits);
    }
  }
  return fewest;
}

void forget_place(Trial& trial, DeviceId id) {
  trial.distances.remove(id);
  trial.site.offsets_m.erase(id);
  trial.site.height_doubts_m.erase(id);
  Receiver& receiver = *std::ranges::find(trial.receivers, id, &Receiver::id);
  receiver.offset_m.reset();
  receiver.up_m.reset();
  receiver.truth_is_void = receiver.truth_is_surveyed;
}

bool is_surveyed(const Trial& trial, const Receiver& receiver) {
  return receiver.offset_m || trial.distances.includes(receiver.id);
}

std::vector<std::string> remove_strays(Trial& trial, const SignalPlaces& seen) {
  std::vector<std::string> slips;
  for (const Receiver& receiver : trial.receivers) {
    const auto place = seen.find(receiver.id);
    if (place == seen.end() || !place->second.stray || !is_surveyed(trial, receiver)) continue;
    const Stray& stray = *place->second.stray;
    if (stray.apart_m <= kSigmas * stray.sigma_m + trial.site.limit_m) continue;
    slips.push_back(
        fmt::format("receiver {}'s signal comes from {:.0f} m away for a part of its recording, and a survey "
                    "holds only for an antenna that stands still. Its place was left out",
                    receiver.id, stray.apart_m));
    forget_place(trial, receiver.id);
  }
  return slips;
}

// How far each signal's height lies above the surveyed one times `sign`, beyond what all have in common.
std::map<DeviceId, double> height_misfits_m(const Trial& trial, const SignalHeights& seen, double sign) {
  std::map<DeviceId, double> misfits;
  std::vector<double> gaps_m;
  for (const Receiver& receiver : trial.receivers) {
    if (receiver.up_m && seen.contains(receiver.id))
      gaps_m.push_back(misfits[receiver.id] = seen.at(receiver.id).height_m - sign * *receiver.up_m);
  }
  // Of two that disagree, neither may pass for the right one.
  std::ranges::sort(gaps_m);
  const std::size_t count = gaps_m.size();
  const double origin_m = count == 0 ? 0 : std::midpoint(gaps_m[(count - 1) / 2], gaps_m[count / 2]);
  for (auto& [id, misfit_m] : misfits) misfit_m -= origin_m;
  return misfits;
}

}  // namespace

std::vector<std::string> remove_movers(Trial& trial) {
  std::vector<std::string> slips;
  for (const Receiver& receiver : trial.receivers) {
    if (!is_surveyed(trial, receiver)) continue;
    const double moved_m = RecordedHardware(trial, receiver).logged_move_m();
    if (moved_m <= trial.site.limit_m) continue;
    slips.push_back(
        fmt::format("receiver {}'s `sensors` say that it moves by {:.0f} m or more, and a survey holds only "
                    "for an antenna that stands still. Its place was left out",
                    receiver.id, moved_m));
    forget_place(trial, receiver.id);
  }
  return slips;
}

std::vector<std::string> remove_wrong_heights(Trial& trial, const SignalHeights& seen) {
  const std::map<DeviceId, double> misfits = height_misfits_m(trial, seen, 1);
  // The median that they are counted from errs too.
  const double factor =
      std::sqrt(1 + kPi / 2 / static_cast<double>(std::max<std::size_t>(misfits.size(), 1)));
  // A receiver's deviation rests on its own few residuals, and may be small by chance. All share one venue.
  double venue_m2 = 0;
  for (const auto& [id, height] : seen) venue_m2 += square(height.sigma_m) / static_cast<double>(seen.size());
  const auto sigma_m = [&](DeviceId id) {
    return factor * std::max(seen.at(id).sigma_m, std::sqrt(venue_m2));
  };
  const auto sigmas = [&](DeviceId id, double misfit_m) {
    return std::max(0.0, std::abs(misfit_m) - trial.site.limit_m) / sigma_m(id);
  };
  const auto chi2 = [&](double sign) {
    double sum = 0;
    for (const auto& [id, misfit_m] : height_misfits_m(trial, seen, sign))
      sum += square(sigmas(id, misfit_m));
    return sum;
  };
  double worst = 0;
  for (const auto& [id, misfit_m] : misfits) worst = std::max(worst, square(sigmas(id, misfit_m)));
  if (chi2(1) - chi2(-1) > square(kSigmas) && chi2(-1) < chi2(1) - worst) {
    for (const Receiver& receiver : trial.receivers) forget_place(trial, receiver.id);
    return {
        "the survey's heights fit the receivers' signals only upside down: give each as up, not down. The "
        "survey was left out"};
  }
  for (const Receiver& receiver : trial.receivers) {
    if (receiver.up_m) trial.site.height_doubts_m[receiver.id] = receiver.settings.position_limit_m;
  }
  std::vector<std::string> slips;
  for (const auto& [id, misfit_m] : misfits) {
    if (misfits.size() > 1) trial.site.height_doubts_m[id] = std::abs(misfit_m) + kBoundSigmas * sigma_m(id);
    if (sigmas(id, misfit_m) <= kHeightSigmas) continue;
    slips.push_back(
        fmt::format("receiver {}'s signal comes from {:.0f} m {} its surveyed height: check the sign, and "
                    "that it is this "
                    "recording's. Its place was left out",
                    id, std::abs(misfit_m), misfit_m > 0 ? "above" : "below"));
    forget_place(trial, id);
  }
  return slips;
}

void note_checks(Trial& trial, const SignalPlaces& seen) {
  for (const Receiver& receiver : trial.receivers) {
    const bool has_distances = trial.distances.includes(receiver.id);
    const auto place = seen.find(receiver.id);
    const std::optional<double> overbound_m = place == seen.end() ? std::nullopt : place->second.overbound_m;
    if (overbound_m && has_distances) trial.site.seen[receiver.id] = {place->second.position_m, *overbound_m};
    // Its peers' guess and its true place both lie within the limit of the rough position.
    if (!overbound_m && (has_distances || !receiver.is_start_checked))
      trial.site.unchecked_m[receiver.id] = 2 * receiver.settings.position_limit_m;
  }
}

std::vector<std::string> remove_slips(Trial& trial, const SignalPlaces& seen) {
  // A receiver that moved may have misled its peers, so the rest is judged by places that are found without
  // it.
  if (std::vector<std::string> strays = remove_strays(trial, seen); !strays.empty()) return strays;
  const SignalPlaces places = sharpened(trial, seen);
  if (const std::optional<double> scale = wrong_scale(pairs_of(trial, places, kScaleRiseSigmas))) {
    for (const Receiver& receiver : trial.receivers) forget_place(trial, receiver.id);
    return {fmt::format(
        "the survey's scale is wrong: its distances are {:.2g} times those between the receivers' signals. "
        "Give "
        "them in metres{}. The survey was left out",
        *scale, std::abs(std::log(*scale / kFeetPerMetre)) < std::log(kLeastWrongScale) ? ", not feet" : "")};
  }
  std::vector<std::string> slips;
  for (const auto& [id, apart_m] : wrong_offsets_m(trial.site, places)) {
    slips.push_back(fmt::format(
        "receiver {}'s signal comes from {:.0f} m away from its `offset_m`: check the signs, and that it "
        "is this recording's. That offset was left out",
        id, apart_m));
    forget_place(trial, id);
  }
  const auto scores_by_offset = [](const Receiver& receiver) {
    return receiver.truth_is_surveyed && !receiver.truth_is_void;
  };
  if (!misfits_m(trial.site, places, Mat2::Identity()).empty() &&
      std::ranges::any_of(trial.receivers, scores_by_offset)) {
    slips.emplace_back(
        "the offsets fit the receivers' signals only when turned or mirrored, so `true_origin` cannot score "
        "the "
        "fixes: give each offset as east, north and up");
    for (Receiver& receiver : trial.receivers) receiver.truth_is_void = receiver.truth_is_surveyed;
  }
  // A receiver with several wrong distances may have more that are wrong by less, so all of its distances go.
  for (;;) {
    const std::vector<Pair> wrong = contradicted(pairs_of(trial, places));
    if (wrong.empty()) return slips;
    const auto [id, count] = commonest(wrong);
    if (count > 1) {
      slips.push_back(fmt::format(
          "receiver {}'s signal contradicts {} of its distances: check that they are this recording's. "
          "All its distances were left out",
          id, count));
      forget_place(trial, id);
    } else {
      const Pair& pair = wrong.front();
      slips.push_back(fmt::format(
          "receivers {} and {} are {:.0f} m apart by the survey, and {:.0f} m by their signals. That "
          "distance was left out",
          pair.a, pair.b, pair.surveyed_m, pair.seen_m));
      trial.distances.remove(pair.a, pair.b);
    }
  }
}

}  // namespace canopy::pool
