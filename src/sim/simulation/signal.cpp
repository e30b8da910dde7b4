#include "simulation/signal.h"

#include "dsp/sample_correlator.h"
#include "generator/correlator/simulated_correlator.h"
#include "generator/iq_generator.h"

namespace canopy::simulation {
namespace {

// Milliseconds of samples that a device can still look at.
constexpr std::int64_t kHeldFrames = 400;

class DrawnSignal final : public Signal {
 public:
  DrawnSignal(const world::World& world, DeviceId id) : correlator_(world, id) {}
  void set_now(LocalNs now) override { correlator_.set_now(now); }
  hal::Correlator& correlator() override { return correlator_; }

 private:
  generator::SimulatedCorrelator correlator_;
};

class SampledSignal final : public Signal, private hal::SampleSource {
 public:
  SampledSignal(const world::World& world, DeviceId id)
      : generator_(world, id),
        ring_(hal::kViewedFrames * generator_.samples_per_frame()),
        correlator_(*this, world.codes()) {}
  void set_now(LocalNs now) override { end_frame_ = std::max(end_frame_, now / kNsPerMs); }
  hal::Correlator& correlator() override { return correlator_; }

 private:
  struct Slot {
    std::int64_t frame = -1;
    bool delivered = false;
  };

  int samples_per_frame() const override { return generator_.samples_per_frame(); }
  std::int64_t end_frame() override { return end_frame_; }
  void allow_sleep(const hal::SleepPlan& frames) override { sleep_ = frames; }

  std::span<const hal::Sample> frame(std::int64_t index) override {
    if (index < 0 || index >= end_frame_ || index < end_frame_ - kHeldFrames) return {};
    if (sleep_.around(index) != nullptr) return {};
    Slot& slot = slots_[index % hal::kViewedFrames];
    const auto samples =
        std::span(ring_).subspan(index % hal::kViewedFrames * samples_per_frame(), samples_per_frame());
    if (slot.frame != index) slot = {index, generator_.fill(index, samples)};
    return slot.delivered ? samples : std::span<hal::Sample>();
  }

  generator::IqGenerator generator_;
  std::int64_t end_frame_ = 0;
  hal::SleepPlan sleep_;
  std::array<Slot, hal::kViewedFrames> slots_{};
  std::vector<hal::Sample> ring_;
  dsp::SampleCorrelator correlator_;
};

}  // namespace

std::unique_ptr<Signal> make_signal(const world::World& world, DeviceId id, run::Signal kind) {
  if (kind == run::Signal::kSamples) return std::make_unique<SampledSignal>(world, id);
  return std::make_unique<DrawnSignal>(world, id);
}

}  // namespace canopy::simulation
