#include "daemon/time_check.h"

#include "snapshot/search.h"
#include "snapshot/time_error.h"

namespace canopy::daemon {
namespace {

// A check takes about half a second of CPU. By the first, the device would have found a signal this strong.
constexpr LocalNs kFirstAfterNs = 10 * kNsPerSecond;
constexpr LocalNs kPeriodNs = 60 * kNsPerSecond;
constexpr int kSnapshotMs = 20;
// The check cannot tell a smaller error from none.
constexpr double kLeastErrorS = 90;

}  // namespace

void TimeCheck::poll(hal::SampleSource& samples, const hal::Assistance& assistance,
                     std::shared_ptr<const gnss::NavigationData> navigation) {
  if (running_.valid()) {
    if (running_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    error_s_ = running_.get();
    if (std::abs(error_s_.value_or(0)) < kLeastErrorS) error_s_.reset();
  }
  if (!next_at_) next_at_ = assistance.at + kFirstAfterNs;
  if (assistance.at < *next_at_) return;
  next_at_ = assistance.at + kPeriodNs;
  snapshot::HeldFrames frames =
      snapshot::HeldFrames::copy(samples, kSnapshotMs, samples.end_frame() - kSnapshotMs);
  running_ = std::async(
      std::launch::async, [frames = std::move(frames), assistance, navigation = std::move(navigation)] {
        snapshot::Snapshot snapshot(frames);
        snapshot::Searcher searcher;
        searcher.open(snapshot);
        const double limit_ppm = std::abs(assistance.frequency_ppm) + assistance.frequency_limit_ppm;
        return snapshot::time_error_s(searcher.acquire({gnss::System::kGps}, limit_ppm), *navigation,
                                      assistance.position, assistance.time);
      });
}

}  // namespace canopy::daemon
