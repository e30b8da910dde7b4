#include "claims/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "os/descriptor.h"
#include "os/file.h"

namespace canopy::hal {

using nlohmann::json;

NLOHMANN_JSON_SERIALIZE_ENUM(Premise::OwnSignal, {{Premise::OwnSignal::kAny, "any"},
                                                  {Premise::OwnSignal::kSound, "sound"},
                                                  {Premise::OwnSignal::kMoved, "moved"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Premise::Ride, {{Premise::Ride::kAny, "any"},
                                             {Premise::Ride::kNone, "none"},
                                             {Premise::Ride::kSome, "some"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Quantity, {{Quantity::kOwnSignalOffsetM, "own_signal_offset_m"},
                                        {Quantity::kWrongPeers, "wrong_peers"},
                                        {Quantity::kWrongBeyondFifth, "wrong_beyond_fifth"},
                                        {Quantity::kNeighbours, "neighbours"},
                                        {Quantity::kHiddenNeighbours, "hidden_neighbours"},
                                        {Quantity::kWitnesses, "witnesses"},
                                        {Quantity::kReflectedSatellites, "reflected_satellites"},
                                        {Quantity::kIonosphereErrorM, "ionosphere_error_m"},
                                        {Quantity::kTimeErrorS, "time_error_s"}})

namespace {

// A member that has its default value is left out. That covers the infinite limits, which JSON cannot hold.
template <typename T>
void put(json& object, const char* key, const T& value, const T& usual) {
  if (value != usual) object[key] = value;
}

template <typename T>
void take(const json& object, const char* key, T& value) {
  if (const auto found = object.find(key); found != object.end()) found->get_to(value);
}

double rounded(double value, double per_unit) { return std::round(value * per_unit) / per_unit; }

json in_millimetres(const Vec3& m) { return {rounded(m.x(), 1e3), rounded(m.y(), 1e3), rounded(m.z(), 1e3)}; }
Vec3 vector_of(const json& list) {
  return {list.at(0).get<double>(), list.at(1).get<double>(), list.at(2).get<double>()};
}

}  // namespace

void to_json(json& object, const Premise& premise) {
  const Premise usual;
  object = json::object();
  put(object, "own_signal", premise.own_signal, usual.own_signal);
  put(object, "ride", premise.ride, usual.ride);
  put(object, "ride_s", premise.ride_s, usual.ride_s);
  put(object, "no_clock_step", premise.no_clock_step, usual.no_clock_step);
  put(object, "no_storm", premise.no_storm, usual.no_storm);
  if (premise.wrong_peers) object["wrong_peers"] = *premise.wrong_peers;
}
void from_json(const json& object, Premise& premise) {
  take(object, "own_signal", premise.own_signal);
  take(object, "ride", premise.ride);
  take(object, "ride_s", premise.ride_s);
  take(object, "no_clock_step", premise.no_clock_step);
  take(object, "no_storm", premise.no_storm);
  if (object.contains("wrong_peers")) premise.wrong_peers = object["wrong_peers"].get<std::size_t>();
}

void to_json(json& object, const Claim& claim) {
  object = {{"kind", claim.kind}, {"if", claim.premise}};
  put(object, "peers", claim.peers, {});
}
void from_json(const json& object, Claim& claim) {
  object.at("kind").get_to(claim.kind);
  object.at("if").get_to(claim.premise);
  take(object, "peers", claim.peers);
}

void to_json(json& list, const Place& place) {
  list = {place.device, rounded(place.weight, 1e7), place.at_s, place.of_signal};
  if (!place.offset_m.isZero()) list.push_back(in_millimetres(place.offset_m));
}
void from_json(const json& list, Place& place) {
  place = {list.at(0), list.at(1), list.at(2), list.at(3)};
  if (list.size() > 4) place.offset_m = vector_of(list[4]);
}

void to_json(json& object, const Region& region) {
  object = static_cast<const Claim&>(region);
  object["ecef_m"] = in_millimetres(region.ecef_m);
  put(object, "of_offsets", region.of_offsets, false);
  object["places"] = region.places;
  if (region.horizontal_m < kNoLimit) object["horizontal_m"] = rounded(region.horizontal_m, 1e3);
  if (region.vertical_m < kNoLimit) object["vertical_m"] = rounded(region.vertical_m, 1e3);
}
void from_json(const json& object, Region& region) {
  region.ecef_m = vector_of(object.at("ecef_m"));
  take(object, "of_offsets", region.of_offsets);
  object.get_to(static_cast<Claim&>(region));
  object.at("places").get_to(region.places);
  take(object, "horizontal_m", region.horizontal_m);
  take(object, "vertical_m", region.vertical_m);
}

void to_json(json& object, const Limit& limit) {
  object = static_cast<const Claim&>(limit);
  object["quantity"] = limit.quantity;
  put(object, "most", limit.most, kNoLimit);
  put(object, "least", limit.least, -kNoLimit);
  put(object, "risk", limit.risk, 0.0);
  put(object, "for_s", limit.for_s, 0.0);
  put(object, "ring_distance", limit.ring_distance, Limit().ring_distance);
  put(object, "satellites", limit.satellites, Limit().satellites);
  put(object, "delay_m", limit.delay_m, 0.0);
}
void from_json(const json& object, Limit& limit) {
  object.get_to(static_cast<Claim&>(limit));
  object.at("quantity").get_to(limit.quantity);
  take(object, "most", limit.most);
  take(object, "least", limit.least);
  take(object, "risk", limit.risk);
  take(object, "for_s", limit.for_s);
  take(object, "ring_distance", limit.ring_distance);
  take(object, "satellites", limit.satellites);
  take(object, "delay_m", limit.delay_m);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Claims, peers, fix_instant, regions, limits)

}  // namespace canopy::hal

namespace canopy::claims {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, epoch, deadline_ns, claims)

std::filesystem::path path_beside(std::filesystem::path alignments) {
  return alignments.replace_extension(".claims.jsonl");
}

bool append(const std::filesystem::path& file, const Record& record) {
  const std::string line = nlohmann::json(record).dump() + '\n';
  std::error_code shown_by_the_write;
  std::filesystem::create_directories(file.parent_path(), shown_by_the_write);
  const os::Descriptor out(::open(file.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!out) return false;
  os::close_to_others(out);
  // A line is longer than a page, so a kill or a full disk can end its write part way.
  char last = '\n';
  if (::pread(out.get(), &last, 1, ::lseek(out.get(), -1, SEEK_END)) == 1 && last != '\n') {
    try {
      os::keep_whole_lines(file);
    } catch (const InputError&) {
      return false;
    }
  }
  return ::write(out.get(), line.data(), line.size()) == std::ssize(line);
}

Record parse(std::string_view line) {
  try {
    return nlohmann::json::parse(line).get<Record>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError(error.what());
  }
}

}  // namespace canopy::claims
