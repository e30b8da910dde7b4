#include <fmt/core.h>
#include <sys/timex.h>

#include <ctime>
#include <map>

#include "bulletin/all_clear.h"
#include "bulletin/bulletin.h"
#include "bulletin/orbits.h"
#include "bulletin/shelf.h"
#include "cli/commands.h"
#include "daemon/input_monitor.h"
#include "daemon/keys/key_end.h"
#include "daemon/keys/key_file.h"
#include "gnss/left_out.h"
#include "gnss/rinex.h"
#include "gnss/signal.h"
#include "hal/network.h"
#include "os/file.h"
#include "venue_file/venue_file.h"

namespace canopy::cli {
namespace {

namespace fs = std::filesystem;

using bulletin::kMostAheadS;

// Time for a bulletin to reach every device.
constexpr int kSpreadS = 600;
// A signer runs every few minutes, so it only counts more venues than this.
constexpr std::size_t kMostVenuesListed = 3;

struct Arguments {
  fs::path file;
  fs::path key;
  fs::path members;
  fs::path navigation;
  fs::path venues;
  std::string at;
  double hours = 2;
};

std::string utc(std::uint32_t second) { return gnss::utc_text({second, 0}); }

std::vector<bulletin::Item> read_items(const fs::path& file) {
  const std::string content = os::read_file(file, bulletin::kMaxFileBytes);
  try {
    if (content.empty()) throw InputError("it is empty");
    return bulletin::split_items(Bytes(content.begin(), content.end()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void describe(const gnss::NavigationData& orbits, gnss::GpsTime issued) {
  const std::vector<const gnss::Ephemeris*> valid = gnss::select_ephemerides(orbits, issued);
  fmt::print("  {} records. Valid satellites:", orbits.ephemerides.size());
  for (const gnss::System system : gnss::kSystems)
    fmt::print(" {} {}", gnss::signal_of(system).letter,
               std::ranges::count(valid, system, &gnss::Ephemeris::system));
  fmt::print(". Half last until {}\n", gnss::utc_text(issued + daemon::ephemeris_left_s(orbits, issued)));
  if (orbits.ionosphere.alpha == gnss::Klobuchar().alpha) fmt::print("  No ionosphere terms\n");
  if (const std::string left_out = gnss::describe_left_out(orbits, issued); !left_out.empty())
    fmt::print("  {}\n", left_out);
}

std::string text_of(const gnss::Geodetic& place) {
  return fmt::format("{:.7f}, {:.7f}, {:.2f} m", place.lat_deg, place.lon_deg, place.height_m);
}

void describe(const bulletin::Venue& venue) {
  fmt::print("  {}: within {} m of {}\n", venue.name, venue.radius_m, text_of(venue.place));
  for (const bulletin::Floor& floor : venue.floors)
    fmt::print("    floor {} at {:.2f} m\n", floor.name, floor.height_m);
  for (const bulletin::Anchor& anchor : venue.anchors.anchors)
    fmt::print("    anchor {} at {}\n", anchor.id, text_of(gnss::to_geodetic(anchor.ecef)));
  if (venue.anchors.anchors.empty()) return;
  fmt::print("    {} of the anchors may be wrong{}\n", venue.anchors.wrong,
             venue.anchors.wrong < std::ssize(venue.anchors.anchors) ? "" : ", so devices use none");
}

void describe(const bulletin::AllClear& statement) {
  fmt::print("  {} within {:.0f} km of {}: {:.1f} m overhead, sloping by {:.2f} m a degree\n",
             statement.is_clear ? "Calm" : "A warning", statement.radius_m / 1000, text_of(statement.place),
             statement.plane[0], statement.plane.tail<2>().norm());
}

void summarise(const bulletin::Venues& venues) {
  std::size_t floors = 0;
  std::size_t anchors = 0;
  for (const bulletin::Venue& venue : venues) {
    floors += venue.floors.size();
    anchors += venue.anchors.anchors.size();
    if (!venue.anchors.anchors.empty() && venue.anchors.wrong >= std::ssize(venue.anchors.anchors))
      fmt::print("  {}: all of its anchors may be wrong, so devices use none\n", venue.name);
  }
  fmt::print("  {} venues, {} floors and {} anchors. `canopy bulletin show` lists them\n", venues.size(),
             floors, anchors);
}

void describe(const bulletin::Item& item, std::size_t most_venues = std::numeric_limits<std::size_t>::max()) {
  const bulletin::Label& label = item.label;
  fmt::print("{}: {} bytes, signed by id {} at {}, until {}\n", rules_of(label.kind).name,
             item.head.bytes().size() + item.content.size(), label.signer, utc(label.issued),
             utc(label.expires));
  const auto readable = [](auto content) {
    if (!content) throw InputError("this release cannot read that item");
    return *content;
  };
  if (label.kind == bulletin::Kind::kAllClear) describe(readable(bulletin::decode_all_clear(item.content)));
  if (label.kind == bulletin::Kind::kOrbits)
    describe(readable(bulletin::decode_orbits(item.content)), {label.issued, 0});
  if (label.kind != bulletin::Kind::kVenues) return;
  const bulletin::Venues venues = readable(bulletin::decode_venues(item.content));
  if (venues.size() > most_venues) return summarise(venues);
  for (const bulletin::Venue& venue : venues) describe(venue);
}

// No receiver has a record before it is on the air. One system's may be predicted, or wrongly dated.
bool shows_slow_clock(const gnss::NavigationData& navigation, std::uint32_t now) {
  std::map<gnss::System, bool> is_ahead;
  for (const gnss::Ephemeris& record : navigation.ephemerides) {
    if (record.sent) is_ahead[record.system] |= record.sent->seconds > now + kSpreadS;
  }
  return !is_ahead.empty() && std::ranges::all_of(is_ahead, [](const auto& entry) { return entry.second; });
}

std::optional<bulletin::Head> head_of(const fs::path& file) {
  if (!os::has_content(file)) return std::nullopt;
  os::require_replaceable(file, bulletin::kMagic, "bulletin");
  const std::string content = os::read_file(file, bulletin::kMaxFileBytes);
  const Bytes bytes(content.begin(), content.end());
  ByteReader in(bytes);
  return bulletin::Head::read(in);
}

// Zero if there is none yet.
std::int64_t date_of(const fs::path& file) {
  const std::optional<bulletin::Head> head = head_of(file);
  return head ? head->label().issued : 0;
}

// Devices take only a bulletin that was issued later than the one they have, unless that is dated ahead. So a
// time that is too early or too late would make this one, or the next ones, useless.
std::uint32_t time_of_issue(const Arguments& arguments, const gnss::NavigationData& navigation) {
  const auto now =
      static_cast<std::uint32_t>(gnss::gps_from_unix(static_cast<double>(std::time(nullptr))).seconds);
  std::int64_t issued = arguments.at.empty() ? now : gnss::parse_utc(arguments.at).seconds;
  if (issued > now + kMostAheadS)
    throw InputError(fmt::format(
        "--at is in the future: it is now {}. Devices would refuse every bulletin until then", utc(now)));
  if (!os::has_content(arguments.file)) return static_cast<std::uint32_t>(issued);
  const std::int64_t last = date_of(arguments.file);
  // A date that is little ahead would come before a bulletin with an earlier one had spread.
  if (arguments.at.empty() && last < now + kSpreadS) issued = std::max(issued, last + 1);
  const bool is_last_ahead = arguments.at.empty() && last >= now + kMostAheadS;
  if (issued > last || (is_last_ahead && !shows_slow_clock(navigation, now)))
    return static_cast<std::uint32_t>(issued);
  throw InputError(fmt::format(
      "{} was issued at {}, and once that time has come, devices that have it take only a later one. Look at "
      "the clock and at --at. If that date is the wrong one, delete the file and sign again",
      arguments.file.string(), gnss::utc_text({last, 0})));
}

bool is_clock_synchronised() {
  timex clock{};
  return ::adjtimex(&clock) >= 0 && (clock.status & STA_UNSYNC) == 0;
}

// A clock that is slow now leaves the same files as one that was fast in the last run, and only in the second
// case do devices take this bulletin. So the one that is ahead stays beside it, as evidence for later runs.
// Returns whether the doubt remains.
bool keep_one_that_is_ahead(const fs::path& file, std::uint32_t issued) {
  const fs::path kept = file.string() + ".ahead";
  const std::int64_t kept_date = date_of(kept);
  const std::int64_t ahead = std::max(date_of(file), kept_date);
  const bool is_in_doubt = ahead >= issued && !is_clock_synchronised();
  if (is_in_doubt && ahead > kept_date) os::replace_file(kept, os::read_file(file, bulletin::kMaxFileBytes));
  if (!is_in_doubt && kept_date != 0) fs::remove(kept);
  if (ahead >= issued) {
    fmt::print(stderr,
               "canopy: an earlier bulletin is dated {}, and it is now {}. Look at the clock: if it is slow, "
               "devices ignore the new one{}\n",
               gnss::utc_text({ahead, 0}), utc(issued),
               is_in_doubt ? ". If it is right, delete " + kept.string() : "");
  }
  return is_in_doubt;
}

bulletin::Venues read_venues(const Arguments& arguments) {
  const std::string file = arguments.venues;
  bulletin::Venues venues = venue_file::parse(os::read_file(file, venue_file::kMaxBytes), file);
  if (venues.empty())
    throw InputError(file + " has no [[venue]]. To withdraw every venue, sign without --venues");
  // Devices would take their ranges to a device with an anchor's id for ranges to a surveyed place. A role
  // never changes, so no device can get such an id later.
  const link::MemberList list = daemon::read_signers_list(arguments.key, arguments.members);
  for (const bulletin::Venue& venue : venues) {
    if (venue.anchors.wrong >= hal::kRangingsPerSecond) {
      throw InputError(fmt::format(
          "{}: anchors_wrong of the venue '{}' is over {}, so no round of ranges could outvote them", file,
          venue.name, hal::kRangingsPerSecond - 1));
    }
    for (const bulletin::Anchor& anchor : venue.anchors.anchors) {
      if (std::ranges::binary_search(list.membership().revoked, anchor.id)) {
        throw InputError(
            fmt::format("{}: anchor {} of the venue '{}' is revoked. Remove it, or give it a new id", file,
                        anchor.id, venue.name));
      }
      const auto role = list.membership().roles.find(anchor.id);
      if (role != list.membership().roles.end() && role->second == link::Role::kAnchor) continue;
      const bool is_taken = std::ranges::binary_search(list.membership().members, anchor.id) ||
                            std::ranges::binary_search(list.membership().revoked, anchor.id);
      throw InputError(fmt::format(
          "{}: anchor {} of the venue '{}' {}", file, anchor.id, venue.name,
          is_taken ? "has the id of a member, or a revoked one. Give it another"
                   : "is not in the member list. Reserve its id with `canopy keys certify --role anchor`"));
    }
  }
  return venues;
}

void warn_of_missing_keys(const link::MemberList& list, const link::SigningKey& key, std::uint32_t issued) {
  const auto& generations = list.membership().generations;
  const auto first = std::ranges::find(generations, key.identities.front().first, &link::Generation::number);
  if (first == generations.begin() || first->from_second <= issued) return;
  fmt::print(
      "This key lacks the generation in force. Until {}, devices without the latest member list refuse its "
      "bulletins. Sign with a spare that has its earlier files\n",
      utc(first->from_second));
}

// Whether the key file's newest operator's key has not signed the list. One of the two files may just have
// come first, or the list may be old or forged. Throws InputError if it does not know the keys of the last
// bulletin.
bool is_list_in_doubt(const Arguments& arguments, const link::Membership& list) {
  const std::vector<daemon::Authority> named = daemon::read_signers_authorities(arguments.key);
  if (daemon::newest_signer(named, list) == named.back()) return false;
  const std::string cause =
      "the key file's newest operator's key has not signed the member list. Give this signer the latest list "
      "and key file";
  const std::optional<bulletin::Head> last = head_of(arguments.file);
  const auto is_known = [&](std::uint32_t number) { return list.knows_generation(number); };
  if (last && !std::ranges::all_of(last->generations(), is_known)) throw InputError(cause);
  fmt::print(stderr, "canopy: {}. Devices may refuse this bulletin\n", cause);
  return true;
}

void sign(const Arguments& arguments) {
  const link::SigningKey key = daemon::read_signing_key(arguments.key, arguments.members);
  const gnss::NavigationData navigation = gnss::read_navigation(arguments.navigation);
  const std::uint32_t issued = time_of_issue(arguments, navigation);
  gnss::require_coverage(gnss::vetted(navigation), {issued, 0}, arguments.navigation, gnss::SystemSet::all());
  const bulletin::Venues venues = arguments.venues.empty() ? bulletin::Venues() : read_venues(arguments);
  auto expires = static_cast<std::uint32_t>(issued + std::lround(3600 * arguments.hours));
  const link::MemberList list = daemon::read_signers_list(arguments.key, arguments.members);
  if (const std::optional<daemon::KeyEnd> end = daemon::end_of(key, list.membership())) {
    end->require_valid_at(issued);
    expires = std::min(expires, end->second);
    fmt::print(stderr, "canopy: {}\n", end->in_words());
  }
  const Bytes file = bulletin::sign_bulletin(navigation, venues, issued, expires, key);
  const bool may_be_refused = is_list_in_doubt(arguments, list.membership());
  const bool may_be_ignored = arguments.at.empty() && keep_one_that_is_ahead(arguments.file, issued);
  os::replace_file(arguments.file, std::string(file.begin(), file.end()));
  for (const bulletin::Item& item : bulletin::split_items(file)) describe(item, kMostVenuesListed);
  if (const std::string left_out = gnss::describe_left_out(navigation, {issued, 0}); !left_out.empty())
    fmt::print("{}: {}\n", arguments.navigation.string(), left_out);
  warn_of_missing_keys(list, key, issued);
  if (may_be_refused || may_be_ignored) throw CLI::RuntimeError(1);
}

void show(const Arguments& arguments) {
  std::optional<link::Keyring> keys;
  if (!arguments.members.empty()) keys = daemon::read_member_list(arguments.members).public_keyring();
  for (const bulletin::Item& item : read_items(arguments.file)) {
    const std::string why =
        keys ? bulletin::why_refused({item.label, bulletin::Shelf(*keys).offer(item)}) : "";
    if (!why.empty()) throw InputError(fmt::format("{}: {}", arguments.file.string(), why));
    describe(item);
  }
  fmt::print("{}\n", keys ? "The signatures are genuine." : "Give --members to check the signatures.");
}

}  // namespace

void add_bulletin_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("bulletin", "Sign ephemerides and venues, for devices to pass on");
  command->require_subcommand(1);
  CLI::App* signing = command->add_subcommand("sign", "Write a bulletin, or replace one");
  signing->add_option("FILE", arguments->file, "The bulletin")->required();
  signing->add_option("--key", arguments->key, "From `canopy keys certify --role bulletin`")->required();
  signing->add_option("--members", arguments->members,
                      "The member list. Default: `members` beside or above the key");
  signing->add_option("--navigation", arguments->navigation, "A RINEX navigation file")->required();
  signing->add_option("--venues", arguments->venues, "A TOML file of venues, with their floors and anchors");
  signing->add_option("--hours", arguments->hours, "How long devices may use it")
      ->capture_default_str()
      ->check(CLI::Range(0.001, 24.0).description(""));
  signing->add_option("--at", arguments->at, "Its time of issue in UTC, for a recording. Default: now");
  signing->callback([arguments] { sign(*arguments); });
  CLI::App* showing = command->add_subcommand("show", "Describe a bulletin");
  showing->add_option("FILE", arguments->file, "The bulletin")->required();
  showing->add_option("--members", arguments->members, "Check its signatures against this member list");
  showing->callback([arguments] { show(*arguments); });
}

}  // namespace canopy::cli
