#include <fmt/core.h>

#include <csignal>
#include <ctime>
#include <iomanip>
#include <iostream>

#include "cli/commands.h"
#include "cli/enrolment_service.h"
#include "daemon/keys/enrolment_words.h"
#include "daemon/keys/key_folder.h"
#include "daemon/keys/rider.h"
#include "gnss/time.h"
#include "os/file.h"

namespace canopy::cli {
namespace {

using daemon::KeyFolder;

struct Arguments {
  std::filesystem::path path;
  std::vector<std::string> ids;
  std::vector<std::filesystem::path> files;
  std::string at;
  std::string role;
  DeviceId enroller = 0;
  std::filesystem::path service;
  std::string receivers;
  std::string guests;
  std::size_t days = 90;
  std::uint16_t valid_days = 30;
  std::size_t per_account = 2;
  bool operator_key = false;
  bool trust = false;
};

std::uint32_t gps_second(const gnss::GpsTime& time) {
  if (time.seconds <= 0 || time.seconds > std::numeric_limits<std::uint32_t>::max()) {
    throw InputError("the time must be from 1980 to 2116");
  }
  return static_cast<std::uint32_t>(time.seconds);
}

std::uint32_t now_second() {
  return gps_second(gnss::gps_from_unix(static_cast<double>(std::time(nullptr))));
}
std::string utc(std::uint32_t second) { return gnss::utc_text({second, 0}); }

void show(const link::Membership& membership) {
  fmt::print("revision {}: {} members, {} revoked\n", membership.revision, membership.members.size(),
             membership.revoked.size());
  for (const link::Generation& generation : membership.generations) {
    fmt::print("generation {}{}\n", generation.number,
               generation.from_second == 0 ? "" : " from " + utc(generation.from_second));
  }
  for (const link::Term& term : membership.terms) {
    if (term.key == membership.generations.back().issuer)
      fmt::print("operator's key of term {}\n", term.number);
  }
}

std::string range_text(const link::IdRange& range) {
  return range.size() == 0 ? "none" : fmt::format("{}-{}", range.first, range.last);
}

std::string utc_of_day(std::size_t day) {
  return gnss::utc_text({static_cast<std::int64_t>(day) * link::kDayS, 0});
}

void show(const link::Ledger& ledger) {
  fmt::print("ledger of {} bytes: {} revoked\n", ledger.entries().size(), ledger.revoked().size());
  for (const link::Delegation& key : ledger.delegations()) {
    fmt::print("enrolment key {} until {}: receivers {}, guests {}, cards of {} days", key.enroller,
               utc_of_day(key.first_day + key.day_keys.size()), range_text(key.receivers),
               range_text(key.guests), key.valid_days);
    const auto cut = ledger.cuts().find(key.enroller);
    if (cut != ledger.cuts().end())
      fmt::print(", void from {}", utc_of_day(std::max(cut->second, key.first_day)));
    fmt::print("\n");
  }
}

void show_result(const KeyFolder& folder) {
  show(folder.membership());
  if (folder.ledger() != nullptr) {
    show(*folder.ledger());
    fmt::print("Copy {} to each enrolment service, and wherever the member list goes. Peers pass it on.\n",
               folder.ledger_file().string());
  }
  if (folder.has_new_message_keys() && !folder.has_migrated())
    fmt::print(
        "Multicasts now have a key that daemons of earlier releases cannot use. Upgrade any such daemon.\n");
  if (!folder.has_migrated()) return;
  fmt::print(
      "The list now has this release's format. A daemon of an earlier release cannot read it, and goes on "
      "with its old list, revoked devices included. Upgrade every daemon, and run `canopy keys migrate` "
      "for their key files.\n");
}

std::optional<std::uint32_t> typed_second(const Arguments& arguments) {
  return arguments.at.empty() ? std::nullopt : std::optional(gps_second(gnss::parse_utc(arguments.at)));
}

void ask_for_copies_before_roll(const KeyFolder& folder) {
  fmt::print("Before {}, copy {} to every device{}.\n", utc(folder.needed_by_second()),
             folder.member_list().string(),
             folder.has_renewed_roll() ? ": the roll at that time has new keys" : "");
}

void certify(const Arguments& arguments) {
  const std::vector<DeviceId> ids = daemon::parse_ids(arguments.ids);
  KeyFolder folder(arguments.path, KeyFolder::Open::kOrCreate, now_second());
  std::optional<link::Role> role;
  if (!arguments.role.empty())
    role = static_cast<link::Role>(std::ranges::find(link::kRoleNames, arguments.role) -
                                   link::kRoleNames.begin());
  folder.certify(ids, role);
  if (folder.adopts_key()) {
    fmt::print(stderr,
               "canopy: this starts a new member list for an existing key. If that key has signed a list "
               "before, run `canopy keys reconcile` with the latest: devices refuse one that has forgotten a "
               "revocation\n");
  }
  show_result(folder);
  fmt::print("Give each device its own file from {}, and every device {}.\n", folder.devices().string(),
             folder.member_list().string());
  if (folder.has_renewed_roll()) ask_for_copies_before_roll(folder);
}

void revoke(const Arguments& arguments) {
  const std::vector<DeviceId> ids = daemon::parse_ids(arguments.ids);
  KeyFolder folder(arguments.path, KeyFolder::Open::kExisting, now_second());
  const std::uint32_t revision = folder.membership().revision;
  folder.revoke(ids, typed_second(arguments));
  show_result(folder);
  if (folder.membership().revision == revision) return;  // they are all riders
  fmt::print("Their key files in {} are deleted.\n", folder.devices().string());
  const auto is_enroller = [&](DeviceId id) { return folder.ledger()->cuts().contains(id); };
  if (folder.ledger() != nullptr && std::ranges::any_of(ids, is_enroller))
    fmt::print("Until a device has the ledger, it still pools with the holders of the void cards.\n");
  // No list can change the keys of an operator's key that the folder lacks or disputes.
  const link::Membership& list = folder.membership();
  const bool waits_for_roll =
      folder.has_pending_roll() && (list.generations.front().is_lost || !list.disputed.empty());
  fmt::print("Copy {} to every device. A revoked device can read another's messages until {}.\n",
             folder.member_list().string(), waits_for_roll ? "the roll" : "that has the list");
  if (folder.has_pending_roll()) {
    ask_for_copies_before_roll(folder);
  } else {
    fmt::print("It can tell which ids are near it until `canopy keys roll`.\n");
  }
}

void roll(const Arguments& arguments) {
  const std::optional<std::uint32_t> from = typed_second(arguments);
  KeyFolder folder(arguments.path, KeyFolder::Open::kExisting, now_second());
  const bool was_pending = folder.has_pending_operator_key();
  folder.roll(from, arguments.operator_key);
  show_result(folder);
  if (was_pending && arguments.operator_key) {
    fmt::print(
        "The operator's key was already being replaced, and the new one stays the same. If that one may "
        "have leaked too, roll again once it has started.\n");
  }
  if (arguments.operator_key) fmt::print("operator.key has changed: back it up again.\n");
  fmt::print(
      "Before {}, copy {} to every device{}.\n", utc(folder.needed_by_second()),
      folder.member_list().string(),
      was_pending || arguments.operator_key ? ", with its new file from " + folder.devices().string() : "");
}

void print_ids(const char* name, std::span<const DeviceId> ids) {
  if (!ids.empty()) fmt::print("{} {}\n", name, daemon::ids_text(ids));
}

void reconcile(const Arguments& arguments) {
  const std::optional<std::uint32_t> from = typed_second(arguments);
  KeyFolder folder(arguments.path, KeyFolder::Open::kToReconcile, now_second());
  const link::Membership before = folder.membership();
  folder.reconcile(arguments.files, from, arguments.trust);
  show_result(folder);
  print_ids("newly certified", daemon::without(folder.membership().members, before.members));
  print_ids("newly revoked", daemon::without(folder.membership().revoked, before.revoked));
  for (const auto& [role, ids] : daemon::ids_by_role(folder.membership().roles))
    print_ids(("newly certified with the role " + link::role_name(role) + ":").c_str(),
              daemon::without(ids, before.members));
  print_ids("The files leave the role of these in doubt, so their holders need new ids:",
            folder.revoked_for_role());
  if (folder.has_new_operator_key()) {
    fmt::print(
        "The devices' operator's key had to be replaced. operator.key has changed: back it up again.\n");
  } else if (folder.changes_operator_key()) {
    fmt::print("The list replaces the operator's key: back up operator.key again, unless you have since.\n");
  }
  const std::string files =
      fmt::format("{} to every device{}", folder.member_list().string(),
                  folder.has_new_terms() ? ", with its new file from " + folder.devices().string() : "");
  if (folder.has_pending_roll()) {
    fmt::print("Before {}, copy {}.\n", utc(folder.needed_by_second()), files);
  } else {
    fmt::print("Copy {}.\n", files);
  }
}

void migrate(const Arguments& arguments) {
  KeyFolder folder(arguments.path, KeyFolder::Open::kExisting, now_second());
  folder.migrate();
  show(folder.membership());
  fmt::print(
      "Give each device {} and its own file from {}. A daemon of an earlier release can read neither.\n",
      folder.member_list().string(), folder.devices().string());
  if (folder.has_renewed_roll()) ask_for_copies_before_roll(folder);
}

link::IdRange parse_range(const std::string& word) {
  if (word.empty()) return {};
  const auto [first, last] = daemon::parse_run(word);
  return {first, last};
}

void delegate(const Arguments& arguments) {
  const link::Delegation wish{arguments.enroller, parse_range(arguments.receivers),
                              parse_range(arguments.guests), arguments.valid_days};
  KeyFolder folder(arguments.path, KeyFolder::Open::kOrCreate, now_second());
  folder.delegate(wish, arguments.days, arguments.service);
  show_result(folder);
  fmt::print("Move {} to the service's machine, by a channel that nobody else can read or change.\n",
             arguments.service.string());
  if (!os::has_content(arguments.service / "granted"))
    fmt::print("These ids have been delegated before, so it needs the earlier service's file `granted`.\n");
}

void enrol(const Arguments& arguments) {
  serve_enrolments(arguments.path, arguments.per_account, now_second);
}

void request(const Arguments& arguments) { fmt::print("{}\n", daemon::enrolment_request(arguments.path)); }

void accept(const Arguments& arguments) {
  std::string answer;
  std::cin >> std::setw(static_cast<int>(daemon::kMaxAnswerBytes)) >> answer;
  const daemon::Enrolled rider = daemon::accept_enrolment(arguments.path, answer);
  fmt::print("{} {} {}\n", rider.id, link::role_name(rider.role), gnss::utc_text({rider.until_second, 0}));
}

void show_ledger(const std::filesystem::path& file) {
  const link::HeldLedger held = daemon::read_ledger(file);
  show(*held.ledger);
  print_ids("revoked in the ledger", held.ledger->revoked());
}

void show_file(const Arguments& arguments) {
  const bool is_folder = std::filesystem::is_directory(arguments.path);
  if (!is_folder && arguments.path.filename().string().ends_with(daemon::kLedgerName))
    return show_ledger(arguments.path);
  const link::MemberList list =
      daemon::read_member_list(is_folder ? arguments.path / daemon::kMemberListName : arguments.path);
  show(list.membership());
  print_ids("members", list.membership().members);
  for (const auto& [role, ids] : daemon::ids_by_role(list.membership().roles))
    print_ids(("with the role " + link::role_name(role) + ":").c_str(), ids);
  print_ids("revoked", list.membership().revoked);
  if (list.membership().terms.empty())
    fmt::print("An earlier release signed this list. `canopy keys migrate` signs it anew.\n");
  if (is_folder && os::has_content(arguments.path / daemon::kLedgerName))
    show_ledger(arguments.path / daemon::kLedgerName);
}

void keygen(const Arguments& arguments) { daemon::write_key_file(arguments.path, link::random_secret()); }

}  // namespace

void add_keys_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* keys = app.add_subcommand("keys", "Certify, enrol and revoke devices, and roll a network's keys");
  keys->require_subcommand(1);
  const auto on_call = [arguments](CLI::App* command, void (*action)(const Arguments&)) {
    command->callback([arguments, action] {
      // A limit on the size of files then fails a write, as a full disk does, and the drafts are removed.
      std::signal(SIGXFSZ, SIG_IGN);
      action(*arguments);
    });
  };
  const auto add = [&](const char* name, const char* help, void (*action)(const Arguments&)) {
    CLI::App* command = keys->add_subcommand(name, help);
    command->add_option("FOLDER", arguments->path, "The operator's folder")->required();
    on_call(command, action);
    return command;
  };
  CLI::App* certifying = add("certify", "Give devices their keys, and sign the member list", certify);
  certifying
      ->add_option("--role", arguments->role,
                   "Of new ids. Only a receiver is a neighbour or a witness. Default: receiver")
      ->check(CLI::IsMember(std::vector<std::string>(link::kRoleNames.begin(), link::kRoleNames.end())));
  CLI::App* revoking =
      add("revoke", "Revoke devices, riders or enrolment keys for good, and delete their key files", revoke);
  revoking->add_option("--from", arguments->at,
                       "UTC. An enrolment key's cards of the days before stay valid. Default: none does");
  for (CLI::App* command : {certifying, revoking}) {
    command->add_option("IDS", arguments->ids, "Ids and ranges, like 7 or 1-40000")
        ->required()
        ->delimiter(',');
  }
  CLI::App* rolling = add("roll", "Replace the keys that seal datagrams, at a set time", roll);
  rolling->add_option("--at", arguments->at, "UTC, like 2024-03-01T08:00:00Z. Default: in 24 hours");
  rolling->add_flag("--operator-key", arguments->operator_key,
                    "Also replace it, and so every device's key file");
  CLI::App* reconciling = add("reconcile", "Bring a restored backup up to what the devices know", reconcile);
  reconciling->add_option("FILES", arguments->files, "Devices' member lists, records or ledgers")->required();
  reconciling->add_option("--at", arguments->at,
                          "UTC of the roll, if one is needed. Default: within 24 hours");
  reconciling->add_flag("--trust", arguments->trust,
                        "Take files that name none of the folder's keys, or rival ones");
  add("migrate", "Write the list and the key files of an earlier release anew", migrate);
  add("show", "Describe a member list or a ledger, or those in a folder", show_file);

