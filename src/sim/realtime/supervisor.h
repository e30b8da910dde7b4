// Starts, stops and damages the processes and folders of some of this machine's devices, as the plan says.
#pragma once

#include <functional>
#include <map>

#include "realtime/child.h"
#include "realtime/crew.h"
#include "realtime/rig.h"
#include "run/plan.h"

namespace canopy::realtime {

// A device's rig is built this long before it enters.
inline constexpr double kPrepareS = 1;

// How every daemon of the run is started.
struct DaemonSetup {
  std::filesystem::path program;
  std::filesystem::path key_folder;     // holds the member list
  std::filesystem::path galileo_codes;  // empty without Galileo
  std::filesystem::path bulletin;       // for the devices that get it directly
  std::filesystem::path messages_file;
  os::Descriptor messages;
};

struct DaemonUse {
  double device_seconds = 0;
  double cpu_s = 0;
};

class Supervisor {
 public:
  struct Hooks {
    std::function<void(const std::shared_ptr<Rig>&)> prepared;
    std::function<void(const Rig&)> entered;
  };

  // `devices` are in the order in which they enter.
  Supervisor(const Stage& stage, const DaemonSetup& setup, std::span<const DeviceId> devices, Hooks hooks);

  // Every turn must be on the same thread, whose end kills the daemons. False once every device has left.
  bool turn();
  // After the last turn.
  DaemonUse finish();

  // These three are for any thread.
  // The endings that no event caused, since the last call. Each lasts until the plan next starts that device.
  std::vector<records::Silence> take_crashes() { return crashes_.take(); }
  bool done() const { return done_; }
  int present() const { return present_; }

 private:
  struct Ward {
    std::shared_ptr<Rig> rig;
    std::optional<Child> daemon;
    double started_s = 0;
    int starts = 0;
  };

  void prepare(DeviceId id);
  void act(Ward& ward, const run::Action& action);
  void start(Ward& ward, double at_s);
  void stop(Ward& ward);
  void account(Ward& ward, const Ending& ending);
  void notice_crashes();
  std::vector<std::string> command_line(const Rig& rig, std::uint32_t ip) const;
  std::filesystem::path key_file(DeviceId id) const;

  const Stage& stage_;
  const DaemonSetup& setup_;
  std::span<const DeviceId> waiting_;
  const Hooks hooks_;
  std::map<DeviceId, Ward> wards_;
  // At one instant every kill comes before any slow work on a folder.
  std::multimap<std::pair<double, run::Action::Kind>, std::pair<DeviceId, run::Action>> agenda_;
  double inspect_s_ = 0;
  DaemonUse use_;
  int crashes_told_ = 0;
  Mailbox<records::Silence> crashes_;
  std::atomic<bool> done_ = false;
  std::atomic<int> present_ = 0;
};

}  // namespace canopy::realtime
