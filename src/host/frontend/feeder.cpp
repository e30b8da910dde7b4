#include "frontend/feeder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "frontend/layout.h"
#include "os/file.h"

namespace canopy::frontend {
namespace {

std::size_t checked_bytes(int samples_per_frame) {
  if (samples_per_frame < 1 || samples_per_frame > kMaxSamplesPerFrame) {
    throw InputError(fmt::format("a front end has 1 to {} samples in a millisecond, not {}",
                                 kMaxSamplesPerFrame, samples_per_frame));
  }
  return Layout::total_bytes(samples_per_frame);
}

// Of any version. One that died as it started has not written its mark.
bool is_feeders(const std::filesystem::path& path) {
  constexpr std::uint64_t kWithoutVersion = 0xFFFF'FFFF'FFFF;
  std::uint64_t magic = 0;
  std::ifstream in(path, std::ios::binary);
  if (!in.read(reinterpret_cast<char*>(&magic), sizeof magic)) return false;
  if (magic != 0) return ((magic ^ kLayoutMagic) & kWithoutVersion) == 0;
  const std::uintmax_t size = std::filesystem::file_size(path);
  for (int samples = 1; samples <= kMaxSamplesPerFrame; ++samples) {
    if (size == Layout::total_bytes(samples)) return true;
  }
  return false;
}

// A new file, because a running canopyd may still have the old one mapped.
os::Descriptor replace_file(const std::filesystem::path& path, std::size_t size) {
  std::error_code absent;
  if (std::filesystem::is_other(path, absent) || (os::has_content(path) && !is_feeders(path)))
    throw InputError(path.string() + " is not an earlier feeder's memory, and would be lost");
  ::unlink(path.c_str());
  os::Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0660));
  // A daemon that has only the file's group must write too, whatever the umask.
  if (!file || ::fchmod(file.get(), 0660) != 0) os::fail("cannot create " + path.string());
  errno = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  if (errno != 0) os::fail("cannot create " + path.string());
  return file;
}

}  // namespace

Feeder::Feeder(int samples_per_frame)
    : Feeder(samples_per_frame, os::memory_file("canopy-frontend", checked_bytes(samples_per_frame)), "") {}

Feeder::Feeder(int samples_per_frame, const std::filesystem::path& file)
    : Feeder(samples_per_frame, replace_file(file, checked_bytes(samples_per_frame)), file) {}

Feeder::Feeder(int samples_per_frame, os::Descriptor file, std::string path)
    : file_(std::move(file)),
      mapping_(file_, Layout::total_bytes(samples_per_frame)),
      layout_(*static_cast<Layout*>(mapping_.data())),
      path_(path.empty() ? os::shared_path(file_) : std::move(path)),
      samples_per_frame_(samples_per_frame) {
  layout_.layout_bytes = sizeof(Layout);
  layout_.samples_per_frame = samples_per_frame;
  layout_.magic = kLayoutMagic;
}

Feeder::~Feeder() { layout_.closed = 1; }

void Feeder::set_clock(std::int64_t monotonic_ns, LocalNs local, double rate_ppm) {
  layout_.clock.write([&](ClockReading& clock) { clock = {monotonic_ns, local, rate_ppm}; });
}

std::span<hal::Sample> Feeder::begin_frame(std::int64_t index) {
  layout_.newest_begun.store(index, std::memory_order_relaxed);
  layout_.tags[index % kRingFrames].store(0, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);
  return layout_.frame_place(index, samples_per_frame_);
}

void Feeder::commit_frame(std::int64_t index) {
  layout_.tags[index % kRingFrames].store(index + 1, std::memory_order_release);
  skip_to(index + 1);
}

void Feeder::skip_to(std::int64_t end) {
  if (end > layout_.end_frame.load(std::memory_order_relaxed)) {
    layout_.end_frame.store(end, std::memory_order_release);
  }
}

void Feeder::note_skip(std::int64_t frames) { layout_.skipped_frames += frames; }

