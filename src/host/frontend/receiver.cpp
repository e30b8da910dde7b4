#include "frontend/receiver.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <chrono>
#include <thread>

#include "frontend/sample_delay.h"

namespace canopy::frontend {
namespace {

os::Descriptor open_block(const std::string& path) {
  os::Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) os::fail("cannot open the front end " + path);
  return file;
}

int checked_samples_per_frame(const os::Descriptor& file, const std::string& path) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) os::fail("cannot open the front end " + path);
  const auto size = static_cast<std::size_t>(status.st_size);
  if (size >= sizeof(Layout)) {
    const os::SharedMapping head(file, sizeof(Layout));
    const auto& layout = *static_cast<const Layout*>(head.data());
    const bool ours = layout.magic == kLayoutMagic && layout.layout_bytes == sizeof(Layout);
    const std::uint32_t samples = layout.samples_per_frame;
    if (ours && samples > 0 && samples <= kMaxSamplesPerFrame && size >= Layout::total_bytes(samples)) {
      return static_cast<int>(samples);
    }
  }
  throw InputError(path + " is not a front end of this release. For a file of samples, use --samples");
}

// A driver may state any number, or none.
std::int64_t limit_ns(double limit_s, std::int64_t most_ns = kMostBacklogNs) {
  return std::llround(std::fmax(std::fmin(limit_s * 1e9, static_cast<double>(most_ns)), 0));
}

}  // namespace

