// One device: single-threaded, with clock, signal, network, log and randomness passed in.
#pragma once

#include <memory>
#include <string>

#include "bulletin/shelf.h"
#include "device/shedding.h"
#include "hal/correlator.h"
#include "hal/grid_log.h"
#include "hal/hardware.h"
#include "hal/network.h"
#include "hal/output.h"
#include "hal/scheduler.h"
#include "link/peer_link.h"
#include "positioning/anchored_fix.h"
#include "positioning/bound_cause.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

struct Settings {
  DeviceId id = 0;
  link::NetworkKey key{};     // used only without `keyring`: every device then holds the operator's key
  std::uint64_t entropy = 0;  // fresh for each start of the process
  bool solo = false;          // no datagrams, and no ranging but to anchors
  bool audit = false;         // keep each fix's alignment
  bool coherent = true;       // integrates pilots past 20 ms
  std::optional<link::Keyring> keyring{};  // from link::MemberList
  // Multiplies the work of a deep cold search. At 12, four trials had 100% good fixes, against 40 to 82%. It
  // is 1 because a live device has a deadline. Raise it for a host that has none, or has CPU to spare. See
  // journal/system/offline-pooling.md.
  unsigned search_effort = 1;
  // It looks for those of these that its correlator has codes for. Their number sets the envelope.
  gnss::SystemSet systems = gnss::SystemSet::all();
  // It has no signal, and gives fixes from its neighbours' grids. That takes a `keyring` with a guest's role,
  // and hal::NoSignal serves as its correlator.
  bool guest = false;
};

struct Ports {
  hal::Hardware& hardware;
  hal::Correlator& correlator;
  hal::Network& network;
  hal::GridLog& log;
  hal::OutputSink& outputs;
  hal::Scheduler* scheduler = nullptr;  // of a host that may have other devices
};

// For status commands and metrics.
struct Health {
  std::string state;   // "waiting", "searching" or "locked"
  std::string reason;  // why the last epoch had no fix, or empty
  hal::Reason reason_code{};
  int neighbours = 0;
  int places = 0;  // for peers, on its link
  int peers = 0;
  int satellites = 0;
  std::uint64_t fixes = 0;
  std::uint64_t no_fixes = 0;
  std::uint64_t missed = 0;
  std::uint64_t grids_published = 0;
  std::uint64_t grids_withheld = 0;  // the log was slow or failed
  std::uint64_t grids_late = 0;
  std::uint64_t grids_gated = 0;
  std::uint64_t epochs_behind = 0;  // for lack of CPU
  Shedding shedding;                // in the open epoch
  relative_nav::RangingState ranging = relative_nav::RangingState::kAlone;
  std::uint64_t undated_rangings = 0;
  std::string_view repeater_test = "no_five_apart";  // the outcome of the latest test for a wide repeater
  // Whether the latest epoch rested on a surveyed receiver's statement of either kind.
  bool uses_all_clear = false;
  bool uses_storm_warning = false;
  BoundCause bound_cause = BoundCause::kNarrow;  // of the latest fix
  AnchorState anchors = AnchorState::kNone;      // likewise
  int anchors_answering = 0;
  std::uint64_t anchor_rangings = 0;
  link::LinkCounters link;
  std::uint64_t false_bulletin_parts = 0;
  std::optional<double>
      assisted_time_error_s;   // the assistance's time less the signal's, while that is known
  double deadline_lead_s = 0;  // how early the outputs must leave to be surely in time
};

class Device {
 public:
  Device(const Settings& settings, const Ports& ports);
  ~Device();

  // Does what is due, and returns the local time of the next step: about ten a second. An extra step is
  // harmless. Readings and datagrams wait for a step, so their arrival need not wake the process.
  LocalNs step();

  Health health() const;
  // After a revocation or a roll of the keys.
  // Bulletins are checked against `signers`, if that is given.
  void set_keyring(const link::Keyring& keyring, const std::optional<link::Keyring>& signers = {});
  // The operator's notices that neighbours have passed on since the last call. The keyring should obey them.
  std::vector<link::Notice> take_notices();
  // Takes those of a file's signed items that are genuine and newer than its own, and passes them on to its
  // neighbours. Returns what became of each. Throws InputError if the file is damaged.
  std::vector<bulletin::Shelf::Outcome> offer_bulletin(ByteView file);
  bulletin::Shelf& bulletins();
  const bulletin::Shelf& bulletins() const;
  // As Shelf::recall().
  void recall_bulletins(ByteView heads);

 private:
  class Core;
  std::unique_ptr<Core> core_;
};

}  // namespace canopy::device