void Feeder::set_overdue(std::int64_t frames) { layout_.overdue_frames = frames; }

hal::SleepPlan Feeder::sleep_plan() {
  hal::SleepPlan copy;
  if (layout_.sleep_plan.read(sleep_plan_seen_, [&](const hal::SleepPlan& plan) { copy = plan; }))
    sleep_plan_ = copy;
  return sleep_plan_;
}

void Feeder::sleep_through(std::int64_t index) {
  layout_.tags[index % kRingFrames].store(-(index + 1), std::memory_order_release);
  skip_to(index + 1);
}

void Feeder::set_navigation(const gnss::NavigationData& navigation) {
  if (navigation.ephemerides.size() > kMaxEphemerides) {
    throw InputError(fmt::format("a front end carries at most {} ephemerides, not {}", kMaxEphemerides,
                                 navigation.ephemerides.size()));
  }
  layout_.navigation.write([&](NavigationBlock& block) {
    block.ionosphere = navigation.ionosphere;
    block.leap_seconds = navigation.leap_seconds;
    block.next_leap_seconds = navigation.next_leap_seconds;
    block.next_leap = navigation.next_leap;
    block.count = navigation.ephemerides.size();
    std::copy_n(navigation.ephemerides.begin(), block.count, block.ephemerides.begin());
  });
}

void Feeder::set_assistance(const hal::Assistance& assistance) {
  layout_.assistance.write([&](hal::Assistance& block) { block = assistance; });
}

void Feeder::set_neighbours(std::span<const Neighbour> neighbours, bool is_exact) {
  layout_.neighbours.write([&](NeighbourBlock& block) {
    block.count = std::min(neighbours.size(), kMaxNeighbours);
    block.is_exact = is_exact ? 1 : 0;
    std::copy_n(neighbours.begin(), block.count, block.neighbours.begin());
  });
}

void Feeder::set_link(const RadioLink& link) {
  layout_.link.write([&](RadioLink& block) { block = link; });
}

std::optional<std::vector<hal::GroupId>> Feeder::take_groups() {
  std::vector<hal::GroupId> groups;
  const bool fresh = layout_.groups.read(groups_seen_, [&](const GroupBlock& block) {
    groups.assign(block.groups.begin(),
                  block.groups.begin() + std::min<std::size_t>(block.count, hal::kMaxGroups));
  });
  return fresh ? std::optional(std::move(groups)) : std::nullopt;
}

void Feeder::push(const hal::MotionSample& sample) { layout_.motion.push(sample); }

void Feeder::push(const hal::AccelerationSample& sample) { layout_.acceleration.push(sample); }

void Feeder::push(const hal::BarometerSample& sample) { layout_.barometer.push(sample); }

hal::RangingResult with_short_counts(hal::RangingResult result) {
  if (result.distance_m) return result;
  const auto shorten = [](LocalNs& first, LocalNs& second) {
    constexpr LocalNs kWrapNs = LocalNs{1} << 59;
    const LocalNs whole_ns = std::max<LocalNs>(std::min(first, second), 0) / kWrapNs * kWrapNs;
    first -= whole_ns;
    second -= whole_ns;
  };
  shorten(result.sent, result.received);
  shorten(result.peer_received, result.peer_replied);
  return result;
}

void Feeder::push(const hal::RangingResult& result, LocalNs arrives) {
  layout_.ranging.push({arrives, with_short_counts(result)});
}

std::vector<RangingRequest> Feeder::take_ranging_requests() {
  std::vector<RangingRequest> requests;
  layout_.ranging_requests.take(requests_taken_, requests);
  return requests;
}

os::UdpAddress Feeder::daemon_address() const {
  const std::uint64_t packed = layout_.daemon_address;
  return {static_cast<std::uint32_t>(packed >> 16), static_cast<std::uint16_t>(packed)};
}

}  // namespace canopy::frontend
