#include "link/call_account.h"

#include "link/budget.h"
#include "link/call_record.h"

namespace canopy::link {
namespace {

constexpr double kRememberedBeacons = 100;
constexpr double kMeasuredBeacons = 25;
// The loss is measured roughly, so an overrun is repaid with a margin.
constexpr double kInterest = 1.25;
constexpr double kLeastDelivered = 0.25;

}  // namespace

void CallAccount::add(const Call& call, LocalNs now) {
  const double kept = kRememberedBeacons / std::max(due_, kRememberedBeacons);
  const double sent = call.due + travelling_;
  travelling_ = sent * kUsualTransitS / (kUsualTransitS + to_s(now - call.from));
  due_ = kept * due_ + sent - travelling_;
  delivered_ = kept * delivered_ + call.delivered;
  calls_.push_back(call);
  while (!calls_.empty() && to_s(now - calls_.front().from) >= kWindowSeconds) calls_.pop_front();
  double excess = 0;
  double repayment = 0;
  for (auto each = calls_.rbegin(); each != calls_.rend(); ++each) {
    excess += each->heard_bytes / delivered() - each->room_bytes;
    repayment = std::max(repayment, excess / std::max(kWindowSeconds - 1 - to_s(now - each->from), 1.0));
  }
  repayment_ = static_cast<int>(kInterest * repayment);
}

double CallAccount::least_delivered() const {
  return due_ < kMeasuredBeacons ? std::min(delivered(), 1 - kMostLoss) : delivered();
}

double CallAccount::delivered() const { return std::clamp(delivered_ / due_, kLeastDelivered, 1.0); }

}  // namespace canopy::link
