#include "simulation/roof_receiver.h"

#include <condition_variable>
#include <map>
#include <thread>

#include "run/keys.h"
#include "simulation/simulate.h"
#include "surveyed/signer.h"
#include "world/roof.h"

namespace canopy::simulation {
namespace {

// So that a run in real time never waits for a statement.
constexpr Epoch kAheadS = 8;

class OutputKeeper final : public Keeper, private run::Records {
 public:
  explicit OutputKeeper(std::function<void(const hal::Output&)> take) : take_(std::move(take)) {}

  run::Records& records() override { return *this; }
  void close(const store::SimulatedDisk& /*disk*/) override {}

 private:
  void add_output(const hal::Output& output, double /*latency_ms*/) override { take_(output); }
  void add_truth(const records::TruthLine& /*truth*/) override {}
  void add_audit(const records::AuditRecord& /*record*/) override {}

  std::function<void(const hal::Output&)> take_;
};

class RoofReceiver {
 public:
  explicit RoofReceiver(const world::World& run)
      : roof_(roof_of(run.scenario())),
        key_(run::signing_key(run, link::Role::kAllClear)),
        surveyed_(gnss::to_geodetic(roof_.device(roof_.population().members.front().id).ecef(0))),
        wanted_(run.first_epoch()) {}
  ~RoofReceiver() {
    finish(nullptr);
    thread_.join();
  }

  run::Statement newest(Epoch until) {
    std::unique_lock lock(mutex_);
    if (until > wanted_) {
      wanted_ = until;
      changed_.notify_all();
    }
    changed_.wait(lock, [&] { return is_over_ || answered_ >= until; });
    if (error_) std::rethrow_exception(error_);
    const auto later = items_.upper_bound(until);
    if (later == items_.begin()) return {};
    return {std::prev(later)->first, std::prev(later)->second};
  }

 private:
  struct Stopped {};

  void run() try {
    simulate(roof_, {.signal = run::Signal::kCorrelator, .solo = true}, [this](DeviceId) {
      return std::make_unique<OutputKeeper>([this](const hal::Output& output) { take(output); });
    });
    finish(nullptr);
  } catch (...) {
    finish(std::current_exception());
  }

  void take(const hal::Output& output) {
    const auto statement =
        surveyed::is_due(output.epoch)
            ? surveyed::measure_ionosphere(output, surveyed_, *roof_.broadcast_navigation())
            : std::nullopt;
    std::unique_lock lock(mutex_);
    if (statement) items_[output.epoch] = surveyed::sign_statement(*statement, output.epoch, key_);
    answered_ = output.epoch;
    changed_.notify_all();
    changed_.wait(lock, [&] { return is_over_ || answered_ < wanted_ + kAheadS; });
    if (is_over_) throw Stopped{};
  }

  void finish(std::exception_ptr error) {
    const std::scoped_lock lock(mutex_);
    is_over_ = true;
    error_ = std::move(error);
    changed_.notify_all();
  }

  const world::World roof_;
  const link::SigningKey key_;
  const gnss::Geodetic surveyed_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<Epoch, Bytes> items_;
  Epoch wanted_;
  Epoch answered_ = 0;
  bool is_over_ = false;
  std::exception_ptr error_;
  std::thread thread_{[this] { run(); }};  // last, since it uses the members above
};

}  // namespace

run::Statements roof_statements(const world::World& world) {
  if (!world.scenario().bulletin.has_all_clear()) return {};
  return [roof = std::make_shared<RoofReceiver>(world)](Epoch until) { return roof->newest(until); };
}

}  // namespace canopy::simulation
