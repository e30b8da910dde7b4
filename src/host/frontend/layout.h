// The block of shared memory between a feeder and canopyd. The ring of samples follows it.
#pragma once

#include "frontend/feeder.h"
#include "frontend/shared.h"
#include "frontend/time_keeper.h"

namespace canopy::frontend {

// "CNPYFE" and the version of the layout.
inline constexpr std::uint64_t kLayoutMagic = 0x000A'4546'5950'4E43;
// Those that canopyd may ask for, those written ahead, and a margin.
inline constexpr int kHeldFrames = 420;
inline constexpr int kRingFrames = kHeldFrames + kMaxFramesAhead + 20;

struct NavigationBlock {
  gnss::Klobuchar ionosphere;
  std::int32_t leap_seconds;
  std::int32_t next_leap_seconds;
  std::optional<gnss::GpsTime> next_leap;
  std::uint32_t count;
  std::array<gnss::Ephemeris, kMaxEphemerides> ephemerides;
};

struct NeighbourBlock {
  std::uint32_t count;
  std::uint32_t is_exact;
  std::array<Neighbour, kMaxNeighbours> neighbours;
};

struct GroupBlock {
  std::uint32_t count;
  std::array<hal::GroupId, hal::kMaxGroups> groups;
};

struct ArrivingRanging {
  LocalNs at;
  hal::RangingResult result;
};

struct alignas(4096) Layout {
  std::atomic<std::uint64_t> magic;  // written last
  std::uint32_t layout_bytes;
  std::uint32_t samples_per_frame;
  std::atomic<std::uint32_t> closed;

  // Written by canopyd.
  std::atomic<std::uint64_t> daemon_address;  // the IPv4 address above the low 16 bits, which are the port
  Ring<RangingRequest, 64> ranging_requests;
  Slot<GroupBlock> groups;
  Slot<hal::SleepPlan> sleep_plan;

  std::atomic<std::int64_t> skipped_frames;  // in all, by Feeder::note_skip
  std::atomic<std::int64_t> overdue_frames;
  std::atomic<std::int64_t> end_frame;
  std::atomic<std::int64_t> newest_begun;  // the frame that is being written, or was last
  // Frame m is in place m % kRingFrames while that place's tag is m + 1. It is -(m + 1) if the front
  // end slept through it.
  std::array<std::atomic<std::int64_t>, kRingFrames> tags;

  Slot<ClockReading> clock;
  Slot<hal::Assistance> assistance;
  Ring<hal::MotionSample, 128> motion;
  Ring<hal::AccelerationSample, 256> acceleration;
  Ring<hal::BarometerSample, 128> barometer;
  Ring<ArrivingRanging, 128> ranging;
  Slot<RadioLink> link;
  Slot<NeighbourBlock> neighbours;
  Slot<NavigationBlock> navigation;

  static std::size_t total_bytes(std::size_t frame_samples) {
    return sizeof(Layout) + kRingFrames * frame_samples * sizeof(hal::Sample);
  }
  std::span<hal::Sample> frame_place(std::int64_t index, std::size_t frame_samples) {
    return {reinterpret_cast<hal::Sample*>(this + 1) + index % kRingFrames * frame_samples, frame_samples};
  }
};

}  // namespace canopy::frontend
