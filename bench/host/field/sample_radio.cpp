#include "sample_radio.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include "generator/iq_generator.h"

namespace canopy::field {
namespace {

namespace fs = std::filesystem;

constexpr int kFramesPerBuffer = 10;
constexpr double kSampleDelayS = 0.03;
// A real radio does not wait for a core.
constexpr int kRadioNice = -10;

}  // namespace

os::Descriptor make_pipe(const fs::path& path) {
  fs::remove(path);
  if (mkfifo(path.c_str(), 0600) != 0) os::fail("cannot make " + path.string());
  os::Descriptor pipe(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!pipe) os::fail("cannot open " + path.string());
  return pipe;
}

SampleRadio::SampleRadio(const world::World& world, const realtime::Clock& clock, DeviceId id,
                         const fs::path& pipe)
    : pipe_(make_pipe(pipe)),
      options_{"--samples=" + pipe.string(), "--format=ci8",
               fmt::format("--rate={}", world.scenario().sample_rate_hz),
               fmt::format("--sample-delay-s={}", kSampleDelayS)} {
  fcntl(pipe_.get(), F_SETPIPE_SZ, 1 << 20);
  thread_ =
      std::jthread([this, &world, &clock, id](const std::stop_token& stop) { play(stop, world, clock, id); });
}

std::vector<int> SampleRadio::finish() {
  thread_.request_stop();
  thread_.join();
  return late_seconds_;
}

// Each buffer is written once its last sample has been taken. Like a real radio, it loses those that the pipe
// has no room for.
void SampleRadio::play(const std::stop_token& stop, const world::World& world, const realtime::Clock& clock,
                       DeviceId id) {
  setpriority(PRIO_PROCESS, gettid(), kRadioNice);
  generator::IqGenerator generator(world, id);
  const world::Oscillator& oscillator = world.device(id).oscillator();
  const auto size = static_cast<std::size_t>(generator.samples_per_frame());
  std::vector<hal::Sample> buffer(kFramesPerBuffer * size);
  for (std::int64_t frame = oscillator.local_ns(clock.now_s()) / kNsPerMs + 1; !stop.stop_requested();) {
    std::size_t filled = 0;
    for (int k = 0; k < kFramesPerBuffer; ++k, ++frame) {
      if (generator.fill(frame, std::span(buffer).subspan(filled, size))) filled += size;
    }
    const double taken_s = oscillator.true_s(frame * kNsPerMs);
    clock.sleep_until(taken_s);
    std::ignore = write(pipe_.get(), buffer.data(), filled * sizeof(hal::Sample));
    const int second = static_cast<int>(taken_s);
    if (clock.now_s() > taken_s + kSampleDelayS && (late_seconds_.empty() || late_seconds_.back() != second))
      late_seconds_.push_back(second);
  }
}

}  // namespace canopy::field
