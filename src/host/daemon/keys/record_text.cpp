#include "daemon/keys/record_text.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

namespace canopy::daemon {
namespace {

using nlohmann::json;

constexpr int kFormat = 2;
constexpr const char* kDamaged = "it is damaged";

void require(bool condition) {
  if (!condition) throw InputError(kDamaged);
}

link::PublicKey key_in(const std::string& text) {
  const std::optional<link::PublicKey> key = one_from_hex(text);
  if (!key) throw InputError(kDamaged);
  return *key;
}

std::uint32_t number_in(const json& value) {
  require(value.is_number_unsigned() && value <= link::kNever);
  return value;
}

// An absent field is an empty array.
const json& array_in(const json& object, const char* name) {
  static const json none = json::array();
  const json& array = object.contains(name) ? object.at(name) : none;
  require(array.is_array());
  return array;
}

Ids ids_of(const json& object, const char* name) {
  Ids ids;
  std::ranges::transform(array_in(object, name), std::back_inserter(ids), number_in);
  require(std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end());
  return ids;
}

Runs runs_in(const json& object, const char* name) {
  Runs runs;
  for (const json& run : array_in(object, name))
    runs.emplace_back(number_in(run.at(0)), number_in(run.at(1)));
  return runs_of(ids_in(runs));
}

json json_of(const Summary& list) {
  json object{{"operator", to_hex(list.signer.key)},
              {"term", list.signer.term},
              {"revision", list.revision},
              {"digest", list.digest},
              {"past_up_to", list.past.up_to},
              {"past", list.past.numbers},
              {"ids", list.ids},
              {"revoked", list.revoked}};
  if (!list.disputed.empty()) object["disputed"] = list.disputed;
  for (const link::PublicKey& key : list.signer.after) object["after"].push_back(to_hex(key));
  for (const link::Generation& generation : list.generations) {
    object["generations"].push_back({{"number", generation.number},
                                     {"from", generation.from_second},
                                     {"operator", to_hex(generation.issuer)},
                                     {"lost", generation.is_lost}});
  }
  for (const auto& [role, ids] : list.roles)
    object["roles"].push_back({{"role", static_cast<unsigned>(role)}, {"ids", ids}});
  return object;
}

Summary summary_in(const json& object) {
  Summary list;
  list.signer = {key_in(object.at("operator")), number_in(object.at("term"))};
  list.revision = number_in(object.at("revision"));
  list.digest = object.at("digest");
  list.past = {number_in(object.at("past_up_to")), ids_of(object, "past")};
  list.ids = runs_in(object, "ids");
  list.revoked = ids_of(object, "revoked");
  list.disputed = ids_of(object, "disputed");
  require(list.past.up_to < link::kLeastDrawnNumber);
  for (const json& key : array_in(object, "after")) list.signer.after.push_back(key_in(key));
  for (const json& generation : array_in(object, "generations")) {
    list.generations.push_back({number_in(generation.at("number")), number_in(generation.at("from")),
                                key_in(generation.at("operator")), generation.at("lost")});
  }
  link::Roles roles;
  for (const json& holders : array_in(object, "roles")) {
    const std::uint32_t role = number_in(holders.at("role"));
    require(role > 0 && role <= UINT8_MAX && roles.size() <= link::kMaxMembers);
    for (const DeviceId id : ids_in(runs_in(holders, "ids"))) roles[id] = static_cast<link::Role>(role);
  }
  list.roles = runs_by_role(roles);
  return list;
}

ListRecord record_in(const json& object) {
  ListRecord record;
  record.revoked = ids_of(object, "revoked");
  record.left_behind = ids_of(object, "left_behind");
  for (const json& ended : array_in(object, "outlived"))
    record.outlived[number_in(ended.at(0))] = number_in(ended.at(1));
  for (const json& cut : array_in(object, "cuts")) {
    require(number_in(cut.at(1)) <= std::numeric_limits<link::Day>::max());
    record.cuts[number_in(cut.at(0))] = static_cast<link::Day>(number_in(cut.at(1)));
  }
  if (object.contains("last")) {
    record.last = summary_in(object.at("last"));
    require(std::ranges::includes(record.revoked, record.last->revoked));
  }
  if (object.contains("outgoing")) record.outgoing = summary_in(object.at("outgoing"));
  for (const json& end : array_in(object, "ends"))
    record.ends[key_in(end.at("operator"))] = {number_in(end.at("second")), number_in(end.at("revision"))};
  return record;
}

// Release 0.2.0 wrote the newest key in the key file, whether that had signed the list, and a revision. If it
// had not, the signer was the key file's oldest.
ListRecord record_of_release_020(const std::string& text, std::span<const Authority> authorities) {
  std::istringstream in(text);
  std::string newest;
  bool is_by_newest = false;
  std::uint32_t revision = 0;
  require(static_cast<bool>(in >> newest >> is_by_newest >> revision));
  const link::PublicKey key = key_in(newest);
  ListRecord record;
  if (is_by_newest) {
    record.last = Summary{{key}, revision};
  } else if (!authorities.empty() && authorities.front().key != key) {
    record.last = Summary{{authorities.front().key}, revision};
  }
  return record;
}

// Generations were numbered by their dates, and a key's debut has the first that the device saw it issue.
std::optional<link::PublicKey> issuer_in_format_1(const json& operators, std::uint32_t generation) {
  std::map<std::uint32_t, link::PublicKey, std::greater<>> by_debut;
  for (const auto& [hex, entry] : operators.items()) {
    if (entry.contains("debut")) by_debut[number_in(entry.at("debut").at(1))] = key_in(hex);
  }
  const auto found = by_debut.lower_bound(generation);
  return found == by_debut.end() ? std::nullopt : std::optional(found->second);
}

// The first format in JSON had an entry for each operator's key. It kept the revocations from notices there,
// and all of them are final now.
ListRecord record_of_format_1(const json& object, std::span<const Authority> authorities) {
  constexpr int kNamed = 0;
  constexpr int kTrusted = 1;
  constexpr int kReplaced = 2;
  const Ids from_lists = ids_of(object, "revoked");
  ListRecord record;
  record.revoked = from_lists;
  std::vector<link::PublicKey> replaced;
  const json* in_use = nullptr;
  link::PublicKey signer{};
  require(object.at("operators").is_object());
  for (const auto& [hex, entry] : object.at("operators").items()) {
    const link::PublicKey key = key_in(hex);
    const auto field = [&entry = entry](const char* name) {
      return entry.contains(name) ? number_in(entry.at(name)) : 0;
    };
    record.revoked = united(record.revoked, ids_of(entry, "told_revoked"));
    if (field("told_end_revision") > field("revision") && field("told_end") != link::kNever)
      record.ends[key] = {field("told_end"), field("told_end_revision")};
    if (field("standing") == kReplaced) replaced.push_back(key);
    // A device that was given the files of several networks trusted the key of each.
    if (field("standing") == kTrusted &&
        (in_use == nullptr || std::ranges::count(authorities, key, &Authority::key) > 0)) {
      in_use = &entry;
      signer = key;
    }
  }
  if (in_use == nullptr) return record;
  // The list's roll may be to a key that was in no key file yet.
  link::PublicKey next_issuer = signer;
  for (const auto& [hex, entry] : object.at("operators").items()) {
    if (entry.at("standing") == kNamed && entry.at("digest") == in_use->at("digest"))
      next_issuer = key_in(hex);
  }
  Summary& last = record.last.emplace();
  last.signer = {signer, 0, replaced};
  last.revision = number_in(in_use->at("revision"));
  last.digest = in_use->at("digest");
  last.generations = {
      {number_in(in_use->at("generation")), number_in(in_use->at("last_start")), next_issuer}};
  last.ids = runs_in(*in_use, "ids");
  last.revoked = from_lists;
  // Its last list may have come from a backup, and lack these.
  Summary& outgoing = record.outgoing.emplace();
  outgoing.signer = last.signer;
  const std::uint32_t in_force = in_use->contains("in_force") ? number_in(in_use->at("in_force")) : 0;
  outgoing.generations = {
      {in_force, 0, issuer_in_format_1(object.at("operators"), in_force).value_or(signer)}};
  outgoing.ids = runs_in(*in_use, "inherited");
  return record;
}

}  // namespace

std::string record_text(const ListRecord& record) {
  json object{{"format", kFormat}, {"revoked", record.revoked}};
  if (!record.left_behind.empty()) object["left_behind"] = record.left_behind;
  if (!record.outlived.empty()) object["outlived"] = record.outlived;
  if (!record.cuts.empty()) object["cuts"] = record.cuts;
  if (record.last) object["last"] = json_of(*record.last);
  if (record.outgoing) object["outgoing"] = json_of(*record.outgoing);
  for (const auto& [key, end] : record.ends)
    object["ends"].push_back({{"operator", to_hex(key)}, {"second", end.second}, {"revision", end.revision}});
  const std::string line = object.dump();
  return line + "\n" + checksum_of(line) + "\n";
}

ListRecord parse_record(const std::string& text, std::span<const Authority> authorities) {
  if (!text.starts_with('{')) return record_of_release_020(text, authorities);
  const std::string line = text.substr(0, text.find('\n'));
  require(text == line + "\n" + checksum_of(line) + "\n");
  try {
    const json object = json::parse(line);
    return object.contains("format") ? record_in(object) : record_of_format_1(object, authorities);
  } catch (const json::exception&) {
    throw InputError(kDamaged);
  }
}

}  // namespace canopy::daemon
