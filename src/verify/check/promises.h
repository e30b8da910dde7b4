// The names under which breaches are counted, and the limits that the figures are defined by.
#pragma once

#include <cstdint>
#include <string_view>

namespace canopy::check {

namespace promise {
inline constexpr std::string_view kOrder = "order";
inline constexpr std::string_view kOneLine = "one_line_an_epoch";
inline constexpr std::string_view kDeadline = "deadline";
inline constexpr std::string_view kRightEpoch = "right_epoch";
inline constexpr std::string_view kNotEarly = "no_line_before_its_window";
inline constexpr std::string_view kNoCrash = "no_crash";
inline constexpr std::string_view kAnswers = "some_answer";
inline constexpr std::string_view kWholeFix = "whole_fix";
inline constexpr std::string_view kNoPosition = "no_position_without_fix";
inline constexpr std::string_view kBounds = "bounds";
inline constexpr std::string_view kSoundBounds = "sound_bounds";
inline constexpr std::string_view kNoCoasting = "no_coasting";
inline constexpr std::string_view kConfidence = "confidence_falls";
inline constexpr std::string_view kVelocity = "velocity";
inline constexpr std::string_view kSignedFloor = "signed_floor";
inline constexpr std::string_view kLinkBudget = "link_budget";
inline constexpr std::string_view kGridsNamed = "grids_named";
inline constexpr std::string_view kGridOnce = "grid_counted_once";
inline constexpr std::string_view kGridEpoch = "grid_of_that_epoch";
inline constexpr std::string_view kDisjoint = "grids_disjoint";
inline constexpr std::string_view kLogged = "grid_logged";
inline constexpr std::string_view kEpochReuse = "no_epoch_reuse";
inline constexpr std::string_view kSyncedFirst = "synced_before_sent";
inline constexpr std::string_view kDeliveredFirst = "delivered_before_used";
inline constexpr std::string_view kSameContent = "sent_is_logged";
inline constexpr std::string_view kNeverWorse = "never_worse_than_alone";
inline constexpr std::string_view kLikelyError = "likely_error";
inline constexpr std::string_view kClaimsStated = "claims_stated";
// A false claim is counted under this, followed by its kind.
inline constexpr std::string_view kClaimPrefix = "claim ";
}  // namespace promise

inline constexpr int kWindowMs = 1000;
inline constexpr double kDeadlineMs = 250;
inline constexpr double kGoodErrorM = 15;
inline constexpr double kGoodBoundM = 75;
inline constexpr double kAvailableBoundM = 250;
inline constexpr double kHeightPercentile = 80;
inline constexpr double kWarmUpS = 30;
inline constexpr double kEligibleAgeS = 10;
// A device that stops sooner than this without a fix says nothing about the time to one.
inline constexpr double kFairWaitS = 10;
inline constexpr int kLineMarginS = 3;
inline constexpr int kRateWindowS = 5;
inline constexpr double kRecoveredWithin = 0.03;
inline constexpr int kLogKeepsS = 600;

}  // namespace canopy::check
