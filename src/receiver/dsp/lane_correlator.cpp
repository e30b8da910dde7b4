#include "dsp/lane_correlator.h"

namespace canopy::dsp {
namespace {

// The carrier is held still for the 8 chips of a run. That loses 0.09 dB at this frequency, so the samples
// are shifted towards replicas that lie further out.
constexpr double kMostCarrierHz = 10000;
// Those that share a shift lie within this of one another.
constexpr double kMostSpreadHz = 16000;
// A search may have thousands of blocks under way, and a window has one for each satellite.
constexpr std::size_t kKeptBlocks = 64;

}  // namespace

const LaneCode& LaneCorrelator::code_of(const hal::Replica& replica) {
  const gnss::SatelliteId satellite = replica.id();
  const bool is_sync = replica.channel == hal::Channel::kPageSync;
  std::unique_ptr<LaneCode>& code = codes_[satellite.index()][is_sync ? 1 : 0];
  if (!code) {
    const bool is_data = is_sync || !gnss::signal_of(satellite).has_pilot();
    code = std::make_unique<LaneCode>(
        book_.primary(satellite, is_data ? gnss::Component::kData : gnss::Component::kPilot),
        is_sync ? gnss::page_sync_code() : book_.secondary(satellite));
  }
  return *code;
}

std::vector<std::size_t> LaneCorrelator::correlate(std::span<const hal::Replica> replicas,
                                                   std::span<hal::BlockGrid> grids) {
  std::vector<std::size_t> left;
  std::vector<Job> jobs;
  jobs.reserve(replicas.size());
  for (std::size_t r = 0; r < replicas.size(); ++r) {
    if (band_ == hal::Band::kNarrow && replicas[r].system == gnss::System::kGps) {
      left.push_back(r);
    } else {
      jobs.push_back({&replicas[r], &grids[r], (LaneBlock::first_lane(replicas[r]) & -kLanes) / kLanes});
    }
  }
  const auto hz = [](const Job& job) { return job.replica->doppler_hz; };
  if (std::ranges::all_of(jobs, [&](const Job& job) { return std::abs(hz(job)) <= kMostCarrierHz; })) {
    correlate_around(0, jobs);
  } else {
    std::ranges::sort(jobs, {}, hz);
    for (auto first = jobs.begin(); first != jobs.end();) {
      const auto end = std::ranges::upper_bound(first, jobs.end(), hz(*first) + kMostSpreadHz, {}, hz);
      correlate_around(static_cast<int>(std::lround((hz(*first) + hz(end[-1])) / 2000)), {first, end});
      first = end;
    }
  }
  for (const Job& job : jobs) {
    if (job.is_left) left.push_back(job.replica - replicas.data());
  }
  return left;
}

// A pilot that is loud enough to overflow a lane is correlated again, at a lower level.
void LaneCorrelator::correlate_around(int shift_khz, std::span<Job> jobs) {
  if (!std::ranges::is_sorted(jobs, {}, &Job::first_frame)) std::ranges::sort(jobs, {}, &Job::first_frame);
  sweep({shift_khz, false}, jobs);
  std::vector<Job> loud_pilots;
  for (Job& job : jobs) {
    if (!job.is_loud) continue;
    job.is_left = job.replica->system == gnss::System::kGps;
    if (!job.is_left) loud_pilots.push_back(job);
  }
  sweep({shift_khz, true}, loud_pilots);
  if (blocks_.size() > kKeptBlocks) blocks_.resize(kKeptBlocks);
}

void LaneCorrelator::sweep(LaneFilter::Tuning tuning, std::span<Job> jobs) {
  filter_.begin_pass(tuning);
  std::size_t active = 0;
  std::size_t gps = 0;
  std::int64_t end_frame = 0;  // of the blocks under way, but for the last part of one of GPS
  for (std::int64_t frame = 0; active > 0 || !jobs.empty(); ++frame) {
    if (active == 0) frame = jobs.front().first_frame;
    for (; !jobs.empty() && jobs.front().first_frame == frame; jobs = jobs.subspan(1)) {
      Job& job = jobs.front();
      if (active == blocks_.size()) blocks_.push_back({std::make_unique<LaneBlock>()});
      blocks_[active].job = &job;
      LaneBlock& block = *blocks_[active++].block;
      block.begin(*job.replica, code_of(*job.replica), filter_, band_, tuning.shift_khz, *job.grid);
      gps += block.is_gps() ? 1 : 0;
      end_frame = frame + hal::kMsPerBlock;
    }
    filter_.filter(frame, gps<active, gps> 0, frame + 1 < end_frame);
    for (std::size_t b = active; b-- > 0;) {
      if (b > 0) blocks_[b - 1].block->prefetch();
      LaneBlock& block = *blocks_[b].block;
      if (block.add_frame()) continue;
      gps -= block.is_gps() ? 1 : 0;
      blocks_[b].job->is_loud = block.is_loud();
      std::swap(blocks_[b], blocks_[--active]);
    }
  }
}

}  // namespace canopy::dsp
