#include "timing/request_bracket.h"

#include <algorithm>
#include <cmath>

namespace canopy::device {
namespace {

// A reading of the oscillator is good to a millisecond.
constexpr LocalNs kSameNs = 2 * kNsPerMs;
// A third of the time between requests. Results that no one asked for seldom keep falling so soon after a
// request for the same peer.
constexpr LocalNs kLatestStartNs = 40 * kNsPerMs;
constexpr std::size_t kResults = 8;
constexpr std::ptrdiff_t kLeastAnswers = 3;
constexpr std::size_t kRequests = 48;  // an older range is of no use

}  // namespace

void RequestBracket::note_request(DeviceId peer, LocalNs at) {
  if (requests_.size() == kRequests) requests_.pop_front();
  requests_.push_back({peer, at});
}

void RequestBracket::note_result(const hal::RangingResult& result, double delay_s) {
  if (result.distance_m) return;
  const LocalNs latest_ns = kLatestStartNs + std::llround(delay_s * 1e9);
  const auto request = std::ranges::find_if(requests_, [&](const Request& each) {
    return !each.is_answered && each.peer == result.peer && result.sent > each.at - kSameNs &&
           result.sent < each.at + latest_ns;
  });
  std::optional<LocalNs> asked;
  if (request != requests_.end()) {
    asked = request->at;
    request->is_answered = true;
    // Timestamps that step a round ahead leave one round without answers.
    const auto before =
        std::find_if(std::reverse_iterator(request), requests_.rend(),
                     [&](const Request& each) { return each.is_answered || each.peer == result.peer; });
    if (before != requests_.rend() && !before->is_answered) {
      const auto answered =
          std::find_if(before, requests_.rend(), [](const Request& each) { return each.is_answered; });
      if (answered == requests_.rend()) {
        most_step_ns_.reset();
      } else if (is_proven_ || most_step_ns_) {
        most_step_ns_ = (is_proven_ ? 0 : most_step_ns_.value_or(0)) + request->at - answered->at;
      }
      is_proven_ = false;
      proof_from_ = request->at;
    }
  } else if (result.sent < stepped_until_) {
    return;
  }
  if (results_.size() == kResults) results_.pop_front();
  results_.push_back({result.peer, result.sent, asked});
  is_proven_ = is_proven_ || (seeming_bound() && !fits_earlier_requests());
}

bool RequestBracket::fits_earlier_requests() const {
  const auto is_earlier = [this](const Request& request, const Result& result) {
    return request.peer == result.peer && result.asked && request.at < *result.asked &&
           (!most_step_ns_ || *result.asked - request.at <= *most_step_ns_);
  };
  const auto fits = [&](LocalNs ahead_ns) {
    return std::ranges::all_of(results_, [&](const Result& result) {
      return !result.asked || *result.asked < proof_from_ ||
             std::ranges::any_of(requests_, [&](const Request& request) {
               return is_earlier(request, result) &&
                      std::abs(result.sent - request.at - ahead_ns) <= kLatestStartNs + kSameNs;
             });
    });
  };
  return std::ranges::any_of(results_, [&](const Result& result) {
    return std::ranges::any_of(requests_, [&](const Request& request) {
      return is_earlier(request, result) && fits(result.sent - request.at);
    });
  });
}

void RequestBracket::note_step(LocalNs until) {
  stepped_until_ = until;
  std::erase_if(results_, [](const Result& result) { return !result.asked; });
}

// Exchanges that each begin at the very reading of a request are taken to be its answers.
std::optional<RequestBracket::Bound> RequestBracket::bound() const {
  const std::optional<Bound> seeming = seeming_bound();
  return seeming && (is_proven_ || seeming->most_ahead_s * 1e9 <= kSameNs) ? seeming : std::nullopt;
}

std::optional<RequestBracket::Bound> RequestBracket::seeming_bound() const {
  Bound bound;
  std::ptrdiff_t answers = 0;
  double least_s = 1;
  for (const Result& result : results_) {
    if (!result.asked) continue;
    ++answers;
    least_s = std::min(least_s, static_cast<double>(result.sent - *result.asked) * 1e-9);
    bound = {std::max(bound.most_ahead_s, static_cast<double>(result.sent - *result.asked) * 1e-9),
             *result.asked};
  }
  const bool are_alike = (bound.most_ahead_s - least_s) * 1e9 <= kLatestStartNs + kSameNs;
  if (!are_alike || answers < kLeastAnswers || 4 * answers < 3 * std::ssize(results_)) return std::nullopt;
  return bound;
}

bool RequestBracket::may_be_offset() const {
  const std::optional<Bound> shown = bound();
  return shown ? shown->most_ahead_s * 1e9 > kSameNs : std::ssize(results_) >= kLeastAnswers;
}

}  // namespace canopy::device
