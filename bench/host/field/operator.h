// A network's operator, who follows docs/deployment.md with the real programs: certifies the keys, signs the
// bulletins, and runs a receiver on a roof. The last two end at the scenario's `bulletin.until_s`.
#pragma once

#include "link/identity/keys.h"
#include "realtime/child.h"
#include "realtime/rig.h"
#include "sample_radio.h"

namespace canopy::field {

// For a child's messages.
os::Descriptor open_to_append(const std::filesystem::path& file);

class Operator {
 public:
  explicit Operator(const realtime::Stage& stage);

  // Gives a device of `world` its navigation file, in `folder`.
  static void provision(const world::World& world, DeviceId id, const std::filesystem::path& folder);
  // The start of that device's command line: the program, its keys, that file, and its rough place.
  std::vector<std::string> command_for(const world::World& world, DeviceId id,
                                       const std::filesystem::path& folder, double now_s) const;
  // The keys that the member list gives a device, if the list has changed since `seen`.
  std::optional<link::Keyring> newer_keyring(DeviceId id, std::filesystem::file_time_type& seen) const;
  void turn(double now_s);

 private:
  void certify(const std::string& role, const std::vector<DeviceId>& ids) const;
  void sign_bulletin();
  void start_roof(double now_s);
  std::filesystem::path key_of(DeviceId id) const;

  const realtime::Stage& stage_;
  const std::filesystem::path folder_;
  const os::Descriptor messages_;
  std::optional<std::int64_t> signed_s_;
  std::optional<realtime::Child> signer_;
  std::optional<world::World> roof_world_;
  std::optional<SampleRadio> roof_radio_;
  std::optional<realtime::Child> roof_;
};

}  // namespace canopy::field