Receiver::Receiver(const std::string& path, HostNow host_now, HostNow suspended, HostNow slewed)
    : path_(path),
      file_(open_block(path)),
      samples_per_frame_(checked_samples_per_frame(file_, path)),
      mapping_(file_, Layout::total_bytes(samples_per_frame_)),
      layout_(*static_cast<Layout*>(mapping_.data())),
      host_now_(std::move(host_now)),
      suspended_(std::move(suspended)),
      slewed_(std::move(slewed)) {
  if (closed()) throw InputError("the front end " + path + " has closed");
  // The feeder may have been descheduled in the middle of setting the clock.
  for (int waited_ms = 0; waited_ms < 2000; ++waited_ms) {
    started_ = now();
    if (clock_seen_ != 0) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  throw InputError("the front end " + path + " has not set its clock");
}

bool Receiver::is_replaced() const {
  struct stat held {};
  struct stat named {};
  return ::fstat(file_.get(), &held) == 0 && held.st_nlink == 0 && ::stat(path_.c_str(), &named) == 0 &&
         (named.st_dev != held.st_dev || named.st_ino != held.st_ino);
}

LocalNs Receiver::now() {
  ClockReading fresh{};
  if (layout_.clock.read(clock_seen_, [&](const ClockReading& clock) { fresh = clock; })) {
    const std::int64_t now_ns = host_now_();
    keeper_.follow(earliest_ ? earliest_->take(fresh, now_ns, most_delay_ns_) : fresh, now_ns);
  }
  return clock_seen_ == 0 ? 0 : keeper_.local(host_now_());
}

// The present is read last, so that a suspend which is seen lies before it.
void Receiver::watch_host() {
  now();
  keeper_.note_overdue(layout_.overdue_frames * kNsPerMs);
  const std::int64_t suspended_ns = suspended_();
  keeper_.watch({host_now_(), suspended_ns, slewed_()});
}

void Receiver::note_synchronised(std::optional<TimeKeeper::Interval> gps_zero_ns, bool is_sure) {
  if (gps_zero_ns)
    gps_zero_ns = {gps_zero_ns->least_ns - time_limit_ns_, gps_zero_ns->most_ns + time_limit_ns_};
  keeper_.note_synchronised(gps_zero_ns, is_sure);
}

Deadline Receiver::deadline(const hal::Output& output, LocalNs due) {
  watch_host();
  return keeper_.deadline(output, due);
}

template <typename T, std::uint64_t N>
std::vector<T> Receiver::take_due(const Ring<T, N>& ring, Early<T>& early, LocalNs time) {
  ring.take(early.cursor, early.waiting);
  std::vector<T> due;
  for (const T& item : early.waiting) {
    if (item.at >= started_ && item.at <= time) due.push_back(item);
  }
  std::erase_if(early.waiting, [&](const T& item) { return item.at <= time; });
  if (early.waiting.size() > N) early.waiting.erase(early.waiting.begin(), early.waiting.end() - N);
  return due;
}

hal::Readings Receiver::poll() {
  const LocalNs time = now();
  hal::Readings readings;
  poll_breaks(readings);
  poll_navigation(readings);
  poll_neighbours(readings);
  hal::Assistance fresh;
  if (layout_.assistance.read(assistance_seen_, [&](const hal::Assistance& block) { fresh = block; })) {
    if (sample_delay_s_) fresh = with_sample_delay(fresh, *sample_delay_s_);
    readings.assistance = fresh;
    keeper_.note_assisted(static_cast<double>(fresh.time.seconds) + fresh.time.fraction, fresh.at);
    keeper_.set_dated_by_arrival(fresh.sample_delay_s != 0.0 || fresh.time_covers_present);
    most_delay_ns_ = limit_ns(fresh.sample_delay_s.value_or(0));
    time_limit_ns_ = limit_ns(fresh.time_limit_s, 3600 * kNsPerSecond);
    allow_for_grown_delay(*readings.assistance);
  }
  slew_filter_.apply(readings.assistance, now(), slewed_());
  readings.motion = take_due(layout_.motion, motion_, time);
  readings.acceleration = take_due(layout_.acceleration, acceleration_, time);
  readings.barometer = take_due(layout_.barometer, barometer_, time);
  for (const ArrivingRanging& ranging : take_due(layout_.ranging, ranging_, time)) {
    readings.ranging.push_back(ranging.result);
  }
  return readings;
}

void Receiver::allow_for_grown_delay(hal::Assistance& assistance) {
  const std::int64_t room_ns = std::max<std::int64_t>(limit_ns(hal::kMostSampleDelayS) - most_delay_ns_, 0);
  const std::int64_t added_ns =
      assistance.sample_delay_s > 0.0 ? std::min(keeper_.grown_delay_ns(), room_ns) : 0;
  keeper_.set_delay(most_delay_ns_, added_ns);
  if (added_ns > 0)
    assistance.sample_delay_s =
        std::min(static_cast<double>(most_delay_ns_ + added_ns) * 1e-9, hal::kMostSampleDelayS);
}

void Receiver::poll_breaks(hal::Readings& readings) {
  // This first, so that a loss is seen as one or the other.
  readings.overdue_s = static_cast<double>(layout_.overdue_frames) * 1e-3;
  const std::int64_t skipped = layout_.skipped_frames;
  readings.skipped_s = static_cast<double>(skipped - std::exchange(skipped_seen_, skipped)) * 1e-3;
  watch_host();
  readings.fell_behind_s = keeper_.take_fell_behind_s();
  const std::int64_t suspended_ns = keeper_.suspended_ns();
  readings.slept_s =
      static_cast<double>(suspended_ns - std::exchange(suspended_told_ns_, suspended_ns)) * 1e-9;
}

void Receiver::poll_navigation(hal::Readings& readings) {
  gnss::NavigationData data;
  const bool fresh = layout_.navigation.read(navigation_seen_, [&](const NavigationBlock& block) {
    data.ionosphere = block.ionosphere;
    data.leap_seconds = block.leap_seconds;
    data.next_leap_seconds = block.next_leap_seconds;
    data.next_leap = block.next_leap;
    const std::size_t count = std::min<std::size_t>(block.count, kMaxEphemerides);
    data.ephemerides.assign(block.ephemerides.begin(), block.ephemerides.begin() + count);
  });
  if (fresh) readings.navigation = std::make_shared<const gnss::NavigationData>(std::move(data));
}

void Receiver::poll_neighbours(hal::Readings& readings) {
  std::vector<Neighbour> list;
  bool is_exact = false;
  const bool fresh = layout_.neighbours.read(neighbours_seen_, [&](const NeighbourBlock& block) {
    const std::size_t count = std::min<std::size_t>(block.count, kMaxNeighbours);
    list.assign(block.neighbours.begin(), block.neighbours.begin() + count);
    is_exact = block.is_exact != 0;
  });
  if (!fresh) return;
  readings.neighbours_are_exact = is_exact;
  std::vector<DeviceId>& ids = readings.neighbours.emplace();
  for (const Neighbour& neighbour : list) ids.push_back(neighbour.id);
  addresses_.list(std::move(list));
}

void Receiver::request_ranging(DeviceId peer, hal::RangingToken token) {
  layout_.ranging_requests.push({peer, now(), token});
}

const RadioLink& Receiver::link() {
  RadioLink copy;
  if (layout_.link.read(link_seen_, [&](const RadioLink& block) { copy = block; })) link_ = copy;
  return link_;
}

void Receiver::set_groups(std::span<const hal::GroupId> groups) {
  layout_.groups.write([&](GroupBlock& block) {
    block.count = std::min(groups.size(), hal::kMaxGroups);
    std::copy_n(groups.begin(), block.count, block.groups.begin());
  });
}

void Receiver::announce(const os::UdpAddress& address) {
  addresses_.set_own(address);
  layout_.daemon_address = std::uint64_t{address.ip} << 16 | address.port;
}

std::int64_t Receiver::end_frame() {
  end_frame_ = std::min(layout_.end_frame.load(std::memory_order_acquire), now() / kNsPerMs);
  return end_frame_;
}

std::span<const hal::Sample> Receiver::frame(std::int64_t index) {
  if (index < 0 || index >= end_frame_ || index < end_frame_ - kHeldFrames) return {};
  if (layout_.tags[index % kRingFrames].load(std::memory_order_acquire) != index + 1) return {};
  oldest_handed_out_ = std::min(oldest_handed_out_, index);
  return layout_.frame_place(index, samples_per_frame_);
}

void Receiver::allow_sleep(const hal::SleepPlan& frames) {
  layout_.sleep_plan.write([&](hal::SleepPlan& plan) { plan = frames; });
}

bool Receiver::is_lost(std::int64_t index) const {
  return index < 0 ||
         std::abs(layout_.tags[index % kRingFrames].load(std::memory_order_relaxed)) != index + 1;
}

bool Receiver::take_overrun() {
  std::atomic_thread_fence(std::memory_order_acquire);
  const std::int64_t oldest = std::exchange(oldest_handed_out_, std::numeric_limits<std::int64_t>::max());
  return oldest <= layout_.newest_begun.load(std::memory_order_relaxed) - kRingFrames;
}

}  // namespace canopy::frontend