  CLI::App* delegating =
      add("delegate", "Make an enrolment key, with which a service enrols riders", delegate);
  delegating->add_option("ID", arguments->enroller, "A new id, for the key itself")
      ->required()
      ->check(CLI::Range(DeviceId{1}, std::numeric_limits<DeviceId>::max()).description(""));
  delegating->add_option("SERVICE", arguments->service, "The service's folder")->required();
  delegating->add_option("--receivers", arguments->receivers,
                         "The ids that it may grant, like 100000-1099999");
  delegating->add_option("--guests", arguments->guests, "The same, for guests");
  delegating->add_option("--days", arguments->days, "For which it enrols")->capture_default_str();
  delegating->add_option("--valid-days", arguments->valid_days, "For which each enrolment lasts")
      ->capture_default_str();
  CLI::App* enrolling = keys->add_subcommand(
      "enrol", "Answer lines of ACCOUNT ROLE REQUEST from standard input, one line each");
  enrolling->add_option("SERVICE", arguments->path, "The service's folder")->required();
  enrolling->add_option("--per-account", arguments->per_account, "The most ids that one account may hold")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000).description(""));
  on_call(enrolling, enrol);
  const auto add_for_rider = [&](const char* name, const char* help, void (*action)(const Arguments&)) {
    CLI::App* command = keys->add_subcommand(name, help);
    command->add_option("KEY", arguments->path, "The rider's key file")->required();
    on_call(command, action);
  };
  add_for_rider("request", "Print a rider's request, and make its secret if it has none", request);
  add_for_rider("accept", "Take the service's answer from standard input, and print the id, role and end",
                accept);

  CLI::App* making = app.add_subcommand("keygen", "Make one key for a few devices that trust each other");
  making->add_option("FILE", arguments->path, "A new file, which only its owner may read")->required();
  on_call(making, keygen);
}

}  // namespace canopy::cli
