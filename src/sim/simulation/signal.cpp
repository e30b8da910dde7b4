#include "simulation/signal.h"

#include <atomic>

#include "dsp/sample_correlator.h"
#include "generator/correlator/simulated_correlator.h"
#include "generator/iq_generator.h"
#include "hal/no_signal.h"

namespace canopy::simulation {
namespace {

// Milliseconds of samples that a device can still look at.
constexpr std::int64_t kHeldFrames = 400;

class GuestSignal final : public Signal {
 public:
  void set_now(LocalNs /*now*/) override {}
  hal::Correlator& correlator() override { return correlator_; }

 private:
  hal::NoSignal correlator_;
};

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
      : generator_(world, id), correlator_(*this, world.codes()) {}
  void set_now(LocalNs now) override { end_frame_ = std::max(end_frame_, now / kNsPerMs); }
  hal::Correlator& correlator() override { return correlator_; }

 private:
  // A device's step runs on one thread and keeps no view, so a thread's devices share one ring of these.
  struct Slot {
    std::uint64_t owner = 0;
    std::int64_t frame = -1;
    bool delivered = false;
    std::vector<hal::Sample> samples;
  };

  int samples_per_frame() const override { return generator_.samples_per_frame(); }
  std::int64_t end_frame() override { return end_frame_; }
  void allow_sleep(const hal::SleepPlan& frames) override { sleep_ = frames; }

  std::span<const hal::Sample> frame(std::int64_t index) override {
    if (index < 0 || index >= end_frame_ || index < end_frame_ - kHeldFrames) return {};
    if (sleep_.around(index) != nullptr) return {};
    thread_local std::array<Slot, hal::kViewedFrames> slots;
    Slot& slot = slots[index % hal::kViewedFrames];
    if (slot.owner != serial_ || slot.frame != index) {
      slot.samples.resize(samples_per_frame());
      slot.owner = serial_;
      slot.frame = index;
      slot.delivered = generator_.fill(index, slot.samples);
    }
    return slot.delivered ? slot.samples : std::span<hal::Sample>();
  }

  static inline std::atomic<std::uint64_t> made_ = 0;
  const std::uint64_t serial_ = ++made_;
  generator::IqGenerator generator_;
  std::int64_t end_frame_ = 0;
  hal::SleepPlan sleep_;
  dsp::SampleCorrelator correlator_;
};

}  // namespace

std::unique_ptr<Signal> make_signal(const world::World& world, DeviceId id, run::Signal kind) {
  if (world.member(id).guest) return std::make_unique<GuestSignal>();
  if (kind == run::Signal::kSamples) return std::make_unique<SampledSignal>(world, id);
  return std::make_unique<DrawnSignal>(world, id);
}

}  // namespace canopy::simulation
