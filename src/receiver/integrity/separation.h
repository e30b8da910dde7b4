// Solution separation over satellites and time, after Blanch and others, "Baseline advanced RAIM user
// algorithm and possible improvements" (2015). Each hypothesis has a solution that is free of its fault.
#pragma once

#include <optional>

#include "integrity/best_fit.h"
#include "integrity/measured_ionosphere.h"
#include "integrity/protection_level.h"
#include "integrity/quantiles.h"
#include "integrity/rooms.h"

namespace canopy::integrity {

// The residuals of earlier epochs in the same venue, and a surveyed receiver's word on the ionosphere.
struct Earlier : MisfitHistory {  // under the envelope's variances, for the bound
  Scatter scatter{};              // under the expected variances, for the accuracy
  double storm = 0;               // as StormMemory has it
  std::optional<MeasuredIonosphere> ionosphere{};
};

struct SeparationInput {
  Vec3 fix_m = Vec3::Zero();  // the place to bound the error of, from the reference
  double time_limit_s = 0;    // on the whole milliseconds, if they have not stepped
  int wrong_satellites = 1;   // 1 or 2, in each view
  Allowance allowance;
  Earlier earlier{};
  // Multiplies every threat's risk. Beside a count of wrong peers it is that rung's share over its chance.
  double risk_factor = 1;
  std::optional<Vec3> centre_m{};    // a second place to give the levels about
  std::vector<int> further_views{};  // a Separator takes this from each set
};

struct Separation {
  ProtectionLevels levels;          // about the fix
  Vec3 centre_m = Vec3::Zero();     // the question's, or else the solution that fits best
  ProtectionLevels about_centre{};  // the levels about that
  // The horizontal level about the fix without the last set's storm. It holds only while under kLinearM.
  ProtectionLevel if_calm{kUnbounded};
};

// A level that is wider than this lets the true peaks lie outside the images in which they were sought. Any
// number of those that were read may then be noise or echoes.
inline constexpr double kLinearM = 0.85 * gnss::kChipM;

// The logarithm of Akaike's weight for a fit that allows for a rare threat, against one that does without it.
double rare_evidence(const Misfit& fit, const Misfit& rival, const Venue& venue);
// A rare threat is as likely as its prior times that weight, and never less than its prior.
double chance_of(Threat threat, double evidence);

// A storm's deviations, in those of the usual storm, and how far it lies off its plane.
struct StormSize {
  double slopes = 1;
  double level = 1;
  double bend_m_deg = 0;
};
// The widest that a bound covers beside this much of storm_evidence().
StormSize widest_storm(double evidence, int wrong_satellites);

Misfit misfit_of(std::span<const Pseudorange> ranges, double time_limit_s);

inline constexpr double kPlainStormEvidence = 4;
// The log odds by which the ranges favour the slopes of an ionospheric storm.
double storm_evidence(std::span<const Pseudorange> measured, double time_limit_s);

// How far a storm has probably moved the horizontal position of these ranges, if there is one.
double storm_shift_m(std::span<const Pseudorange> ranges, double time_limit_s);

// No plane fits a storm that leaves half of the sky calm, and a fit takes the satellites that show it best
// for outliers. So a misfit that neither the envelope's harshest venue nor its reflections explain counts as
// a storm. This gives it on the scale of storm_evidence(). The `ranges` include the outliers that cannot be
// noise.
double storm_by_misfit(std::vector<Pseudorange> ranges, double time_limit_s);
inline constexpr double kNoStorm = -std::numeric_limits<double>::infinity();

// Covers the threats from satellites, from one whole system and from a step of the time, for each set of
// ranges that is added. Any one of those sets may be the sound one.
class Separator {
 public:
  explicit Separator(const SeparationInput& question) : question_(question), allowance_(question.allowance) {}

  void add(const Views& views);
  Separation result() const;

 private:
  // `measured` is null unless the ranges have been corrected by it.
  void cover(std::span<const Pseudorange> ranges, const MeasuredIonosphere* measured);

  SeparationInput question_;  // as it stands for the last set
  Allowance allowance_;       // as it was asked
  Separation widest_;
  bool has_sought_storm_ = false;
  bool are_sure_ = true;  // no peak of any set can be noise
};

// The same for one set.
Separation separate(std::span<const Pseudorange> ranges, const SeparationInput& question);
Separation separate(const Views& views, const SeparationInput& question);

// What the errors add to a ride's reach, with no wrong satellite, at the risk that is left beside its start.
// Nothing if a ride is too rare to count.
std::optional<ProtectionLevels> levels_beside_ride(std::span<const Pseudorange> ranges,
                                                   const SeparationInput& question, double reach_m);

// False if a ride is rarer than this part of its risk.
bool must_bound_a_ride(double risk_factor);

}  // namespace canopy::integrity
