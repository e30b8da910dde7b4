#include "operator.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "capture/rinex_writer.h"
#include "daemon/keys/key_file.h"
#include "os/file.h"
#include "realtime/host.h"
#include "run/bulletins.h"
#include "run/keys.h"
#include "world/hardware/navigation_file.h"
#include "world/hardware/sensors.h"
#include "world/roof.h"

namespace canopy::field {
namespace {

namespace fs = std::filesystem;

std::string canopy_program() { return realtime::find_daemon().replace_filename("canopy"); }

std::string text_of(const gnss::Geodetic& place) {
  return fmt::format("{:.9f},{:.9f},{:.3f}", place.lat_deg, place.lon_deg, place.height_m);
}

std::string toml_of(const bulletin::Venues& venues) {
  std::string text;
  for (const bulletin::Venue& venue : venues) {
    text += fmt::format("[[venue]]\nname = \"{}\"\nplace = [{}]\nradius_m = {}\nfloors = [", venue.name,
                        text_of(venue.place), venue.radius_m);
    for (const bulletin::Floor& floor : venue.floors)
      text += fmt::format("{{name = \"{}\", height_m = {}}},", floor.name, floor.height_m);
    text += "]\n";
    if (venue.anchors.anchors.empty()) continue;
    text += fmt::format("anchors_wrong = {}\nanchors = [", venue.anchors.wrong);
    for (const bulletin::Anchor& anchor : venue.anchors.anchors)
      text += fmt::format("{{id = {}, place = [{}]}},", anchor.id, text_of(gnss::to_geodetic(anchor.ecef)));
    text += "]\n";
  }
  return text;
}

}  // namespace

os::Descriptor open_to_append(const fs::path& file) {
  run::make_folder(file.parent_path());
  os::Descriptor opened(open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!opened) os::fail("cannot open " + file.string());
  return opened;
}

// The operator's key is the world's, with which the air reads datagrams for the records, and forgers alter
// them.
Operator::Operator(const realtime::Stage& stage)
    : stage_(stage),
      folder_(stage.folder.work() / "operator"),
      messages_(open_to_append(folder_ / "messages.log")) {
  const world::World& world = stage.world;
  run::make_folder(folder_ / "keys");
  daemon::write_key_file(folder_ / "keys/operator.key", run::network_key(world));
  std::vector<DeviceId> receivers, guests;
  for (const world::Member& member : world.population().members)
    (member.guest ? guests : receivers).push_back(member.id);
  certify("receiver", receivers);
  certify("guest", guests);
  if (const gnss::GalileoTable* table = world.codes().galileo())
    os::replace_file(folder_ / "galileo_codes.txt", gnss::to_text(*table));
  if (world.scenario().bulletin.reach == 0) return;
  const bulletin::Venues venues = run::venues_of(world);
  std::vector<DeviceId> anchors;
  for (const bulletin::Venue& venue : venues) {
    for (const bulletin::Anchor& anchor : venue.anchors.anchors) anchors.push_back(anchor.id);
  }
  certify("anchor", anchors);
  certify("bulletin", {run::signing_key(world, link::Role::kBulletin).id});
  os::replace_file(folder_ / "brdc.rnx", capture::to_rinex(*world.broadcast_navigation()));
  os::replace_file(folder_ / "venues.toml", toml_of(venues));
  if (!world.scenario().bulletin.all_clear) return;
  const DeviceId roof_id = run::signing_key(world, link::Role::kAllClear).id;
  certify("all-clear", {roof_id});
  world::Scenario roof = world::roof_of(world.scenario());
  roof.owners = {roof.seed, {roof_id}};
  provision(roof_world_.emplace(std::move(roof)), roof_id, folder_);
}

void Operator::certify(const std::string& role, const std::vector<DeviceId>& ids) const {
  if (ids.empty()) return;
  std::vector<std::string> words{canopy_program(), "keys", "certify", "--role", role, folder_ / "keys"};
  for (const DeviceId id : ids) words.push_back(std::to_string(id));
  realtime::Child child(words, {}, messages_);
  while (!child.ended()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  // An anchor has an id, and no key.
  if (role != "anchor" && !fs::exists(key_of(ids.back())))
    throw InputError("cannot certify the keys: see " + (folder_ / "messages.log").string());
}

fs::path Operator::key_of(DeviceId id) const { return folder_ / fmt::format("keys/devices/{}.key", id); }

std::optional<link::Keyring> Operator::newer_keyring(DeviceId id, fs::file_time_type& seen) const {
  const fs::path members = folder_ / "keys/members";
  const fs::file_time_type written = fs::last_write_time(members);
  if (std::exchange(seen, written) == written) return std::nullopt;
  const link::MemberList list = daemon::read_member_list(members);
  if (!list.membership().has_message_keys() || std::ranges::count(list.membership().revoked, id) > 0)
    return std::nullopt;
  return list.keyring(std::get<daemon::DeviceKeys>(daemon::read_key_file(key_of(id))).keys);
}

void Operator::provision(const world::World& world, DeviceId id, const fs::path& folder) {
  run::append_to_file(folder / "sky.rnx",
                      capture::to_rinex(*world::navigation_file(world, world.device(id), 0)));
}

std::vector<std::string> Operator::command_for(const world::World& world, DeviceId id, const fs::path& folder,
                                               double now_s) const {
  std::vector<std::string> words{
      realtime::find_daemon(),
      "--id",
      std::to_string(id),
      "--key",
      key_of(id),
      "--members",
      folder_ / "keys/members",
      "--navigation",
      folder / "sky.rnx",
      "--position=" + text_of(world::read_assistance(world, world.device(id), now_s).position)};
  if (world.codes().galileo() != nullptr)
    words.insert(words.end(), {"--galileo-codes", folder_ / "galileo_codes.txt"});
  if (world.member(id).gets_bulletins) {
    words.insert(words.end(), {"--bulletin", folder_ / "bulletin"});
    if (roof_world_) words.insert(words.end(), {"--bulletin", folder_ / "all-clear"});
  }
  return words;
}

void Operator::turn(double now_s) {
  const world::BulletinSettings& settings = stage_.world.scenario().bulletin;
  if (settings.reach > 0 && signed_s_ != settings.issued_s(now_s)) {
    signed_s_ = settings.issued_s(now_s);
    sign_bulletin();
  }
  if (now_s > settings.until_s) {
    roof_.reset();
  } else if (roof_world_ && !roof_) {
    start_roof(now_s);
  }
}

void Operator::sign_bulletin() {
  signer_.emplace(
      std::vector<std::string>{canopy_program(), "bulletin", "sign", folder_ / "bulletin", "--key",
                               key_of(run::signing_key(stage_.world, link::Role::kBulletin).id),
                               "--navigation", folder_ / "brdc.rnx", "--venues", folder_ / "venues.toml",
                               "--hours", std::to_string(stage_.world.scenario().bulletin.life_s / 3600.0)},
      std::vector<std::string>(), messages_);
}

void Operator::start_roof(double now_s) {
  const world::World& world = roof_world_.value();
  const DeviceId id = world.population().members.front().id;
  std::vector<std::string> words = command_for(world, id, folder_, now_s);
  words.insert(words.end(),
               {"--data", folder_ / "roof", "--listen", folder_ / "outputs", "--all-clear",
                folder_ / "all-clear", "--surveyed=" + text_of(gnss::to_geodetic(world.device(id).ecef(0)))});
  std::ranges::copy(roof_radio_.emplace(world, stage_.clock, id, folder_ / "samples").options(),
                    std::back_inserter(words));
  roof_.emplace(std::move(words), std::vector<std::string>(), messages_);
}

}  // namespace canopy::field
